package io.gridshed.gateway.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollScheduleTest {
    private static final double NANOS_PER_MILLISECOND = 1e6;

    private PollSchedule schedule = new PollSchedule(40, 0, /* hasHandOffs= */ false);
    private long nowNanos;
    private long datagramCount;

    @Test
    void sleepsForTheLongestIntervalWhileFewDatagramsArrive() {
        assertThat(simulateSleeps(3, 5)).containsExactly(40.0, 40.0, 40.0);
    }

    @Test
    void shortensTheIntervalAtOnceAndLengthensItGradually() {
        assertThat(simulateSleeps(3, 100)).containsExactly(40.0, 2.5, 2.5);
        assertThat(simulateSleeps(6, 0)).containsExactly(2.5, 2.5, 10.0, 20.0, 40.0, 40.0);
    }

    @Test
    void pollsOftenFor1500MillisecondsAfterACommandChange() {
        schedule.recordCommandChange(nowNanos);

        assertThat(simulateSleeps(150, 0)).startsWith(1.25).allMatch(millis -> millis <= 10);
        assertThat(simulateSleeps(10, 0)).endsWith(40.0);
    }

    @Test
    void wakesASecondTimeForHandOffsAndKeepsItsPhaseAfterAnEarlyWakeUp() {
        schedule = new PollSchedule(40, 0, /* hasHandOffs= */ true);
        assertThat(simulateSleeps(4, 0)).containsExactly(40.0, 1.0, 39.0, 1.0);

        nowNanos += 7_000_000;

        assertThat(simulateSleeps(1, 0)).containsExactly(32.0);
    }

    @Test
    void sleepsAtLeastOneMillisecond() {
        schedule = new PollSchedule(0, 0, /* hasHandOffs= */ true);

        assertThat(simulateSleeps(3, 10_000)).containsExactly(1.0, 1.0, 1.0);
    }

    /** Returns the durations in milliseconds. */
    private List<Double> simulateSleeps(int sleepCount, int datagramsPerMillisecond) {
        List<Double> durations = new ArrayList<>();
        while (durations.size() < sleepCount) {
            long sleepNanos = schedule.computeSleepNanos(nowNanos, datagramCount);
            nowNanos += sleepNanos;
            durations.add(sleepNanos / NANOS_PER_MILLISECOND);
            datagramCount += Math.round(durations.getLast() * datagramsPerMillisecond);
        }
        return durations;
    }
}
