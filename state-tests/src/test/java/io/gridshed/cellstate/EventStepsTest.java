package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.RoundQueue;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.IntervalRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Each step lasts 10 minutes, and the region has half of the target. */
class EventStepsTest {
    private static final long MINUTE_MILLIS = 60_000;

    private final CellFixture region = CellFixture.createRegion(1, 8);

    @Test
    void followsItsShareOfEachStepAcrossASnapshot() {
        startEvent(100, 300, 200);

        advanceToMinute(10);
        assertThat(getSpec().getTargetWatts()).isEqualTo(150);
        assertThat(RoundQueue.isChanged(region.getEvent("E1"))).isTrue();
        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());
        advanceToMinute(20);

        assertThat(getSpec().getTargetWatts()).isEqualTo(100);
        assertThat(region.getCurtailedDevices()).containsExactly(0, 1);
        assertThat(region.getEvent("E1").revisions())
                .filteredOn(revision -> EventSteps.getWholeSpec(revision.spec()).getStepsCount() > 0)
                .hasSize(1);
    }

    @Test
    void expiresEveryCommandInTheFirstHalfOfAGap() {
        startEvent(100, 0, 100);
        advanceToMinute(9);

        assertThat(region.getDesiredStates().subList(0, 2))
                .allMatch(state -> state.expiresAtMillis() >= toMillis(10) && state.expiresAtMillis() <= toMillis(15));
        advanceToMinute(15);
        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(region.getEvent("E1").revisions())
                .anyMatch(revision -> revision.phase() == EventPhase.EVENT_PHASE_PAUSED);
        assertThat(getSpec().getStartMillis()).isEqualTo(toMillis(20));
    }

    @Test
    void resumesAfterALongGapWithoutTheCenter() {
        startEvent(100, 0, 0, 0, 200);
        advanceToMinute(25);
        region.state.restoreSnapshot(region.state.captureSnapshot().toList().iterator());

        advanceToMinute(40);
        region.addDevices("E1", 0);

        assertThat(region.getCurtailedDevices()).containsExactly(0);
    }

    @Test
    void resumesAfterAnAmendThatFollowsAnEarlyReturn() {
        startEvent(100, 0, 0, 0, 200);
        advanceToMinute(11);
        region.applyRound(region.planRound("E1", new RoaringBitmap(), RoaringBitmap.bitmapOf(0, 1))
                .setIsReboundMeasurement(true));
        advanceToMinute(12);

        region.deliverEvent(createSpec(2, 100, 0, 0, 0, 400));
        advanceToMinute(40);

        assertThat(region.getEvent("E1").isRunning()).isTrue();
        assertThat(getSpec().getTargetWatts()).isEqualTo(200);
    }

    @Test
    void keepsTheProgramLimitsOfAnOccurrenceThatAnAmendInterrupts() {
        region.applyChange(change ->
                change.getPutProgramBuilder().setName("standard").setMaxEventDurationMillis(8 * MINUTE_MILLIS));
        startEvent(100, 100);
        advanceToMinute(3);
        region.deliverEvent(createSpec(2, 100, 100).setIsOutOfScope(true));
        advanceToMinute(4);
        region.deliverEvent(createSpec(3, 100, 100));
        advanceToMinute(4);

        region.addDevices("E1", 0);

        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(toMillis(8));
        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
    }

    @Test
    void rejectsARoundOfTheOccurrenceBeforeTheGap() {
        startEvent(100, 0, 100);
        RoundEntry.Builder stale = region.planRound("E1", RoaringBitmap.bitmapOf(2), new RoaringBitmap());
        advanceToMinute(16);

        assertThat(region.getEvent("E1").isRunning()).isTrue();
        assertThat(region.applyRound(stale).getRejection()).isEqualTo(Rejection.REJECTION_STALE_REVISION);
    }

    @Test
    void restoresOverTheWindowAfterAnAmendToZeroAndResumesAfterTheNextAmend() {
        startEvent(100, 100, 100);
        advanceToMinute(5);

        region.deliverEvent(createSpec(2, 0, 0, 0).setRestoreWindowMillis(4 * MINUTE_MILLIS));
        assertThat(region.getDesiredState(0).expiresAtMillis()).isStrictlyBetween(toMillis(5), toMillis(9));
        advanceToMinute(6);
        region.deliverEvent(createSpec(3, 200, 200, 200));
        advanceToMinute(6);

        assertThat(region.getEvent("E1").isRunning()).isTrue();
        assertThat(region.getEvent("E1").getEffectiveRevision()).isEqualTo(3);
        assertThat(getSpec().getTargetWatts()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void releasesAtOnceWhenPostponedOrOutOfScope(boolean isPostponed) {
        startEvent(100, 100);
        advanceToMinute(5);

        EventSpec.Builder amended = createSpec(2, 100, 100);
        region.deliverEvent(isPostponed ? amended.removeSteps(0) : amended.setIsOutOfScope(true));

        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(region.getEvent("E1").isOpen()).isTrue();
    }

    @Test
    void resumesNeitherAfterACancelInTheGapNorAfterTheEnd() {
        startEvent(100, 0, 100);
        advanceToMinute(16);
        region.applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId("all")
                .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true))));
        region.deliverEvent(createSpec(1, 100, 0, 0).setEventId("E2"));

        advanceToMinute(19);
        region.deliverEvent(createSpec(2, 100, 0, 100));
        advanceToMinute(21);
        assertThat(region.getEvent("E1").isOpen()).isFalse();
        advanceToMinute(30);
        region.deliverEvent(createSpec(2, 100, 0, 0, 100).setEventId("E2"));
        advanceToMinute(31);

        assertThat(region.state.listUnfinishedEventIds()).isEmpty();
    }

    @Test
    void beginsANewOccurrenceAfterAnOutageThatSpansAGap() {
        startEvent(100, 0, 100);
        region.nowMillis = toMillis(25);

        advanceToMinute(25);

        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(region.getEvent("E1").isRunning()).isTrue();
        assertThat(getSpec().getStartMillis()).isEqualTo(toMillis(25));
    }

    @ParameterizedTest
    @CsvSource({"100, 30", "0, 10"})
    void endsTheWindowWithTheLastOccurrenceThatRan(int amendedWatts, int expectedEndMinute) {
        startEvent(100, 0, 100, 0);
        region.deliverEvent(createSpec(2, 100, 0, amendedWatts, 0).setRestoreWindowMillis(0));
        advanceToMinute(70);

        EventWindow window = EventWindow.computeWindow(region.getEvent("E1"), 60);

        assertThat(window.startMillis()).isEqualTo(START_MILLIS);
        assertThat(window.endMillis()).isEqualTo(toMillis(expectedEndMinute));
    }

    @Test
    void settlesTheRestoreWindowOfNoOccurrence() {
        region.deliverEvent(createSpec(1, 100, 0, 100).setRestoreWindowMillis(4 * MINUTE_MILLIS));
        region.addDevices("E1", 0, 1, 2, 3);
        advanceToMinute(9);
        assertThat(region.getDesiredStates()).anyMatch(state -> state.expiresAtMillis() > toMillis(11));
        advanceToMinute(70);

        assertThat(EventWindow.computeWindow(region.getEvent("E1"), 60).endMillis())
                .isEqualTo(toMillis(30));
        assertThat(region.listParticipants("E1", BaselineMethod.CONTROL_GROUP, 60))
                .hasSize(4)
                .allMatch(device -> device.excludedIntervals().equals(List.of(new IntervalRange(10, 20))));
    }

    @Test
    void appliesTheProgramLimitsToEachOccurrence() {
        region.applyChange(change -> change.getPutProgramBuilder()
                .setName("standard")
                .setMaxEventDurationMillis(8 * MINUTE_MILLIS)
                .setMinRestMillis(15 * MINUTE_MILLIS));
        startEvent(100, 0, 100);
        region.releaseDevices("E1", 0);
        region.confirmStates(0);
        advanceToMinute(20);
        region.addDevices("E1", 0, 1);

        assertThat(region.getCurtailedDevices()).containsExactly(0);
        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(toMillis(28));
        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(2);
    }

    private void startEvent(long... watts) {
        region.deliverEvent(createSpec(1, watts));
        region.addDevices("E1", 0, 1);
    }

    private EventSpec.Builder createSpec(int revision, long... watts) {
        EventSpec.Builder spec = CellFixture.createSpec("E1", revision)
                .setTargetWatts(500)
                .setTotalTargetWatts(1000)
                .setEndMillis(toMillis(10 * watts.length));
        for (int index = 0; index < watts.length; index++) {
            spec.addSteps(EventSteps.createStep(toMillis(10 * index), toMillis(10 * index + 10), watts[index]));
        }
        return spec;
    }

    /** A pause and the resume after it are two entries. */
    private void advanceToMinute(int minute) {
        for (long timeMillis = region.nowMillis; timeMillis <= toMillis(minute); timeMillis += MINUTE_MILLIS) {
            region.advanceTo(timeMillis);
            region.advanceTo(timeMillis);
        }
    }

    private EventSpec getSpec() {
        return region.getEvent("E1").getSpec();
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * MINUTE_MILLIS;
    }
}
