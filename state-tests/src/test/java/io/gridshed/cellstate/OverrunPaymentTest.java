package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** The pay of device 0 if it misses its release. It sheds 1 Wh per second while curtailed, and an interval is one minute. */
class OverrunPaymentTest {
    private final CellFixture region = CellFixture.createRegion(1, 4);

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void paysAnOfflineDeviceThatStaysCurtailedAfterACancel(int rampSeconds) {
        startEvent(createSpec("A", 0, 360));
        confirmAndAdvance(180);
        cancelEvent("A", rampSeconds);

        InMemoryResult result = computeResult("A", 360);

        ResultRow row = result.rows().getFirst();
        assertThat(row.shedWh()).isEqualTo(360);
        assertThat(row.ramps().rampOutShedWh()).isZero();
        assertThat(row.reboundWh()).isZero();
        assertThat(result.summary().computeTotals().computeWindowShedWh()).isEqualTo(180);
    }

    @Test
    void paysAnOfflineDeviceThatMissesAnEarlierEnd() {
        startEvent(createSpec("A", 0, 360));
        confirmAndAdvance(60);
        region.deliverEvent(createSpec("A", 0, 120).setRevision(2));

        assertThat(computeShedWh("A", 360)).isEqualTo(360);
    }

    @Test
    void paysUntilTheDeviceConfirmsItsRelease() {
        startEvent(createSpec("A", 0, 1800));
        confirmAndAdvance(180);
        cancelEvent("A", 0);
        region.advanceTo(toMillis(280));
        confirmAndAdvance(281);

        // The readings after second 300 show shed of another cause.
        assertThat(computeShedWh("A", 600)).isEqualTo(300);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void settlesOnlyTheWindowOfADeviceThatConfirmsInTime(int rampSeconds) {
        startEvent(createSpec("A", 0, 1800));
        confirmAndAdvance(179);
        cancelEvent("A", rampSeconds);
        region.advanceTo(toMillis(185));
        confirmAndAdvance(186);

        assertThat(computeShedWh("A", 600)).isEqualTo(180);
    }

    /** An amend adds a gap from second 120 to 480. The device sheds until second 360. */
    @ParameterizedTest
    @CsvSource({"61, 120", "280, 300", "500, 360"})
    void paysAnOfflineDeviceForAGapUntilItConfirms(int confirmationSeconds, long expectedShedWh) {
        runEventWithAmendedGap(confirmationSeconds);

        assertThat(computeShedWh("A", 360)).isEqualTo(expectedShedWh);
    }

    /** One row covers the gap, and has 100 Wh of shed or of rebound. */
    @ParameterizedTest
    @CsvSource({"61, 460, 120", "180, 460, 120", "240, 460, 120", "300, 260, 220", "500, 260, 220"})
    void settlesALongRowInAGapOnlyIfTheDeviceMissedHalfOfIt(int confirmationSeconds, int rowWh, long expectedShedWh) {
        runEventWithAmendedGap(confirmationSeconds);

        assertThat(computeShedWithLongRow(rowWh)).isEqualTo(expectedShedWh);
    }

    /** The start is postponed at second 120 to second 480, which the device confirms a minute late. */
    @Test
    void settlesNoLongRowInABrieflyMissedPostponement() {
        postponeEvent(480);

        assertThat(computeShedWithLongRow(460)).isEqualTo(120);
    }

    @Test
    void settlesNoLongRowInABrieflyMissedPostponementThatACancelEnds() {
        postponeEvent(540);
        region.advanceTo(toMillis(480));
        region.deliverEvent(createSpec("A", 540, 600).setRevision(3).setIsCancelled(true));
        confirmAndAdvance(481);

        assertThat(computeShedWithLongRow(460)).isEqualTo(120);
    }

    private void postponeEvent(int startSeconds) {
        startEvent(createSpec("A", 0, 600));
        confirmAndAdvance(120);
        region.deliverEvent(createSpec("A", startSeconds, 600).setRevision(2));
        region.advanceTo(toMillis(180));
        confirmAndAdvance(181);
    }

    @Test
    @ExpectedToFail(
            value = "A shared row is settled, so that its shares sum to one",
            withExceptions = AssertionError.class)
    void settlesNoLongRowInABrieflyMissedGapThatAnotherEventShares() {
        startEvent(createSpec("A", 0, 600));
        confirmAndAdvance(60);
        region.deliverEvent(createSpecWithGap().setRevision(2));
        for (int seconds = 61; seconds <= 600; seconds++) {
            region.advanceTo(toMillis(seconds));
            region.deliverEvent(createSpecWithGap().setRevision(2));
            if (seconds == 420) {
                startEvent(createSpec("B", 420, 480).setPriority(9));
            }
            if (seconds >= 180) {
                region.confirmStates(0);
            }
        }

        assertThat(computeShedWithLongRow(460)).isEqualTo(120);
    }

    /** The device sheds 120 Wh until second 120, and has one row with {@code rowWh} from then to second 480. */
    private long computeShedWithLongRow(int rowWh) {
        var readings = new DeviceReadings.Builder();
        for (int minute = -60; minute < 60; minute++) {
            if (minute == 2) {
                readings.acceptReading(minute, rowWh, ReadingFlags.addIntervalCount(ReadingFlags.PRESENT, 6));
            } else if (minute < 2 || minute >= 8) {
                readings.acceptReading(minute, minute == 0 || minute == 1 ? 0 : 60, ReadingFlags.PRESENT);
            }
        }
        region.advanceTo(toMillis(6000));

        InMemoryResult result = InMemoryResult.computeResult(
                region.createParameters("A", BaselineMethod.CONTROL_GROUP, 60),
                region.listParticipants("A", BaselineMethod.CONTROL_GROUP, 60),
                new InMemoryReadings(List.of(readings.buildReadings(0))));

        return result.rows().getFirst().shedWh();
    }

    private void runEventWithAmendedGap(int confirmationSeconds) {
        startEvent(createSpec("A", 0, 600));
        confirmAndAdvance(60);
        region.deliverEvent(createSpecWithGap().setRevision(2));
        for (int seconds = 61; seconds <= 600; seconds++) {
            region.advanceTo(toMillis(seconds));
            region.deliverEvent(createSpecWithGap().setRevision(2));
            if (seconds >= confirmationSeconds) {
                region.confirmStates(0);
            }
        }
    }

    @Test
    void settlesNoRestoreWindowInAGapThatTheDeviceKnows() {
        startEvent(createSpecWithGap().setRestoreWindowMillis(360_000));
        confirmAndAdvance(60);
        region.releaseDevices("A", 0);
        for (int seconds = 120; seconds <= 600; seconds += 10) {
            region.advanceTo(toMillis(seconds));
            region.deliverEvent(createSpecWithGap().setRestoreWindowMillis(360_000));
        }

        assertThat(computeShedWh("A", 360)).isEqualTo(120);
    }

    @Test
    void settlesNoRestoreWindow() {
        startEvent(createSpec("A", 0, 120).setRestoreWindowMillis(600_000));
        confirmAndAdvance(120);
        region.advanceTo(toMillis(720));

        assertThat(computeShedWh("A", 600)).isEqualTo(120);
    }

    @Test
    void paysNothingForAnEventThatIsCancelledBeforeItsStart() {
        startEvent(createSpec("A", 120, 360));
        confirmAndAdvance(60);
        cancelEvent("A", 0);

        assertThat(computeShedWh("A", 360)).isZero();
    }

    /** The device confirms the emergency, and then goes offline until its lease ends. */
    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void givesTheOverrunOfAnEmergencyToTheDisplacedEventWhileThatLasts(int rampSeconds) {
        startEvent(createSpec("PEAK", 0, 240));
        confirmAndAdvance(60);
        startEvent(createSpec("EMERGENCY", 60, 360).setPriority(9));
        confirmAndAdvance(120);
        cancelEvent("EMERGENCY", rampSeconds);

        assertThat(computeShedWh("PEAK", 360)).isEqualTo(60 + 120);
        assertThat(computeShedWh("EMERGENCY", 360)).isEqualTo(60 + 120);
    }

    @Test
    void paysOnceIfAnotherEventSelectsTheOfflineDevice() {
        startEvent(createSpec("A", 0, 480));
        confirmAndAdvance(120);
        cancelEvent("A", 0);
        region.advanceTo(toMillis(240));
        startEvent(createSpec("B", 240, 360).setPriority(9));

        assertThat(computeShedWh("A", 480)).isEqualTo(360);
        assertThat(computeShedWh("B", 480)).isEqualTo(120);
    }

    private long computeShedWh(String eventId, int returnSeconds) {
        return computeResult(eventId, returnSeconds).rows().stream()
                .mapToLong(ResultRow::shedWh)
                .sum();
    }

    /** The device draws nothing from the start of the first event to {@code returnSeconds}. */
    private InMemoryResult computeResult(String eventId, int returnSeconds) {
        region.advanceTo(Math.max(region.nowMillis, toMillis(6000)));
        VerificationParameters parameters = region.createParameters(eventId, BaselineMethod.CONTROL_GROUP, 60);
        var readings = new DeviceReadings.Builder();
        int firstOffset = parameters.computeIntervalOffset(Instant.ofEpochMilli(START_MILLIS));
        for (int minute = -60; minute < 60; minute++) {
            int wattHours = minute >= 0 && 60 * minute < returnSeconds ? 0 : 60;
            readings.acceptReading(firstOffset + minute, wattHours, ReadingFlags.PRESENT);
        }
        return InMemoryResult.computeResult(
                parameters,
                region.listParticipants(eventId, BaselineMethod.CONTROL_GROUP, 60),
                new InMemoryReadings(List.of(readings.buildReadings(0))));
    }

    private void startEvent(EventSpec.Builder spec) {
        region.deliverEvent(spec);
        region.applyRound(region.planRound(spec.getEventId(), RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(spec.getStartMillis() > region.nowMillis ? spec.getStartMillis() : 0));
    }

    private void cancelEvent(String eventId, int rampSeconds) {
        region.deliverEvent(region.getEvent(eventId).getSpec().toBuilder()
                .setRevision(2)
                .setIsCancelled(true)
                .setCancelRampMillis(1000L * rampSeconds));
    }

    private void confirmAndAdvance(int timeSeconds) {
        region.confirmStates(0);
        region.advanceTo(toMillis(timeSeconds));
    }

    private EventSpec.Builder createSpecWithGap() {
        return createSpec("A", 0, 600)
                .setTotalTargetWatts(1_000_000)
                .setConfirmedMillis(region.nowMillis)
                .addSteps(EventSteps.createStep(toMillis(0), toMillis(120), 1000))
                .addSteps(EventSteps.createStep(toMillis(120), toMillis(480), 0))
                .addSteps(EventSteps.createStep(toMillis(480), toMillis(600), 1000));
    }

    private static EventSpec.Builder createSpec(String eventId, int startSeconds, int endSeconds) {
        return CellFixture.createSpec(eventId, 1)
                .setStartMillis(toMillis(startSeconds))
                .setEndMillis(toMillis(endSeconds))
                .setRestoreWindowMillis(0);
    }

    private static long toMillis(int seconds) {
        return START_MILLIS + 1000L * seconds;
    }
}
