package io.gridshed.client.operator;

import java.time.Instant;

/** The time that a cell has logged in place of a wrong, later one. */
public record TimeReset(Instant regionTime) {
    public static final String PATH = "/v1/time-resets";
}
