/** Market resources, and their performance in events. */
@NullMarked
package io.gridshed.center.markets;

import org.jspecify.annotations.NullMarked;
