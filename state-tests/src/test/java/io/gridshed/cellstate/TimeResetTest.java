package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.ResetTimeEntry;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class TimeResetTest {
    private static final long REST_MILLIS = Duration.ofHours(12).toMillis();
    private static final long RESET_MILLIS =
            START_MILLIS + Duration.ofMinutes(10).toMillis();

    private final CellFixture region = CellFixture.createRegion(1, 2);

    @Test
    void countsTheRestOfADeviceThatWasReleasedAtAWrongTimeFromTheReset() {
        region.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(REST_MILLIS)));
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 1);
        region.confirmStates(1);
        region.advanceBy(Duration.ofDays(365));
        region.confirmStates(0);

        region.nowMillis = RESET_MILLIS;
        region.applyEntry(
                entry -> entry.setResetTime(ResetTimeEntry.newBuilder().setPrincipal("administrator")));

        assertThat(findEligibleDevices(START_MILLIS + REST_MILLIS)).containsExactly(1);
        assertThat(findEligibleDevices(RESET_MILLIS + REST_MILLIS)).containsExactly(0, 1);
    }

    @Test
    void countsTheRestAfterAnUnconfirmedReleaseAtAWrongTimeFromALeaseAfterTheReset() {
        long delayMillis = REST_MILLIS + Duration.ofMinutes(15).toMillis();
        region.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(REST_MILLIS)));
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 1);
        region.advanceBy(Duration.ofDays(365));
        region.deliverEvent(CellFixture.createSpec("late", 1).setEndMillis(region.nowMillis + 3_600_000));
        region.addDevices("late", 0);

        resetTime();

        assertThat(findEligibleDevices(START_MILLIS + delayMillis)).contains(1);
        assertThat(findEligibleDevices(RESET_MILLIS + REST_MILLIS + ControlTiming.MIN_LEASE.toMillis() - 1))
                .doesNotContain(0);
        assertThat(findEligibleDevices(RESET_MILLIS + delayMillis)).containsExactly(0, 1);
    }

    @Test
    void cancelsTheEventsThatAWrongTimeFinishedAsOfTheReset() {
        region.startEvent("running", 0, 1);
        region.deliverEvent(createSpec("scheduled", 1).setStartMillis(RESET_MILLIS + 60_000));
        region.advanceBy(Duration.ofHours(2));

        resetTime();

        assertThat(new CommandTimes(region.getEvent("running")).getRestoreMillis(0))
                .isEqualTo(RESET_MILLIS);
        assertThat(region.state.getEvents()).allMatch(CellEvent::isCancelledLocally);
        assertThat(region.state
                        .getAuditRecords(0, 1)
                        .getFirst()
                        .getAction()
                        .getCancel()
                        .getEventIdsList())
                .containsExactly("running", "scheduled");
    }

    @Test
    void reinstatesALocalExemptionThatAWrongTimeEnded() {
        addLocalExemption("ended", "d0", RESET_MILLIS);
        addLocalExemption("in-force", "d1", RESET_MILLIS + 1);
        region.advanceBy(Duration.ofHours(2));
        assertThat(region.state.getExemptDevices()).isEmpty();

        resetTime();

        assertThat(region.state.getExemptDevices()).containsExactly(1);
    }

    @Test
    void keepsTheSeasonCountsThroughAnUnconfirmedTimeBeyondTheNextSeasonStart() {
        long seasonStartMillis = START_MILLIS + Duration.ofDays(1).toMillis();
        region.applyChange(change -> change.setPutProgram(Program.newBuilder()
                .setName("standard")
                .setMaxEventsPerSeason(1)
                .setSeasonStartMillis(seasonStartMillis)));
        region.startEvent("E1", 0, 1);
        region.nowMillis = seasonStartMillis + 1;
        region.applyEntry(
                entry -> entry.setAdvanceTime(AdvanceTimeEntry.newBuilder().setIsTimeUnconfirmed(true)));

        resetTime();

        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isEqualTo(1);
        region.advanceBy(Duration.ofDays(1));
        assertThat(region.state.getRegistry().getSeasonEventCount(0)).isZero();
    }

    private void addLocalExemption(String restrictionId, String deviceId, long endMillis) {
        region.applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId(restrictionId)
                .setPrincipal("operator")
                .setAddRestriction(
                        CellFixture.createExemption(restrictionId, deviceId).setEndMillis(endMillis))));
    }

    private void resetTime() {
        region.nowMillis = RESET_MILLIS;
        region.applyEntry(
                entry -> entry.setResetTime(ResetTimeEntry.newBuilder().setPrincipal("administrator")));
    }

    private RoaringBitmap findEligibleDevices(long timeMillis) {
        return region.state.findEligibleDevices(createSpec("E2", 1).build(), timeMillis);
    }
}
