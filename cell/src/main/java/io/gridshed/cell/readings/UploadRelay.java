package io.gridshed.cell.readings;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.replication.LogOptions;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SettingMismatchException;
import io.gridshed.server.readings.proto.RelayReply;
import io.gridshed.server.readings.proto.RelayRequest;
import io.gridshed.server.readings.proto.UploadRelayServiceGrpc;
import io.gridshed.server.rpc.SiteCaller;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.readings.ReadingSink;
import io.gridshed.settlement.readings.RegisterStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The readings of a non-voter. It holds no replica of the readings log, whose leader would have to send it every upload
 * of the region, and commits its own uploads through a voter's {@link UploadRelayService}.
 */
public final class UploadRelay implements AutoCloseable {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);
    private static final Duration INTERVAL_QUERY_PERIOD = Duration.ofSeconds(1);
    private static final Duration OUTBOX_REFRESH_PERIOD = Duration.ofSeconds(5);

    private final TaskRunner tasks;
    private final SiteCaller voters;
    private final ReadingSink sink;
    private final NodeContext context;
    private volatile long outboxSizeBytes;
    private volatile boolean isIntervalConfirmed;

    public UploadRelay(NodeContext context, ControlPlane control) {
        this.context = context;
        tasks = context.createTaskRunner();
        voters = context.channels().getSiteClient(context.node().site());
        sink = new IntervalGuardedSink(
                UploadPipeline.startPipeline(context, control, this::relayEntry, () -> outboxSizeBytes, tasks)
                        .routingSink(),
                () -> isIntervalConfirmed);
        tasks.repeatTask("readings-interval", INTERVAL_QUERY_PERIOD, this::confirmInterval);
        tasks.repeatTask("readings-outbox-size", OUTBOX_REFRESH_PERIOD, this::refreshOutboxSize);
    }

    public ReadingSink getSink() {
        return sink;
    }

    public RegisterStore createRegisterStore() {
        return new LogRegisterStore(this::relayEntry);
    }

    @Override
    public void close() {
        tasks.close();
    }

    /** A full outbox can defer all of this node's uploads, and then no reply to one would tell that it has drained. */
    private void refreshOutboxSize() {
        if (outboxSizeBytes > 0) {
            var _ = relayEntry(new byte[0]);
        }
    }

    /** Stops a node whose interval differs from its site's. Commands do not wait for that answer, and voters check each entry. */
    private void confirmInterval() {
        if (!isIntervalConfirmed) {
            // The next period repeats a failed call.
            int loggedSeconds = sendToReadyVoter(voters, new byte[0])
                    .handle((reply, error) -> error == null ? reply.getIntervalSeconds() : 0)
                    .join();
            try {
                if (loggedSeconds > 0) {
                    LoggedInterval.checkInterval(context.config().readingIntervalS(), loggedSeconds);
                    isIntervalConfirmed = true;
                }
            } catch (SettingMismatchException e) {
                context.runtime().haltNode(e);
            }
        }
    }

    private CompletableFuture<byte[]> relayEntry(byte[] entry) {
        return sendToReadyVoter(voters, entry).thenApply(reply -> {
            outboxSizeBytes = reply.getOutboxSizeBytes();
            return reply.getResult().toByteArray();
        });
    }

    /**
     * Finds a ready voter with empty requests, and sends {@code entry} once. Each copy would be appended, so hedging the
     * entry would multiply the load of a log that is already slow. After a failure, the devices repeat their readings.
     */
    static CompletableFuture<RelayReply> sendToReadyVoter(SiteCaller voters, byte[] entry) {
        var request = RelayRequest.newBuilder()
                .setEntry(UnsafeByteOperations.unsafeWrap(entry))
                .build();
        return voters.callSiteAsync(LogOptions.Tuning.BULK.appendTimeout(), HEDGE_DELAY, channel -> {
                    var voter = UploadRelayServiceGrpc.newBlockingStub(channel);
                    var _ = voter.relayEntry(RelayRequest.getDefaultInstance());
                    return voter;
                })
                .thenApplyAsync(voter -> voter.relayEntry(request), Thread::startVirtualThread);
    }
}
