package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultRow;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** Which intervals of device 0 count for which event. Times are minutes, and an interval is one minute. */
class ResultParticipantsTest {

    private final CellFixture region = CellFixture.createRegion(1, 4);

    /** Whether device 0 confirms its state before time passes. */
    private boolean isOnline = true;

    @Test
    void keepsTheFinishTimeThroughALaterCancel() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(10));
        advanceTo(toMillis(30));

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
        advanceTo(toMillis(5));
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
        advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true));

        assertThat(listAdjustmentExclusions()).isEmpty();
    }

    /** The rebound lasts beyond the adjustment period. */
    @Test
    void removesTheAdjustmentOfADeviceThatMissedACancel() {
        startEvent(createTimedSpec("A", 5, 60));
        isOnline = false;
        advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true));

        assertThat(listAdjustmentExclusions()).containsExactly(new IntervalRange(5 - 180, 60 - 180));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void removesTheAdjustmentOnlyIfTheDeviceHadBegunBeforeItsRelease(int releaseMinute) {
        startEvent(createTimedSpec("A", 5, 10));
        advanceTo(toMillis(releaseMinute));
        region.releaseDevices("A", 0);

        assertThat(listAdjustmentExclusions().isEmpty()).isEqualTo(releaseMinute < 5);
    }

    @Test
    void settlesNoPauseOfAPostponementThatArrivesAfterTheStart() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(2) + 1);
        region.deliverEvent(createTimedSpec("A", 30, 33).setRevision(2));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 30, 31, 32);
    }

    @Test
    void startsTheWindowAgainAfterAPauseOfMoreThanAMonth() {
        int startMinute = 40 * 24 * 60;
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", startMinute, startMinute + 2).setRevision(2));

        assertThat(listCreditedMinutes("A")).containsExactly(startMinute, startMinute + 1);
    }

    @Test
    @ExpectedToFail(value = "A result has one window of at most 31 days", withExceptions = AssertionError.class)
    void creditsTheShedBeforeAPauseOfMoreThanAMonth() {
        int startMinute = 40 * 24 * 60;
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(2));
        region.deliverEvent(createTimedSpec("A", startMinute, startMinute + 2).setRevision(2));

        assertThat(listCreditedMinutes("A")).contains(0, 1);
    }

    @Test
    void omitsAnExemptionFromTheCommandsOfAResultRow() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(4));
        region.addRestriction(CellFixture.createExemption("medical", "d0"));

        assertThat(getParticipant("A").commands()).doesNotContain("exemption");
    }

    @Test
    void creditsADeviceThatStaysOfflineToItsFirstEventUntilItsLeaseEnds() {
        startEvent(createTimedSpec("A", 0, 30));
        int expiryMinute = (int) Math.ceilDiv(region.getDesiredState(0).expiresAtMillis() - START_MILLIS, 60_000);
        isOnline = false;
        advanceTo(toMillis(2));
        startEvent(createTimedSpec("B", 2, 5).setPriority(9));

        assertThat(listCreditedMinutes("A"))
                .isEqualTo(IntStream.range(0, expiryMinute).boxed().toList());
        assertThat(listCreditedMinutes("B")).isEmpty();
    }

    @Test
    void creditsAnIntervalOfAWindowInWhichAnotherEventBeginsItsRampIn() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(3) + 1);
        startEvent(createTimedSpec("B", 5, 7).setRampInMillis(120_000).setPriority(9));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3);
    }

    @Test
    void followsTheCommandsOfAnOnlineDevice() {
        displaceFromMinute3To5();

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
    }

    /** The device returns in the middle of minute 8, and then gets the release of B. */
    @Test
    void creditsAnOfflineDeviceToTheEventThatItObeyed() {
        isOnline = false;
        displaceFromMinute3To5();
        advanceTo(toMillis(8) + 30_000);
        isOnline = true;

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
        assertThat(listCreditedMinutes("B")).isEmpty();
    }

    @Test
    void creditsAScheduledEventThatAnOfflineDeviceBeganAfterItsDisplacement() {
        isOnline = false;
        startEvent(createTimedSpec("A", 4, 10));
        advanceTo(toMillis(1));
        startEvent(createTimedSpec("B", 1, 3).setPriority(9));

        assertThat(listCreditedMinutes("A")).containsExactly(4, 5, 6, 7, 8, 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void creditsTheCommandingEventWhileAnOfflineDeviceObeysACancelledOne(int cancelRampMinutes) {
        isOnline = false;
        startEvent(createTimedSpec("A", 0, 60));
        advanceTo(toMillis(3));
        region.deliverEvent(createTimedSpec("A", 0, 60)
                .setRevision(2)
                .setIsCancelled(true)
                .setCancelRampMillis(cancelRampMinutes * 60_000L));
        advanceTo(toMillis(4));
        startEvent(createTimedSpec("B", 4, 8).setPriority(9));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(4, 5, 6, 7);
        assertThat(getParticipant("A").excludedIntervals()).anyMatch(range -> range.countIntervalsWithin(4, 8) == 4);
    }

    @Test
    void creditsTheDisplacingEventFromTheEndOfTheEventThatAnOfflineDeviceObeys() {
        isOnline = false;
        startEvent(createTimedSpec("A", 0, 6));
        advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 10).setPriority(9));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(listCreditedMinutes("B")).containsExactly(6, 7, 8, 9);
    }

    /** A ramp starts no curtailment, so the device continues that of A. */
    @Test
    void creditsTheFirstEventWhileADeviceThatMissedItsDisplacementFollowsTheRamp() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 60).setPriority(9));
        region.deliverEvent(
                createTimedSpec("B", 3, 60).setRevision(2).setIsCancelled(true).setCancelRampMillis(240_000));
        advanceTo(toMillis(7));
        advanceTo(toMillis(8));

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4, 5, 6);
    }

    @Test
    void makesNoEventDayOfAnEventThatIsCancelledWithARampBeforeItsStart() {
        startEvent(createTimedSpec("A", 5, 60));
        advanceTo(toMillis(2));
        region.deliverEvent(
                createTimedSpec("A", 5, 60).setRevision(2).setIsCancelled(true).setCancelRampMillis(600_000));

        assertThat(EventWindow.computeWindow(region.getEvent("A"), 60).listDates(ZoneOffset.UTC))
                .isEmpty();
    }

    @Test
    void leavesALongPostponementOutOfTheRampIn() {
        int weekMinutes = 7 * 24 * 60;
        startEvent(createTimedSpec("A", 5, 10).setRampInMillis(300_000));
        advanceTo(toMillis(2));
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
        advanceTo(toMillis(postponementMinute));
        region.deliverEvent(createTimedSpec("A", weekMinutes, weekMinutes + 10)
                .setRampInMillis(300_000)
                .setRevision(2));

        assertThat(listCreditedMinutes("WIDE")).hasSize(postponementMinute < 4 ? 10 : 4);
    }

    @Test
    void creditsTheHomeInWhichTheDeviceWasCurtailed() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(11));
        for (String homeId : List.of("second", "third")) {
            region.enrollDevices(List.of(CellFixture.createDevice(0)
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheHomeAndProgramThatAControlHadInTheEvent(boolean isSealed) {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 4, 1);
        advanceTo(toMillis(3000));
        if (isSealed) {
            region.applyEntry(
                    entry -> entry.getSealEventsBuilder().addEventIds("A").setReadingIntervalSeconds(60));
            assertThat(region.state.getEvents()).isEmpty();
        }
        region.enrollDevices(List.of(CellFixture.createDevice(0)
                .setHomeId("second")
                .setProgram("other")
                .build()));

        Participant control = getParticipant("A");
        assertThat(control.treated()).isFalse();
        assertThat(control.homeId()).isEqualTo("h0");
        assertThat(control.program()).isEqualTo(CellFixture.createDevice(0).getProgram());
    }

    @ParameterizedTest
    @CsvSource({"RESTRICTION_KIND_EXEMPTION, ''", "RESTRICTION_KIND_OPT_OUT, ''", "RESTRICTION_KIND_OPT_OUT, A"})
    void omitsACandidateThatWasRestrictedAfterItsSurvey(RestrictionKind kind, String restrictedEventId) {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        region.addRestriction(
                CellFixture.createExemption("r", "d2").setKind(kind).setEventId(restrictedEventId));
        region.reportOptOut(3, 1, /* isOptedOut= */ true);
        startSurveyedEvent("A", 4, 0);
        region.state.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d1 h0 control");
    }

    @Test
    void omitsFromBothArmsTheDevicesThatAreRestrictedBetweenTheSelectionAndTheStart() {
        region.deliverEvent(createTimedSpec("A", 5, 10));
        region.applyRound(planSurveyedRound("A", 4, 0, 0, 1).setNotBeforeMillis(toMillis(5)));
        region.addRestriction(CellFixture.createExemption("r", "d0", "d2"));
        advanceTo(toMillis(5));
        region.addDevices("A");

        assertThat(listRows("A")).containsExactly("d1 h0 treated", "d3 h1 control");
    }

    @Test
    void keepsAControlThatWasRestrictedInOnlyAPartOfTheEvent() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        region.addRestriction(CellFixture.createExemption("early", "d1", "d2"));
        startSurveyedEvent("A", 4, 0);
        advanceTo(toMillis(3));
        region.applyChange(change -> change.getRemoveRestrictionsBuilder().addRestrictionIds("early"));
        region.addRestriction(CellFixture.createExemption("late", "d0", "d1", "d3"));
        region.addDevices("A");

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d2 h1 control", "d3 h1 control");
    }

    @Test
    void keepsAHomeInOneArmIfATreatedDeviceChangesItsHome() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        region.applyRound(planSurveyedRound("A", 4, SurveyCells.FIRST_HOME_CELL, 0));
        advanceTo(toMillis(3));
        region.enrollDevices(List.of(CellFixture.createDevice(0).setHomeId("h1").build()));

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d2 h1 control", "d3 h1 control");
    }

    /** The case of simulation seed 9100007. */
    @Test
    void keepsAHomeInOneArmIfAControlJoinsItBetweenTheDrawAndItsCommit() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        var round = planSurveyedRound("A", 4, 0, 0, 1);
        region.enrollDevices(List.of(CellFixture.createDevice(2).setHomeId("h0").build()));
        region.applyRound(round);

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d1 h0 treated", "d3 h1 control");
    }

    @Test
    void keepsAHomeInOneArmIfAControlJoinsItBeforeTheBegin() {
        region.deliverEvent(createTimedSpec("A", 5, 10));
        region.applyRound(planSurveyedRound("A", 4, 0, 0, 1).setNotBeforeMillis(toMillis(5)));
        region.enrollDevices(List.of(CellFixture.createDevice(2).setHomeId("h0").build()));

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d1 h0 treated", "d3 h1 control");
    }

    @Test
    void keepsAHomeInOneArmIfAControlLeavesItBeforeALateFirstSelection() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 4);
        advanceTo(toMillis(1));
        region.enrollDevices(
                List.of(CellFixture.createDevice(1).setHomeId("second").build()));
        region.addRestriction(CellFixture.createExemption("X", "d1"));
        region.addDevices("A", 0);

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d2 h1 control", "d3 h1 control");
    }

    @Test
    void namesTheHomeThatALateCandidateHadAtItsSurvey() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 2, 0);
        advanceTo(toMillis(3));
        region.enrollDevices(
                List.of(CellFixture.createDevice(2).setHomeId("second").build()));
        EventDesign.Builder late = planSurveyedRound("A", 0, 0)
                .getDesignBuilder()
                .setStratumBitPlanes(0, Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(2)));
        region.applyRound(
                region.planRound("A", new RoaringBitmap(), new RoaringBitmap()).setLateDesign(late));
        region.enrollDevices(
                List.of(CellFixture.createDevice(2).setHomeId("third").build()));

        assertThat(listRows("A")).contains("d2 second control");
    }

    @Test
    void keepsAControlThatOptsOutBetweenTheStartAndTheNextRound() {
        region.deliverEvent(createTimedSpec("A", 5, 10));
        region.applyRound(planSurveyedRound("A", 4, 0, 0).setNotBeforeMillis(toMillis(5)));
        advanceTo(toMillis(5) + 3000);
        region.reportOptOut(2, 1, /* isOptedOut= */ true);
        region.addDevices("A");

        assertThat(listRows("A")).contains("d2 h1 control");
    }

    @Test
    void omitsACandidateThatIsOfflineOrOutOfScopeFromTheStartOn() {
        region.applyEntry(entry -> entry.getPresenceBuilder()
                .setReportingDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, 4))));
        region.deliverEvent(createTimedSpec("A", 5, 10));
        region.applyRound(planSurveyedRound("A", 4, 0, 1).setNotBeforeMillis(toMillis(5)));
        region.applyEntry(
                entry -> entry.getPresenceBuilder().setSilentDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(2))));
        region.deliverEvent(createTimedSpec("A", 5, 10)
                .setRevision(2)
                .setScope(EventScope.newBuilder()
                        .addDeviceTypes(0)
                        .addDeviceTypes(1)
                        .addDeviceTypes(2)));
        advanceTo(toMillis(5));
        region.addDevices("A");

        assertThat(listRows("A")).containsExactly("d0 h0 control", "d1 h0 treated");
    }

    @Test
    void namesTheProgramOfAnUnselectedDeviceInTheRowOfItsTreatedHome() {
        region.enrollDevices(
                List.of(CellFixture.createDevice(1).setProgram("other").build()));
        region.deliverEvent(createTimedSpec("A", 0, 10));
        region.applyRound(planSurveyedRound("A", 4, SurveyCells.FIRST_HOME_CELL, 0));

        assertThat(listRows("A")).containsExactly("d0 h0 treated", "d2 h1 control", "d3 h1 control");
        assertThat(getParticipant("A").resolveOtherHomes())
                .extracting(OtherHome::homeId, OtherHome::program)
                .containsExactly(tuple("h0", "other"));
    }

    /** Pre-cooling is planned from minute 10. The selected devices 1 and 2 are not thermostats. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void listsNoParticipantOfACancelledEventThatPrecooledNoDevice(int roundMinute) {
        region.deliverEvent(createTimedSpec("A", 30, 40).setPrecoolMillis(20 * 60_000));
        region.addRestriction(CellFixture.createExemption("medical", "d0"));
        advanceTo(toMillis(roundMinute));
        region.applyRound(planSurveyedRound("A", 4, /* firstCell= */ 0, 1, 2).setNotBeforeMillis(toMillis(30)));
        advanceTo(toMillis(15));
        region.deliverEvent(createTimedSpec("A", 30, 40)
                .setPrecoolMillis(20 * 60_000)
                .setRevision(2)
                .setIsCancelled(true));
        region.confirmStates(1, 2);

        assertThat(listRows("A")).isEmpty();
    }

    @Test
    void listsTheControlsOfADayMatchingMethod() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 4, 0, 1);

        assertThat(listParticipants("A", BaselineMethod.CAISO_10_IN_10))
                .extracting(Participant::treated)
                .containsExactly(true, true, false, false);
    }

    @Test
    void leavesOutOfBothRevenueMetersTheIntervalsOfADeviceThatWasCurtailedInASecondHome() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 4, 0);
        advanceTo(toMillis(4));
        region.enrollDevices(List.of(CellFixture.createDevice(0).setHomeId("h1").build()));
        region.addDevices("A", 0);

        assertThat(listHomes("A"))
                .extracting(Participant::homeId, Participant::treated, Participant::excludedIntervals)
                .containsExactly(
                        tuple("h0", true, List.of(new IntervalRange(4, 10))),
                        tuple("h1", false, List.of(new IntervalRange(4, 10))));
    }

    /** Another region can have the home's other devices, and then credits its whole meter. */
    @Test
    void creditsARevenueMeterOnlyUntilTheLastDeviceLeavesItsHome() {
        region.deliverEvent(createTimedSpec("A", 0, 10));
        startSurveyedEvent("A", 4, 0, 1);
        for (int deviceIndex : List.of(0, 1)) {
            advanceTo(toMillis(2 + 3 * deviceIndex) + 1);
            region.enrollDevices(List.of(
                    CellFixture.createDevice(deviceIndex).setHomeId("second").build()));
        }

        assertThat(listHomes("A"))
                .extracting(Participant::homeId, Participant::excludedIntervals)
                .containsExactly(tuple("h0", List.of(new IntervalRange(6, 10))), tuple("h1", List.of()));
    }

    private List<Participant> listHomes(String eventId) {
        advanceTo(toMillis(100));
        return new HomeParticipants(
                        region.getEvent(eventId),
                        List.of(),
                        region.state.getRegistry(),
                        region.createParameters(eventId, BaselineMethod.CONTROL_GROUP, 60),
                        List.of(),
                        _ -> List.of(),
                        (_, _, _) -> null)
                .listParticipants(0, List.of());
    }

    private List<String> listRows(String eventId) {
        return listParticipants(eventId, BaselineMethod.CONTROL_GROUP).stream()
                .map(row -> "%s %s %s".formatted(row.deviceId(), row.homeId(), row.treated() ? "treated" : "control"))
                .toList();
    }

    private static TransferRecord releaseFromSource(CellFixture source, long timeMillis) {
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
                    return CellFixture.createDevice(number)
                            .setFeeder(label)
                            .setSubstation(label)
                            .build();
                })
                .toList());
    }

    /** Applies a first round whose design has the first {@code candidateCount} devices in one stratum. */
    private void startSurveyedEvent(String eventId, int candidateCount, int... deviceIndexes) {
        region.applyRound(planSurveyedRound(eventId, candidateCount, /* firstCell= */ 0, deviceIndexes));
    }

    private RoundEntry.Builder planSurveyedRound(
            String eventId, int candidateCount, int firstCell, int... deviceIndexes) {
        EventDesign.Builder design = EventDesign.newBuilder()
                .setOrderKey(1)
                .setSurveyMillis(region.nowMillis)
                .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, candidateCount)));
        design.addStrataBuilder().setDeviceType(DeviceType.WATER_HEATER.name()).setFirstCell(firstCell);
        return region.planRound(eventId, RoaringBitmap.bitmapOf(deviceIndexes), new RoaringBitmap())
                .setDesign(design);
    }

    /** The upgrade logs an earlier release's commands as confirmed at once, although this device was offline until minute 8. */
    @Test
    void keepsTheSignedCreditOfADisplacedDeviceThatNoOtherWindowHas() {
        displaceFromMinute3To5();

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2);
        assertThat(listCreditedMinutes("B")).containsExactly(3, 4);
        assertRestatementsCredit(0, 1, 2, 5, 6, 7);
    }

    @Test
    void keepsTheSignedCreditOfAMovedDevice() {
        startEvent(createTimedSpec("A", 0, 10));
        releaseFromSource(region, toMillis(4) + 1);

        assertThat(listCreditedMinutes("A")).containsExactly(0, 1, 2, 3, 4);
        assertRestatementsCredit(0, 1, 2, 3, 4, 5, 6, 7);
    }

    /** Restates event A twice, after a version of method 3 that credits minutes 0 to 7. */
    private void assertRestatementsCredit(Integer... expectedMinutes) {
        var participant = new Participant(
                "d0",
                0,
                "",
                "",
                "thermostat",
                0,
                true,
                "",
                List.of(new IntervalRange(8, 190)),
                "metered",
                0,
                /* intervalShares= */ null,
                /* curtailedSpans= */ null,
                /* unit= */ null,
                /* program= */ null,
                /* otherHomes= */ null,
                /* ineligible= */ null);
        for (int count = 0; count < 2; count++) {
            var row = new ResultRow(
                    participant,
                    BaselineMethod.CONTROL_GROUP,
                    0,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    "",
                    Set.of(),
                    0,
                    "",
                    RampShed.NONE,
                    /* missedRelease= */ null);
            Participant restated = region.listParticipants("A", BaselineMethod.CONTROL_GROUP, 60, List.of(row))
                    .getFirst();
            assertThat(IntStream.range(0, 10)
                            .filter(minute ->
                                    restated.computeShare(minute, minute + 1).ownWeight() > 0))
                    .containsExactly(expectedMinutes);
            participant = restated;
        }
    }

    private List<Integer> listStrata(String eventId) {
        return listParticipants(eventId, BaselineMethod.CONTROL_GROUP).stream()
                .map(Participant::stratum)
                .toList();
    }

    /** Runs an event whose adjustment period is from minute -60 to 60. */
    private List<IntervalRange> listAdjustmentExclusions() {
        advanceTo(toMillis(180));
        startEvent(createTimedSpec("PEAK", 180, 190));
        return listParticipants("PEAK", BaselineMethod.NYISO_5_OF_10).getFirst().excludedIntervals();
    }

    private void advanceTo(long timeMillis) {
        if (isOnline) {
            region.confirmStates(0);
        }
        region.advanceTo(timeMillis);
    }

    private void displaceFromMinute3To5() {
        startEvent(createTimedSpec("A", 0, 10));
        advanceTo(toMillis(3));
        startEvent(createTimedSpec("B", 3, 60).setPriority(9));
        advanceTo(toMillis(5));
        region.deliverEvent(createTimedSpec("B", 3, 60).setRevision(2).setIsCancelled(true));
    }

    private void startEvent(EventSpec.Builder spec) {
        region.deliverEvent(spec);
        long beginMillis = spec.getStartMillis() - spec.getRampInMillis();
        region.applyRound(region.planRound(spec.getEventId(), RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(beginMillis > region.nowMillis ? beginMillis : 0));
    }

    private Participant getParticipant(String eventId) {
        return listParticipants(eventId, BaselineMethod.CONTROL_GROUP).getFirst();
    }

    private List<Participant> listParticipants(String eventId, BaselineMethod method) {
        advanceTo(Math.max(region.nowMillis, toMillis(100)));
        return region.listParticipants(eventId, method, 60);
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
