package io.gridshed.connector.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.link.ProcessProbe.Readiness;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.RegisterSet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that involve two regions or one that is down, against scripted nodes in simulated time. */
class ScriptedRegionsTest implements TimeSource, LinkTransport, DeviceListener {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final DeviceProfile PROFILE =
            new DeviceProfile("charger", "south", DeviceType.EV_CHARGER, 7000, MeteringKind.METERED, 0, "", 0);
    private static final MeterRegister FIRST_REGISTER =
            new MeterRegister(START_MILLIS - 300_000, 1000, /* isInterpolated= */ false);
    private static final MeterRegister SECOND_REGISTER =
            new MeterRegister(START_MILLIS, 1600, /* isInterpolated= */ false);

    private final ClusterConfig config =
            new ClusterLayout(List.of("north", "south"), ZoneOffset.UTC, 1, 1, 0, 300).createConfig(7000);
    private final ConnectorLink link =
            new ConnectorLink(config, "south", this, this::probeOtherProcesses, this, new SimpleMeterRegistry());
    private final Map<String, RegisterSet> registersByRegion = new HashMap<>(
            Map.of("north", RegisterSet.fromRegisters(List.of(FIRST_REGISTER)), "south", RegisterSet.EMPTY));
    private String unavailableRegion = "";
    private boolean isServing = true;
    private Readiness otherReadiness = Readiness.UNREACHABLE;
    private long nowMillis;

    @Test
    void copiesTheRegistersOfAFormerRegion() {
        assertThat(mergeSecondRegister(link.attachDevice(PROFILE, this)))
                .containsExactly(FIRST_REGISTER, SECOND_REGISTER);
    }

    @Test
    void storesRegistersWhileAFormerRegionIsDownAndCopiesLater() {
        AttachedDevice device = link.attachDevice(PROFILE, this);
        unavailableRegion = "north";
        assertThat(mergeSecondRegister(device)).containsExactly(SECOND_REGISTER);

        unavailableRegion = "";
        runFor(60_000);

        assertThat(mergeSecondRegister(device)).containsExactly(FIRST_REGISTER, SECOND_REGISTER);
    }

    @Test
    void answersARelayedSyncWithUnavailableWithoutAMajority() {
        assertThat(relaySyncInOutage(/* isNoticed= */ false))
                .containsExactly(new Downlink.SyncResponse(7, new SyncReply.Unavailable(25_000)));
    }

    @ParameterizedTest
    @CsvSource({"NOT_READY, 25000", "UNREACHABLE, 1000", "READY, 1000"})
    void slowsADeviceToItsKeepalivesOnlyIfNoOtherProcessCouldServeIt(Readiness readiness, int retryAfterMillis) {
        otherReadiness = readiness;

        assertThat(relaySyncInOutage(/* isNoticed= */ true))
                .containsExactly(new Downlink.SyncResponse(7, new SyncReply.Unavailable(retryAfterMillis)));
    }

    private CompletableFuture<Readiness> probeOtherProcesses() {
        return CompletableFuture.completedFuture(otherReadiness);
    }

    private List<Downlink> relaySyncInOutage(boolean isNoticed) {
        MqttBackend backend = link.createMqttBackend(_ -> ClusterConfig.createNodeList(config.nodes(), "south"));
        MqttBackend.LoginCheck login =
                backend.startLogin("charger", "00".repeat(16).getBytes(UTF_8));
        runFor(1000);
        unavailableRegion = "south";
        isServing = !isNoticed;
        runFor(5000);
        var request = new SyncRequest(
                new DeviceStatus(SequenceNumber.ZERO, false, false, 0, 0, 0, 0), true, false, 0, 0, 0, null);
        List<Downlink> replies = new ArrayList<>();

        backend.submitUplink(login.findIdentity(), new Uplink.Sync(7, request), null, (reply, _) -> replies.add(reply));
        runFor(2900);
        assertThat(replies).hasSize(otherReadiness == Readiness.NOT_READY || !isNoticed ? 1 : 0);
        runFor(7100);
        return replies;
    }

    @Override
    public long getEpochMillis() {
        throw new AssertionError("The link must not read the wall clock");
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public void handleDirectiveChange(AttachedDevice changed) {}

    @Override
    public void handleRemoval(AttachedDevice removed) {
        throw new AssertionError("The device was removed");
    }

    @Override
    public LinkStream<ConnectorBatch> openStream(
            CellNode node, Lane lane, Consumer<NodeBatch> batchListener, Runnable closeListener) {
        return new LinkStream<>() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void sendBatch(ConnectorBatch batch) {
                NodeBatch.Builder answer = NodeBatch.newBuilder()
                        .setIsServing(isServing)
                        .setRegionTimeMs(START_MILLIS + nowMillis)
                        .setConnectorTimeMs(nowMillis);
                batch.getRequestsList()
                        .forEach(request -> answer.addResponses(
                                answerRequest(node.getRegion(), request).setRequestId(request.getRequestId())));
                batchListener.accept(answer.build());
            }

            @Override
            public void closeStream() {}
        };
    }

    private DeviceResponse.Builder answerRequest(String region, DeviceRequest request) {
        DeviceResponse.Builder response = DeviceResponse.newBuilder();
        if (region.equals(unavailableRegion)) {
            return response.setFailure(LinkFailure.LINK_FAILURE_UNAVAILABLE);
        }
        if (request.hasLoginPassword()) {
            return response.setProfile(LinkProfile.newBuilder()
                    .setDeviceId("charger")
                    .setDeviceType("ev_charger")
                    .setMetering("metered"));
        }
        if (request.hasMergeRegisters()) {
            RegisterSet merged = registersByRegion.merge(
                    region, RegisterSet.parseBytes(request.getMergeRegisters()), RegisterSet::mergeWith);
            return response.setRegisters(merged.toBytes())
                    .addAllRegisterSourceRegions(region.equals("south") ? List.of("north") : List.of());
        }
        return response.setCurrent(CurrentState.newBuilder()
                .setRegionTimeMs(START_MILLIS + nowMillis)
                .setCommand(LinkCommand.newBuilder().setEpoch(1).setIndex(1).setReleaseAtMs(0)));
    }

    private List<MeterRegister> mergeSecondRegister(AttachedDevice device) {
        CompletableFuture<RegisterSet> merged =
                device.mergeRegisters(RegisterSet.fromRegisters(List.of(SECOND_REGISTER)));
        runFor(10_000);
        return merged.resultNow().listRegisters();
    }

    private void runFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
            link.runOnce();
        }
    }
}
