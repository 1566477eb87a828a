package io.gridshed.cell.dispatch;

import io.gridshed.cell.control.CapacityQuoter;
import io.gridshed.cell.control.CellControl;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.DispatchWarmUp;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import io.grpc.Status;
import java.time.Duration;

/** Dispatch on a node that never leads. It keeps no survey or model of the region, since the center asks only voters. */
public final class NonVoterDispatch implements CapacityQuoter, AutoCloseable {
    private static final Duration WARM_UP_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final TaskRunner tasks;

    public NonVoterDispatch(NodeContext context, CellControl control) {
        DispatchSettings settings = RoundScheduler.readSettings(context);
        new DispatchMetrics(control, context.node().site(), settings).bindTo(context.metrics());
        tasks = context.createTaskRunner();
        if (context.runtime().shouldWarmUp()) {
            tasks.startTask("warm-up", () -> {
                while (!control.isClockValid()
                        || control.getState().getRegistry().getDeviceCount()
                                < RoundScheduler.MAX_WARM_UP_DEVICE_COUNT) {
                    context.runtime().getWaiter().sleepFor(WARM_UP_CHECK_INTERVAL);
                }
                var _ = DispatchWarmUp.runEvents(
                        settings, RoundScheduler.MAX_WARM_UP_DEVICE_COUNT, control.getRegionTimeMillis());
            });
        }
    }

    @Override
    public CapacityQuote quoteCapacity(EventSpec spec) {
        throw createRefusal();
    }

    @Override
    public CapacityForecast forecastCapacity(EventSpec template) {
        throw createRefusal();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private static RuntimeException createRefusal() {
        return Status.UNAVAILABLE
                .withDescription("A node with role=non_voter does not quote")
                .asRuntimeException();
    }
}
