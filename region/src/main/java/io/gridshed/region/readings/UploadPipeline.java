package io.gridshed.region.readings;

import io.gridshed.api.node.NodeContext;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.region.control.ControlPlane;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The stages between a node's gateway and the readings log: routing by owner, validation and group commit. */
record UploadPipeline(OwnerRoutingSink routingSink, ReadingValidator validator, LogReadingSink localSink) {
    /** @param timer starts the commit intervals until it is shut down */
    static UploadPipeline startPipeline(
            NodeContext context,
            ControlPlane control,
            EntryAppender log,
            LongSupplier outboxSizeBytes,
            ScheduledExecutorService timer) {
        DeviceRegistry registry = control.getState().getRegistry();
        var validator = new ReadingValidator(
                new ReadingGrid(context.config().readingIntervalS()),
                ReadingSettings.fromConfig(context.config()),
                registry::getMeterRange,
                control::getRegionTimeMillis);
        var localSink = new LogReadingSink(log, validator, context.timeSource(), context.metrics());
        var _ = timer.scheduleWithFixedDelay(
                localSink::startCommitInterval, 0, LogReadingSink.COMMIT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        var routingSink = new OwnerRoutingSink(
                localSink, registry, log, outboxSizeBytes, OwnerRoutingSink.DEFAULT_OUTBOX_CAPACITY_BYTES);
        return new UploadPipeline(routingSink, validator, localSink);
    }
}
