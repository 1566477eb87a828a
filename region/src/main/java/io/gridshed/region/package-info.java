/** A node of a region's cell. */
@NullMarked
package io.gridshed.region;

import org.jspecify.annotations.NullMarked;
