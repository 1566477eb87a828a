/** Meter readings: batches, deduplication and reads as of a log index. */
@NullMarked
package io.gridshed.settlement.readings;

import org.jspecify.annotations.NullMarked;
