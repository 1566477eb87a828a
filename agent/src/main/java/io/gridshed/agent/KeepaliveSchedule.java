package io.gridshed.agent;

/**
 * Decides when idle sessions sync. Each device has a random phase, so that devices that reconnect together do not stay
 * synchronized, and its sessions take turns.
 *
 * <p>If the settings allow a longer interval, a standby session probes the router: it asks its node for a push after a
 * longer silence, and the push's arrival proves that the router keeps an idle mapping that long. The primary session
 * keeps the proven interval meanwhile, so the device stays reachable.
 */
final class KeepaliveSchedule {
    /** How long before the proven idle time a keepalive is due, and how long a probe's push may take. */
    static final int MARGIN_MILLIS = 5_000;

    /** One lost push does not prove that the mapping expired. */
    private static final int MAX_FAILED_PROBE_COUNT = 2;

    private static final long RELEARN_INTERVAL_MILLIS = 6 * 3_600_000L;

    private final AgentSettings settings;
    private final int phaseMillis;
    private int intervalMillis;
    private int failedProbeCount;
    private long relearnMillis;

    KeepaliveSchedule(AgentRuntime runtime, long nowMillis) {
        settings = runtime.settings;
        phaseMillis = runtime.random.nextInt(Integer.MAX_VALUE);
        resetInterval(nowMillis);
    }

    /** Forgets what is known of the router, which may have been replaced. */
    void resetInterval(long nowMillis) {
        intervalMillis = settings.keepaliveMillis();
        failedProbeCount = 0;
        relearnMillis = nowMillis + RELEARN_INTERVAL_MILLIS;
    }

    /** Returns the session's next turn, which is at most one interval away. */
    long scheduleKeepalive(int sessionIndex, int sessionCount, long nowMillis) {
        if (nowMillis >= relearnMillis) {
            resetInterval(nowMillis);
        }
        long turnMillis = (long) phaseMillis + intervalMillis * sessionIndex / sessionCount;
        return nowMillis + intervalMillis - Math.floorMod(nowMillis - turnMillis, intervalMillis);
    }

    /** Returns the silence to probe next, or 0 for none. */
    int getProbeDelayMillis() {
        if (intervalMillis == settings.maxKeepaliveMillis() || failedProbeCount >= MAX_FAILED_PROBE_COUNT) {
            return 0;
        }
        return Math.min(intervalMillis + settings.keepaliveMillis(), settings.maxKeepaliveMillis()) + MARGIN_MILLIS;
    }

    void recordProbeSuccess(int probeDelayMillis) {
        intervalMillis = probeDelayMillis - MARGIN_MILLIS;
        failedProbeCount = 0;
    }

    void recordProbeFailure() {
        failedProbeCount++;
    }
}
