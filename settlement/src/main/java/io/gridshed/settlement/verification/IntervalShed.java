package io.gridshed.settlement.verification;

/** The event's share of the shed in the interval at {@code offset} from the window's start. */
public record IntervalShed(int offset, long shedWh) {}
