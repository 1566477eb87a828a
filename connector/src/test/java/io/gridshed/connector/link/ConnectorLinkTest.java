package io.gridshed.connector.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.settlement.readings.RegisterSet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The link's rules, against scripted nodes in simulated time. */
class ConnectorLinkTest implements TimeSource, LinkTransport, ProcessProbe, DeviceListener {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final DeviceProfile PROFILE =
            new DeviceProfile("charger", "north", DeviceType.EV_CHARGER, 7000, MeteringKind.METERED, 0, "", 0);

    private final ClusterConfig config =
            new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 0, 300).createConfig(7000);
    private final ConnectorLink link = new ConnectorLink(config, "north", this, this, this, new SimpleMeterRegistry());
    private final Map<NodeAddress, Consumer<NodeBatch>> controlListeners = new HashMap<>();
    private final Map<NodeAddress, LinkSync> lastSyncs = new HashMap<>();
    private final Map<NodeAddress, Long> confirmedFenceNumbers = new HashMap<>();
    private final Set<NodeAddress> silentNodes = new HashSet<>();
    private final AttachedDevice device = link.attachDevice(PROFILE, this);

    /** The answer to a sync, or null for none. */
    private DeviceResponse.Builder syncResponse;

    private long nowMillis;
    private int changeCount;
    private boolean isRemoved;
    private boolean isOtherProcessReady;
    private boolean isHandoverRequested;

    @Test
    void hasNoDirectiveBeforeASyncAndThenKeepsTheHighestNumber() {
        runFor(1000);
        pushCommand(createCurtailment(5));
        assertThat(device.findDirective()).isEmpty();
        assertThat(changeCount).isZero();

        answerSyncs(createRelease(4, 0), 5000);
        pushCommand(createRelease(3, 0));

        assertThat(device.findLastDirective().orElseThrow().sequenceNumber().index())
                .isEqualTo(5);
    }

    @Test
    void withholdsAStaleCurtailmentUntilItIsReadAgain() {
        answerSyncs(createCurtailment(5), 600);
        assertThat(device.findDirective()).isPresent();
        syncResponse = null;
        runFor(Attachment.MAX_TRANSIT_MILLIS);
        int earlierChangeCount = changeCount;

        assertThat(device.findDirective()).isEmpty();
        answerSyncs(createCurtailment(5), 100);

        assertThat(changeCount).isGreaterThan(earlierChangeCount);
        assertThat(device.findDirective()).isPresent();
    }

    @Test
    void repeatsALateRefreshForTheListener() {
        answerSyncs(createCurtailment(5), 5000);
        assertThat(device.findDirective()).isEmpty();
        int earlierChangeCount = changeCount;

        // The answer is processed after its send window.
        link.runOnce();
        nowMillis += 1000;
        runFor(400);

        assertThat(changeCount).isGreaterThan(earlierChangeCount);
        assertThat(device.findDirective()).isPresent();
    }

    /** The case of simulation seed 9300187. */
    @Test
    void notifiesTheListenerOfADirectiveThatWasWithheldDuringAnEarlierRefresh() {
        answerSyncs(createRelease(4, 0), 1000);
        syncResponse = null;
        for (int index = 5; index <= 6; index++) {
            deliverPush(createCurtailment(index).setWriteByMs(nowMillis - 1000));
            runFor(20);
            assertThat(device.findDirective()).isEmpty();
            runFor(20);
        }
        int earlierChangeCount = changeCount;

        pushCommand(createCurtailment(6));

        assertThat(changeCount).isGreaterThan(earlierChangeCount);
        assertThat(device.findDirective()).isPresent();
    }

    @Test
    void withholdsACurtailmentThatWasPushedDuringAPause() {
        answerSyncs(createRelease(4, 0), 1000);
        syncResponse = null;
        LinkCommand.Builder curtailment = createCurtailment(5).setWriteByMs(nowMillis + 200);
        nowMillis += 700;

        deliverPush(curtailment);
        link.runOnce();

        assertThat(device.findLastDirective().orElseThrow().isCurtailment()).isTrue();
        assertThat(device.findDirective()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,E1,100000,100000", "true,E1,900000,600000", "true,E2,100000,0", "false,E1,100000,0"})
    void letsARampOnlyShortenTheConfirmedCurtailmentOfItsEvent(
            boolean isConfirmed, String eventId, long releaseMillis, long expectedEndMillis) {
        answerSyncs(createCurtailment(5), 1000);
        device.findLastDirective().filter(_ -> isConfirmed).ifPresent(device::confirmDirective);
        LinkCommand.Builder release =
                createRelease(6, START_MILLIS + releaseMillis).setEventId(eventId);

        pushCommand(release);
        assertThat(device.findDirective().filter(Directive::isCurtailment)).isEmpty();
        answerSyncs(release, 1000);

        assertThat(device.findDirective().orElseThrow().endMillis())
                .isEqualTo(expectedEndMillis == 0 ? 0 : START_MILLIS + expectedEndMillis);
    }

    @Test
    void continuesARampThatAnEarlierAttachmentHasBegun() {
        LinkCommand.Builder ramp = createRelease(6, START_MILLIS + 100_000);
        runFor(1000);
        pushCommand(ramp);

        answerSyncs(CurrentState.newBuilder().setCommand(ramp).setRunningCommand(createCurtailment(6)), 5000);
        assertThat(device.findLastDirective().orElseThrow())
                .returns(true, Directive::isShortening)
                .returns(START_MILLIS + 100_000, Directive::endMillis);

        device.withdrawConfirmation();
        runFor(10);
        assertThat(device.findLastDirective().orElseThrow().isCurtailment()).isFalse();
    }

    @Test
    void reportsThatAnExcludedDeviceHasReturnedUntilItIsReleased() {
        answerSyncs(createCurtailment(5), 1000);
        device.confirmDirective(device.findLastDirective().orElseThrow());
        device.setExclusion("its group has an unenrolled member");
        device.withdrawConfirmation();
        runFor(30_000);
        assertThat(lastSyncs.get(getRankedNode(0)).getStatus())
                .returns(false, LinkStatus::getIsCurtailing)
                .returns(false, LinkStatus::getIsUnreachable);

        answerSyncs(createRelease(6, 0), 60_000);

        assertThat(lastSyncs.get(getRankedNode(0)).getStatus().getIsUnreachable())
                .isTrue();
    }

    @Test
    void confirmsASendFenceOnlyAfterItHasWithdrawnEarlierPermissions() {
        answerSyncs(createRelease(4, 0), 1000);
        syncResponse = null;
        pushCommand(createCurtailment(5));
        assertThat(device.findDirective()).isPresent();

        controlListeners
                .get(getRankedNode(2))
                .accept(createBatch().setSendFenceNumber(7).build());
        link.runOnce();
        assertThat(confirmedFenceNumbers).containsEntry(getRankedNode(2), 7L);
        assertThat(device.findDirective()).isEmpty();

        // Another node has read this one before the change.
        pushCommand(createCurtailment(5));
        assertThat(device.findDirective()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,-300,true", "true,-50,false", "false,-50,true", "false,30,false"})
    void endsAStoredOptOutOnlyWithALaterReport(boolean isTimed, int reportSeconds, boolean isExpectedOptedOut) {
        int counter = isTimed ? OptOutReports.toTimedCounter(START_MILLIS - 100_000, true) : 0;
        answerSyncs(
                CurrentState.newBuilder()
                        .setCommand(createRelease(4, 0))
                        .setIsOptedOut(true)
                        .setOptOutCounter(counter),
                1000);

        var _ = device.reportOptOut(false, START_MILLIS + 1000L * reportSeconds);
        runFor(30_000);

        LinkStatus status = lastSyncs.get(getRankedNode(0)).getStatus();
        assertThat(status.hasIsOptedOut()).isTrue();
        assertThat(status.getIsOptedOut()).isEqualTo(isExpectedOptedOut);
        assertThat(isExpectedOptedOut || OptOutReports.isNewer(status.getOptOutCounter(), false, counter, true))
                .isTrue();
    }

    @Test
    void completesAnOptOutOnlyWhenTheCellHasIt() {
        answerSyncs(createRelease(4, 0), 1000);
        CompletableFuture<Void> ignored = device.reportOptOut(true, START_MILLIS);
        runFor(1000);
        assertThat(ignored).isCompletedExceptionally();

        CompletableFuture<Void> committed = device.reportOptOut(true, START_MILLIS);
        answerSyncs(
                CurrentState.newBuilder()
                        .setCommand(createRelease(4, 0))
                        .setIsOptedOut(true)
                        .setOptOutCounter(
                                lastSyncs.get(getRankedNode(0)).getStatus().getOptOutCounter()),
                1000);
        assertThat(committed).isCompleted();
    }

    @Test
    void endsACurtailmentWhileTheLinksThreadIsPaused() {
        answerSyncs(createCurtailment(5), 1000);

        nowMillis += 600_000;

        assertThat(device.findDirective()).contains(Directive.createRelease(new SequenceNumber(1, 5), "E1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyContinuesACurtailmentAfterItsStartBy(boolean isConfirmed) {
        answerSyncs(createCurtailment(5).setStartByMs(START_MILLIS + 20_000), 1000);
        device.findLastDirective().filter(_ -> isConfirmed).ifPresent(device::confirmDirective);

        runFor(60_000);

        assertThat(device.findLastDirective().orElseThrow().isCurtailment()).isEqualTo(isConfirmed);
    }

    @Test
    void failsAMergeOfADeviceThatIsRefusedAtItsFirstSync() {
        CompletableFuture<RegisterSet> merge = device.mergeRegisters(RegisterSet.EMPTY);

        syncResponse = DeviceResponse.newBuilder().setFailure(LinkFailure.LINK_FAILURE_REFUSED);
        runFor(1000);

        assertThat(merge).isCompletedExceptionally();
    }

    @Test
    void reportsOnlyWhatTheAdapterHasReported() {
        answerSyncs(createCurtailment(5), 30_000);
        assertThat(lastSyncs.get(getRankedNode(0)).getStatus()).isEqualTo(LinkStatus.getDefaultInstance());

        device.confirmDirective(device.findLastDirective().orElseThrow());
        device.reportPower(300, /* isCurtailing= */ true);
        runFor(30_000);
        assertThat(lastSyncs.get(getRankedNode(0)).getStatus().getIndex()).isEqualTo(5);
        assertThat(lastSyncs.get(getRankedNode(0)).getStatus().getPowerW()).isEqualTo(300);

        runFor(60_000);
        assertThat(lastSyncs.get(getRankedNode(0)).getStatus().hasPowerW()).isFalse();
    }

    @Test
    void usesTheDevicesOwnPrimaryAndStandby() {
        answerSyncs(createRelease(4, 0), 1000);
        assertThat(Maps.transformValues(lastSyncs, LinkSync::getIsPrimary))
                .isEqualTo(Map.of(getRankedNode(0), true, getRankedNode(1), false));

        silentNodes.add(getRankedNode(0));
        lastSyncs.clear();
        runFor(3000);

        assertThat(Maps.transformValues(lastSyncs, LinkSync::getIsPrimary))
                .isEqualTo(Map.of(getRankedNode(1), true, getRankedNode(2), false));
    }

    @ParameterizedTest
    @EnumSource(names = {"LINK_FAILURE_REFUSED", "LINK_FAILURE_SUPERSEDED"})
    void releasesADeviceThatItLoses(LinkFailure failure) {
        answerSyncs(createCurtailment(5), 1000);

        syncResponse = DeviceResponse.newBuilder().setFailure(failure);
        runFor(30_000);

        assertThat(isRemoved).isTrue();
        assertThat(device.findDirective().orElseThrow().isCurtailment()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"g1,g1,true", "g1,g2,false", "g1,'',false", "'',g1,false", "'','',true"})
    void appliesACurtailmentOnlyIfItsVendorGroupMatchesTheProfile(
            String profileGroup, String commandGroup, boolean isExpectedApplied) {
        link.subscribeToEnrollments(_ -> {});
        AttachedDevice member = link.attachDevice(
                new DeviceProfile(
                        PROFILE.deviceId(),
                        "north",
                        DeviceType.EV_CHARGER,
                        7000,
                        MeteringKind.METERED,
                        0,
                        profileGroup,
                        0),
                this);
        answerSyncs(createRelease(4, 0).setVendorGroup(profileGroup), 1000);
        // The new attachment has replaced the fixture's.
        isRemoved = false;
        syncResponse = null;
        LinkCommand.Builder curtailment = createCurtailment(5).setVendorGroup(commandGroup);

        pushCommand(curtailment);
        assertThat(member.findLastDirective().orElseThrow().isCurtailment()).isEqualTo(isExpectedApplied);
        assertThat(isRemoved).isFalse();

        answerSyncs(curtailment, 5000);
        assertThat(member.findLastDirective().orElseThrow().isCurtailment()).isEqualTo(isExpectedApplied);
        assertThat(isRemoved).isEqualTo(!isExpectedApplied);
    }

    @ParameterizedTest
    @CsvSource({"3,true,10000,true", "3,true,4000,false", "3,false,60000,false", "2,true,60000,false"})
    void requestsAHandoverOnlyIfAnotherProcessReachesTheCell(
            int silentNodeCount, boolean isOtherReady, int durationMillis, boolean isExpected) {
        answerSyncs(createCurtailment(5), 1000);
        isOtherProcessReady = isOtherReady;

        IntStream.range(0, silentNodeCount).mapToObj(this::getRankedNode).forEach(silentNodes::add);
        runFor(durationMillis);

        assertThat(isHandoverRequested).isEqualTo(isExpected);
        assertThat(device.findLastDirective().orElseThrow().isCurtailment()).isTrue();
    }

    @Override
    public CompletableFuture<Readiness> probeOtherProcesses() {
        return CompletableFuture.completedFuture(isOtherProcessReady ? Readiness.READY : Readiness.NOT_READY);
    }

    @Override
    public void handleHandover(AttachedDevice attached) {
        isHandoverRequested = true;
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
    public void handleDirectiveChange(AttachedDevice changed) {
        changeCount++;
    }

    @Override
    public void handleRemoval(AttachedDevice removed) {
        isRemoved = true;
    }

    @Override
    public LinkStream<ConnectorBatch> openStream(
            CellNode node, Lane lane, Consumer<NodeBatch> batchListener, Runnable closeListener) {
        NodeAddress address = NodeAddress.parseAddress(node.getDeviceAddress());
        if (lane == Lane.CONTROL) {
            controlListeners.put(address, batchListener);
        }
        return new LinkStream<>() {
            @Override
            public boolean isReady() {
                return !silentNodes.contains(address);
            }

            @Override
            public void sendBatch(ConnectorBatch batch) {
                NodeBatch.Builder answer = createBatch();
                confirmedFenceNumbers.merge(address, batch.getSendFenceNumber(), Math::max);
                for (DeviceRequest request : batch.getRequestsList()) {
                    if (request.hasSync() && syncResponse != null) {
                        lastSyncs.put(address, request.getSync());
                        answer.addResponses(syncResponse.setRequestId(request.getRequestId()));
                    }
                }
                batchListener.accept(answer.build());
            }

            @Override
            public void closeStream() {}
        };
    }

    private NodeAddress getRankedNode(int rank) {
        return ClusterConfig.createNodeList(config.nodes(), "north").getRankedNode(PROFILE.deviceId(), rank);
    }

    private NodeBatch.Builder createBatch() {
        return NodeBatch.newBuilder()
                .setIsServing(true)
                .setRegionTimeMs(START_MILLIS + nowMillis)
                .setConnectorTimeMs(nowMillis);
    }

    private static LinkCommand.Builder createCurtailment(long index) {
        return createRelease(index, 0).setChargingLimitW(0).setExpiresAtMs(START_MILLIS + 600_000);
    }

    private static LinkCommand.Builder createRelease(long index, long releaseAtMillis) {
        return LinkCommand.newBuilder()
                .setEpoch(1)
                .setIndex(index)
                .setEventId("E1")
                .setReleaseAtMs(releaseAtMillis);
    }

    private void answerSyncs(LinkCommand.Builder command, long durationMillis) {
        answerSyncs(CurrentState.newBuilder().setCommand(command), durationMillis);
    }

    private void answerSyncs(CurrentState.Builder state, long durationMillis) {
        syncResponse = DeviceResponse.newBuilder().setCurrent(state);
        runFor(durationMillis);
    }

    private void pushCommand(LinkCommand.Builder command) {
        deliverPush(command.setWriteByMs(nowMillis + 200));
        runFor(100);
    }

    private void deliverPush(LinkCommand.Builder command) {
        controlListeners
                .get(getRankedNode(0))
                .accept(createBatch()
                        .addResponses(DeviceResponse.newBuilder()
                                .setDeviceId(PROFILE.deviceId())
                                .setPush(command))
                        .build());
    }

    private void runFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
            if (syncResponse != null && syncResponse.hasCurrent()) {
                syncResponse.getCurrentBuilder().setRegionTimeMs(START_MILLIS + nowMillis);
            }
            link.runOnce();
        }
    }
}
