package io.gridshed.connector.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.DeviceIdentity;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.mqtt.Uplink;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves an MQTT port in a connector. The devices apply every rule themselves, so their messages are only relayed. */
final class RelayBackend implements MqttBackend {
    private final CellLink link;
    private final CellClient homeCell;
    private final LinkContext context;
    private final Function<String, NodeList> getNodeList;

    private final AtomicInteger deviceCount = new AtomicInteger();
    private final Map<String, Integer> indexesByDeviceId = new ConcurrentHashMap<>();

    /** By device identifier: the profile of the newest login, until the cell refuses it. */
    private final Map<String, DeviceProfile> validProfiles = new ConcurrentHashMap<>();

    RelayBackend(CellLink link, CellClient homeCell, LinkContext context, Function<String, NodeList> getNodeList) {
        this.link = link;
        this.homeCell = homeCell;
        this.context = context;
        this.getNodeList = getNodeList;
    }

    @Override
    public LoginCheck startLogin(String deviceId, byte[] password) {
        CompletableFuture<Optional<DeviceIdentity>> login = link.authenticateDevice(
                        deviceId, new String(password, UTF_8))
                .thenApply(profile -> profile.map(this::recordLogin));
        return new LoginCheck() {
            @Override
            public BarrierWait.State pollState() {
                return switch (login.state()) {
                    case RUNNING -> BarrierWait.State.PENDING;
                    case SUCCESS -> BarrierWait.State.COMPLETED;
                    case FAILED, CANCELLED -> BarrierWait.State.TIMED_OUT;
                };
            }

            @Override
            public @Nullable DeviceIdentity findIdentity() {
                return pollState() == BarrierWait.State.COMPLETED
                        ? login.resultNow().orElse(null)
                        : null;
            }

            @Override
            public boolean hasCaughtUp() {
                return false;
            }

            @Override
            public boolean mayBecomeValid() {
                return false;
            }
        };
    }

    @Override
    public boolean isRevoked(DeviceIdentity device) {
        DeviceProfile profile = validProfiles.get(device.deviceId());
        return profile == null || profile.keyGeneration() != device.keyGeneration();
    }

    @Override
    public void submitUplink(DeviceIdentity device, Uplink message, DeviceLink connections, ReplySender replies) {
        context.thread().submitTask(() -> {
            DeviceProfile profile = validProfiles.get(device.deviceId());
            if (profile != null && profile.keyGeneration() == device.keyGeneration()) {
                openAttachment(profile, device.deviceIndex(), connections).relayUplink(message, replies);
            }
        });
    }

    @Override
    public long getMonotonicNanos() {
        return context.thread().getNowNanos();
    }

    private DeviceIdentity recordLogin(DeviceProfile profile) {
        validProfiles.merge(
                profile.deviceId(),
                profile,
                BinaryOperator.maxBy(Comparator.comparingInt(DeviceProfile::keyGeneration)));
        int deviceIndex = indexesByDeviceId.computeIfAbsent(profile.deviceId(), _ -> deviceCount.getAndIncrement());
        return new DeviceIdentity(profile.deviceId(), deviceIndex, profile.keyGeneration());
    }

    private RelayAttachment openAttachment(DeviceProfile profile, int deviceIndex, DeviceLink connections) {
        if (context.attachments().get(profile.deviceId()) instanceof RelayAttachment present
                && present.profile.equals(profile)) {
            return present;
        }
        var attachment = new RelayAttachment(
                profile,
                homeCell,
                context,
                new RelayAttachment.Endpoint(connections, deviceIndex, getNodeList.apply(profile.deviceId())),
                () -> validProfiles.remove(profile.deviceId(), profile));
        attachment.startAttachment();
        return attachment;
    }
}
