package io.gridshed.cell.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.DeviceDetails.Curtailment;
import io.gridshed.client.operator.DeviceDetails.Phase;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class DeviceStatusReaderTest {
    private static final Instant START = Instant.parse("2027-07-01T17:00:00Z");
    private static final Instant END = START.plus(Duration.ofHours(1));
    private static final Duration WINDOW = Duration.ofMinutes(5);

    private Instant now = START.minusSeconds(60);
    private final FakeControlPlane control = new FakeControlPlane() {
        @Override
        public long getRegionTimeMillis() {
            return now.toEpochMilli();
        }
    };
    private final DeviceObservations observations = new DeviceObservations();
    private final DeviceStatusReader reader = new DeviceStatusReader(
            control.getState(),
            PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT));
    private final EventSpec spec = ControlMessages.createSpec("peak", START.toEpochMilli()).toBuilder()
            .setRestoreWindowMillis(WINDOW.toMillis())
            .build();

    @BeforeEach
    void assignDevice() {
        control.applyEntry(control.createEntry().setInitializeCellId("cell"));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEpochChange("cell")));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEnrollment(2, 1)));
        control.applyEntry(control.createEntry().setEventSpec(spec));
        control.applyEntry(control.createEntry()
                .setRound(ControlMessages.createFirstRound("peak", 0).toBuilder()
                        .setNotBeforeMillis(START.toEpochMilli())));
    }

    @Test
    void reportsTheStartOfAScheduledCommand() {
        assertThat(getCurtailment().phase()).isEqualTo(Phase.SCHEDULED);
        assertThat(getLiveState().commands().getFirst().time()).isEqualTo(now);
        assertThat(getLiveState().commands().getFirst().start()).isEqualTo(START);
    }

    @Test
    void reportsADisqualifiedMeter() {
        assertThat(getLiveState().isDisqualified()).isFalse();

        control.applyEntry(control.createEntry()
                .setPresence(PresenceEntry.newBuilder()
                        .setDisqualifiedDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0)))));

        assertThat(getLiveState().isDisqualified()).isTrue();
    }

    @Test
    void keepsTheDevicesOwnEndThroughRenewalsAndTheRestoreWindow() {
        advanceTo(START);
        Curtailment curtailment = getCurtailment();
        assertThat(curtailment.phase()).isEqualTo(Phase.ACTIVE);
        assertThat(curtailment.eventId()).isEqualTo("peak");
        assertThat(curtailment.action())
                .isEqualTo("move the setpoint by 2.0 degrees Celsius, up for cooling and down for heating");
        assertThat(curtailment.until()).isStrictlyBetween(END, END.plus(WINDOW));

        advanceTo(END.minusMillis(1));
        assertThat(getCurtailment()).isEqualTo(curtailment);
        advanceTo(curtailment.until().minusMillis(1));
        assertThat(getCurtailment().phase()).isEqualTo(Phase.RESTORE_WINDOW);
        assertThat(getLiveState().expiresAt()).isEqualTo(curtailment.until());
        advanceTo(curtailment.until());
        assertThat(getLiveState().isCurtailment()).isTrue();
        assertThat(getLiveState().curtailment()).isNull();
    }

    @Test
    void reportsACurtailmentUntilTheDevicesTimeInACancelRamp() {
        startAndCancel(WINDOW);
        confirmState(true);

        assertThat(getLiveState().isCurtailment()).isFalse();
        assertThat(getCurtailment().phase()).isEqualTo(Phase.CANCEL_RAMP);
        assertThat(getCurtailment().until()).isStrictlyBetween(now, now.plus(WINDOW));
        Instant until = getCurtailment().until();
        advanceTo(until);
        assertThat(getLiveState().curtailment()).isNull();
    }

    @Test
    void reportsAnUnconfirmedReleaseUntilTheLongestLeaseHasExpired() {
        startAndCancel(Duration.ZERO);

        assertThat(getCurtailment().phase()).isEqualTo(Phase.RELEASE_UNCONFIRMED);
        advanceTo(now.plus(Duration.ofMinutes(15)));
        assertThat(getLiveState().curtailment()).isNull();
    }

    @Test
    void reportsNormalOperationOnceTheReleaseIsConfirmed() {
        startAndCancel(Duration.ZERO);
        confirmState(false);

        assertThat(getLiveState().curtailment()).isNull();
    }

    @Test
    void reportsTheActionOfTheRoundThatSelectedTheDevice() {
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder().setRevision(2).setIsCancelled(true)));
        control.applyEntry(control.createEntry().setEventSpec(spec.toBuilder().setEventId("cycling")));
        control.applyEntry(control.createEntry()
                .setRound(ControlMessages.createFirstRound("cycling", 0).toBuilder()
                        .setDefaultActions(ActionSettings.newBuilder().setCyclingOffPercent(50))));

        assertThat(getCurtailment().action()).isEqualTo("keep the compressor off 50% of the time");
    }

    @Test
    void reportsThePostponedStart() {
        Instant postponedStart = START.plusSeconds(200);
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder().setRevision(2).setStartMillis(postponedStart.toEpochMilli())));

        assertThat(getLiveState().commands().getLast().start()).isEqualTo(postponedStart);
    }

    @Test
    void reportsThatADeviceWhichMissedAPostponementMayBeCurtailedFromTheOriginalStart() {
        confirmState(false);
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setRevision(2)
                        .setStartMillis(START.plusSeconds(200).toEpochMilli())));
        Curtailment scheduled = getCurtailment();
        assertThat(scheduled.phase()).isEqualTo(Phase.SCHEDULED);

        advanceTo(START);
        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(scheduled.until(), Curtailment::until);
        confirmState(false);
        assertThat(getCurtailment()).isEqualTo(scheduled);

        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setRevision(3)
                        .setStartMillis(START.plusSeconds(250).toEpochMilli())));
        assertThat(getCurtailment()).isEqualTo(scheduled);
    }

    @Test
    void reportsTheProgramLimitOfADeviceThatMissedAnAmendedEnd() {
        EventSpec limited = assignDeviceWithDurationLimit();
        advanceTo(START.plusSeconds(10));
        control.applyEntry(control.createEntry()
                .setEventSpec(limited.toBuilder()
                        .setRevision(2)
                        .setEndMillis(END.plusSeconds(600).toEpochMilli())));

        assertThat(getCurtailment())
                .returns(Phase.ACTIVE, Curtailment::phase)
                .returns(START.plusSeconds(120), Curtailment::until);

        control.applyEntry(control.createEntry()
                .setEventSpec(limited.toBuilder()
                        .setRevision(3)
                        .setEndMillis(START.plusSeconds(30).toEpochMilli())
                        .setRestoreWindowMillis(0)));
        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(START.plusSeconds(120), Curtailment::until);
    }

    @Test
    void coversTheEarlierProgramLimitOfADeviceThatMissedAnAdvancedStart() {
        EventSpec limited = assignDeviceWithDurationLimit();
        control.applyEntry(control.createEntry()
                .setEventSpec(limited.toBuilder()
                        .setRevision(2)
                        .setStartMillis(START.minusSeconds(30).toEpochMilli())));

        assertThat(getCurtailment().until()).isAfterOrEqualTo(START.plusSeconds(120));
        confirmState(false);
        assertThat(getCurtailment().until()).isEqualTo(START.plusSeconds(90));
    }

    @Test
    void reportsTheLeaseOfADeviceWithoutAnyObservation() {
        advanceTo(START.plusSeconds(60));
        Instant expiry = getLiveState().expiresAt();
        cancelEvent(Duration.ZERO);

        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(expiry, Curtailment::until);
    }

    @Test
    void reportsTheLeaseOfADeviceThatHasNotConfirmedACancelRamp() {
        advanceTo(START.plusSeconds(60));
        Instant expiry = getLiveState().expiresAt();
        startAndCancel(Duration.ofMinutes(2));

        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(expiry, Curtailment::until);
    }

    @Test
    void coversTheRampOfADisplacingEventOnANodeThatMissedItsConfirmation() {
        advanceTo(START.plusSeconds(60));
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setRevision(2)
                        .setEndMillis(now.plusSeconds(1).toEpochMilli())
                        .setRestoreWindowMillis(0)));
        logConfirmation();
        EventSpec.Builder emergency = spec.toBuilder().setEventId("emergency").setPriority(95);
        control.applyEntry(control.createEntry().setEventSpec(emergency));
        control.applyEntry(control.createEntry().setRound(ControlMessages.createFirstRound("emergency", 0)));
        control.applyEntry(control.createEntry()
                .setEventSpec(emergency.setRevision(2).setIsCancelled(true).setCancelRampMillis(WINDOW.toMillis())));
        logConfirmation();

        Instant shownEnd = getCurtailment().until();

        confirmState(true);
        assertThat(getCurtailment())
                .returns(Phase.CANCEL_RAMP, Curtailment::phase)
                .returns(shownEnd, Curtailment::until);
    }

    @Test
    void endsACancelRampAtTheDevicesRestoreTimeIfThatIsEarlier() {
        advanceTo(START);
        Instant restoreTime = getCurtailment().until();
        advanceTo(restoreTime.minusMillis(100));
        cancelEvent(WINDOW);
        confirmState(true);

        assertThat(getCurtailment().until()).isEqualTo(restoreTime);
    }

    @Test
    void reportsTheLeaseOfADeviceThatMissedAnEarlierEnd() {
        advanceTo(START.plusSeconds(60));
        confirmState(true);
        Instant expiry = getLiveState().expiresAt();
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setRevision(2)
                        .setEndMillis(now.plusSeconds(10).toEpochMilli())
                        .setRestoreWindowMillis(0)));
        advanceTo(now.plusSeconds(30));

        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(expiry, Curtailment::until);
    }

    @Test
    void reportsTheLeaseOfADeviceThatMissedAnEarlierEndWhichIsStillAhead() {
        advanceTo(START.plusSeconds(60));
        confirmState(true);
        Instant expiry = getLiveState().expiresAt();
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setRevision(2)
                        .setEndMillis(now.plusSeconds(10).toEpochMilli())
                        .setRestoreWindowMillis(0)));

        assertThat(getCurtailment().until()).isEqualTo(expiry);
        confirmState(true);
        assertThat(getCurtailment().until()).isEqualTo(now.plusSeconds(10));
    }

    @Test
    void reportsTheEarlierLeaseUntilTheDeviceConfirmsAShorterEvent() {
        advanceTo(START.plusSeconds(60));
        confirmState(true);
        Instant expiry = getLiveState().expiresAt();
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder()
                        .setEventId("emergency")
                        .setPriority(95)
                        .setEndMillis(now.plusSeconds(10).toEpochMilli())
                        .setRestoreWindowMillis(0)));
        control.applyEntry(control.createEntry().setRound(ControlMessages.createFirstRound("emergency", 0)));

        assertThat(getLiveState().eventId()).isEqualTo("emergency");
        assertThat(getCurtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns("peak", Curtailment::eventId)
                .returns(expiry, Curtailment::until);
        confirmState(true);
        assertThat(getCurtailment())
                .returns("emergency", Curtailment::eventId)
                .returns(now.plusSeconds(10), Curtailment::until);
    }

    @Test
    void reportsTheLongestLeaseOfALostCellUntilTheDeviceConfirmsItsReplacement() {
        advanceTo(END.minusSeconds(60));
        applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.newBuilder()));

        assertLongestLeaseUntilConfirmation();
    }

    @Test
    void reportsTheLongestLeaseOfAFormerRegionUntilTheDeviceConfirmsItsPresentOne() {
        advanceTo(END.minusSeconds(60));
        confirmState(true);
        applyChange(RegistryChange.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d0").setDestinationRegion("south")));
        advanceTo(now.plusSeconds(10));
        applyChange(RegistryChange.newBuilder()
                .setAdoptDevices(AdoptDevices.newBuilder()
                        .setEpoch(3)
                        .addRecords(TransferRecord.newBuilder()
                                .setDevice(control.getState().getRegistry().getDeviceRecord(0))
                                .setSourceRegion("south")
                                .setOwnership(createAdoptedList()))));
        control.applyEntry(control.createEntry().setEventSpec(spec.toBuilder().setEventId("second")));
        control.applyEntry(control.createEntry().setRound(ControlMessages.createFirstRound("second", 0)));

        assertLongestLeaseUntilConfirmation();
    }

    @Test
    void reportsTheLeaseOfALostCellForADeviceThatItsReplacementHasNotSelected() {
        applyChange(RegistryChange.newBuilder()
                .setEnrollDevices(EnrollDevices.newBuilder().addDevices(createDevice("unselected"))));
        assertThat(getLiveState("unselected").curtailment()).isNull();

        applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.newBuilder()));

        assertThat(getLiveState("unselected").curtailment())
                .returns(Phase.RELEASE_UNCONFIRMED, Curtailment::phase)
                .returns(now.plus(Duration.ofMinutes(15)), Curtailment::until);
        advanceTo(now.plus(Duration.ofMinutes(15)));
        assertThat(getLiveState("unselected").curtailment()).isNull();
    }

    @Test
    void reportsTheLeaseOfALostCellWithoutAnEventNearTheRebuild() {
        advanceTo(END.plus(WINDOW).plus(Duration.ofMinutes(16)));
        assertThat(getLiveState().curtailment()).isNull();

        applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.newBuilder()));

        assertThat(getCurtailment().until()).isEqualTo(now.plus(Duration.ofMinutes(15)));
        confirmState(false);
        assertThat(getLiveState().curtailment()).isNull();
    }

    @Test
    void reportsTheLeaseOfAFormerRegionOnlyForAnArrivingDeviceThatItReleasedRecently() {
        AdoptDevices.Builder adoption = AdoptDevices.newBuilder().setEpoch(3);
        for (int ageMinutes : new int[] {1, 15}) {
            adoption.addRecords(TransferRecord.newBuilder()
                    .setDevice(createDevice("released-" + ageMinutes))
                    .setSourceRegion("south")
                    .setLastCurtailmentEndMillis(
                            now.plus(Duration.ofMinutes(15 - ageMinutes)).toEpochMilli())
                    .setOwnership(createAdoptedList()));
        }

        applyChange(RegistryChange.newBuilder().setAdoptDevices(adoption));

        assertThat(getLiveState("released-1").curtailment())
                .returns(now.plus(Duration.ofMinutes(14)), Curtailment::until);
        assertThat(getLiveState("released-15").curtailment()).isNull();
        observations.recordConfirmation(1, control.getState().getShadows().getIndex(1));
        assertThat(getLiveState("released-1").curtailment()).isNull();
    }

    private OwnershipList.Builder createAdoptedList() {
        return OwnershipList.newBuilder()
                .addPeriods(OwnershipPeriod.newBuilder().setRegion("south"))
                .addPeriods(OwnershipPeriod.newBuilder().setStartMillis(now.toEpochMilli()));
    }

    private DeviceRecord.Builder createDevice(String deviceId) {
        return control.getState().getRegistry().getDeviceRecord(0).toBuilder().setDeviceId(deviceId);
    }

    @Test
    void reportsTheLongestLeaseOfALostCellBeforeTheRebuild() {
        advanceTo(END.minusSeconds(60));
        control.getState().detachFromCell(control.getState().getAppliedIndex() + 1, now.toEpochMilli());

        assertThat(getCurtailment().until()).isEqualTo(now.plus(Duration.ofMinutes(15)));
    }

    @Test
    void withdrawsTheConfirmationOfADeviceWhoseLeaseExpiredWhileItWasOffline() {
        advanceTo(START);
        confirmState(true);
        assertThat(getLiveState().isConfirmed()).isTrue();
        advanceTo(requireNonNull(getLiveState().expiresAt()));

        assertThat(getLiveState().isConfirmed()).isFalse();
    }

    @Test
    void withdrawsTheConfirmationOfADeviceThatIsHeardButReceivesNoRenewal() {
        advanceTo(START);
        confirmState(true);
        advanceTo(requireNonNull(getLiveState().expiresAt()));
        observations.recordContact(0, now.toEpochMilli());

        assertThat(getLiveState().isConfirmed()).isFalse();
    }

    @Test
    void keepsTheConfirmationOfADeviceThatConfirmsEachRenewalWithinThreeMinutes() {
        advanceTo(START);
        while (now.isBefore(END)) {
            confirmState(true);
            advanceTo(now.plus(Duration.ofMinutes(3)).minusSeconds(10));

            assertThat(getLiveState().isConfirmed() || !now.isBefore(END)).isTrue();
        }
    }

    @Test
    void datesTheReleaseAtTheEndByTheDevicesOwnReturn() {
        advanceTo(START);
        Instant restoreTime = getCurtailment().until();
        advanceTo(END.plus(WINDOW));

        assertThat(getLiveState().commands().getLast())
                .returns(false, DeviceDetails.Command::isCurtailment)
                .returns(restoreTime, DeviceDetails.Command::start);
    }

    private void assertLongestLeaseUntilConfirmation() {
        assertThat(getCurtailment().until()).isEqualTo(now.plus(Duration.ofMinutes(15)));
        confirmState(true);
        assertThat(getCurtailment().until()).isBetween(END, END.plus(WINDOW));
    }

    /** Replaces the event with one in which the device has confirmed a duration limit of 120 s. */
    private EventSpec assignDeviceWithDurationLimit() {
        cancelEvent(Duration.ZERO);
        applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("summer").setMaxEventDurationMillis(120_000)));
        applyChange(RegistryChange.newBuilder()
                .setEnrollDevices(EnrollDevices.newBuilder()
                        .addDevices(control.getState().getRegistry().getDeviceRecord(0).toBuilder()
                                .setProgram("summer"))));
        EventSpec limited = spec.toBuilder().setEventId("limited").build();
        control.applyEntry(control.createEntry().setEventSpec(limited));
        control.applyEntry(control.createEntry()
                .setRound(ControlMessages.createFirstRound("limited", 0).toBuilder()
                        .setNotBeforeMillis(START.toEpochMilli())));
        confirmState(false);
        assertThat(getCurtailment().until()).isEqualTo(START.plusSeconds(120));
        return limited;
    }

    private void applyChange(RegistryChange.Builder change) {
        long sequence = control.getState().getHeader().getLastCenterSequence() + 1;
        control.applyEntry(control.createEntry().setRegistryChange(change.setCenterSequence(sequence)));
    }

    private void startAndCancel(Duration ramp) {
        advanceTo(START.plusSeconds(60));
        confirmState(true);
        cancelEvent(ramp);
    }

    /** Commits another node's observation. */
    private void logConfirmation() {
        control.applyEntry(control.createEntry()
                .setConfirmations(ConfirmationsEntry.newBuilder()
                        .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0)))
                        .setObservedLogIndex(control.getState().getAppliedIndex())));
    }

    private void cancelEvent(Duration ramp) {
        control.applyEntry(control.createEntry()
                .setEventSpec(
                        spec.toBuilder().setRevision(2).setIsCancelled(true).setCancelRampMillis(ramp.toMillis())));
    }

    private void confirmState(boolean isCurtailed) {
        long index = control.getState().getShadows().getIndex(0);
        observations.recordContact(0, now.toEpochMilli());
        observations.recordConfirmation(0, index);
        observations.recordMeasurement(
                0, PowerMeasurement.packMeasurement(now.toEpochMilli(), 100, isCurtailed), index);
    }

    private void advanceTo(Instant time) {
        while (now.isBefore(time)) {
            now = Comparators.min(now.plusSeconds(10), time);
            control.applyEntry(control.createEntry().setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        }
    }

    private Curtailment getCurtailment() {
        return requireNonNull(getLiveState().curtailment());
    }

    private DeviceDetails.Live getLiveState() {
        return getLiveState("d0");
    }

    private DeviceDetails.Live getLiveState(String deviceId) {
        return requireNonNull(RegionViews.describeDevice(
                        "north",
                        reader.findDeviceStatus(deviceId, now.toEpochMilli()).orElseThrow())
                .live());
    }
}
