/** A region's control state: a deterministic function of its committed control log. */
@NullMarked
package io.gridshed.cellstate;

import org.jspecify.annotations.NullMarked;
