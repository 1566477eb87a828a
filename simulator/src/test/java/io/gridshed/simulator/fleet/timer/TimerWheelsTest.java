package io.gridshed.simulator.fleet.timer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerWheelsTest {
    @Test
    void firesEachMovedDeadlineExactlyOnceAtItsLastValue() {
        var random = new SplittableRandom(1);
        long[] expectedTicks = new long[50];
        Arrays.fill(expectedTicks, DeadlineWheel.NO_DEADLINE);
        var wheel = new DeadlineWheel(expectedTicks.length, 0);
        int firedCount = 0;
        for (long tick = 0; tick < 400_000; tick++) {
            if (tick < 300_000 && random.nextInt(200) == 0) {
                int timer = random.nextInt(expectedTicks.length);
                long delayTicks = random.nextLong(random.nextBoolean() ? 100 : 90_000);
                expectedTicks[timer] = random.nextInt(10) == 0 ? DeadlineWheel.NO_DEADLINE : tick + delayTicks;
                wheel.setDeadline(timer, expectedTicks[timer]);
            }
            long currentTick = tick;
            firedCount += wheel.runNextTick(timer -> {
                assertThat(expectedTicks[timer]).isEqualTo(currentTick);
                expectedTicks[timer] = DeadlineWheel.NO_DEADLINE;
            });
        }

        assertThat(expectedTicks).containsOnly(DeadlineWheel.NO_DEADLINE);
        assertThat(firedCount).isGreaterThan(500);
    }

    @Test
    void runsTasksByTickAndThenInSchedulingOrder() {
        var wheel = new TaskWheel(100, _ -> {});
        List<String> runs = new ArrayList<>();
        long[] tick = {100};
        scheduleAction(wheel, 105 + 32_768, () -> runs.add("distant@" + tick[0]));
        scheduleAction(wheel, 105, () -> {
            runs.add("first@" + tick[0]);
            scheduleAction(wheel, 105, () -> runs.add("nested@" + tick[0]));
        });
        scheduleAction(wheel, 105, () -> runs.add("second@" + tick[0]));
        scheduleAction(wheel, 3, () -> runs.add("overdue@" + tick[0]));

        for (; tick[0] < 40_000; tick[0]++) {
            wheel.runNextTick();
        }

        assertThat(runs).containsExactly("overdue@100", "first@105", "second@105", "nested@106", "distant@32873");
    }

    private static void scheduleAction(TaskWheel wheel, long dueTick, Runnable action) {
        wheel.scheduleTask(dueTick, new TaskWheel.Task() {
            @Override
            protected void run() {
                action.run();
            }
        });
    }
}
