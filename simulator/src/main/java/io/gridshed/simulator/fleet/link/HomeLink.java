package io.gridshed.simulator.fleet.link;

import io.gridshed.simulator.fleet.settings.Distribution;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import io.gridshed.simulator.random.RandomStream;

/**
 * Decides what the access link of one home does to each datagram. Not thread-safe.
 *
 * <p>Loss follows a two-state Markov chain per direction, with the configured long-run rate and mean burst length. A link is its own
 * random stream, which spares each datagram a cache miss.
 */
public final class HomeLink extends RandomStream {
    /** The result for a datagram that never arrives. */
    public static final long DROPPED = -1;

    public static final int IP_AND_UDP_HEADER_BYTES = 28;
    /** The router's uplink buffer, as the time that it takes to drain. */
    private static final long MAX_UPLINK_QUEUE_MICROS = 2_000_000;

    private static final long MIN_RETRANSMISSION_TIMEOUT_MICROS = 200_000;
    private static final int MAX_RETRANSMISSION_COUNT = 15;

    private final LinkClass linkClass;

    private final float lossAfterDelivery;
    private final float lossAfterLoss;
    private final int mappingTimeoutMillis;
    private final RandomStream portChangeRandom;
    private final float meanPortChangeIntervalMillis;
    private long lastPortChangeMillis;
    /** 0 until the first datagram. */
    private long nextPortChangeMillis;

    private boolean wasUplinkLoss;
    private boolean wasDownlinkLoss;
    private long uplinkIdleMicros;

    public HomeLink(long seed, int home, NetworkSettings settings, LinkClass linkClass) {
        super(seed, home, "link");
        this.linkClass = linkClass;
        double loss = linkClass.loss();
        // Independent losses already have bursts of mean length 1 / (1 - loss), so that is the lower limit.
        lossAfterLoss = (float) Math.max(loss, 1 - 1 / settings.lossBurstLengthMean());
        lossAfterDelivery = loss == 1 ? 1 : (float) (loss * (1 - lossAfterLoss) / (1 - loss));
        Distribution timeout = settings.idleMappingTimeoutSeconds();
        mappingTimeoutMillis = timeout == null ? Integer.MAX_VALUE : (int) (1000 * timeout.drawValue(this));
        portChangeRandom = new RandomStream(seed, home, "port_change");
        meanPortChangeIntervalMillis = (float) (3_600_000 / settings.portChangeRatePerHour());
    }

    /**
     * Returns the positive time before which a mapping's last refresh no longer counts, because the mapping has timed
     * out or the router has dropped all its mappings since. {@code nowMillis} must not decrease between calls.
     */
    public long findEarliestMappingMillis(long nowMillis) {
        while (nextPortChangeMillis <= nowMillis) {
            lastPortChangeMillis = nextPortChangeMillis == 0 ? nowMillis : nextPortChangeMillis;
            // The conversion saturates when the rate is 0.
            nextPortChangeMillis = (long) Math.ceil(
                    (double) lastPortChangeMillis + meanPortChangeIntervalMillis * portChangeRandom.nextExponential());
        }
        return Math.max(lastPortChangeMillis, nowMillis - mappingTimeoutMillis);
    }

    /** Loads this object into the cache, and returns a value that depends on the loads. */
    public long prefetchFields() {
        return uplinkIdleMicros + (wasDownlinkLoss ? 1 : 0);
    }

    /** Queues a datagram for the uplink. Returns when its last bit has been sent, or {@link #DROPPED}. */
    public long enqueueUplink(long nowMicros, int payloadLength) {
        double kilobitsPerSecond = linkClass.uplinkKilobitsPerSecond();
        if (kilobitsPerSecond == 0) {
            return nowMicros;
        }
        if (uplinkIdleMicros - nowMicros > MAX_UPLINK_QUEUE_MICROS) {
            return DROPPED;
        }
        long transmissionMicros = (long) ((payloadLength + IP_AND_UDP_HEADER_BYTES) * 8000 / kilobitsPerSecond);
        uplinkIdleMicros = Math.max(uplinkIdleMicros, nowMicros) + transmissionMicros;
        return uplinkIdleMicros;
    }

    /** Returns how many copies of a datagram toward a server arrive: 0, 1 or 2. */
    public int drawUplinkCopyCount() {
        wasUplinkLoss = drawLoss(wasUplinkLoss);
        return drawCopyCount(wasUplinkLoss);
    }

    /** Returns how many copies of a datagram toward the device arrive: 0, 1 or 2. */
    public int drawDownlinkCopyCount() {
        wasDownlinkLoss = drawLoss(wasDownlinkLoss);
        return drawCopyCount(wasDownlinkLoss);
    }

    /** Returns a one-way delay. Delays are independent, so datagrams are reordered. */
    public long drawDelayMicros() {
        return (long) (1000 * linkClass.delayMillis().drawValue(this));
    }

    /** Returns the one-way delay of a TCP segment, with a doubling retransmission timeout for each loss. */
    public long drawStreamDelayMicros() {
        long delayMicros = drawDelayMicros();
        long totalMicros = delayMicros;
        boolean wasLoss = false;
        for (int lossCount = 0; lossCount < MAX_RETRANSMISSION_COUNT && drawLoss(wasLoss); lossCount++) {
            totalMicros += (MIN_RETRANSMISSION_TIMEOUT_MICROS + 2 * delayMicros) << lossCount;
            wasLoss = true;
        }
        return totalMicros;
    }

    private boolean drawLoss(boolean wasLoss) {
        return nextDouble() < (wasLoss ? lossAfterLoss : lossAfterDelivery);
    }

    private int drawCopyCount(boolean isLost) {
        if (isLost) {
            return 0;
        }
        return nextDouble() < linkClass.duplication() ? 2 : 1;
    }
}
