package io.gridshed.connector.link;

import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.gateway.link.LinkCommands;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Uplink;
import org.jspecify.annotations.Nullable;

/** Relays the messages of a device that follows the device protocol. */
final class RelayAttachment extends Attachment {
    /** As long as a node pushes to a silent device. */
    private static final int SESSION_TIMEOUT_MILLIS = 600_000;

    /** Repeating a sync for longer would only add to an overload, since the device repeats it too. */
    private static final int MAX_SYNC_RETRY_MILLIS = 1500;

    /** Leaves the MQTT thread time to write a reply. */
    private static final int MIN_WRITE_MARGIN_MILLIS = 20;

    private static final SyncReply UNAVAILABLE = new SyncReply.Unavailable(1000);

    /**
     * A device reconnects after three failed syncs. One per keepalive interval keeps it connected through a minute's outage or overload,
     * so that a release reaches it by push, and not after the TLS handshakes of the whole fleet.
     */
    private static final SyncReply POSTPONED = new SyncReply.Unavailable(25_000);

    /** Before a device's timeout of 3 s, and after this process has noticed that it is cut off. */
    private static final int LATE_SYNC_MILLIS = 2300;

    /** Gets one reply. */
    private static final class RelayedSync {
        final Uplink.Sync message;
        private final MqttBackend.ReplySender replies;
        private boolean isAnswered;

        RelayedSync(Uplink.Sync message, MqttBackend.ReplySender replies) {
            this.message = message;
            this.replies = replies;
        }

        void sendReply(SyncReply reply, long writeDeadlineNanos) {
            if (!isAnswered) {
                isAnswered = true;
                replies.sendReply(new Downlink.SyncResponse(message.requestId(), reply), writeDeadlineNanos);
            }
        }
    }

    /** @param nodeList the connector's processes that the device may use */
    record Endpoint(DeviceLink connections, int deviceIndex, NodeList nodeList) {}

    private final Endpoint endpoint;
    private final Runnable refusalListener;
    private SequenceNumber appliedSequenceNumber = SequenceNumber.ZERO;
    private long syncMillis;
    private @Nullable RelayedSync newestSync;

    RelayAttachment(
            DeviceProfile profile,
            CellClient homeCell,
            LinkContext context,
            Endpoint endpoint,
            Runnable refusalListener) {
        super(profile, homeCell, context);
        this.endpoint = endpoint;
        this.refusalListener = refusalListener;
        syncMillis = context.thread().getNowMillis();
    }

    void relayUplink(Uplink message, MqttBackend.ReplySender replies) {
        switch (message) {
            case Uplink.Sync sync -> {
                syncMillis = context.thread().getNowMillis();
                newestSync = new RelayedSync(sync, replies);
                // Even while the cell is down, a live node records an opt-out.
                relaySync(newestSync, syncMillis + MAX_SYNC_RETRY_MILLIS);
                postponeSyncIfLate(syncMillis);
            }
            case Uplink.PushResponse response ->
                sendStatus(recordStatus(response.confirmation().status()));
            case Uplink.Upload upload -> {
                var _ = ReadingUpload.sendChunk(this, upload.chunk())
                        .thenAccept(result -> replies.sendReply(
                                new Downlink.UploadResponse(new UploadReply(
                                        upload.chunk().getFirstIntervalStartMillis(),
                                        result.getStoredCount(),
                                        new UploadCredit(result.getCreditReadingCount(), result.getCreditDelayMs()),
                                        UploadRejection.values()[result.getRejection()],
                                        result.getRejectedCount())),
                                getDefaultWriteDeadlineNanos()));
            }
        }
    }

    @Override
    void advanceTime(long nowMillis) {
        postponeSyncIfLate(nowMillis);
        if (nowMillis - syncMillis < SESSION_TIMEOUT_MILLIS) {
            super.advanceTime(nowMillis);
        } else {
            context.thread().submitTask(this::endAttachment);
        }
    }

    /** The link's own syncs only tell a node where to push. Presence comes from the device's. */
    @Override
    LinkSync.Builder createSync() {
        return LinkSync.newBuilder()
                .setConnectionAgeMs(context.thread().getNowMillis() - syncMillis)
                .setStatus(LinkStatus.newBuilder()
                        .setEpoch(appliedSequenceNumber.epoch())
                        .setIndex(appliedSequenceNumber.index())
                        .setIsUnreachable(true));
    }

    /** The node pushes a command that the device has not confirmed. */
    @Override
    void handleState(CurrentState state, long requestSentMillis) {}

    @Override
    void handlePush(LinkCommand message) {
        Command command = LinkCommands.decodeCommand(message);
        endpoint.connections()
                .sendPush(
                        endpoint.deviceIndex(),
                        command.state(),
                        command.deliverByMillis(),
                        (message.getWriteByMs() + MAX_TRANSIT_MILLIS) * 1_000_000);
    }

    @Override
    void handleRemoval(boolean isRefused) {
        if (isRefused) {
            refusalListener.run();
        }
    }

    /** Another process would use the same nodes. Only the devices of one that may be cut off should leave it. */
    private void postponeSyncIfLate(long nowMillis) {
        if (newestSync != null
                && (getCell().isDown()
                        || (nowMillis - syncMillis >= LATE_SYNC_MILLIS
                                && getCell().getServingNodeCount() > 0))) {
            newestSync.sendReply(POSTPONED, getDefaultWriteDeadlineNanos());
            newestSync = null;
        }
    }

    private void relaySync(RelayedSync sync, long retryDeadlineMillis) {
        SyncRequest request = sync.message.request();
        LinkStatus.Builder status = recordStatus(request.status());
        var _ = syncWithPrimary(
                        LinkRequest.Kind.URGENT,
                        () -> createSync()
                                .setStatus(status)
                                .setBufferedReadingCount(request.bufferedReadingCount())
                                .setIsUrgent(request.roundTripMillis() == 0))
                .handle((answer, failure) -> failure == null ? answer.response() : DeviceResponse.getDefaultInstance())
                .thenAccept(response -> {
                    CurrentState current = response.getCurrent();
                    long writeByMillis = current.getCommand().getWriteByMs() + MAX_TRANSIT_MILLIS;
                    if (response.hasCurrent()
                            && context.thread().getNowMillis() + MIN_WRITE_MARGIN_MILLIS < writeByMillis) {
                        sync.sendReply(createReply(request, current), writeByMillis * 1_000_000);
                    } else if (context.thread().getNowMillis() < retryDeadlineMillis && !isEnded()) {
                        relaySync(sync, retryDeadlineMillis);
                    } else {
                        sync.sendReply(UNAVAILABLE, getDefaultWriteDeadlineNanos());
                    }
                });
    }

    private SyncReply createReply(SyncRequest request, CurrentState current) {
        return new SyncReply.Current(
                current.getRegionTimeMs(),
                LinkCommands.decodeCommand(current.getCommand()),
                new UploadCredit(current.getCreditReadingCount(), current.getCreditDelayMs()),
                request.nodeListVersion() == endpoint.nodeList().getVersion() ? null : endpoint.nodeList());
    }

    private LinkStatus.Builder recordStatus(DeviceStatus status) {
        appliedSequenceNumber = status.appliedSequenceNumber();
        LinkStatus.Builder message = LinkStatus.newBuilder()
                .setEpoch(status.getAppliedEpoch())
                .setIndex(status.getAppliedIndex())
                .setIsCurtailing(status.isCurtailing())
                .setIsOptedOut(status.isOptedOut())
                .setOptOutCounter(status.optOutCounter());
        return status.hasPower() ? message.setPowerW(status.powerWatts()) : message;
    }

    private long getDefaultWriteDeadlineNanos() {
        return (context.thread().getNowMillis() + Command.DELIVERY_WINDOW_MILLIS) * 1_000_000;
    }
}
