package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimingWheelTest {
    private final TimingWheel wheel = new TimingWheel(10, 0);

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
        wheel.scheduleTimer(2, Integer.MAX_VALUE);

        assertThat(advanceTo(3_600_005)).containsExactlyInAnyOrder(1, 2);
    }

    private List<Integer> advanceTo(long nowMillis) {
        List<Integer> expiredSlots = new ArrayList<>();
        wheel.advanceTo(nowMillis, expiredSlots::add);
        return expiredSlots;
    }
}
