package io.gridshed.gateway.shard;

import static io.gridshed.gateway.shard.DeliveryMeter.INTERVAL_MILLIS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the rate at which a node's link delivers datagrams, for all its shards. As in BBR, the rate is a multiple of the highest
 * recent rate of delivery: it grows while the confirmations keep up, and drops to the delivered rate while they are missing or
 * late. journal/congestion-control.md has the alternatives. Thread-safe.
 *
 * <p>All rates are per millisecond.
 */
public final class CongestionController {
    /** These three are fractions of the nominal rate. */
    private static final double INITIAL_RATE_FRACTION = 2.0 / 3;

    private static final double MIN_RATE_FRACTION = 1.0 / 64;
    private static final double SLOW_LINK_FRACTION = 0.8;

    /** The rate exceeds the delivered rate by at most this factor, so it doubles in about one round trip. */
    private static final double MAX_GAIN = 2.2;

    /** The same around the nominal rate, where a link's limit is most probable, until it has delivered the next multiple of it. */
    private static final double CAUTIOUS_GAIN = 1.4;

    private static final double PROVEN_RATE_FACTOR = 1.1;

    /** The gains while confirmations are missing, once they have proved lost, and while a long queue drains. */
    private static final double LOSS_GAIN = 0.95;

    private static final double DROP_GAIN = 0.92;
    private static final double MIN_DRAIN_GAIN = 0.5;

    /** The rate stays so far below the delivered rate that a queue would drain in this time. */
    private static final double DRAIN_MILLIS = 600;

    private static final int DELIVERY_MEMORY_INTERVAL_COUNT = 200 / INTERVAL_MILLIS;

    /** A yield below the first is never the base, and one below the second is an outage. */
    private static final double MIN_YIELD = 0.2;

    private static final double OUTAGE_YIELD = 0.05;
    private static final int OUTAGE_MEMORY_MILLIS = 1000;
    private static final int DROP_MEMORY_MILLIS = 2000;
    private static final int MAX_QUEUE_DELAY_MILLIS = 100;

    /** Loss that lasts this long at the delivered rate, and does not abate by the next factor, is not congestion. */
    private static final int MAX_LOSS_MILLIS = 500;

    private static final double MIN_YIELD_RECOVERY = 1.2;
    private static final double MAX_LASTING_LOSS_DELIVERY = 0.9;

    /** A smaller flow than this share of the rate says nothing about the link. */
    private static final double MIN_UTILIZATION = 0.25;

    /** The rate's relative growth per interval. After congestion it restarts at the least value, and doubles in 350 ms. */
    private static final double MAX_GROWTH = 0.25;

    private static final double MIN_GROWTH = 0.002;
    private static final double GROWTH_FACTOR = 1.04;

    /** Until then, the missing confirmations may be those of an earlier burst. */
    private static final int MIN_BURST_MILLIS = 80;

    /** Congestion that returns within this time is the same period. */
    private static final int MAX_PERIOD_GAP_MILLIS = 300;

    /** What an idle node has learned fades with a time constant of 20 s. */
    private static final double IDLE_DECAY_PER_INTERVAL = 0.001;

    /** A link that has dropped datagrams is probed cautiously for about ten minutes. */
    private static final double IDLE_GROWTH_FACTOR = 1.00015;

    private final DeliveryMeter meter;
    private final DeliveryMeter.Window window;
    private final YieldModel yields = new YieldModel();
    private final double nominalRate;
    private final double[] deliveryRates = new double[DELIVERY_MEMORY_INTERVAL_COUNT];
    private int deliveryPosition;
    private double rate;
    private double linkRate;
    private double growth = MAX_GROWTH;
    private boolean wasLimited;

    /** Whether the link has dropped datagrams in the last minutes, and when it last did. */
    private boolean hasDropped;

    private volatile long droppedMillis = -DROP_MEMORY_MILLIS;
    private long outageMillis = -OUTAGE_MEMORY_MILLIS;

    /** The present burst: the state at its start, its highest rate of delivery, and whether a congestion has ended in it. */
    private boolean isInBurst;

    private long burstStartMillis;
    private double startRate;
    private double startLinkRate;
    private boolean hadDropped;
    private double peakDeliveryRate;
    private boolean hasRecovered;

    /** The present or last period of congestion: its start, the rate before it, its least yield and its last interval. */
    private boolean isCongested;

    private long onsetMillis;
    private double onsetRate;
    private double minYield;
    private long congestedMillis = -MAX_PERIOD_GAP_MILLIS - 1;

    /** What the shards read without the lock. */
    private volatile double firstPushRate;

    private volatile double otherRate;
    private volatile double publishedLinkRate;
    private volatile int queueDelayMillis;
    private volatile long intervalEndMillis;

    /** @param nominalPerSecond the rate that a link is assumed to carry while nothing measures it */
    CongestionController(double nominalPerSecond, long nowMillis) {
        meter = new DeliveryMeter(nowMillis);
        window = meter.preciseWindow;
        nominalRate = nominalPerSecond / 1000;
        linkRate = nominalRate;
        rate = INITIAL_RATE_FRACTION * nominalRate;
        startRate = rate;
        startLinkRate = linkRate;
        publishResults();
    }

    public void registerMetrics(MeterRegistry metrics) {
        Gauge.builder("gridshed.gateway.pacing.rate", () -> 1000 * firstPushRate)
                .register(metrics);
        Gauge.builder("gridshed.gateway.queue.delay.seconds", () -> queueDelayMillis / 1000.0)
                .register(metrics);
    }

    /** Returns the rate of datagrams. Outside a burst nothing would correct a low one, so it is at least {@link #getLinkRate}. */
    double getRate(boolean hasFirstPushes) {
        return hasFirstPushes ? firstPushRate : otherRate;
    }

    /** Returns whether recent congestion has shown a limit well below the nominal rate. */
    boolean hasSlowLink() {
        return publishedLinkRate < SLOW_LINK_FRACTION * nominalRate;
    }

    /** Returns the nominal rate, or less for a while after congestion at a lower rate. */
    double getLinkRate() {
        return publishedLinkRate;
    }

    /** Returns whether the link has dropped datagrams in the last seconds. The nodes' own connections then stall too. */
    boolean hasRecentDrops(long nowMillis) {
        return nowMillis - droppedMillis < DROP_MEMORY_MILLIS;
    }

    int getQueueDelayMillis() {
        return queueDelayMillis;
    }

    void advanceTo(long nowMillis) {
        if (nowMillis >= intervalEndMillis) {
            endIntervals(nowMillis);
        }
    }

    /**
     * Records one pass of a shard.
     *
     * @param isLimited whether the shard would have sent more at a higher rate
     * @param confirmedSentMillis for each sample that was confirmed, the time at which it was sent
     */
    synchronized void recordPass(
            long nowMillis, int datagramCount, int sampleCount, boolean isLimited, LongArrayList confirmedSentMillis) {
        meter.recordSent(nowMillis, datagramCount, sampleCount);
        wasLimited |= isLimited;
        for (int index = 0; index < confirmedSentMillis.size(); index++) {
            meter.recordConfirmation(confirmedSentMillis.getLong(index));
        }
    }

    private synchronized void endIntervals(long nowMillis) {
        while (meter.getIntervalEndMillis() <= nowMillis) {
            long endMillis = meter.getIntervalEndMillis();
            meter.endInterval();
            adaptRate(endMillis);
            meter.setLearning(!isCongested && meter.hasJustSampled());
            wasLimited = false;
        }
        publishResults();
    }

    private void publishResults() {
        firstPushRate = rate;
        otherRate = isInBurst ? rate : Math.max(rate, linkRate);
        publishedLinkRate = linkRate;
        queueDelayMillis = meter.getQueueDelayMillis();
        intervalEndMillis = meter.getIntervalEndMillis();
    }

    private void adaptRate(long nowMillis) {
        double deliveryRate = updateDeliveryRate();
        peakDeliveryRate = isInBurst ? Math.max(peakDeliveryRate, deliveryRate) : 0;
        checkMatureSamples(nowMillis, deliveryRate);
        if (!meter.isSampling()
                || (!wasLimited && window.toDatagramRate(window.getExpectedCount()) < MIN_UTILIZATION * rate)) {
            runIdleInterval(nowMillis, deliveryRate);
            return;
        }
        burstStartMillis = isInBurst ? burstStartMillis : nowMillis;
        isInBurst = true;
        boolean isLosing = nowMillis - burstStartMillis >= MIN_BURST_MILLIS
                && (yields.isLosing(window) || yields.isLosing(meter.fastWindow));
        // After a start or a pause, the confirmations have yet to reach the rate of delivery.
        double passedRate = Math.max(deliveryRate, meter.getSendRate() * yields.computePassedShare(window));
        int delayMillis = meter.getQueueDelayMillis();
        if (delayMillis > MAX_QUEUE_DELAY_MILLIS) {
            decreaseRate(nowMillis, Math.max(MIN_DRAIN_GAIN, 1 - delayMillis / DRAIN_MILLIS) * passedRate);
        } else if (isLosing) {
            decreaseRate(nowMillis, LOSS_GAIN * passedRate);
            acceptLastingLoss(nowMillis);
        } else {
            endCongestion(deliveryRate);
            increaseRate(nowMillis, Math.max(deliveryRate, yields.computeDeliveryRate(meter.fastWindow)));
        }
    }

    /** Missing confirmations may only be late, so they slow the growth only if they are still missing later. */
    private void checkMatureSamples(long nowMillis, double deliveryRate) {
        DeliveryMeter.Window mature = meter.matureWindow;
        if (isInBurst && meter.isSampling() && yields.isLosing(mature) && !hasRecentOutage(nowMillis)) {
            double linkLimit = DROP_GAIN * Math.max(deliveryRate, yields.computeDeliveryRate(mature));
            rate = Math.max(MIN_RATE_FRACTION * nominalRate, Math.min(rate, linkLimit));
            hasDropped = true;
            droppedMillis = nowMillis;
            recordLinkLimit();
        }
        if (isInBurst && meter.isSampling() && rate < MAX_LASTING_LOSS_DELIVERY * peakDeliveryRate) {
            yields.followSlightLoss(mature);
        }
    }

    /** While nothing is confirmed, the delivered rate says nothing about the link's rate afterwards. */
    private boolean hasRecentOutage(long nowMillis) {
        return nowMillis - outageMillis < OUTAGE_MEMORY_MILLIS;
    }

    /** Returns the highest recent rate at which datagrams have crossed the link. */
    private double updateDeliveryRate() {
        deliveryPosition = (deliveryPosition + 1) % deliveryRates.length;
        deliveryRates[deliveryPosition] = yields.computeDeliveryRate(window);
        double maxRate = 0;
        for (double deliveryRate : deliveryRates) {
            maxRate = Math.max(maxRate, deliveryRate);
        }
        return maxRate;
    }

    private void increaseRate(long nowMillis, double deliveryRate) {
        if (nowMillis - droppedMillis < OUTAGE_MEMORY_MILLIS
                && meter.hasJustSampled()
                && !yields.isLosing(meter.matureWindow)
                && yields.hasSurplus(window)) {
            // What was missing has arrived after all.
            hasDropped = false;
            growth = MAX_GROWTH;
        }
        yields.raiseBaseYield(window);
        if (wasLimited) {
            rate = Math.max(rate, Math.min(rate * (1 + growth), computeMaxRate(deliveryRate)));
            linkRate = Math.min(nominalRate, Math.max(linkRate, rate / MAX_GAIN));
            growth = Math.min(MAX_GROWTH, GROWTH_FACTOR * growth);
        }
    }

    private double computeMaxRate(double deliveryRate) {
        return yields.computeDeliveryRate(window) > PROVEN_RATE_FACTOR * nominalRate
                ? MAX_GAIN * deliveryRate
                : Math.clamp(nominalRate, CAUTIOUS_GAIN * deliveryRate, MAX_GAIN * deliveryRate);
    }

    private void decreaseRate(long nowMillis, double targetRate) {
        if (nowMillis - congestedMillis > MAX_PERIOD_GAP_MILLIS) {
            onsetRate = rate;
        }
        if (!isCongested) {
            onsetMillis = nowMillis;
            minYield = 1;
        }
        isCongested = true;
        congestedMillis = nowMillis;
        minYield = Math.min(minYield, yields.computeYield(window));
        rate = Math.max(MIN_RATE_FRACTION * nominalRate, Math.min(onsetRate, targetRate));
        if (yields.computeYield(window) < OUTAGE_YIELD) {
            outageMillis = nowMillis;
            growth = MAX_GROWTH;
        } else if (nowMillis - onsetMillis >= MAX_LOSS_MILLIS && !hasRecentOutage(nowMillis)) {
            recordLinkLimit();
        }
    }

    private void recordLinkLimit() {
        growth = MIN_GROWTH;
        linkRate = Math.min(nominalRate, rate);
    }

    private void endCongestion(double deliveryRate) {
        if (isCongested) {
            isCongested = false;
            hasRecovered = true;
            rate = Math.max(rate, Math.min(onsetRate, LOSS_GAIN * deliveryRate));
        }
    }

    /** Undoes a decrease that has not helped: devices are offline, or their own links lose more than usual. */
    private void acceptLastingLoss(long nowMillis) {
        double yield = yields.computeYield(window);
        // A full link would have kept delivering at its peak.
        if (nowMillis - onsetMillis >= MAX_LOSS_MILLIS
                && yields.computeDeliveryRate(window) < MAX_LASTING_LOSS_DELIVERY * peakDeliveryRate
                && yield >= MIN_YIELD
                && yield < MIN_YIELD_RECOVERY * minYield) {
            rate = Math.max(rate, Math.min(onsetRate, peakDeliveryRate / yields.computePassedShare(window)));
            yields.lowerBaseYield(window);
            growth = MAX_GROWTH;
            hasDropped = false;
            linkRate = nominalRate;
            isCongested = false;
            congestedMillis = -MAX_PERIOD_GAP_MILLIS;
        }
    }

    /** Retransmissions and the next burst start near the rate that this burst has delivered. */
    private void runIdleInterval(long nowMillis, double deliveryRate) {
        if (isInBurst) {
            rate = Math.min(rate, Math.max(startRate, peakDeliveryRate));
            if (hasRecentOutage(nowMillis) || (isCongested && !hasRecovered)) {
                // No lower rate has restored the yield, so the devices may have been offline.
                rate = startRate;
                linkRate = startLinkRate;
                hasDropped = hadDropped;
            }
            isCongested = false;
            isInBurst = deliveryRate > peakDeliveryRate / 2;
            return;
        }
        rate += (hasDropped ? IDLE_GROWTH_FACTOR - 1 : IDLE_DECAY_PER_INTERVAL)
                * Math.max(0, INITIAL_RATE_FRACTION * nominalRate - rate);
        startRate = rate;
        startLinkRate = linkRate;
        hadDropped = hasDropped;
        hasRecovered = false;
        growth = hasDropped ? Math.min(MAX_GROWTH, IDLE_GROWTH_FACTOR * growth) : MAX_GROWTH;
        hasDropped &= growth < MAX_GROWTH;
        linkRate += IDLE_DECAY_PER_INTERVAL * (nominalRate - linkRate);
        yields.forgetBaseYield(IDLE_DECAY_PER_INTERVAL);
    }
}
