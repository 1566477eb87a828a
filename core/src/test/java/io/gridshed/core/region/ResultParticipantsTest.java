package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.START_MILLIS;
import static io.gridshed.core.region.RegionFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingsExpiredException;
import io.gridshed.core.region.proto.AdoptDevices;
import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.TransferRecord;
import io.gridshed.core.results.EventParticipants;
import io.gridshed.core.results.EventWindow;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ReadingLoader;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.protocol.message.DeviceType;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** Which intervals of device 0 count for which event. Times are minutes, and an interval is one minute. */
class ResultParticipantsTest {
    private record Status(long appliedIndex, int curtailedSeconds, long readingsIndex) {}

    private final RegionFixture region = RegionFixture.createRegion(1, 4);
    private final Map<Integer, Status> statusByMinute = new HashMap<>();
    private int retainedFromMinute = Integer.MIN_VALUE;

    @Test
    void keepsTheFinishTimeThroughALaterCancel() {
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(10));
        region.advanceTo(toMillis(30));

        region.deliverEvent(createTimedSpec("A", 0, 10).setRevision(2).setIsCancelled(true));

        assertThat(region.getEvent("A").wasFinishedBy(toMillis(10))).isTrue();
        assertThat(region.getEvent("A").wasFinishedBy(toMillis(10) - 1)).isFalse();
    }

    @Test
    void datesTheReleaseAtTheEndByTheDevicesOwnReturn() {
        startEvent(createTimedSpec("A", 0, 5).setRestoreWindowMillis(300_000));
        Instant restoreTime = Instant.ofEpochMilli(region.state.getShadows().getCurtailmentEndMillis(0));

        assertThat(restoreTime).isBefore(Instant.ofEpochMilli(toMillis(10)));
        assertThat(getParticipant("A").commands()).contains("release:event_end@" + restoreTime + "#");
    }

    @Test
    void creditsNoIntervalAfterAMove() {
        startEvent(createTimedSpec("A", 0, 10));
        releaseFromSource(region, toMillis(4) + 1);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void creditsADeviceThatStaysCurtailedAfterItWasMovedOffline() {
        startEvent(createTimedSpec("A", 0, 10));
        region.confirmsDepartures = false;
        releaseFromSource(region, toMillis(4) + 1);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void reportsTheRampOutInTheIntervalOfAMove() {
        startEvent(createTimedSpec("A", 0, 4).setRestoreWindowMillis(300_000));
        releaseFromSource(region, toMillis(4) + 1);

        assertThat(getParticipant("A").excludedIntervals()).noneMatch(range -> range.countIntervalsWithin(4, 5) > 0);
    }

    @Test
    void creditsNoIntervalBeforeThePeriodOfAnAdoptedDevice() {
        region.deliverEvent(createTimedSpec("A", 0, 8));
        region.addDevices("A", 1);
        TransferRecord record = releaseFromSource(region, toMillis(4) + 1);
        region.applyChange(change ->
                change.setAdoptDevices(AdoptDevices.newBuilder().setEpoch(5).addRecords(record)));
        region.advanceTo(toMillis(5));
        region.addDevices("A", 0);

        assertThat(listCreditedMinutes("A")).containsExactly(5, 6, 7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheDividedStrataThroughALaterChangeOfLabels(boolean isFeederScope) {
        enrollLabelledDevices("inner", "outer");
        region.deliverEvent(createTimedSpec("WIDE", 0, 10));
        startSurveyedEvent("WIDE", 10, 0, 1);
        EventScope.Builder scope = EventScope.newBuilder();
        region.deliverEvent(createTimedSpec("NARROW", 0, 10)
                .setScope(isFeederScope ? scope.addFeeders("inner") : scope.addSubstations("inner")));
        region.addDevices("NARROW", 2);
        List<Integer> strata = listStrata("WIDE");
        assertThat(strata).containsExactly(1, 0, 1, 0, 1, 0, 1, 0, 1, 0);

        enrollLabelledDevices("renamed", "outer");
        assertThat(listStrata("WIDE")).isEqualTo(strata);

        region.advanceBy(Duration.ofDays(60));
        region.state.restoreSnapshot(region.state.captureSnapshot().iterator());
        enrollLabelledDevices("outer", "inner");
        assertThat(listStrata("WIDE")).isEqualTo(strata);
    }

    @Test
    void leavesTheAdjustmentToADeviceOfAnEventThatWasCancelledBeforeItsStart() {
        startEvent(createTimedSpec("A", 5, 60));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true));

        assertThat(listAdjustmentExclusions()).isEmpty();
    }

    @Test
    void removesTheAdjustmentOfADeviceThatReportsACurtailmentAfterAMissedCancel() {
        startEvent(createTimedSpec("A", 5, 60));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true));
        reportStatus(5, 15, getAssignmentIndex("A"), 60);

        assertThat(listAdjustmentExclusions()).containsExactly(new IntervalRange(5 - 180, 15 - 180));
    }

    /** The device never confirms the cancel, and curtails from minute 5 to 15. */
    @Test
    @ExpectedToFail(
            value = "Readings without a status do not show the curtailment that follows a missed cancel",
            withExceptions = AssertionError.class)
    void removesTheAdjustmentOfADeviceWithoutStatusThatMissedACancel() {
        startEvent(createTimedSpec("A", 5, 60));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true));
        reportStatus(0, 30, 0, 0);

        assertThat(listAdjustmentExclusions()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void removesTheAdjustmentOnlyIfTheDeviceHadBegunBeforeItsRelease(int releaseMinute) {
        startEvent(createTimedSpec("A", 5, 10));
        region.advanceTo(toMillis(releaseMinute));
        region.releaseDevices("A", 0);

        assertThat(listAdjustmentExclusions().isEmpty()).isEqualTo(releaseMinute < 5);
    }

    @Test
    void creditsABacklogWithoutStatusThatFollowsAnEarlierBacklog() {
        displaceFromMinute3To5();
        reportStatus(-70, 0, 0, 0);
        IntStream.range(0, 2).forEach(minute -> reportStatus(minute, minute + 1, 0, 0));
        reportStatus(2, 8, 0, 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 5, 6, 7);
    }

    @Test
    void followsTheCommandsOfAPeriodicUploaderWithOneShortUpload() {
        displaceFromMinute3To5();
        reportStatus(-10, -9, 0, 0);
        IntStream.range(-3, 3).forEach(upload -> reportStatus(4 * upload + 3, 4 * upload + 7, 0, 0));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
    }

    @Test
    void settlesNoPauseOfAPostponementThatArrivesAfterTheStart() {
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(2) + 1);
        region.deliverEvent(createTimedSpec("A", 30, 33).setRevision(2));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 30, 31, 32);
    }

    @Test
    void startsTheWindowAgainAfterAPauseOfMoreThanAMonth() {
        int startMinute = 40 * 24 * 60;
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", startMinute, startMinute + 2).setRevision(2));

        assertThat(listCreditedMinutes("A")).containsExactly(startMinute, startMinute + 1);
    }

    @Test
    void followsTheCommandsOfADeviceWithoutStatusThatUploadsSeveralIntervalsAtOnce() {
        displaceFromMinute3To5();
        IntStream.range(-5, 3).forEach(upload -> reportStatus(4 * upload + 3, 4 * upload + 7, 0, 0));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
    }

    /** The device is offline from minute 3 to 7, and obeys A throughout. */
    @Test
    @ExpectedToFail(
            value = "An outage between two periodic uploads without a status does not show",
            withExceptions = AssertionError.class)
    void creditsAnOutageBetweenTwoPeriodicUploadsWithoutStatus() {
        displaceFromMinute3To5();
        IntStream.range(-5, 3).forEach(upload -> reportStatus(4 * upload + 3, 4 * upload + 7, 0, 0));

        assertThat(listCreditedMinutes("A")).contains(5, 6);
    }

    @Test
    void creditsABacklogWithoutStatusThatArrivesInSeveralUploads() {
        displaceFromMinute3To5();
        IntStream.range(-5, 2).forEach(minute -> reportStatus(minute, minute + 1, 0, 0));
        reportStatus(2, 6, 0, 0);
        reportStatus(6, 9, 0, 0);
        reportStatus(9, 10, 0, 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 5, 6, 7, 8);
    }

    @Test
    void omitsAnExemptionFromTheCommandsOfAResultRow() {
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(4));
        region.addRestriction(RegionFixture.createExemption("medical", "d0"));

        assertThat(getParticipant("A").commands()).doesNotContain("exemption");
    }

    @Test
    void creditsTheRestOfALeaseThatADeviceWithoutStatusMayHaveObeyed() {
        startEvent(createTimedSpec("A", 0, 30));
        region.advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 5).setPriority(9));
        reportStatus(0, 2, 0, 0);
        reportStatus(2, 30, 0, 0);

        assertThat(listCreditedMinutes("A"))
                .isEqualTo(IntStream.range(0, 18)
                        .filter(minute -> minute < 3 || minute >= 5)
                        .boxed()
                        .toList());
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    @Test
    void creditsALeaseFromTheStartOfASingleUploadWithoutStatus() {
        startEvent(createTimedSpec("A", 0, 30));
        region.advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 5).setPriority(9));
        reportStatus(0, 30, 0, 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    @Test
    void followsTheCommandsOfAnOnlineDeviceWithoutStatus() {
        displaceFromMinute3To5();
        IntStream.range(0, 10).forEach(minute -> reportStatus(minute, minute + 1, 0, 0));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    @Test
    void followsTheCommandsOfADeviceWithImportedReadings() {
        displaceFromMinute3To5();
        reportStatus(-60, 60, 0, 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    @Test
    void creditsABacklogWithoutStatusAfterTheReadingsBeforeTheEventHaveExpired() {
        displaceFromMinute3To5();
        reportStatus(0, 8, 0, 0);
        retainedFromMinute = 0;

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 5, 6, 7);
    }

    @Test
    void creditsABacklogWithoutStatusThatLacksTheReadingOfTheRelease() {
        displaceFromMinute3To5();
        reportStatus(4, 8, 0, 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 5, 6, 7);
    }

    @Test
    void followsTheCommandsOfADeviceWithoutReadings() {
        displaceFromMinute3To5();

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    @Test
    void followsTheCommandsOfAnOnlineDevice() {
        displaceFromMinute3To5();
        reportStatus(0, 3, getAssignmentIndex("A"), 60);
        reportStatus(3, 5, getAssignmentIndex("B"), 60);
        reportStatus(5, 10, region.state.getAppliedIndex(), 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    /** The device returns in the middle of minute 8, and then gets the release of B. */
    @Test
    void creditsAnOfflineDeviceToTheEventThatItObeyed() {
        displaceFromMinute3To5();
        reportStatus(0, 8, getAssignmentIndex("A"), 60);
        reportStatus(8, 9, region.state.getAppliedIndex(), 30);
        reportStatus(9, 10, region.state.getAppliedIndex(), 0);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
        assertThat(listCreditedMinutes("B")).isEmpty();
    }

    @Test
    void creditsAScheduledEventThatAnOfflineDeviceBeganAfterItsDisplacement() {
        startEvent(createTimedSpec("A", 4, 10));
        region.advanceTo(toMillis(1));
        startEvent(createTimedSpec("B", 1, 3).setPriority(9));
        reportStatus(0, 4, getAssignmentIndex("A"), 0);
        reportStatus(4, 10, getAssignmentIndex("A"), 60);

        assertThat(listCreditedMinutes("A")).containsExactly(4, 5, 6, 7, 8, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void creditsTheCommandingEventWhileAnOfflineDeviceObeysACancelledOne(int cancelRampMinutes) {
        startEvent(createTimedSpec("A", 0, 60));
        region.advanceTo(toMillis(3));
        region.deliverEvent(createTimedSpec("A", 0, 60)
                .setRevision(2)
                .setIsCancelled(true)
                .setCancelRampMillis(cancelRampMinutes * 60_000L));
        region.advanceTo(toMillis(4));
        startEvent(createTimedSpec("B", 4, 8).setPriority(9));
        reportStatus(0, 10, getAssignmentIndex("A"), 60);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(4, 5, 6, 7);
        assertThat(getParticipant("A").excludedIntervals()).anyMatch(range -> range.countIntervalsWithin(4, 8) == 4);
    }

    @Test
    void creditsTheDisplacingEventFromTheEndOfTheEventThatAnOfflineDeviceObeys() {
        startEvent(createTimedSpec("A", 0, 6));
        region.advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 10).setPriority(9));
        reportStatus(0, 10, getAssignmentIndex("A"), 60);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(listCreditedMinutes("B")).containsExactly(6, 7, 8, 9);
    }

    @Test
    void makesNoEventDayOfAnEventThatIsCancelledWithARampBeforeItsStart() {
        startEvent(createTimedSpec("A", 5, 60));
        region.advanceTo(toMillis(2));
        region.deliverEvent(
                createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true).setCancelRampMillis(600_000));

        assertThat(EventWindow.computeWindow(region.getEvent("A"), 60).listDates(ZoneOffset.UTC))
                .isEmpty();
    }

    @Test
    void leavesALongPostponementOutOfTheRampIn() {
        int weekMinutes = 7 * 24 * 60;
        startEvent(createTimedSpec("A", 5, 10).setRampInMillis(300_000));
        region.advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", weekMinutes + 5, weekMinutes + 10)
                .setRampInMillis(300_000)
                .setRevision(2));

        assertThat(EventWindow.computeWindow(region.getEvent("A"), 60).rampInStartMillis())
                .isEqualTo(toMillis(weekMinutes));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void removesAControlOnlyIfItHadBegunBeforeALongPostponement(int postponementMinute) {
        int weekMinutes = 7 * 24 * 60;
        region.deliverEvent(createTimedSpec("WIDE", 0, 10));
        startSurveyedEvent("WIDE", 4, 1);
        startEvent(createTimedSpec("A", 9, 20).setRampInMillis(300_000));
        region.advanceTo(toMillis(postponementMinute));
        region.deliverEvent(createTimedSpec("A", weekMinutes, weekMinutes + 10)
                .setRampInMillis(300_000)
                .setRevision(2));

        assertThat(listCreditedMinutes("WIDE")).hasSize(postponementMinute < 4 ? 10 : 4);
    }

    @Test
    void creditsTheHomeInWhichTheDeviceWasCurtailed() {
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(11));
        for (String homeId : List.of("second", "third")) {
            region.enrollDevices(List.of(RegionFixture.createDevice(0)
                    .setHomeId(homeId)
                    .setFeeder("f9")
                    .build()));
        }
        startEvent(createTimedSpec("B", 11, 20));
        region.state.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(getParticipant("A").homeId()).isEqualTo("h0");
        assertThat(getParticipant("A").feeder()).isEqualTo("f0");
        assertThat(getParticipant("B").homeId()).isEqualTo("third");
    }

    private static TransferRecord releaseFromSource(RegionFixture source, long timeMillis) {
        source.intervalSeconds = 60;
        source.advanceTo(timeMillis);
        return source.applyChange(change -> change.setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d0").setDestinationRegion("south")))
                .getTransferRecords(0);
    }

    /** Enrolls or updates ten devices, whose feeder and substation have the same name. */
    private void enrollLabelledDevices(String evenLabel, String oddLabel) {
        region.enrollDevices(IntStream.range(0, 10)
                .mapToObj(number -> {
                    String label = number % 2 == 0 ? evenLabel : oddLabel;
                    return RegionFixture.createDevice(number)
                            .setFeeder(label)
                            .setSubstation(label)
                            .build();
                })
                .toList());
    }

    /** Applies a first round whose design has the first {@code candidateCount} devices in one stratum. */
    private void startSurveyedEvent(String eventId, int candidateCount, int... deviceIndexes) {
        EventDesign.Builder design = EventDesign.newBuilder()
                .setOrderKey(1)
                .setSurveyMillis(region.nowMillis)
                .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, candidateCount)));
        design.addStrataBuilder().setDeviceType(DeviceType.WATER_HEATER.name());
        region.applyRound(region.planRound(eventId, RoaringBitmap.bitmapOf(deviceIndexes), new RoaringBitmap())
                .setDesign(design));
    }

    private List<Integer> listStrata(String eventId) {
        return listParticipants(eventId, BaselineMethod.CONTROL_GROUP).stream()
                .map(Participant::stratum)
                .toList();
    }

    /** Runs an event whose adjustment period is from minute -60 to 60. */
    private List<IntervalRange> listAdjustmentExclusions() {
        region.advanceTo(toMillis(180));
        startEvent(createTimedSpec("PEAK", 180, 190));
        return listParticipants("PEAK", BaselineMethod.NYISO_5_OF_10).getFirst().excludedIntervals();
    }

    private void displaceFromMinute3To5() {
        startEvent(createTimedSpec("A", 0, 10));
        region.advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 60).setPriority(9));
        region.advanceTo(toMillis(5));
        region.deliverEvent(createTimedSpec("B", 3, 60).setRevision(2).setIsCancelled(true));
    }

    private void startEvent(EventSpec.Builder spec) {
        region.deliverEvent(spec);
        long beginMillis = spec.getStartMillis() - spec.getRampInMillis();
        region.applyRound(region.planRound(spec.getEventId(), RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(beginMillis > region.nowMillis ? beginMillis : 0));
    }

    private long getAssignmentIndex(String eventId) {
        return region.getEvent(eventId).changes().getFirst().logIndex();
    }

    /** Stores the readings in one log entry. */
    private void reportStatus(int startMinute, int endMinute, long appliedIndex, int curtailedSeconds) {
        var status = new Status(appliedIndex, curtailedSeconds, statusByMinute.size() + 1);
        IntStream.range(startMinute, endMinute).forEach(minute -> statusByMinute.put(minute, status));
    }

    private Participant getParticipant(String eventId) {
        return listParticipants(eventId, BaselineMethod.CONTROL_GROUP).getFirst();
    }

    private List<Participant> listParticipants(String eventId, BaselineMethod method) {
        region.advanceTo(Math.max(region.nowMillis, toMillis(100)));
        RegionEvent event = region.getEvent(eventId);
        EventWindow window = EventWindow.computeWindow(event, 60);
        VerificationParameters parameters = new VerificationParameters(
                        method,
                        Instant.ofEpochMilli(window.startMillis()),
                        Instant.ofEpochMilli(window.endMillis()),
                        60,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        0,
                        1)
                .withEventFacts(EventParticipants.describeEvent(event, 60, region.nowMillis));
        int startMinute = (int) ((window.startMillis() - START_MILLIS) / 60_000);
        List<RegionEvent> otherEvents = region.state.getEvents().stream()
                .filter(other -> !other.getEventId().equals(eventId))
                .toList();
        return new EventParticipants(
                        event,
                        otherEvents,
                        region.state.getRegistry(),
                        parameters,
                        List.of(),
                        createLoader(startMinute))
                .listParticipants(0, List.of());
    }

    private List<Integer> listCreditedMinutes(String eventId) {
        List<IntervalRange> excluded = getParticipant(eventId).excludedIntervals();
        EventWindow window = EventWindow.computeWindow(region.getEvent(eventId), 60);
        int startMinute = (int) ((window.startMillis() - START_MILLIS) / 60_000);
        return IntStream.range(0, (int) ((window.endMillis() - window.startMillis()) / 60_000))
                .filter(offset ->
                        excluded.stream().allMatch(range -> range.countIntervalsWithin(offset, offset + 1) == 0))
                .mapToObj(offset -> startMinute + offset)
                .toList();
    }

    private ReadingLoader createLoader(int windowStartMinute) {
        return (firstIndex, endIndex, intervals) -> {
            if (windowStartMinute + intervals.start() < retainedFromMinute) {
                throw new ReadingsExpiredException("intervals=" + intervals + " have expired");
            }
            var query = new ReadingQuery(0, firstIndex, endIndex, 0, intervals.countIntervals() * 60_000L);
            var block = new ReadingBlock(query.withAppliedIndexes(), 60);
            for (int column = 0; column < intervals.countIntervals(); column++) {
                Status status = statusByMinute.get(windowStartMinute + intervals.start() + column);
                if (status != null) {
                    block.recordIndexes(0, column, 1, status.appliedIndex(), status.readingsIndex());
                    block.addReading(0, column, 0, status.curtailedSeconds(), /* isImpossible= */ false);
                }
            }
            return block;
        };
    }

    private static EventSpec.Builder createTimedSpec(String eventId, int startMinute, int endMinute) {
        return createSpec(eventId, 1)
                .setStartMillis(toMillis(startMinute))
                .setEndMillis(toMillis(endMinute))
                .setRestoreWindowMillis(0);
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}
