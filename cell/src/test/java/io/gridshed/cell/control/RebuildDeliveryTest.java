package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static io.gridshed.cell.control.ControlMessages.createSpec;
import static io.gridshed.cell.control.ManualTimeSource.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildDeliveryTest {
    private final ManualTimeSource time = new ManualTimeSource();
    private final CellStateMachine state = new CellStateMachine();
    private final CellClock clock = time.createConfirmedClock(1);
    private final DeviceObservations deviceObservations = new DeviceObservations();
    private final CellObservations observations =
            PartitionReader.readWholeRegion(state, deviceObservations, DispatchSettings.DEFAULT);
    private final ControlLog control =
            new ControlLog(new InMemoryLog(new ControlStateMachine(state)), state, clock, observations, time);
    private final CellControlRpcService service = new CellControlRpcService(
            control,
            new StatusReader("north-1", control, observations),
            _ -> {
                throw new AssertionError("No quote is expected");
            },
            new Random(1),
            300);

    @Test
    void acknowledgesNoEventUntilTheCellHasAllItsDevices() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        control.initializeCell("cell").join();
        assertThat(deliverEvent()).isEqualTo(Status.Code.UNAVAILABLE);

        RegistryChange.Builder epoch = createEpochChange("cell").toBuilder();
        epoch.getSetEpochBuilder().setIsRebuild(true);
        control.applyRegistryChange(epoch.build()).join();
        control.applyRegistryChange(createEnrollment(2, 3)).join();
        assertThat(deliverEvent()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(state.getEvents()).isEmpty();

        control.applyRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(3)
                        .setFinishRebuild(FinishRebuild.getDefaultInstance())
                        .build())
                .join();
        assertThat(deliverEvent()).isEqualTo(Status.Code.OK);
    }

    /** The lost cell had curtailed the 3 devices, and they have been offline since. */
    @Test
    void countsTheLeasesOfALostCellAsUnconfirmedReleases() {
        rebuildCell();
        EventSpec spec = createSpec("E1", START_MILLIS);
        applyEvent(spec);
        assertUnconfirmedReleaseCount(0);

        applyEvent(spec.toBuilder().setRevision(2).setIsCancelled(true).build());

        assertUnconfirmedReleaseCount(3);
        deviceObservations.recordConfirmation(0, state.getShadows().getIndex(0));
        assertUnconfirmedReleaseCount(2);
        time.advanceTime(ControlTiming.MAX_LEASE);
        assertUnconfirmedReleaseCount(0);
    }

    @ParameterizedTest
    @CsvSource({"-61, 1, 0", "-61, 2, 3", "-76, 2, 0", "120, 1, 0", "120, 2, 3"})
    void countsLeasesOutsideTheWindowOnlyIfTheCellLacksARevision(
            int startMinutes, int firstRevision, int expectedCount) {
        rebuildCell();
        EventSpec.Builder spec = createSpec("E1", time.getEpochMillis() + startMinutes * 60_000L).toBuilder();
        applyEvent(spec.setRevision(firstRevision).build());

        applyEvent(spec.setRevision(firstRevision + 1).setIsCancelled(true).build());

        assertUnconfirmedReleaseCount(expectedCount);
    }

    private void assertUnconfirmedReleaseCount(int expectedCount) {
        var status = new StatusReader("north-1", control, observations)
                .getEventStatus(state.findEvent("E1").orElseThrow(), 0);
        assertThat(status.getUnconfirmedReleaseCount()).isEqualTo(expectedCount);
        assertThat(status.getHasUnconfirmedLeases()).isEqualTo(expectedCount > 0);
    }

    private void rebuildCell() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        control.initializeCell("cell").join();
        RegistryChange.Builder epoch = createEpochChange("cell").toBuilder();
        epoch.getSetEpochBuilder().setIsRebuild(true);
        control.applyRegistryChange(epoch.build()).join();
        control.applyRegistryChange(createEnrollment(2, 3)).join();
        control.applyRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(3)
                        .setFinishRebuild(FinishRebuild.newBuilder())
                        .build())
                .join();
    }

    private void applyEvent(EventSpec spec) {
        state.applyEntry(
                state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(time.getEpochMillis())
                        .setEventSpec(spec)
                        .build());
    }

    private Status.Code deliverEvent() {
        EventSpec spec = createSpec("E1", START_MILLIS);
        var code = new CompletableFuture<Status.Code>();
        service.deliverEvent(spec, new StreamObserver<>() {
            @Override
            public void onNext(DeliverEventResponse response) {}

            @Override
            public void onError(Throwable failure) {
                code.complete(Status.fromThrowable(failure).getCode());
            }

            @Override
            public void onCompleted() {
                code.complete(Status.Code.OK);
            }
        });
        return code.join();
    }
}
