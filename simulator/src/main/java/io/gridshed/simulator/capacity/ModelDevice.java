package io.gridshed.simulator.capacity;

import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.MemoryStorage;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The production agent on a constant load. No other class of the model depends on the agent's version. */
final class ModelDevice extends MemoryStorage implements DevicePlatform {
    static final int BACKLOG_READING_COUNT = 576;

    private static final int POWER_WATTS = 3000;

    /** What the devices of a fleet share. */
    static final class Factory {
        private final DeviceKeyDeriver keys = new DeviceKeyDeriver(ModelGateway.createDeviceSecrets());
        private final AgentRuntime runtime;
        private final NodeList nodeList;
        private final List<Reading> backlog;
        private final ModelHooks hooks;

        Factory(String nodeListText, int intervalSeconds, RandomGenerator random, ModelHooks hooks) {
            this.hooks = hooks;
            runtime = new AgentRuntime(AgentSettings.DEFAULTS.withReadingIntervalSeconds(intervalSeconds), random);
            nodeList = NodeList.parseNodes(nodeListText);
            backlog = IntStream.range(-BACKLOG_READING_COUNT, 0)
                    .mapToObj(index -> new Reading(
                            EventQueue.START_MICROS / 1000 + 1000L * intervalSeconds * index,
                            random.nextInt(100),
                            0,
                            SequenceNumber.ZERO))
                    .toList();
        }

        int readDeviceIndex(byte[] datagram) {
            return (int) runtime.readConnectionId(datagram, 0, datagram.length);
        }
    }

    private final Factory factory;
    private final ModelHome home;
    private final DeviceAgent agent;

    ModelDevice(Factory factory, ModelHome home, int deviceIndex, long nowMillis) {
        super(home.getReadingIntervalSeconds());
        this.factory = factory;
        this.home = home;
        String deviceId = ModelControlLog.getDeviceId(deviceIndex);
        var credentials = new DeviceCredentials(deviceId, factory.keys.deriveKey(deviceId, 0), factory.nodeList);
        agent = new DeviceAgent(factory.runtime, credentials, deviceIndex, this, nowMillis);
    }

    void advanceTime(long nowMillis) {
        agent.advanceTime(nowMillis);
    }

    long getNextDeadlineMillis() {
        return agent.getNextDeadlineMillis();
    }

    void receiveDatagram(byte[] datagram, long nowMillis) {
        FromNode message = agent.decodeDatagram(datagram, 0, datagram.length);
        if (message == null || (agent.isProbeReply(message) && !home.hasProbeMapping())) {
            return;
        }
        if (message instanceof FromNode.SyncResponse response
                && !(response.reply() instanceof SyncReply.Unavailable)
                && agent.findRequestSentMillis(response) != DeviceAgent.NOT_OUTSTANDING) {
            home.countAcceptedReply();
        }
        agent.receiveMessage(factory.hooks.filterMessage(message), nowMillis);
    }

    void notifyLinkUp(long nowMillis) {
        agent.notifyLinkUp(nowMillis);
    }

    /** Call this before the device has metered an interval. */
    void bufferBacklog() {
        factory.backlog.forEach(this::appendReading);
    }

    boolean hasBufferedReadings() {
        return getBufferedReadingCount() > 0;
    }

    @Override
    public void removeReadings(long firstIntervalStartMillis, int readingCount) {
        int bufferedCount = getBufferedReadingCount();
        super.removeReadings(firstIntervalStartMillis, readingCount);
        factory.hooks.recordAcknowledgement(
                home.deviceIndex, firstIntervalStartMillis, bufferedCount - getBufferedReadingCount());
    }

    @Override
    public void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        home.sendDatagram(kind.selectUdpPort(node), datagram.toByteArray(), kind);
    }

    @Override
    public boolean hasProbeSocket() {
        return true;
    }

    @Override
    public void onStateApplied(long nowMillis, DesiredState state) {
        home.recordAppliedIndex(state.sequenceNumber().index());
    }

    @Override
    public void onSyncCompleted(long nowMillis) {
        home.recordCompletedSync();
    }

    @Override
    public void startCurtailment(long nowMillis, DesiredState state) {}

    @Override
    public void endCurtailment(long nowMillis) {}

    @Override
    public long readEnergyJoules(long timeMillis) {
        return timeMillis * POWER_WATTS / 1000;
    }

    @Override
    public int readPowerWatts(long nowMillis) {
        return POWER_WATTS;
    }
}
