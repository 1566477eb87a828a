package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard pushes without end through a remote bottleneck, in simulated time. Rates are per millisecond. */
class CongestionControllerTest {
    private static final int NOMINAL_RATE = 150;
    private static final double FAST_LINK_RATE = 1e6;

    /** The most that the shard's processor sends. */
    private static final int MAX_SEND_RATE = 400;

    /** Puts the 99th percentile of a one-way delay at 10 times its median. */
    private static final double DELAY_SIGMA = Math.log(10) / 2.326;

    private record Confirmation(long sentMillis, double arrivalMillis) {}

    /** @param deliveredRate of the pushes that the bottleneck accepted */
    private record Rates(double sentRate, double deliveredRate) {}

    private final CongestionController controller = new CongestionController(1000 * NOMINAL_RATE, 0);
    private final DatagramBudget budget = new DatagramBudget(controller, /* shardCount= */ 1, 0);
    private final PriorityQueue<Confirmation> confirmations =
            new PriorityQueue<>(Comparator.comparingDouble(Confirmation::arrivalMillis));
    private final SplittableRandom random = new SplittableRandom(1);
    private double linkRate = FAST_LINK_RATE;
    private int queueMillis = 20;
    private double medianDelayMillis = 40;
    private double yield = 0.9;
    private boolean hasPushes = true;
    private boolean isReceiving = true;
    private double linkIdleMillis;
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({
        "50, 5, 40",
        "50, 20, 40",
        "50, 200, 40",
        "50, 3000, 40",
        "20, 20, 40",
        "120, 20, 40",
        "50, 20, 10",
        "50, 20, 100"
    })
    void fillsALinkWithLittleLoss(double rate, int queueLengthMillis, double delayMillis) {
        linkRate = rate;
        queueMillis = queueLengthMillis;
        medianDelayMillis = delayMillis;

        Rates burst = measureRates(4000);

        assertThat(burst.deliveredRate()).isGreaterThan(0.85 * linkRate);
        assertThat(burst.sentRate()).isLessThan(1.2 * burst.deliveredRate());
        assertThat(linkIdleMillis - nowMillis).as("the queue in milliseconds").isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 3000})
    void followsALinkThatHalvesAndRecovers(int queueLengthMillis) {
        linkRate = 50;
        queueMillis = queueLengthMillis;
        measureRates(1500);

        linkRate = 25;
        Rates halved = measureRates(3000);
        linkRate = 50;
        measureRates(2000);

        assertThat(halved.deliveredRate()).isGreaterThan(0.9 * 25);
        assertThat(halved.sentRate()).isLessThan(1.2 * halved.deliveredRate());
        assertThat(measureRates(1000).deliveredRate()).isGreaterThan(0.85 * 50);
    }

    @ParameterizedTest
    @CsvSource({"0.9, 400", "0.81, 400"})
    void reachesTheProcessorsLimitOnAFastLink(double pathYield, int startMillis) {
        yield = pathYield;

        assertThat(measureRates(100).sentRate()).isLessThan(NOMINAL_RATE);
        measureRates(startMillis - 100);

        assertThat(measureRates(2000).sentRate()).isGreaterThan(0.85 * MAX_SEND_RATE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.87, 0.85, 0.84, 0.83, 0.82, 0.8, 0.75, 0.6})
    void keepsItsRateWhenTheHomesLinksBeginToLoseMore(double pathYield) {
        linkRate = 50;
        measureRates(1500);
        yield = pathYield;
        measureRates(2000);

        Rates rest = measureRates(4000);

        assertThat(rest.deliveredRate()).isGreaterThan(0.85 * linkRate);
        assertThat(rest.sentRate()).isLessThan(1.25 * linkRate);
    }

    @Test
    void startsTheNextBurstAtTheDeliveredRate() {
        measureRates(1000);
        pausePushes(15_000);

        assertThat(measureRates(100).sentRate()).isGreaterThan(0.9 * MAX_SEND_RATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 250, 1000})
    void keepsToALinkAlthoughPushesPauseForABarrier(int pauseStartMillis) {
        linkRate = 50;
        measureRates(pauseStartMillis);
        pausePushes(150);

        Rates rest = measureRates(3000);

        assertThat(rest.deliveredRate()).isGreaterThan(0.85 * linkRate);
        assertThat(rest.sentRate()).isLessThan(1.25 * linkRate);
    }

    @ParameterizedTest
    @CsvSource({"150, 100", "150, 300", "1000, 300"})
    void recoversFromAPauseOfTheConfirmations(int pauseStartMillis, int pauseMillis) {
        measureRates(pauseStartMillis);
        isReceiving = false;
        measureRates(pauseMillis);
        isReceiving = true;
        measureRates(500);

        assertThat(measureRates(500).sentRate()).isGreaterThan(0.8 * MAX_SEND_RATE);
    }

    @Test
    void regainsItsRateWhenHalfOfTheDevicesAreOffline() {
        yield = 0.45;
        measureRates(1500);

        assertThat(measureRates(1000).sentRate()).isGreaterThan(0.9 * MAX_SEND_RATE);
    }

    @Test
    void fillsALinkWhenHalfOfTheDevicesAreOffline() {
        yield = 0.45;
        linkRate = 50;
        measureRates(2000);

        Rates rest = measureRates(3000);

        assertThat(rest.deliveredRate()).isGreaterThan(0.85 * linkRate);
        assertThat(rest.sentRate()).isLessThan(1.3 * linkRate);
    }

    @Test
    void reportsAGrowingDelayWhileNothingIsConfirmedAndNoneAfterwards() {
        yield = 0;
        measureRates(1100);
        assertThat(budget.getQueueDelayMillis()).isBetween(800, 1000);

        yield = 0.9;
        measureRates(1000);
        assertThat(budget.getQueueDelayMillis()).isLessThan(50);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "0.5, 150", "0.5, 300", "0.5, 500"})
    void forgetsAShortBurstToOfflineDevices(double offlineYield, int durationMillis) {
        yield = offlineYield;
        measureRates(durationMillis);
        pausePushes(1000);
        yield = 0.9;

        assertThat(measureRates(500).sentRate()).isGreaterThan(0.8 * NOMINAL_RATE);
    }

    @Test
    void losesLessInASecondBurstOnTheSameLink() {
        linkRate = 100;
        Rates first = measureRates(1200);
        pausePushes(60_000);

        Rates second = measureRates(800);

        assertThat(first.sentRate()).isGreaterThan(1.1 * first.deliveredRate());
        assertThat(second.sentRate()).isBetween(0.85 * linkRate, 1.07 * second.deliveredRate());
    }

    @Test
    void returnsToItsInitialRateAndGrantAfterAnOverload() {
        linkRate = NOMINAL_RATE / 10.0;
        measureRates(3000);
        assertThat(budget.computeRequestIntervalMillis(2 * 30_000)).isGreaterThan(10_000);

        pausePushes(70_000);
        linkRate = FAST_LINK_RATE;

        assertThat(budget.computeRequestIntervalMillis(2 * 30_000)).isLessThan(2200);
        assertThat(measureRates(100).sentRate()).isGreaterThan(0.35 * NOMINAL_RATE);
        measureRates(1500);
        assertThat(measureRates(100).sentRate()).isGreaterThan(NOMINAL_RATE);
    }

    @Test
    void grantsAllDevicesTogetherATenthOfTheRate() {
        assertThat(budget.computeRequestIntervalMillis(2 * 300_000)).isBetween(19_999, 20_000);
        assertThat(budget.computeRequestIntervalMillis(2)).isEqualTo(1000);
        assertThat(budget.computeRequestIntervalMillis(2 * 5_000_000)).isEqualTo(60_000);
    }

    private void pausePushes(int durationMillis) {
        hasPushes = false;
        measureRates(durationMillis);
        hasPushes = true;
    }

    private Rates measureRates(int durationMillis) {
        int sentCount = 0;
        int deliveredCount = 0;
        for (int step = 0; step < durationMillis; step++) {
            budget.advanceTo(++nowMillis, /* wasBacklogged= */ hasPushes, /* hasFirstPushes= */ true);
            while (isReceiving
                    && !confirmations.isEmpty()
                    && confirmations.peek().arrivalMillis() <= nowMillis) {
                budget.recordConfirmation(
                        (int) (nowMillis - confirmations.remove().sentMillis()));
            }
            int count = hasPushes ? Math.min(MAX_SEND_RATE, budget.computeAllowedCount()) : 0;
            for (int index = 0; index < count; index++) {
                budget.recordSample();
                deliveredCount += trySendPush() ? 1 : 0;
            }
            sentCount += count;
            budget.spendTokens(count, hasPushes);
            budget.reportPass();
        }
        return new Rates((double) sentCount / durationMillis, (double) deliveredCount / durationMillis);
    }

    /** Returns false if the bottleneck drops it. */
    private boolean trySendPush() {
        if (linkIdleMillis - nowMillis >= queueMillis) {
            return false;
        }
        linkIdleMillis = Math.max(linkIdleMillis, (double) nowMillis) + 1 / linkRate;
        if (random.nextDouble() < yield) {
            confirmations.add(new Confirmation(nowMillis, linkIdleMillis + drawDelayMillis() + drawDelayMillis()));
        }
        return true;
    }

    private double drawDelayMillis() {
        return medianDelayMillis * Math.exp(DELAY_SIGMA * random.nextGaussian());
    }
}
