/** A node of a region's cell. */
@NullMarked
package io.gridshed.cell;

import org.jspecify.annotations.NullMarked;
