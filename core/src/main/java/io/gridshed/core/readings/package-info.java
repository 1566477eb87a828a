/** Meter readings: batches, deduplication and reads as of a log index. */
@NullMarked
package io.gridshed.core.readings;

import org.jspecify.annotations.NullMarked;
