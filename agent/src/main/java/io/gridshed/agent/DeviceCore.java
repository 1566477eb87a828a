package io.gridshed.agent;

import io.gridshed.agent.platform.CredentialSource;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.DurableState;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an agent that does not depend on the transport. */
final class DeviceCore {
    final AgentRuntime runtime;

    final ShadowStateMachine shadow;
    final IntervalMeter meter;
    final ReadingUploader uploader;
    DevicePlatform platform;

    private CredentialSource credentialSource;
    private long bootMillis;
    private NodeList nodeList;

    /** The nodes of the region that the last redirect led away from. It may be the only one that can release the device. */
    private List<NodeAddress> formerNodes = List.of();

    DeviceCore(AgentRuntime runtime, DeviceCredentials credentials, DevicePlatform platform, long nowMillis) {
        this.runtime = runtime;
        this.credentialSource = () -> credentials;
        this.platform = platform;
        this.shadow = new ShadowStateMachine(platform);
        this.meter = new IntervalMeter(platform, runtime.settings.readingIntervalSeconds(), nowMillis);
        this.uploader = new ReadingUploader(platform, runtime.settings);
        this.bootMillis = nowMillis;
        this.nodeList = credentials.bootstrapNodes();
    }

    /** Precedes everything else that happens at {@code nowMillis}. */
    void advanceTime(long nowMillis) {
        meter.advanceTime(nowMillis, shadow);
        shadow.advanceTime(nowMillis);
    }

    DeviceCredentials getCredentials() {
        return credentialSource.getCredentials();
    }

    NodeList getNodeList() {
        return nodeList;
    }

    /** Returns no node unless the device holds a curtailment. */
    List<NodeAddress> getFormerNodes() {
        return shadow.holdsCurtailment() ? formerNodes : List.of();
    }

    void setNodeList(NodeList nodeList) {
        if (Collections.disjoint(this.nodeList.getNodes(), nodeList.getNodes())) {
            formerNodes = this.nodeList.getNodes();
        }
        this.nodeList = runtime.internNodeList(nodeList);
    }

    DeviceStatus readStatus(long nowMillis) {
        DurableState durable = shadow.getDurableState();
        return new DeviceStatus(
                durable.sequenceNumber(),
                shadow.isCurtailing(),
                durable.isOptedOut(),
                durable.optOutCounter(),
                platform.readEnergyJoules(nowMillis),
                nowMillis - bootMillis,
                platform.hasMeter() ? platform.readPowerWatts(nowMillis) : DeviceStatus.UNKNOWN_POWER);
    }

    SyncRequest createSyncRequest(
            boolean isPrimary,
            boolean isHeartbeat,
            int roundTripMillis,
            @Nullable ReadingChunk readings,
            long nowMillis) {
        return new SyncRequest(
                readStatus(nowMillis),
                isPrimary,
                isHeartbeat,
                roundTripMillis,
                platform.getBufferedReadingCount(),
                nodeList.getVersion(),
                readings);
    }

    /** Returns whether the device must pull its state. */
    boolean applyPush(Command command, long nowMillis) {
        return shadow.applyCommand(command, nowMillis) == ShadowStateMachine.Outcome.DISCARDED_AS_LATE;
    }

    /** Returns whether the device must sync again at once, to confirm a new state or to pull a timely one. */
    boolean applySyncReply(SyncReply.Current reply, long requestSentMillis, long nowMillis) {
        meter.synchronizeClock(reply.regionTimeMillis(), requestSentMillis, nowMillis);
        meter.advanceTime(nowMillis, shadow);
        shadow.synchronizeClock(reply.regionTimeMillis(), requestSentMillis, nowMillis);
        ShadowStateMachine.Outcome outcome = shadow.applyCommand(reply.command(), nowMillis);
        shadow.advanceTime(nowMillis);
        if (reply.nodeList() != null) {
            setNodeList(reply.nodeList());
        }
        if (outcome == ShadowStateMachine.Outcome.DISCARDED_AS_LATE) {
            return true;
        }
        platform.onSyncCompleted(nowMillis);
        return outcome == ShadowStateMachine.Outcome.APPLIED;
    }

    void attachDevice(AgentTable.Device device) {
        platform = device;
        credentialSource = device;
        shadow.attachDevice(device);
        meter.attachDevice(device);
        uploader.attachDevice(device);
    }

    void transferState(AgentRecords records) {
        meter.transferState(records);
        shadow.transferState(records);
        uploader.transferState(records);
        bootMillis = records.transferLong(bootMillis);
        nodeList = records.transferShared(nodeList);
        formerNodes = records.transferShared(formerNodes);
    }
}
