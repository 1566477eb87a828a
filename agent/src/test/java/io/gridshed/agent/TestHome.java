package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.DurableState;
import io.gridshed.agent.platform.MemoryStorage;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A device with a constant load, a drifting clock and a router. Its records are in true time. */
final class TestHome extends MemoryStorage implements AgentTable.Device, MqttClient {
    static final String DEVICE_ID = "home-1";
    static final byte[] KEY = HexFormat.of().parseHex("000102030405060708090a0b0c0d0e0f");
    static final int POWER_WATTS = 1200;

    final List<DesiredState> appliedStates = new ArrayList<>();
    final List<Long> startTimes = new ArrayList<>();
    final List<Long> endTimes = new ArrayList<>();
    /** Every datagram that the agent has sent, and every state that it has stored. */
    final List<Object> outputs = new ArrayList<>();

    Agent agent;
    Supplier<Agent> agentFactory;
    DesiredState curtailment;
    TestNode mqttNode;
    boolean isOnline = true;
    boolean blocksUdp;
    boolean hasProbeSocket;
    boolean failsToStore;
    long routerTimeoutMillis = 30_000;
    int driftPpm;
    int completedSyncCount;
    int sentDatagramCount;
    int expiredMappingCount;

    private final TestNetwork network;

    private final DeviceCredentials credentials;
    private final Map<NodeAddress, Long> lastSentMillis = new HashMap<>();
    private MqttTransport mqtt;
    private long probeSentMillis;
    private long bootMillis;
    private long meterReadMillis;
    private long scheduledMillis;

    TestHome(TestNetwork network, AgentSettings settings, NodeList bootstrapNodes) {
        super(settings.readingIntervalSeconds());
        this.network = network;
        credentials = new DeviceCredentials(DEVICE_ID, KEY, bootstrapNodes);
        var runtime = new AgentRuntime(settings, network.random);
        agentFactory = () -> new DeviceAgent(runtime, credentials, 1, this, 0);
    }

    void bootDevice() {
        if (curtailment != null) {
            endCurtailment(0);
        }
        bootMillis = network.nowMillis;
        meterReadMillis = 0;
        agent = agentFactory.get();
        scheduleWakeUp();
    }

    @Override
    public DeviceCredentials getCredentials() {
        return credentials;
    }

    /** Fills the empty buffer with 48 hours of 300 s readings that end before the test's start. */
    void bufferBacklog() {
        long endMillis = TestNetwork.START_MILLIS / 300_000 * 300_000;
        for (long startMillis = endMillis - 48 * 3_600_000L; startMillis < endMillis; startMillis += 300_000) {
            appendReading(new Reading(startMillis, network.random.nextInt(100), 0, SequenceNumber.ZERO));
        }
    }

    void enableMqtt(boolean isOnlyTransport) {
        var current = (DeviceAgent) agent;
        mqtt = isOnlyTransport ? current.enableMqttOnly(this, 0) : current.enableMqttFallback(this, 0);
    }

    long getMonotonicMillis() {
        return (network.nowMillis - bootMillis) * (1_000_000 + driftPpm) / 1_000_000;
    }

    void callAgent(LongConsumer call) {
        call.accept(getMonotonicMillis());
        scheduleWakeUp();
    }

    void setLinkUp(boolean isUp) {
        isOnline = isUp;
        callAgent(isUp ? agent::notifyLinkUp : agent::notifyLinkDown);
    }

    void receiveDatagram(NodeAddress source, byte[] datagram) {
        if (isOnline && network.nowMillis - lastSentMillis.getOrDefault(source, 0L) <= routerTimeoutMillis) {
            callAgent(now -> agent.receiveDatagram(datagram, 0, datagram.length, now));
        }
    }

    void receiveProbeReply(byte[] datagram) {
        if (isOnline && network.nowMillis - probeSentMillis <= routerTimeoutMillis) {
            callAgent(now -> agent.receiveDatagram(datagram, 0, datagram.length, now));
        }
    }

    @Override
    public boolean hasProbeSocket() {
        return hasProbeSocket;
    }

    void deliverPublication(TestNode source, Publication publication) {
        network.transmitSegment(() -> {
            if (isOnline && source.equals(mqttNode)) {
                callAgent(now -> mqtt.receiveMessage(mqtt.decodePublication(publication), now));
            }
        });
    }

    void dropMqttConnection() {
        mqttNode = null;
        callAgent(mqtt::notifyDisconnected);
    }

    private void scheduleWakeUp() {
        long deadlineMillis = agent.getNextDeadlineMillis();
        long timeMillis = deadlineMillis == Long.MAX_VALUE
                ? 0
                : bootMillis + Math.ceilDiv(deadlineMillis * 1_000_000, 1_000_000 + driftPpm);
        if (timeMillis != scheduledMillis && timeMillis != 0) {
            network.scheduleTask(timeMillis, () -> {
                if (scheduledMillis == timeMillis) {
                    callAgent(agent::advanceTime);
                    assertThat(agent.getNextDeadlineMillis()).isGreaterThan(getMonotonicMillis());
                }
            });
        }
        scheduledMillis = timeMillis;
    }

    @Override
    public void startCurtailment(long nowMillis, DesiredState state) {
        assertThat(loadState().sequenceNumber()).isEqualTo(state.sequenceNumber());
        curtailment = state;
        startTimes.add(network.nowMillis);
    }

    @Override
    public void endCurtailment(long nowMillis) {
        curtailment = null;
        endTimes.add(network.nowMillis);
    }

    @Override
    public long readEnergyJoules(long timeMillis) {
        assertThat(timeMillis).isBetween(meterReadMillis, getMonotonicMillis());
        meterReadMillis = timeMillis;
        return (bootMillis - TestNetwork.START_MILLIS + timeMillis) * POWER_WATTS / 1000;
    }

    @Override
    public int readPowerWatts(long nowMillis) {
        return POWER_WATTS;
    }

    @Override
    public void storeState(DurableState state) {
        if (failsToStore) {
            throw new IllegalStateException("storage failed");
        }
        outputs.add(state);
        super.storeState(state);
    }

    @Override
    public void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        outputs.add(List.of(network.nowMillis, node, kind, HexFormat.of().formatHex(datagram.toByteArray())));
        if (isOnline && !blocksUdp) {
            sentDatagramCount++;
            if (kind == MessageKind.PROBE) {
                probeSentMillis = network.nowMillis;
            } else {
                Long previousMillis = lastSentMillis.put(node, network.nowMillis);
                if (previousMillis != null && network.nowMillis - previousMillis > routerTimeoutMillis) {
                    expiredMappingCount++;
                }
            }
            byte[] bytes = datagram.toByteArray();
            network.transmitDatagram(
                    /* isUplink= */ true,
                    bytes.length,
                    () -> network.nodes.get(node).receiveDatagram(this, kind, bytes));
        }
    }

    @Override
    public void onStateApplied(long nowMillis, DesiredState state) {
        appliedStates.add(state);
    }

    @Override
    public void onSyncCompleted(long nowMillis) {
        completedSyncCount++;
    }

    @Override
    public void openConnection(NodeAddress node, DeviceCredentials login, String topicFilter) {
        assertThat(mqttNode).isNull();
        TestNode target = network.nodes.get(node);
        mqttNode = target;
        network.transmitSegment(() -> {
            if (isOnline && target.isUp && target.equals(mqttNode)) {
                callAgent(mqtt::notifySubscribed);
            }
        });
    }

    @Override
    public void publishMessage(MessageKind kind, Publication publication) {
        TestNode target = mqttNode;
        if (isOnline) {
            network.transmitSegment(() -> target.receivePublication(this, publication));
        }
    }

    @Override
    public void closeConnection() {
        mqttNode = null;
    }
}
