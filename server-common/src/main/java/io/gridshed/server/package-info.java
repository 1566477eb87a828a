/** What a center node and a region node share: their life cycle and their operator API. */
@NullMarked
package io.gridshed.server;

import org.jspecify.annotations.NullMarked;
