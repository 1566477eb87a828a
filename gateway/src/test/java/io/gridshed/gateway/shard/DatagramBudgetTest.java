package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushes without end through one link, in simulated time. Rates are per millisecond. */
class DatagramBudgetTest {
    private static final double INITIAL_RATE = 30;
    private static final int ROUND_TRIP_MILLIS = 100;

    private record Confirmation(int slot, double arrivalMillis) {}

    private final ConfirmationMeter meter = new ConfirmationMeter();
    private final DatagramBudget budget = new DatagramBudget(1000 * INITIAL_RATE, meter, 0);
    private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private double linkIdleMillis;
    private int sentCount;
    private boolean isPaused;
    private long nowMillis;

    @ParameterizedTest
    @ValueSource(ints = {15, 3000})
    void slowsToALinkThatDropsOrQueues(int queueMillis) {
        double linkRate = INITIAL_RATE / 3;
        measureSendRate(1000, linkRate, queueMillis, 0.9);

        assertThat(measureSendRate(2000, linkRate, queueMillis, 0.9)).isBetween(0.8 * linkRate, 1.3 * linkRate);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 200, 250})
    void slowsToALinkAlthoughPushesPauseForABarrier(int pauseStartMillis) {
        double linkRate = INITIAL_RATE / 3;
        measureSendRate(pauseStartMillis, linkRate, 15, 0.9);
        isPaused = true;
        measureSendRate(100, linkRate, 15, 0.9);
        isPaused = false;
        measureSendRate(1000, linkRate, 15, 0.9);

        assertThat(measureSendRate(2000, linkRate, 15, 0.9)).isLessThan(1.3 * linkRate);
    }

    @Test
    void returnsToItsInitialRateAndGrantAfterAnOverload() {
        measureSendRate(3000, INITIAL_RATE / 10, 3000, 0.9);
        assertThat(budget.computeRequestIntervalMillis(2 * 6000)).isGreaterThan(10_000);
        isPaused = true;
        measureSendRate(70_000, 1000, 15, 0.9);
        isPaused = false;

        assertThat(budget.computeRequestIntervalMillis(2 * 6000)).isLessThan(2200);
        assertThat(measureSendRate(100, 1000, 15, 0.9)).isGreaterThan(0.9 * INITIAL_RATE);
    }

    @Test
    void growsOnAFastLink() {
        measureSendRate(3000, 1000, 15, 0.9);

        assertThat(measureSendRate(500, 1000, 15, 0.9)).isGreaterThan(2 * INITIAL_RATE);
    }

    @Test
    void keepsItsRateWhenHalfOfTheDevicesAreOffline() {
        measureSendRate(1000, 1000, 15, 0.45);

        assertThat(measureSendRate(500, 1000, 15, 0.45)).isGreaterThan(0.9 * INITIAL_RATE);
    }

    @Test
    void reportsAGrowingDelayWhileNothingIsConfirmedAndNoneAfterwards() {
        measureSendRate(1100, 1000, 15, 0);
        assertThat(meter.getDelayMillis()).isBetween(900, 1000);

        measureSendRate(1000, 1000, 15, 0.9);
        assertThat(meter.getDelayMillis()).isLessThan(10);
    }

    @Test
    void grantsAllDevicesTogetherATenthOfTheRate() {
        assertThat(budget.computeRequestIntervalMillis(2 * 60_000)).isBetween(19_999, 20_000);
        assertThat(budget.computeRequestIntervalMillis(2)).isEqualTo(1000);
        assertThat(budget.computeRequestIntervalMillis(2 * 5_000_000)).isEqualTo(60_000);
    }

    /** @param yield the share of the pushes that cross the link and are confirmed */
    private double measureSendRate(int durationMillis, double linkRate, int queueMillis, double yield) {
        int previousCount = sentCount;
        for (int step = 0; step < durationMillis; step++) {
            budget.advanceTo(++nowMillis, /* wasBacklogged= */ !isPaused);
            while (!confirmations.isEmpty() && confirmations.getFirst().arrivalMillis() <= nowMillis) {
                meter.recordConfirmation(confirmations.removeFirst().slot(), ROUND_TRIP_MILLIS, nowMillis);
            }
            for (; !isPaused && budget.getTokenCount() > 0; sentCount++) {
                budget.spendTokens(1);
                meter.recordPush(sentCount, /* isFirst= */ true, ROUND_TRIP_MILLIS, nowMillis);
                if (linkIdleMillis - nowMillis < queueMillis) {
                    linkIdleMillis = Math.max(linkIdleMillis, (double) nowMillis) + 1 / linkRate;
                    if (random.nextDouble() < yield) {
                        confirmations.addLast(new Confirmation(sentCount, linkIdleMillis + ROUND_TRIP_MILLIS));
                    }
                }
            }
        }
        return (double) (sentCount - previousCount) / durationMillis;
    }
}
