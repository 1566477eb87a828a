package io.gridshed.cell.readings;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.function.LongSupplier;

/** The stages between a node's gateway and the readings log: routing by owner, validation and group commit. */
record UploadPipeline(OwnerRoutingSink routingSink, ReadingValidator validator, LogReadingSink localSink) {
    /** @param tasks starts the commit intervals until it is closed */
    static UploadPipeline startPipeline(
            NodeContext context,
            ControlPlane control,
            EntryAppender log,
            LongSupplier outboxSizeBytes,
            TaskRunner tasks) {
        DeviceRegistry registry = control.getState().getRegistry();
        ReadingSettings settings = ReadingSettings.fromConfig(context.config());
        var validator = new ReadingValidator(
                new ReadingGrid(context.config().readingIntervalS()),
                settings,
                deviceIndex -> settings.resolveRange(registry, deviceIndex),
                control::getRegionTimeMillis);
        var localSink = new LogReadingSink(log, validator, context.timeSource(), context.metrics());
        tasks.repeatTask("readings-commit", LogReadingSink.COMMIT_INTERVAL, localSink::startCommitInterval);
        var routingSink = new OwnerRoutingSink(
                localSink, control.getState(), log, outboxSizeBytes, OwnerRoutingSink.DEFAULT_OUTBOX_CAPACITY_BYTES);
        return new UploadPipeline(routingSink, validator, localSink);
    }
}
