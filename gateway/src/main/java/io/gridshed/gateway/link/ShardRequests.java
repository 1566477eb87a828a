package io.gridshed.gateway.link;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.UploadResult;
import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.MessageClass;
import io.gridshed.gateway.shard.Responder;
import io.gridshed.gateway.shard.WorkerGroup;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Map;

/** Passes authorized syncs, statuses and uploads to the gateway core, and converts its replies. Thread-safe. */
final class ShardRequests {
    private final WorkerGroup<GatewayShard> shards;
    private final WorkerGroup<BacklogWorker> backlogWorkers;
    private final DeviceRegistry registry;
    private final GatewayClock clock;
    private final GatewayCounters counters;
    private final EquipmentStates equipment;

    /** By shard and device index: when the connection that the device's link serves was opened. Only that shard's thread uses its map. */
    private final Map<GatewayShard, Int2LongMap> connectMillisByShard;

    ShardRequests(GatewayCore core, EquipmentStates equipment) {
        this.equipment = equipment;
        shards = core.getShards();
        backlogWorkers = core.getBacklogWorkers();
        registry = core.getRegistry();
        clock = core.getClock();
        counters = core.getCounters();
        connectMillisByShard = Maps.toMap(shards.workers(), _ -> new Int2LongOpenHashMap());
    }

    void submitRequest(ConnectorSession session, DeviceRequest request, int deviceIndex) {
        GatewayShard shard = shards.getOwner(deviceIndex);
        if (request.hasSync()) {
            equipment.recordExclusion(deviceIndex, request.getSync().getStatus());
            long connectMillis = clock.getMonotonicMillis() - request.getSync().getConnectionAgeMs();
            shard.selectRequestQueue(deviceIndex, request.getSync().getIsUrgent())
                    .submitTask(() -> handleSync(shard, session, request, deviceIndex, connectMillis));
        } else if (request.hasStatus()) {
            shard.getQueue(MessageClass.CONFIRMATION)
                    .submitTask(() -> shard.handleConfirmation(
                            deviceIndex, request.getKeyGeneration(), new LinkStatusView(request.getStatus())));
        } else {
            submitUpload(session, request, deviceIndex, Long.MAX_VALUE);
        }
    }

    private void handleSync(
            GatewayShard shard, ConnectorSession session, DeviceRequest request, int deviceIndex, long connectMillis) {
        if (request.getSync().hasConnectionAgeMs()) {
            Int2LongMap connectMillisByDevice = requireNonNull(connectMillisByShard.get(shard));
            if (shard.findLink(deviceIndex) instanceof ConnectorSession holder
                    && !holder.getIdentity().equals(session.getIdentity())
                    && holder.isLive(ConnectorHub.LIVENESS_TIMEOUT)
                    && connectMillisByDevice.getOrDefault(deviceIndex, Long.MIN_VALUE) > connectMillis) {
                counters.incrementCount(GatewayCounter.SESSIONS_REPLACED);
                session.queueResponse(
                        RequestHandler.createResponse(request).setFailure(LinkFailure.LINK_FAILURE_SUPERSEDED));
                return;
            }
            connectMillisByDevice.put(deviceIndex, connectMillis);
        }
        shard.handleSync(
                deviceIndex,
                request.getKeyGeneration(),
                new LinkSyncView(request.getSync()),
                session,
                (reply, writeDeadlineNanos) -> session.queueResponse(convertReply(
                        session,
                        request,
                        deviceIndex,
                        PayloadReader.readSyncReply(reply.openReader()),
                        writeDeadlineNanos)));
    }

    private DeviceResponse.Builder convertReply(
            ConnectorSession session,
            DeviceRequest request,
            int deviceIndex,
            SyncReply reply,
            long writeDeadlineNanos) {
        DeviceResponse.Builder response = RequestHandler.createResponse(request);
        // The barrier may have brought in a change of the device's connector or key.
        if (!session.coversDevice(deviceIndex)
                || registry.getKeyGeneration(deviceIndex) != request.getKeyGeneration()) {
            return response.setFailure(LinkFailure.LINK_FAILURE_UNAVAILABLE);
        }
        return switch (reply) {
            case SyncReply.Current current -> {
                CurrentState.Builder answer = CurrentState.newBuilder()
                        .setCommand(session.encodeCommand(deviceIndex, current.command(), writeDeadlineNanos))
                        .setRegionTimeMs(current.regionTimeMillis())
                        .setCreditReadingCount(current.uploadCredit().readingCount())
                        .setCreditDelayMs(current.uploadCredit().delayMillis())
                        .setDestinationRegion(registry.getDestinationRegion(deviceIndex))
                        .setIsRemoved(!registry.isOwned(deviceIndex)
                                && registry.getDestinationRegion(deviceIndex).isEmpty());
                if (registry.getExpiryEnforcer(deviceIndex) != ExpiryEnforcer.DEVICE) {
                    equipment.describeEquipment(
                            deviceIndex,
                            request.getSync().getStatus(),
                            current.command().state(),
                            answer);
                }
                yield response.setCurrent(answer);
            }
            case SyncReply.KeepaliveAck _ -> response.setKeepalive(true);
            case SyncReply.Redirect _ -> response.setRedirectRegion(registry.getDestinationRegion(deviceIndex));
            case SyncReply.Unavailable _ -> response.setFailure(LinkFailure.LINK_FAILURE_UNAVAILABLE);
        };
    }

    /** Refuses a chunk with an interval that ends after {@code maxEndMillis}. */
    void submitUpload(ConnectorSession session, DeviceRequest request, int deviceIndex, long maxEndMillis) {
        GatewayShard shard = shards.getOwner(deviceIndex);
        byte[] encoding = request.getReadingChunk().toByteArray();
        ReadingChunk chunk;
        try {
            chunk = ReadingChunk.parseChunk(encoding, 0, encoding.length);
        } catch (MalformedMessageException _) {
            counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            session.queueResponse(
                    RequestHandler.createResponse(request).setFailure(LinkFailure.LINK_FAILURE_MALFORMED));
            return;
        }
        if (maxEndMillis != Long.MAX_VALUE
                && chunk.toReadings().getLast().intervalStartMillis() + 1000L * chunk.getIntervalSeconds()
                        > maxEndMillis) {
            session.queueResponse(RequestHandler.createResponse(request).setFailure(LinkFailure.LINK_FAILURE_REFUSED));
            return;
        }
        Responder responder = (payload, _) -> {
            UploadReply reply = PayloadReader.readUploadReply(payload.openReader());
            session.queueResponse(RequestHandler.createResponse(request)
                    .setUpload(UploadResult.newBuilder()
                            .setStoredCount(reply.storedCount())
                            .setRejection(reply.rejection().ordinal())
                            .setRejectedCount(reply.rejectedCount())
                            .setCreditReadingCount(reply.uploadCredit().readingCount())
                            .setCreditDelayMs(reply.uploadCredit().delayMillis())));
        };
        int keyGeneration = request.getKeyGeneration();
        if (chunk.getReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT) {
            BacklogWorker worker = backlogWorkers.getOwner(deviceIndex);
            worker.getRequestQueue()
                    .submitTask(() -> worker.handleUpload(deviceIndex, keyGeneration, chunk, responder));
        } else {
            shard.selectRequestQueue(deviceIndex, /* isUrgentHandshake= */ false)
                    .submitTask(() -> shard.handleUpload(deviceIndex, keyGeneration, chunk, responder));
        }
    }
}
