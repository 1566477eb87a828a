package io.gridshed.gateway.mqtt;

import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceAuthenticator;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.MessageClass;
import io.gridshed.gateway.shard.Responder;
import io.gridshed.gateway.shard.WorkerGroup;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves an MQTT port from the node's own gateway core. */
public final class CoreBackend implements MqttBackend {
    private final WorkerGroup<GatewayShard> shards;
    private final WorkerGroup<BacklogWorker> backlogWorkers;
    private final BarrierScheduler barriers;
    private final GatewayClock clock;
    private final DeviceRegistry registry;
    private final DeviceAuthenticator authenticator;

    public CoreBackend(GatewayCore core, List<Secret> deviceSecrets) {
        shards = core.getShards();
        backlogWorkers = core.getBacklogWorkers();
        barriers = core.getBarriers();
        clock = core.getClock();
        registry = core.getRegistry();
        authenticator = new DeviceAuthenticator(core.getControl().getState(), deviceSecrets);
    }

    @Override
    public LoginCheck startLogin(String deviceId, byte[] password) {
        BarrierWait barrier = barriers.startWait();
        return new LoginCheck() {
            @Override
            public BarrierWait.State pollState() {
                return barrier.pollState();
            }

            @Override
            public @Nullable DeviceIdentity findIdentity() {
                return authenticator.authenticateDevice(deviceId, password);
            }

            @Override
            public boolean hasCaughtUp() {
                return barriers.hasCaughtUp();
            }

            @Override
            public boolean mayBecomeValid() {
                return authenticator.mayBecomeValid(deviceId, password);
            }
        };
    }

    @Override
    public boolean isRevoked(DeviceIdentity device) {
        return registry.getKeyGeneration(device.deviceIndex()) != device.keyGeneration();
    }

    @Override
    public void submitUplink(DeviceIdentity device, Uplink message, DeviceLink link, ReplySender replies) {
        int deviceIndex = device.deviceIndex();
        int keyGeneration = device.keyGeneration();
        GatewayShard shard = shards.getOwner(deviceIndex);
        switch (message) {
            case Uplink.Sync sync -> {
                Responder responder = (reply, writeDeadlineNanos) -> replies.sendReply(
                        new Downlink.SyncResponse(sync.requestId(), PayloadReader.readSyncReply(reply.openReader())),
                        writeDeadlineNanos);
                // A device reports no round-trip time until its first reply after a boot or after its link came up.
                shard.selectRequestQueue(deviceIndex, sync.request().roundTripMillis() == 0)
                        .submitTask(
                                () -> shard.handleSync(deviceIndex, keyGeneration, sync.request(), link, responder));
            }
            case Uplink.PushResponse response ->
                shard.getQueue(MessageClass.CONFIRMATION)
                        .submitTask(() -> shard.handleConfirmation(
                                deviceIndex,
                                keyGeneration,
                                response.confirmation().status()));
            case Uplink.Upload upload -> {
                Responder responder = (reply, writeDeadlineNanos) -> replies.sendReply(
                        new Downlink.UploadResponse(PayloadReader.readUploadReply(reply.openReader())),
                        writeDeadlineNanos);
                if (upload.chunk().getReadingCount() > UploadCredit.MAX_CURRENT_READING_COUNT) {
                    BacklogWorker worker = backlogWorkers.getOwner(deviceIndex);
                    worker.getRequestQueue()
                            .submitTask(
                                    () -> worker.handleUpload(deviceIndex, keyGeneration, upload.chunk(), responder));
                } else {
                    shard.selectRequestQueue(deviceIndex, /* isUrgentHandshake= */ false)
                            .submitTask(
                                    () -> shard.handleUpload(deviceIndex, keyGeneration, upload.chunk(), responder));
                }
            }
        }
    }

    @Override
    public long getMonotonicNanos() {
        return clock.getMonotonicNanos();
    }
}
