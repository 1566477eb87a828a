/** The operator API of a region of several cells. Any node serves it, by calling every cell. */
@NullMarked
package io.gridshed.cell.region;

import org.jspecify.annotations.NullMarked;
