package io.gridshed.registry.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
    private final TimerWheel wheel = new TimerWheel(10, 1024, 0);

    @Test
    void firesEachTimerOnceAfterItsDelay() {
        wheel.scheduleTimer(7, 300);
        wheel.scheduleTimer(70_000, 25);

        assertThat(advanceTo(29)).isEmpty();
        assertThat(advanceTo(299)).containsExactly(70_000);
        assertThat(advanceTo(300)).containsExactly(7);
        assertThat(advanceTo(60_000)).isEmpty();
    }

    @Test
    void skipsReplacedAndCancelledTimers() {
        wheel.scheduleTimer(1, 100);
        wheel.scheduleTimer(1, 500);
        wheel.scheduleTimer(2, 100);
        wheel.cancelTimer(2);

        assertThat(advanceTo(499)).isEmpty();
        assertThat(advanceTo(500)).containsExactly(1);
    }

    @Test
    void firesAllTimersAfterPauseLongerThanOneRotation() {
        wheel.scheduleTimer(1, 10);
        wheel.scheduleTimer(2, 3_600_000);

        assertThat(advanceTo(3_600_005)).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void firesEachMovedDeadlineExactlyOnceAtItsLastValue() {
        var random = new SplittableRandom(1);
        long[] expectedTicks = new long[50];
        Arrays.fill(expectedTicks, TimerWheel.NO_DEADLINE);
        var unitWheel = new TimerWheel(1, TimerWheel.MAX_BUCKET_COUNT, -1);
        int firedCount = 0;
        for (long tick = 0; tick < 400_000; tick++) {
            if (tick < 300_000 && random.nextInt(200) == 0) {
                int timer = random.nextInt(expectedTicks.length);
                long delayTicks = random.nextLong(random.nextBoolean() ? 100 : 90_000);
                expectedTicks[timer] = random.nextInt(10) == 0 ? TimerWheel.NO_DEADLINE : tick + delayTicks;
                unitWheel.setDeadline(timer, expectedTicks[timer]);
            }
            long currentTick = tick;
            firedCount += unitWheel.runNextTick(timer -> {
                assertThat(expectedTicks[timer]).isEqualTo(currentTick);
                expectedTicks[timer] = TimerWheel.NO_DEADLINE;
            });
        }

        assertThat(expectedTicks).containsOnly(TimerWheel.NO_DEADLINE);
        assertThat(firedCount).isGreaterThan(500);
    }

    @Test
    void keepsTheOrderOfManyTimersThatTheirHandlerSchedulesAgain() {
        for (int timerCount : new int[] {14, 15, 16, 30, 1000}) {
            List<Integer> expected = IntStream.range(0, timerCount).boxed().toList();
            var smallWheel = new TimerWheel(1, 4, 0);
            expected.forEach(timer -> smallWheel.scheduleTimer(timer, 4));
            for (int time = 4; time <= 20; time += 4) {
                List<Integer> fired = new ArrayList<>();
                smallWheel.advanceTo(time, timer -> {
                    fired.add(timer);
                    smallWheel.scheduleTimer(timer, 4);
                });

                assertThat(fired).isEqualTo(expected);
            }
        }
    }

    private List<Integer> advanceTo(long nowMillis) {
        List<Integer> expiredSlots = new ArrayList<>();
        wheel.advanceTo(nowMillis, expiredSlots::add);
        return expiredSlots;
    }
}
