package io.gridshed.region.control;

import static io.gridshed.region.control.ManualTimeSource.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.dispatch.DispatchSettings;
import io.gridshed.core.dispatch.PartitionReader;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.region.proto.GetRegionStatusRequest;
import io.gridshed.server.region.proto.RegionStatus;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CenterContactTest {
    private final ManualTimeSource time = new ManualTimeSource();
    private final RegionStateMachine state = new RegionStateMachine();
    private final RegionClock clock = time.createConfirmedClock(1);
    private final RegionObservations observations =
            PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
    private final ControlLog control =
            new ControlLog(new InMemoryLog(new ControlStateMachine(state)), state, clock, observations, time);
    private final StatusReader statusReader = new StatusReader("north-1", control, observations);
    private final RegionControlRpcService service = new RegionControlRpcService(
            control,
            statusReader,
            _ -> {
                throw new AssertionError("No quote is expected");
            },
            new Random(1),
            300);

    @Test
    void countsOnlyACenterThatKnewTheRegionBeforeTheCellsStart() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);

        requestStatus(0);
        requestStatus(START_MILLIS + 1000);
        assertThat(statusReader.isUnreachedSince(START_MILLIS)).isTrue();

        requestStatus(START_MILLIS - 1000);
        requestStatus(START_MILLIS + 1000);
        assertThat(statusReader.isUnreachedSince(START_MILLIS)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "A live cell that restarted with the center has the inputs of a disk copy",
            withExceptions = AssertionError.class)
    void takesNoLiveCellForACopyAfterTheCenterHasRestartedToo() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);

        requestStatus(START_MILLIS + 1000);

        assertThat(statusReader.isUnreachedSince(START_MILLIS)).isFalse();
    }

    private void requestStatus(long firstContactMillis) {
        var response = new CompletableFuture<RegionStatus>();
        service.getRegionStatus(
                GetRegionStatusRequest.newBuilder()
                        .setFirstContactMillis(firstContactMillis)
                        .build(),
                new StreamObserver<>() {
                    @Override
                    public void onNext(RegionStatus status) {
                        response.complete(status);
                    }

                    @Override
                    public void onError(Throwable failure) {
                        response.completeExceptionally(failure);
                    }

                    @Override
                    public void onCompleted() {}
                });
        response.join();
    }
}
