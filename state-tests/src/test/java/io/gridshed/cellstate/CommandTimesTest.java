package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** A result's window and ramps follow the commands that the region gave. Times are minutes. */
class CommandTimesTest {
    private final CellFixture region = CellFixture.createRegion(1, 4);

    @Test
    void endsWhenTheRegionAppliedAnEndThatHadPassed() {
        startEvent(createTimedSpec(1, 0, 60));
        region.advanceTo(toMillis(30));
        region.deliverEvent(createTimedSpec(2, 0, 10));

        assertThat(listWindowMinutes()).containsExactly(0L, 0L, 30L, 30L);
    }

    @Test
    void keepsTheEndOfAnEventWhoseExtensionCameTooLate() {
        startEvent(createTimedSpec(1, 0, 20));
        region.advanceTo(toMillis(22));
        region.deliverEvent(createTimedSpec(2, 0, 60));

        assertThat(listWindowMinutes()).containsExactly(0L, 0L, 20L, 25L);
    }

    @Test
    void startsWhenTheRegionReceivedAStartThatHadPassed() {
        startEvent(createTimedSpec(1, -50, 20));

        assertThat(listWindowMinutes()).containsExactly(0L, 0L, 20L, 25L);
    }

    @Test
    void followsAStartThatWasPostponedAfterTheSelection() {
        startEvent(createTimedSpec(1, 4, 60));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec(2, 30, 60));

        assertThat(listWindowMinutes()).containsExactly(30L, 30L, 60L, 65L);
    }

    @Test
    void keepsAnEarlyBeginThroughANewTarget() {
        region.deliverEvent(createTimedSpec(1, 5, 20));
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(toMillis(2)));
        region.deliverEvent(createTimedSpec(2, 5, 20).setTargetWatts(5));

        assertThat(listWindowMinutes()).containsExactly(2L, 5L, 20L, 25L);
    }

    @Test
    void hasOnlyRampsAfterACancelDuringTheRampIn() {
        EventSpec.Builder spec = createTimedSpec(1, 12, 60).setRampInMillis(600_000);
        startEvent(spec);
        region.advanceTo(toMillis(7));
        region.deliverEvent(spec.setRevision(2).setIsCancelled(true).setCancelRampMillis(180_000));

        assertThat(listWindowMinutes()).containsExactly(2L, 7L, 7L, 10L);
    }

    private void startEvent(EventSpec.Builder spec) {
        region.deliverEvent(spec);
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(spec.getStartMillis() - spec.getRampInMillis()));
    }

    /** Returns the start of the ramp-in, the limits of the window, and the end of the ramp-out. */
    private List<Long> listWindowMinutes() {
        region.advanceTo(toMillis(100));
        EventWindow window = EventWindow.computeWindow(region.getEvent("E1"), 10);
        return Stream.of(
                        window.rampInStartMillis(), window.startMillis(), window.endMillis(), window.rampOutEndMillis())
                .map(millis -> (millis - START_MILLIS) / 60_000)
                .toList();
    }

    private static EventSpec.Builder createTimedSpec(int revision, int startMinute, int endMinute) {
        return createSpec("E1", revision)
                .setStartMillis(toMillis(startMinute))
                .setEndMillis(toMillis(endMinute))
                .setRestoreWindowMillis(300_000);
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}
