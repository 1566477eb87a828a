package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.END_MILLIS;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Checks program usage where displacements, ramps, moves and season starts meet. */
class ProgramUsageTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long BEGIN_MILLIS = START_MILLIS + 4 * MINUTE_MILLIS;
    private static final long LIMIT_MILLIS = 5 * MINUTE_MILLIS;

    private final CellFixture north = createRegion(1, 2);
    private final CellFixture south = createRegion(2, 0);

    @Test
    void leavesACurtailedDeviceWithItsEventUntilTheScheduledOneBegins() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        north.startEvent("running", 0);

        scheduleEvent("emergency", 95, 0, 1);
        assertThat(north.getDesiredState(0).eventId()).isEqualTo("running");
        assertThat(north.getDesiredState(1).eventId()).isEqualTo("emergency");

        north.advanceTo(BEGIN_MILLIS);
        north.addDevices("emergency", 0);
        assertThat(north.getDesiredState(0).eventId()).isEqualTo("emergency");
    }

    @Test
    void releasesUnstartedDevicesAtOnceDespiteARamp() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        scheduleEvent("E1", 50, 0, 1);

        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(5 * MINUTE_MILLIS));
        north.confirmStates(0);

        assertThat(north.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
        assertThat(north.state.getRegistry().getSeasonEventCount(0)).isZero();
        assertThat(findEligibleDevices()).containsExactly(0);
    }

    @Test
    void startsNoRestForADeviceThatOneScheduledEventTookFromAnother() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        scheduleEvent("E1", 50, 0, 1);
        scheduleEvent("E2", 70, 0, 1);
        assertThat(north.getEvent("E2").assignedDevices()).containsExactly(0, 1);

        north.deliverEvent(createSpec("E2", 2).setIsCancelled(true));
        north.confirmStates(0);

        assertThat(findEligibleDevices()).containsExactly(0);
    }

    @Test
    void keepsTheDurationLimitOfADeviceThatIsTakenFromARamp() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS).setMinRestMillis(DAY_MILLIS));
        north.startEvent("E1", 0);
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(7 * MINUTE_MILLIS));

        north.deliverEvent(createSpec("emergency", 1).setPriority(95));
        north.addDevices("emergency", 0);

        assertThat(north.getDesiredState(0).eventId()).isEqualTo("emergency");
        assertThat(north.getDesiredState(0).expiresAtMillis()).isEqualTo(START_MILLIS + LIMIT_MILLIS);
    }

    @Test
    void takesNoRestingDeviceFromARampThatBeganAfterItsRestoreTime() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        north.startEvent("E1", 0, 1);
        north.advanceTo(Math.min(
                north.state.getShadows().getCurtailmentEndMillis(0),
                north.state.getShadows().getCurtailmentEndMillis(1)));
        List<Integer> curtailed = north.streamDeviceIndexes()
                .filter(index -> north.state.getShadows().getCurtailmentEndMillis(index) > north.nowMillis)
                .boxed()
                .toList();
        north.deliverEvent(createSpec("E1", 2).setIsCancelled(true).setCancelRampMillis(7 * MINUTE_MILLIS));

        north.deliverEvent(createSpec("emergency", 1).setPriority(95).setEndMillis(END_MILLIS + DAY_MILLIS));
        north.addDevices("emergency", 0, 1);

        assertThat(north.getCurtailedDevices()).hasSize(1).isEqualTo(curtailed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsAMovedDeviceOutOfTheEventThatCurtailedIt(boolean isEventDeliveredFirst) {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS));
        north.startEvent("E1", 0, 1);
        if (isEventDeliveredFirst) {
            south.deliverEvent(createSpec("E1", 1));
        }
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        adoptDevices(releaseDevices("d0", "d1"));
        south.state.restoreSnapshot(south.state.captureSnapshot().toList().iterator());
        south.deliverEvent(createSpec("E1", 1));

        south.addDevices("E1", 0, 1);

        assertThat(south.getCurtailedDevices()).isEmpty();
        assertThat(listSeasonCounts(south)).containsExactly(1, 1);
    }

    @Test
    void recountsTheEventsOfAMovedDeviceAfterACorrectedSeasonStart() {
        putSeasonStart(START_MILLIS - DAY_MILLIS);
        north.startEvent("E1", 0);
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        north.releaseDevices("E1", 0);
        north.confirmStates(0);
        north.advanceTo(START_MILLIS + 3 * MINUTE_MILLIS);
        north.startEvent("E2", 0);
        north.advanceTo(START_MILLIS + DAY_MILLIS);
        adoptDevices(releaseDevices("d0"));

        putSeasonStart(START_MILLIS + 2 * MINUTE_MILLIS);

        assertThat(south.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
    }

    @Test
    void keepsTheCountOfAMovedDeviceThroughAProgramWithALaterSeasonStart() {
        putSeasonStart(START_MILLIS - DAY_MILLIS);
        north.startEvent("E1", 0);
        north.advanceTo(START_MILLIS + DAY_MILLIS);
        adoptDevices(releaseDevices("d0"));
        south.advanceTo(START_MILLIS + 3 * DAY_MILLIS);
        south.applyChange(change -> change.setPutProgram(
                Program.newBuilder().setName("late").setSeasonStartMillis(START_MILLIS + 2 * DAY_MILLIS)));

        south.enrollDevices(
                List.of(CellFixture.createDevice(0).setProgram("late").build()));
        assertThat(listSeasonCounts(south)).containsExactly(0);
        south.enrollDevices(List.of(CellFixture.createDevice(0).build()));
        assertThat(listSeasonCounts(south)).containsExactly(1);
    }

    @Test
    void takesNoDeviceWithoutItsRestFromAnEventThatWasPostponedAfterItBegan() {
        putProgram(Program.newBuilder().setMinRestMillis(DAY_MILLIS));
        north.startEvent("E1", 0);
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        north.deliverEvent(createSpec("E1", 2).setStartMillis(BEGIN_MILLIS));
        north.advanceTo(START_MILLIS + 2 * MINUTE_MILLIS);

        assertThat(findEligibleDevices()).containsExactly(1);
    }

    @Test
    void countsTheEventsSinceASeasonStartThatArrivesLate() {
        north.startEvent("E1", 0, 1);
        north.advanceTo(START_MILLIS + DAY_MILLIS);
        north.deliverEvent(createSpec("E2", 1).setEndMillis(END_MILLIS + DAY_MILLIS));
        north.addDevices("E2", 1);
        north.advanceTo(START_MILLIS + 2 * DAY_MILLIS);

        putSeasonStart(START_MILLIS + DAY_MILLIS / 2);

        assertThat(listSeasonCounts(north)).containsExactly(0, 1);
    }

    @Test
    void countsTheDurationLimitOfAMovedDeviceFromAStartThatIsBroughtForward() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(LIMIT_MILLIS));
        scheduleEvent("E1", 50, 0);
        south.deliverEvent(createSpec("E1", 1).setStartMillis(BEGIN_MILLIS));
        adoptDevices(releaseDevices("d0"));

        south.deliverEvent(createSpec("E1", 2));
        south.addDevices("E1", 0);

        assertThat(south.getDesiredState(0).expiresAtMillis()).isEqualTo(south.nowMillis + LIMIT_MILLIS);
    }

    @Test
    void countsOnlyTheEventsAfterACorrectedSeasonStart() {
        putSeasonStart(START_MILLIS - 40 * DAY_MILLIS);
        north.startEvent("E1", 0);
        north.releaseDevices("E1", 0);
        north.confirmStates(0);
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        north.startEvent("E2", 1);
        north.advanceTo(START_MILLIS + DAY_MILLIS);

        putSeasonStart(START_MILLIS - 39 * DAY_MILLIS);
        assertThat(listSeasonCounts(north)).containsExactly(1, 1);
        putSeasonStart(START_MILLIS + 1);
        assertThat(listSeasonCounts(north)).containsExactly(0, 1);
        putSeasonStart(START_MILLIS - DAY_MILLIS);
        assertThat(listSeasonCounts(north)).containsExactly(1, 1);
    }

    @Test
    void keepsTheCountOfAnAdoptedDeviceThroughACorrectedSeasonStart() {
        putSeasonStart(START_MILLIS - 40 * DAY_MILLIS);
        north.startEvent("E1", 0);
        adoptDevices(releaseDevices("d0", "d1"));

        putSeasonStart(START_MILLIS - 39 * DAY_MILLIS);

        assertThat(listSeasonCounts(south)).containsExactly(1, 0);
    }

    @Test
    void countsAnEventThatWasSelectedBeforeTheSeasonInWhichItBegins() {
        putSeasonStart(BEGIN_MILLIS);
        scheduleEvent("E1", 50, 0);

        north.advanceTo(BEGIN_MILLIS);

        assertThat(listSeasonCounts(north)).containsExactly(1, 0);
    }

    @Test
    void startsASeasonThatIsBroughtForward() {
        putSeasonStart(START_MILLIS - 345 * DAY_MILLIS);
        north.startEvent("E1", 0);
        north.advanceTo(START_MILLIS + DAY_MILLIS);
        putSeasonStart(north.nowMillis + 20 * DAY_MILLIS);
        assertThat(listSeasonCounts(north)).containsExactly(1, 0);

        putSeasonStart(north.nowMillis);

        assertThat(listSeasonCounts(north)).containsExactly(0, 0);
    }

    @Test
    void resetsTheCountOfADeviceThatWasInNoRegionAtTheSeasonStart() {
        north.startEvent("E1", 0);
        List<TransferRecord> records = releaseDevices("d0");
        north.advanceTo(START_MILLIS + DAY_MILLIS);
        south.advanceTo(north.nowMillis);
        putSeasonStart(north.nowMillis);
        putSeasonStart(north.nowMillis + 365 * DAY_MILLIS);

        adoptDevices(records);

        assertThat(listSeasonCounts(south)).containsExactly(0);
    }

    @Test
    void countsTheEventsOfADeviceThatChangesItsProgramFromTheNewSeasonStart() {
        north.startEvent("E1", 0);
        north.releaseDevices("E1", 0);
        north.confirmStates(0);
        north.advanceTo(START_MILLIS + MINUTE_MILLIS);
        north.startEvent("E2", 1);
        north.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("summer").setSeasonStartMillis(START_MILLIS + 1)));

        north.enrollDevices(List.of(
                CellFixture.createDevice(0).setProgram("summer").build(),
                CellFixture.createDevice(1).setProgram("summer").build()));

        assertThat(listSeasonCounts(north)).containsExactly(0, 1);
    }

    private void scheduleEvent(String eventId, int priority, int... deviceIndexes) {
        north.deliverEvent(createSpec(eventId, 1).setStartMillis(BEGIN_MILLIS).setPriority(priority));
        north.applyRound(north.planRound(eventId, RoaringBitmap.bitmapOf(deviceIndexes), new RoaringBitmap())
                .setNotBeforeMillis(BEGIN_MILLIS));
    }

    private List<TransferRecord> releaseDevices(String... deviceIds) {
        return north.applyChange(change ->
                        change.setReleaseDevices(ReleaseDevices.newBuilder().addAllDeviceIds(List.of(deviceIds))))
                .getTransferRecordsList();
    }

    private void adoptDevices(List<TransferRecord> records) {
        south.advanceTo(north.nowMillis);
        south.applyChange(change ->
                change.setAdoptDevices(AdoptDevices.newBuilder().setEpoch(3).addAllRecords(records)));
        south.advanceTo(records.getFirst().getTransferMillis());
    }

    private void putSeasonStart(long startMillis) {
        putProgram(Program.newBuilder().setSeasonStartMillis(startMillis));
    }

    private void putProgram(Program.Builder program) {
        List.of(north, south)
                .forEach(region -> region.applyChange(change -> change.setPutProgram(program.setName("standard"))));
    }

    private RoaringBitmap findEligibleDevices() {
        return north.state.findEligibleDevices(
                createSpec("next", 1).setPriority(95).build(), north.nowMillis);
    }

    private static List<Integer> listSeasonCounts(CellFixture region) {
        return region.streamDeviceIndexes()
                .mapToObj(region.state.getRegistry()::getSeasonEventCount)
                .toList();
    }
}
