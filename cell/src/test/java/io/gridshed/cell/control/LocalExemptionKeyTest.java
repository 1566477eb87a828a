package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static io.gridshed.cell.control.ControlMessages.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RemoveRestrictions;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalExemptionKeyTest {
    private final ManualTimeSource time = new ManualTimeSource();
    private final CellClock clock = time.createConfirmedClock(1);

    @Test
    void appliesAnExemptionUnderAKeyThatThePreviousCellUsedForARemovedOne() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        String removedId = exemptDevice(createCell("first-cell"), "d0");
        ControlLog rebuilt = createCell("second-cell");
        rebuilt.applyRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(3)
                        .setRemoveRestrictions(RemoveRestrictions.newBuilder().addRestrictionIds(removedId))
                        .build())
                .join();

        String exemptionId = exemptDevice(rebuilt, "d1");

        assertThat(rebuilt.getState().getExemptDevices()).containsExactly(1);
        assertThat(exemptDevice(rebuilt, "d1")).isEqualTo(exemptionId);
    }

    @Test
    void exemptsEverySpellingOfAHomeAndReplaysItAfterAnotherIsEnrolled() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        enrollInHome(control, 3, "H0");

        String exemptionId = exemptHome(control, "h0");
        enrollInHome(control, 4, "H-0");

        assertThat(control.getState().getExemptDevices()).containsExactly(0, 2);
        assertThat(exemptHome(control, "h0")).isEqualTo(exemptionId);
        assertThatThrownBy(() -> exemptHome(control, "h1")).hasMessageContaining("different request");
    }

    @Test
    void exemptsEverySpellingOfADeviceAndReplaysItAfterAnotherIsEnrolled() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        enrollInHome(control, 3, "a");
        enrollInHome(control, 4, "A");

        String exemptionId = exemptDevice(control, "of-a");
        enrollInHome(control, 5, "-A");

        assertThat(control.getState().getExemptDevices()).containsExactly(2, 3);
        assertThat(exemptDevice(control, "of-a")).isEqualTo(exemptionId);
    }

    private static void enrollInHome(ControlLog control, int centerSequence, String homeId) {
        RegistryChange.Builder change = createEnrollment(centerSequence, 1).toBuilder();
        change.getEnrollDevicesBuilder()
                .getDevicesBuilder(0)
                .setDeviceId("of-" + homeId)
                .setHomeId(homeId);
        control.applyRegistryChange(change.build()).join();
    }

    private String exemptHome(ControlLog control, String homeId) {
        var request = new ExemptionRequest(null, null, List.of(homeId), null, null, null);
        return runOperation(
                        control,
                        operations ->
                                operations.addExemption(LocalAction.newBuilder().setRequestId("key"), request))
                .exemptionId();
    }

    @Test
    void takesNoExemptionOrCancelBetweenARestoreAndItsRebuild() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        control.getState().detachFromCell(control.getState().getAppliedIndex() + 1);
        var operations = new LocalOperations(
                "north", control, new StatusReader("north-1", control, createObservations(control.getState())));

        assertThatThrownBy(() -> exemptDevice(control, "d0")).hasMessageContaining("region rebuild");
        assertThatThrownBy(() -> operations.cancelEvent(LocalAction.newBuilder(), "E1", CancelRequest.DEFAULT))
                .hasMessageContaining("region rebuild");
        assertThat(control.getState().getLastAuditSequence()).isZero();
    }

    @Test
    void replaysTheRefusalOfAHomeAfterAnotherSpellingIsEnrolled() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        enrollInHome(control, 3, "H9");
        assertThatThrownBy(() -> exemptHome(control, "h9")).hasMessageContaining("has no home_id=h9");

        enrollInHome(control, 4, "H-9");

        assertThatThrownBy(() -> exemptHome(control, "h9")).hasMessageContaining("has no home_id=h9");
        assertThatThrownBy(() -> exemptHome(control, "H9")).hasMessageContaining("different request");
    }

    @Test
    void replaysARefusedExemptionAfterARestore() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        assertThatThrownBy(() -> exemptHome(control, "h9")).hasMessageContaining("has no home_id=h9");

        control.getState().detachFromCell(control.getState().getAppliedIndex() + 1);
        control.initializeCell("restored-cell").join();
        control.applyRegistryChange(createEpochChange("restored-cell")).join();
        control.applyRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(2)
                        .setFinishRebuild(FinishRebuild.getDefaultInstance())
                        .build())
                .join();

        assertThatThrownBy(() -> exemptHome(control, "h9")).hasMessageContaining("has no home_id=h9");
    }

    @Test
    void keepsARefusalFinalForItsKey() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        assertThatThrownBy(() -> cancelEvent(control, "E1")).hasMessageContaining("has no event_id=E1");
        control.deliverEvent(createSpec("E1", control.getRegionTimeMillis() + 600_000))
                .join();

        assertThatThrownBy(() -> cancelEvent(control, "E1")).hasMessageContaining("has no event_id=E1");
        assertThatThrownBy(() -> exemptDevice(control, "d0")).hasMessageContaining("different request");

        assertThat(control.getState().findEvent("E1").orElseThrow().isRunning()).isTrue();
        assertThat(control.getState().getLastAuditSequence()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1000})
    void replaysACancelWithoutIsRampLimitedUnlessItsEventHasARampLimit(long rampShareWatts) {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        control.deliverEvent(createSpec("E1", control.getRegionTimeMillis() + 600_000).toBuilder()
                        .setRampShareWattsPerMinute(rampShareWatts)
                        .build())
                .join();
        CancelRequest immediate = Mappers.JSON.convertValue(Map.of("immediate", true), CancelRequest.class);
        // It records what an earlier release did for any cancel.
        runOperation(
                control,
                operations -> operations.cancelEvent(LocalAction.newBuilder().setRequestId("key"), "E1", immediate));

        if (rampShareWatts == 0) {
            assertThatCode(() -> cancelEvent(control, "E1")).doesNotThrowAnyException();
        } else {
            assertThatThrownBy(() -> cancelEvent(control, "E1")).hasMessageContaining("different request");
        }
    }

    @Test
    void cancelsTheLaterEventsOfAnOpenAdrEventAndReplaysThatCancel() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        ControlLog control = createCell("cell");
        String id = "oe-0123456789abcdef";
        List<String> eventIds = List.of(id, id + "-2", id + "-other", "oe-0123456789abcdee-2");
        eventIds.forEach(eventId -> control.deliverEvent(createSpec(eventId, control.getRegionTimeMillis() + 600_000))
                .join());

        cancelEvent(control, id);
        control.deliverEvent(createSpec(id + "-3", control.getRegionTimeMillis() + 600_000))
                .join();
        cancelEvent(control, id);

        assertThat(eventIds)
                .map(eventId ->
                        control.getState().findEvent(eventId).orElseThrow().isRunning())
                .containsExactly(false, false, true, true);
    }

    private static CellObservations createObservations(CellStateMachine state) {
        return PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
    }

    @Test
    void asksTheArchiveForAnExemptionAndAcknowledgesItAlsoWithoutAnAnswer() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        var archiveRequest = new CompletableFuture<Void>();
        ControlLog control = createCell(
                "cell",
                log -> Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
                    if (!method.getName().equals("awaitArchived")) {
                        return method.invoke(log, arguments);
                    }
                    archiveRequest.complete(null);
                    return new CompletableFuture<Long>();
                }));

        assertThat(exemptDevice(control, "d0")).isNotEmpty();
        assertThat(archiveRequest).isDone();
    }

    private ControlLog createCell(String cellId) {
        return createCell(cellId, UnaryOperator.identity());
    }

    private ControlLog createCell(String cellId, UnaryOperator<ReplicatedLog> wrapLog) {
        var state = new CellStateMachine();
        var control = new ControlLog(
                wrapLog.apply(new InMemoryLog(new ControlStateMachine(state))),
                state,
                clock,
                createObservations(state),
                time);
        control.initializeCell(cellId).join();
        control.applyRegistryChange(createEpochChange(cellId)).join();
        control.applyRegistryChange(createEnrollment(2, 2)).join();
        return control;
    }

    private String exemptDevice(ControlLog control, String deviceId) {
        return runOperation(
                        control,
                        operations -> operations.addExemption(
                                LocalAction.newBuilder().setRequestId("key"),
                                ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of(deviceId), "medical")))
                .exemptionId();
    }

    private void cancelEvent(ControlLog control, String eventId) {
        runOperation(
                control,
                operations -> operations.cancelEvent(
                        LocalAction.newBuilder().setRequestId("key"), eventId, CancelRequest.DEFAULT));
    }

    private OperationResponse runOperation(ControlLog control, Function<LocalOperations, OperationResponse> operation) {
        var operations = new LocalOperations(
                "north", control, new StatusReader("north-1", control, createObservations(control.getState())));
        CompletableFuture<OperationResponse> response =
                CompletableFuture.supplyAsync(() -> operation.apply(operations), Thread::startVirtualThread);
        await().until(() -> {
            time.advanceTime(Duration.ofMillis(400));
            control.runMaintenance();
            return response.isDone();
        });
        return response.join();
    }
}
