package io.gridshed.settlement.results;

import java.time.Instant;

/** A part of an event's planned period in which devices may have followed commands that are lost. Only the surviving commands earn credit. */
public record LostPeriod(Instant start, Instant end) {}
