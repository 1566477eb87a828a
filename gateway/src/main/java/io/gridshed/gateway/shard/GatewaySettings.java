package io.gridshed.gateway.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.protocol.message.Limits.checkRange;

/**
 * The keys under {@code settings.gateway} in cluster.yaml.
 *
 * @param shardCount the number of shards, each with a thread and a UDP socket; 0 selects two thirds of the
 *     processors, from 1 to 8
 * @param backlogThreadCount the number of threads on the backlog port
 * @param pollIntervalMs the longest sleep of an idle thread between polls of its socket, at least 1 ms; a shorter one
 *     answers syncs sooner and costs CPU (journal/datagram-path.md)
 * @param barrierIntervalMs the least time between the starts of two read barriers for pushes; for sync replies
 *     alone, it is three times as long
 * @param standbyPushDelayMs how long a standby waits for the primary's digest in {@link PushMode#DELAYED_STANDBY}
 * @param silentSessionS the time without a sync or upload after which a device gets only one push, as from a standby; it should
 *     exceed two keepalive intervals
 * @param initialExchangesPerS the round trips that a node's link is assumed to carry where no confirmation measures it
 * @param maxPushesPerS an upper limit of a node's pushes, retransmissions included
 * @param deviceRequestsPerS the sustained rate of requests that a port of a node accepts from one device
 * @param deviceRequestBurst the number of requests that one device may send at once
 * @param maxMqttConnectionCount the number of MQTT connections above which a node refuses new ones, even if its open-file limit allows more
 */
public record GatewaySettings(
        int shardCount,
        int backlogThreadCount,
        int pollIntervalMs,
        int barrierIntervalMs,
        PushMode pushMode,
        int standbyPushDelayMs,
        int silentSessionS,
        int initialExchangesPerS,
        int maxPushesPerS,
        int deviceRequestsPerS,
        int deviceRequestBurst,
        int maxMqttConnectionCount) {
    public static final String SECTION = "gateway";

    public static final GatewaySettings DEFAULTS = new GatewaySettings(
            0, 1, 40, 50, PushMode.DELAYED_STANDBY, 500, 65, 150_000, 100_000_000, 2, 20, 10_000_000);

    private static final int MAX_AUTOMATIC_SHARD_COUNT = 8;

    /** Which of a device's two nodes push. journal/gateway-push.md compares the modes. */
    public enum PushMode {
        /** Sends the fewest datagrams, but the devices of a failed node wait for their next keepalive. */
        PRIMARY_ONLY,
        /** The standby pushes to the devices that the primary has not confirmed after a delay. */
        DELAYED_STANDBY,
        /** Reaches devices soonest, for about twice the datagrams. Use it when nodes have CPU to spare. */
        BOTH
    }

    public GatewaySettings {
        checkRange("shard_count", shardCount, 0, 64);
        checkRange("backlog_thread_count", backlogThreadCount, 1, 64);
        checkRange("poll_interval_ms", pollIntervalMs, 0, 50);
        // A longer interval would leave too little of the 200 ms send window for the barrier itself.
        checkRange("barrier_interval_ms", barrierIntervalMs, 1, 100);
        checkArgument(pushMode != null, "push_mode is required (primary_only, delayed_standby or both)");
        checkRange("standby_push_delay_ms", standbyPushDelayMs, 0, 10_000);
        checkRange("silent_session_s", silentSessionS, 1, PushScheduler.EXPIRED_SESSION_SECONDS);
        checkRange("initial_exchanges_per_s", initialExchangesPerS, 100, 100_000_000);
        checkRange("max_pushes_per_s", maxPushesPerS, 100, 100_000_000);
        checkRange("device_requests_per_s", deviceRequestsPerS, 1, 1000);
        checkRange("device_request_burst", deviceRequestBurst, 4, 10_000);
        checkRange("max_mqtt_connection_count", maxMqttConnectionCount, 0, 10_000_000);
    }

    public int computeShardCount(int processorCount) {
        return shardCount > 0 ? shardCount : Math.clamp(processorCount * 2 / 3, 1, MAX_AUTOMATIC_SHARD_COUNT);
    }
}
