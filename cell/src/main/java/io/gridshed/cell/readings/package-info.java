/** The readings log of a cell: ingestion with backpressure, its state machine, retention and operator imports. */
@NullMarked
package io.gridshed.cell.readings;

import org.jspecify.annotations.NullMarked;
