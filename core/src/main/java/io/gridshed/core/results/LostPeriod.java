package io.gridshed.core.results;

import java.time.Instant;

/** A part of an event's planned period whose commands a rebuild or restore has lost. No result credits its shed. */
public record LostPeriod(Instant start, Instant end) {}
