/** The operator API for the membership and leadership of a node's replicated logs. */
@NullMarked
package io.gridshed.api.log;

import org.jspecify.annotations.NullMarked;
