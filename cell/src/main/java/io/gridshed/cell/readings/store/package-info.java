/** Readings on disk, in immutable files sorted by device. */
@NullMarked
package io.gridshed.cell.readings.store;

import org.jspecify.annotations.NullMarked;
