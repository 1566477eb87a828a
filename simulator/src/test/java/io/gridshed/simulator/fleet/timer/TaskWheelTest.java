package io.gridshed.simulator.fleet.timer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskWheelTest {
    @Test
    void runsTasksByTickAndThenInSchedulingOrder() {
        var wheel = new TaskWheel(100);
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
