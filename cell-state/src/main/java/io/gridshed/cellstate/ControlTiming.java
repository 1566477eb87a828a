package io.gridshed.cellstate;

import java.time.Duration;

/** The durations on which the freshness and expiry guarantees rest. */
public final class ControlTiming {
    /** A curtailment may be written to a socket only this long after the start of a completed read barrier. */
    public static final Duration SEND_WINDOW = Duration.ofMillis(200);

    /** Replaces {@link #SEND_WINDOW} while the control log says so. A read barrier takes longer only on slow disks. */
    public static final Duration LONG_SEND_WINDOW = Duration.ofSeconds(2);

    /** A message's {@code deliver_by} is its send time plus this. */
    public static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);

    /** A node whose region time is further than this from the majority of its cell does not serve. */
    public static final Duration MAX_SERVER_SKEW = Duration.ofSeconds(1);

    /** A lease lasts this long, plus the device's own share of {@link #LEASE_STAGGER}. */
    public static final Duration MIN_LEASE = Duration.ofMinutes(10);

    public static final Duration LEASE_STAGGER = Duration.ofMinutes(5);

    /** A load that needs a longer stagger to keep the ramp limit gets up to this one. Its leases then end earlier, never later. */
    public static final Duration MAX_LEASE_STAGGER = Duration.ofMinutes(10);

    /** The longest time for which a device stays curtailed after the last command that it received. */
    public static final Duration MAX_LEASE = MIN_LEASE.plus(LEASE_STAGGER);

    public static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(3);

    /**
     * An event begins this early if it takes devices whose curtailment ends at its start, and would be followed by a rest.
     * It covers the round and {@link #DELIVERY_TIMEOUT}.
     */
    public static final Duration PREEMPTION_LEAD_TIME = DELIVERY_TIMEOUT.multipliedBy(2);

    /**
     * A device is released if this much time has passed since its command and its {@code start_by} without a logged confirmation. That protects
     * firmware that ignores the field. The timeout outlasts a failover, which must not release the devices of an emergency.
     */
    public static final Duration START_CONFIRMATION_TIMEOUT = Duration.ofMinutes(1);

    private ControlTiming() {}
}
