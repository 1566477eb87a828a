package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static io.gridshed.cell.control.ControlMessages.createFirstRound;
import static io.gridshed.cell.control.ControlMessages.createSpec;
import static io.gridshed.cell.control.ManualTimeSource.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ControlLogTest {
    private static final EventSpec SPEC = createSpec("E1", START_MILLIS);

    private final ManualTimeSource time = new ManualTimeSource();
    private final CellStateMachine state = new CellStateMachine();
    private final InMemoryLog log = new InMemoryLog(new ControlStateMachine(state));
    private final CellClock clock = time.createConfirmedClock(1);
    private final CellObservations observations =
            PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
    private Duration barrierLatency = Duration.ZERO;
    private final ReplicatedLog delayingLog = Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
        time.advanceTime(method.getName().equals("readBarrier") ? barrierLatency : Duration.ZERO);
        return method.invoke(log, arguments);
    });
    private final ControlLog control = new ControlLog(delayingLog, state, clock, observations, time);

    @BeforeEach
    void curtailFirstTwoDevices() {
        advanceTime(Duration.ZERO);
        advanceTime(Duration.ZERO);
        control.initializeCell("cell").join();
        control.applyRegistryChange(createEpochChange("cell")).join();
        control.applyRegistryChange(createEnrollment(2, 3)).join();
        control.deliverEvent(SPEC).join();
        control.appendRound(createFirstRound("E1", 0, 1)).join();
    }

    @Test
    void cancelsItsEventsOnceWithoutTheCenterIfItLacksArchivedEntries() {
        control.addDependentLog(Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> true));

        advanceTime(Duration.ofSeconds(1));
        advanceTime(Duration.ofSeconds(1));

        assertThat(state.getShadows().isCurtailment(0)).isFalse();
        assertThat(state.findEvent("E1").orElseThrow().isCancelledLocally()).isTrue();
        assertThat(state.getLastAuditSequence()).isOne();
    }

    @Test
    void holdsChangeThatOvertakesItsPredecessor() {
        var overtaking = control.applyRegistryChange(
                createEnrollment(9, 5).toBuilder().setPreviousSequence(7).build());
        advanceTime(Duration.ofSeconds(1));
        assertThat(state.getRegistry().getDeviceCount()).isEqualTo(3);

        assertThat(control.applyRegistryChange(createEnrollment(7, 4)).join().getAddedCount())
                .isEqualTo(1);

        assertThat(overtaking).isCompletedWithValueMatching(result -> result.getAddedCount() == 1);
    }

    @Test
    void dropsChangeWhosePredecessorNeverArrives() {
        var overtaking = control.applyRegistryChange(
                createEnrollment(9, 5).toBuilder().setPreviousSequence(7).build());

        advanceTime(SequenceGate.TIMEOUT.plusSeconds(1));

        assertThat(overtaking).isCompletedExceptionally();
        assertThat(state.getHeader().getLastCenterSequence()).isEqualTo(2);
    }

    @Test
    void acknowledgesAChangeOfACurtailedDevicesGroupAfterTheConnectorsFence() {
        var fence = new CompletableFuture<Void>();
        control.setSendFence(() -> fence);
        var change = createEnrollment(3, 3).toBuilder();
        change.getEnrollDevicesBuilder()
                .getDevicesBuilder(0)
                .setConnector("acme")
                .setVendorGroup("g");

        var acknowledgement = control.applyRegistryChange(change.build());

        advanceTime(Duration.ofSeconds(5));
        assertThat(acknowledgement).isNotDone();
        fence.complete(null);
        assertThat(acknowledgement).isCompleted();
    }

    @Test
    void acknowledgesAnImportOfOtherDevicesWithoutTheConnectorsFence() {
        control.setSendFence(CompletableFuture::new);
        var regrouping = createEnrollment(3, 3).toBuilder();
        regrouping
                .getEnrollDevicesBuilder()
                .getDevicesBuilder(0)
                .setConnector("acme")
                .setVendorGroup("g");
        assertThat(control.applyRegistryChange(regrouping.build())).isNotDone();
        var unrelated = createEnrollment(4, 1).toBuilder();
        unrelated.getEnrollDevicesBuilder().getDevicesBuilder(0).setDeviceId("other");

        assertThat(control.applyRegistryChange(unrelated.build())).isCompleted();
    }

    @Test
    void releasesAtOnceButAcknowledgesCancelAfterSendWindow() {
        var acknowledgement =
                control.deliverEvent(SPEC.toBuilder().setIsCancelled(true).build());

        assertThat(state.getShadows().isCurtailment(0)).isFalse();
        advanceTime(ControlTiming.SEND_WINDOW);
        assertThat(acknowledgement).isNotDone();
        advanceTime(ControlTiming.SEND_WINDOW);
        assertThat(acknowledgement).isCompleted();
    }

    @Test
    void lengthensTheSendWindowWhileBarriersAreLateAndAcknowledgesOnlyAfterIt() {
        Duration latency = Duration.ofMillis(250);
        runBarriers(latency, SendWindowAdjuster.EXTENSION_DELAY.minus(latency));
        runBarriers(Duration.ofMillis(10), latency);
        assertThat(state.getSendWindow()).isEqualTo(ControlTiming.SEND_WINDOW);

        runBarriers(latency, SendWindowAdjuster.RECOVERY_DELAY.multipliedBy(2));
        assertThat(state.getSendWindow()).isEqualTo(ControlTiming.LONG_SEND_WINDOW);
        assertAcknowledgedOnlyAfterLongWindow(SPEC.toBuilder().setRevision(2).setEndMillis(SPEC.getEndMillis() - 1));

        advanceTime(SendWindowAdjuster.RECOVERY_DELAY);
        assertThat(state.getSendWindow()).isEqualTo(ControlTiming.SEND_WINDOW);
        // Another node's last long window is still open.
        assertAcknowledgedOnlyAfterLongWindow(SPEC.toBuilder().setRevision(3).setIsCancelled(true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesExemptionOnlyAfterLongSendWindow(boolean isReleaseConfirmed) {
        runBarriers(Duration.ofMillis(250), SendWindowAdjuster.EXTENSION_DELAY.multipliedBy(2));
        assertThat(state.getSendWindow()).isEqualTo(ControlTiming.LONG_SEND_WINDOW);

        var acknowledgement = exemptDevices("d0");
        advanceTime(Duration.ZERO);
        if (isReleaseConfirmed) {
            observations.local().recordConfirmation(0, state.getShadows().getIndex(0));
        }

        // A node may send for 2 s, and a silent device may accept that for 10 s plus twice the skew of 1 s.
        advanceTime(Duration.ofSeconds(isReleaseConfirmed ? 2 : 14));
        assertThat(acknowledgement).isNotDone();
        advanceTime(Duration.ofMillis(100));
        assertThat(acknowledgement).isCompleted();
    }

    private void runBarriers(Duration latency, Duration totalDuration) {
        barrierLatency = latency;
        for (long count = totalDuration.dividedBy(latency); count > 0; count--) {
            control.startReadBarrier().join();
            advanceTime(Duration.ZERO);
        }
        barrierLatency = Duration.ZERO;
    }

    private void assertAcknowledgedOnlyAfterLongWindow(EventSpec.Builder spec) {
        var acknowledgement = control.deliverEvent(spec.build());
        advanceTime(ControlTiming.LONG_SEND_WINDOW);
        assertThat(acknowledgement).isNotDone();
        advanceTime(ControlTiming.SEND_WINDOW);
        assertThat(acknowledgement).isCompleted();
    }

    @Test
    void awaitsSendWindowForAmendOfEndButNotOfTarget() {
        EventSpec.Builder amend = SPEC.toBuilder();
        var newEnd = control.deliverEvent(
                amend.setRevision(2).setEndMillis(START_MILLIS + 60_000).build());
        var newTarget =
                control.deliverEvent(amend.setRevision(3).setTargetWatts(1).build());

        assertThat(newEnd).isNotDone();
        assertThat(newTarget).isCompleted();
        advanceTime(Duration.ofSeconds(1));
        assertThat(newEnd).isCompleted();
    }

    @Test
    void acknowledgesExemptionWhenEveryAssignedDeviceConfirmsRelease() {
        long curtailmentIndex = state.getShadows().getIndex(0);
        var acknowledgement = exemptDevices("d0", "d1", "d2");
        observations.local().recordConfirmation(0, state.getShadows().getIndex(0));
        observations.local().recordConfirmation(1, curtailmentIndex);

        advanceTime(Duration.ofSeconds(1));
        assertThat(acknowledgement).isNotDone();
        observations.local().recordConfirmation(1, state.getShadows().getIndex(1));
        advanceTime(Duration.ZERO);
        assertThat(acknowledgement).isCompleted();
    }

    @Test
    void holdsRepeatedExemptionOfSilentDeviceUntilDeliveryTimeout() {
        var first = exemptDevices("d0");
        advanceTime(Duration.ZERO);
        advanceTime(Duration.ofSeconds(5));
        var repeated = exemptDevices("d0");

        advanceTime(Duration.ofSeconds(7));
        assertThat(List.of(first, repeated)).noneMatch(CompletableFuture::isDone);
        advanceTime(Duration.ofSeconds(1));
        assertThat(first).isCompleted();
        assertThat(repeated).isCompleted();
    }

    @Test
    void holdsExemptionOfDeviceThatWasReleasedJustBefore() {
        control.submitLocalOptOut(0, 0, 1, true);
        advanceTime(Duration.ZERO);
        assertThat(state.getShadows().isCurtailment(0)).isFalse();

        var acknowledgement = exemptDevices("d0");
        advanceTime(Duration.ofSeconds(1));

        assertThat(acknowledgement).isNotDone();
    }

    @Test
    void holdsRepeatedImportIntoExemptHomeUntilDeviceConfirms() {
        var _ = control.applyRegistryChange(RegistryChange.newBuilder()
                .setCenterSequence(3)
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("x").addHomeIds("h2"))
                .build());
        RegistryChange.Builder change = createEnrollment(4, 2).toBuilder();
        change.getEnrollDevicesBuilder().getDevicesBuilder(0).setHomeId("h2");

        var first = control.applyRegistryChange(change.build());
        var repeated = control.applyRegistryChange(change.build());

        advanceTime(Duration.ofSeconds(1));
        assertThat(List.of(first, repeated)).noneMatch(CompletableFuture::isDone);
        observations.local().recordConfirmation(0, state.getShadows().getIndex(0));
        advanceTime(Duration.ZERO);
        assertThat(first).isCompleted();
        assertThat(repeated).isCompleted();
    }

    @Test
    void holdsReleaseOfOwnershipUntilDeviceConfirms() {
        var acknowledgement = control.applyRegistryChange(RegistryChange.newBuilder()
                .setCenterSequence(3)
                .setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("d0"))
                .build());

        advanceTime(Duration.ofSeconds(1));
        assertThat(acknowledgement).isNotDone();
        observations.local().recordConfirmation(0, state.getShadows().getIndex(0));
        advanceTime(Duration.ZERO);
        assertThat(acknowledgement).isCompleted();
    }

    @Test
    void endsTheOwnershipOfAnUnconfirmedDeviceAfterItsLease() {
        long expiryMillis = state.getShadows().getDesiredState(1).expiresAtMillis();
        var change = RegistryChange.newBuilder()
                .setCenterSequence(3)
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d0").addDeviceIds("d1"))
                .build();
        var acknowledgement = control.applyRegistryChange(change);
        observations.local().recordConfirmation(0, state.getShadows().getIndex(0));
        advanceTime(EffectTracker.TRANSIT_TIMEOUT);

        ControlResult result = control.closeOwnership(change, acknowledgement.join(), 10);

        assertThat(result.getTransferRecords(0).getTransferMillis() - control.getRegionTimeMillis())
                .isBetween(2000L, 12_000L);
        assertThat(result.getTransferRecords(1).getTransferMillis()).isGreaterThan(expiryMillis);
    }

    @Test
    void transfersNoChargeOfDeviceThatConfirmsItsReleaseBeforeScheduledBegin() {
        long beginMillis = control.getRegionTimeMillis() + 200_000;
        control.applyRegistryChange(createEnrollment(3, 4)).join();
        control.deliverEvent(createSpec("E2", beginMillis)).join();
        control.appendRound(createFirstRound("E2", 2, 3).toBuilder()
                        .setNotBeforeMillis(beginMillis)
                        .build())
                .join();
        var change = RegistryChange.newBuilder()
                .setCenterSequence(4)
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d2").addDeviceIds("d3"))
                .build();
        var acknowledgement = control.applyRegistryChange(change);
        observations.local().recordConfirmation(2, state.getShadows().getIndex(2));
        advanceTime(EffectTracker.TRANSIT_TIMEOUT);

        List<TransferRecord> records =
                control.closeOwnership(change, acknowledgement.join(), 10).getTransferRecordsList();

        assertThat(records).extracting(TransferRecord::getSeasonEventCount).containsExactly(0, 1);
        assertThat(records)
                .extracting(record -> record.getLastCurtailmentEndMillis() > 0)
                .containsExactly(false, true);
    }

    @Test
    void appendsOneEntryForQueuedOptOutsAndNoneForCommittedOnes() {
        long previousIndex = state.getAppliedIndex();

        for (int repetition = 0; repetition < 2; repetition++) {
            control.submitLocalOptOut(0, 0, 1, true);
            control.submitLocalOptOut(1, 0, 1, true);
            advanceTime(Duration.ZERO);
        }

        assertThat(state.getAppliedIndex()).isEqualTo(previousIndex + 1);
        assertThat(state.findOptedOutDevices("", state.findOwnedDevices())).containsExactly(0, 1);
    }

    @Test
    void releasesAnUnconfirmedDisplacementOnlyAfterAMinuteAsLeader() {
        control.applyRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(3)
                        .setPutProgram(Program.newBuilder().setName("rested").setMinRestMillis(3_600_000))
                        .build())
                .join();
        RegistryChange.Builder enrollment = createEnrollment(4, 1).toBuilder();
        enrollment
                .getEnrollDevicesBuilder()
                .getDevicesBuilder(0)
                .setDeviceId("rested")
                .setProgram("rested");
        control.applyRegistryChange(enrollment.build()).join();
        var _ = control.deliverEvent(createSpec("E3", START_MILLIS));
        control.appendRound(createFirstRound("E3", 3)).join();
        var _ = control.deliverEvent(
                createSpec("E2", START_MILLIS).toBuilder().setPriority(95).build());
        control.appendRound(createFirstRound("E2", 3)).join();
        assertThat(state.getShadows().getDesiredState(3).startByMillis()).isPositive();
        log.setLeader(false);
        advanceTime(Duration.ofMinutes(5));
        log.setLeader(true);

        for (int second = 1; second < 60; second++) {
            advanceTime(Duration.ofSeconds(1));
        }
        assertThat(state.getShadows().isCurtailment(3)).isTrue();
        advanceTime(Duration.ofSeconds(1));
        advanceTime(Duration.ofSeconds(1));
        assertThat(state.getShadows().isCurtailment(3)).isFalse();
    }

    @Test
    void renewsOnlyAsLeaderAndRetriesAfterFailure() {
        long issuedIndex = state.getShadows().getIndex(0);
        log.setLeader(false);
        advanceTime(ControlTiming.RENEWAL_INTERVAL.plusSeconds(1));
        log.setLeader(true);
        log.setAvailable(false);
        advanceTime(Duration.ZERO);
        assertThat(state.getShadows().getIndex(0)).isEqualTo(issuedIndex);

        log.setAvailable(true);
        advanceTime(Duration.ZERO);

        assertThat(state.getShadows().getIndex(0)).isGreaterThan(issuedIndex);
    }

    @Test
    void commitsDoubtAfterRestartWithWallClockBehindLog() {
        time.stepWallClock(Duration.ofHours(-1));
        var restartedClock = time.createConfirmedClock(1);
        var restarted = new ControlLog(log, state, restartedClock, observations, time);
        long issuedIndex = state.getShadows().getIndex(0);

        for (int minute = 0; minute < 5; minute++) {
            restartedClock.applySamples(List.of(), state.getLoggedTimeMillis());
            restarted.runMaintenance();
            time.advanceTime(Duration.ofMinutes(1));
        }

        assertThat(restartedClock.isElapsedTimeInDoubt()).isFalse();
        assertThat(state.getShadows().getIndex(0)).isEqualTo(issuedIndex);
    }

    @Test
    void endsNoExemptionAfterARestartUntilAnotherSiteConfirmsTheTime() {
        var _ = control.applyRegistryChange(RegistryChange.newBuilder()
                .setCenterSequence(3)
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("x")
                        .addDeviceIds("d2")
                        .setEndMillis(START_MILLIS + 3_600_000))
                .build());
        time.stepWallClock(Duration.ofHours(2));
        var restartedClock = new CellClock(time, 1, true);
        restartedClock.applyComparison(new SiteComparison.Uncontradicted(false), 0);
        var restarted = new ControlLog(log, state, restartedClock, observations, time);

        for (int count = 0; count < 3; count++) {
            restartedClock.applySamples(List.of(), state.getLoggedTimeMillis());
            restarted.runMaintenance();
        }
        long appliedIndex = state.getAppliedIndex();
        restarted.runMaintenance();

        assertThat(state.getLoggedTimeMillis()).isGreaterThan(START_MILLIS + 3_600_000);
        assertThat(state.getExemptDevices()).containsExactly(2);
        assertThat(state.getAppliedIndex()).isEqualTo(appliedIndex);
        restartedClock.applyComparison(new SiteComparison.Uncontradicted(true), 0);
        restarted.runMaintenance();
        assertThat(state.getExemptDevices()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A cell that starts alone takes clocks that are ahead for a long outage",
            withExceptions = AssertionError.class)
    void keepsARunningEventAfterARestartWithClocksAhead() {
        time.stepWallClock(Duration.ofHours(24));
        var restartedClock = new CellClock(time, 1, true);
        restartedClock.applyComparison(new SiteComparison.Uncontradicted(false), 0);
        var restarted = new ControlLog(log, state, restartedClock, observations, time);

        for (int count = 0; count < 3; count++) {
            restartedClock.applySamples(List.of(), state.getLoggedTimeMillis());
            restarted.runMaintenance();
        }

        assertThat(state.findEvent("E1").orElseThrow().isRunning()).isTrue();
    }

    @Test
    void refusesAppendWhileClockIsInvalid() {
        time.advanceTime(Duration.ofMinutes(2));

        assertThatThrownBy(control.deliverEvent(SPEC)::join).hasCauseInstanceOf(LogUnavailableException.class);
    }

    @Test
    void appliesEntryLargerThanLogLimitAtOneIndex() {
        RegistryChange enrollment = createEnrollment(3, 40_000);
        assertThat(enrollment.getSerializedSize()).isGreaterThan(ReplicatedLog.MAX_ENTRY_BYTES);

        ControlResult result = control.applyRegistryChange(enrollment).join();

        assertThat(result.getAddedCount()).isEqualTo(39_997);
        assertThat(state.getShadows().getIndex(3)).isEqualTo(result.getLogIndex());
    }

    @Test
    void restoresSnapshotFileAndNamesTruncatedOne(@TempDir Path directory) throws IOException {
        var replica = new CellStateMachine();
        log.restoreInto(new ControlStateMachine(replica), directory).close();
        assertThat(replica.getShadows().getDesiredState(0))
                .isEqualTo(state.getShadows().getDesiredState(0));

        Path file = directory.resolve("region-state.pb");
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length / 2));

        assertThatIOException()
                .isThrownBy(() -> new ControlStateMachine(replica).restoreSnapshot(directory))
                .withMessageContaining(file.toString());
    }

    private CompletableFuture<ControlResult> exemptDevices(String... deviceIds) {
        return control.applyRegistryChange(RegistryChange.newBuilder()
                .setCenterSequence(3)
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("x").addAllDeviceIds(List.of(deviceIds)))
                .build());
    }

    private void advanceTime(Duration duration) {
        time.advanceTime(duration);
        clock.applySamples(List.of(), state.getLoggedTimeMillis());
        control.fetchConfirmations();
        control.runMaintenance();
    }
}
