package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.replication.InMemoryLog;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CenterFenceTest {
    private static final CenterFence FENCE = new CenterFence(1000, true);

    private final ManualTimeSource time = new ManualTimeSource();
    private final CellClock clock = time.createConfirmedClock(1);
    private final CellStateMachine state = new CellStateMachine();
    private final CellObservations observations =
            PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);

    private final ControlLog control =
            new ControlLog(new InMemoryLog(new ControlStateMachine(state)), state, clock, observations, time);
    private final LocalOperations operations =
            new LocalOperations("north", control, new StatusReader("north-1", control, observations));

    @BeforeEach
    void initializeCell() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        control.initializeCell("cell").join();
        control.applyRegistryChange(createEpochChange("cell")).join();
    }

    @Test
    void rejectsTheLostCenterAndAcceptsTheRestoredOne() {
        operations.fenceCenter(FENCE);
        operations.fenceCenter(FENCE);

        assertThat(deliverEnrollment(1)).isEqualTo(Rejection.REJECTION_STALE_EPOCH);
        assertThat(deliverEnrollment(1001)).isEqualTo(Rejection.REJECTION_NONE);
        assertThat(state.getRegistry().getDeviceCount()).isEqualTo(2);
    }

    @Test
    void keepsTheRestoredCenterAfterADelayedRequest() {
        deliverEnrollment(1001);

        assertThatThrownBy(() -> operations.fenceCenter(FENCE)).hasMessageContaining("between 1001");
        assertThat(deliverEnrollment(1001)).isEqualTo(Rejection.REJECTION_NONE);
    }

    @Test
    void refusesAnUnconfirmedRequestAndAnEpochFarInTheFuture() {
        assertThatThrownBy(() -> operations.fenceCenter(new CenterFence(1000, false)))
                .hasMessageContaining("center_retired");
        assertThatThrownBy(() -> operations.fenceCenter(new CenterFence(Long.MAX_VALUE, true)))
                .hasMessageContaining("Check the clock");
        assertThat(deliverEnrollment(1)).isEqualTo(Rejection.REJECTION_NONE);
    }

    private Rejection deliverEnrollment(long epoch) {
        return control.applyRegistryChange(createEnrollment(2, 2).toBuilder()
                        .setFence(Fence.newBuilder().setCellId("cell").setEpoch(epoch))
                        .build())
                .join()
                .getRejection();
    }
}
