package io.gridshed.migration.v4.region;

import java.time.Duration;

/** The durations on which the freshness and expiry guarantees rest. */
public final class ControlTimingV4 {

    /** A message's {@code deliver_by} is its send time plus this. */
    public static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);

    /** A node whose region time is further than this from the majority of its cell does not serve. */
    public static final Duration MAX_SERVER_SKEW = Duration.ofSeconds(1);

    /** A lease lasts this long, plus the device's own share of {@link #LEASE_STAGGER}. */
    public static final Duration MIN_LEASE = Duration.ofMinutes(10);

    public static final Duration LEASE_STAGGER = Duration.ofMinutes(5);

    public static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(3);

    /**
     * An event begins this early if it takes devices whose curtailment ends at its start, and would be followed by a rest.
     * It covers the round and {@link #DELIVERY_TIMEOUT}.
     */
    public static final Duration HANDOVER_LEAD = DELIVERY_TIMEOUT.multipliedBy(2);

    private ControlTimingV4() {}
}
