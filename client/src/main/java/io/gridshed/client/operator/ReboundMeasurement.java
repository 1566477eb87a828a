package io.gridshed.client.operator;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A measurement after an event's end or cancel.
 *
 * @param measuredMw the shed, which is negative during a rebound; absent if it was unknown
 */
public record ReboundMeasurement(
        Instant time, @Nullable Double measuredMw, @Nullable Double marginMw) {}
