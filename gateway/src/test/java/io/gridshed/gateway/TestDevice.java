package io.gridshed.gateway;

import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.platform.DatagramOutput;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.MemoryStorage;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The real agent on a constant load, with storage in memory. Its connection ID is its device index. */
final class TestDevice extends MemoryStorage implements DevicePlatform {
    static final int NORMAL_WATTS = 3000;
    static final int CURTAILED_WATTS = 500;
    static final int INTERVAL_SECONDS = 300;

    boolean hasMeter = true;
    boolean hasProbeSocket;
    int uploadedEnergyOffsetWattHours;

    final int deviceIndex;
    final DeviceCredentials credentials;
    final List<Long> acknowledgedIntervalStarts = new ArrayList<>();
    DeviceAgent agent;
    long appliedTimeMillis;

    private final AgentRuntime runtime;
    private final DatagramOutput output;
    private boolean isCurtailed;

    TestDevice(
            AgentRuntime runtime,
            int deviceIndex,
            List<Secret> deviceSecrets,
            int keyGeneration,
            NodeList nodeList,
            DatagramOutput output,
            long nowMillis) {
        super(INTERVAL_SECONDS);
        this.deviceIndex = deviceIndex;
        this.runtime = runtime;
        this.output = output;
        String deviceId = MemoryControlLog.getDeviceId(deviceIndex);
        credentials = new DeviceCredentials(
                deviceId,
                new DeviceKeyDeriver(extendSecrets(deviceSecrets)).deriveKey(deviceId, keyGeneration),
                nodeList);
        bootAgent(nowMillis);
    }

    void bootAgent(long nowMillis) {
        isCurtailed = false;
        agent = new DeviceAgent(runtime, credentials, deviceIndex, this, nowMillis);
    }

    /** Buffers readings for the {@code readingCount} intervals that ended before {@code regionTimeMillis}. */
    void bufferReadings(int readingCount, long regionTimeMillis) {
        long intervalMillis = INTERVAL_SECONDS * 1000L;
        long firstInterval = regionTimeMillis / intervalMillis - readingCount;
        for (int index = 0; index < readingCount; index++) {
            appendReading(
                    new Reading((firstInterval + index) * intervalMillis, index * 997 % 5000, 0, SequenceNumber.ZERO));
        }
    }

    @Override
    public void startCurtailment(long nowMillis, DesiredState state) {
        isCurtailed = true;
    }

    @Override
    public void endCurtailment(long nowMillis) {
        isCurtailed = false;
    }

    @Override
    public long readEnergyJoules(long timeMillis) {
        return timeMillis * NORMAL_WATTS / 1000;
    }

    @Override
    public boolean hasMeter() {
        return hasMeter;
    }

    @Override
    public int readPowerWatts(long nowMillis) {
        return isCurtailed ? CURTAILED_WATTS : NORMAL_WATTS;
    }

    @Override
    public void onStateApplied(long nowMillis, DesiredState state) {
        appliedTimeMillis = nowMillis;
    }

    @Override
    public void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        output.sendDatagram(node, kind, datagram);
    }

    @Override
    public boolean hasProbeSocket() {
        return hasProbeSocket;
    }

    @Override
    public ReadingChunk peekReadings(int maxReadingCount) {
        List<Reading> readings = super.peekReadings(maxReadingCount).toReadings().stream()
                .map(reading -> new Reading(
                        reading.intervalStartMillis(),
                        reading.energyWattHours() + uploadedEnergyOffsetWattHours,
                        reading.curtailedSeconds(),
                        reading.appliedSequenceNumber()))
                .toList();
        return ReadingChunk.encodeAll(INTERVAL_SECONDS, readings).getFirst();
    }

    @Override
    public void removeReadings(long firstIntervalStartMillis, int readingCount) {
        for (int index = 0; index < readingCount; index++) {
            acknowledgedIntervalStarts.add(firstIntervalStartMillis + index * 1000L * INTERVAL_SECONDS);
        }
        super.removeReadings(firstIntervalStartMillis, readingCount);
    }

    @Override
    public void discardReadings(long firstIntervalStartMillis, int readingCount) {
        super.removeReadings(firstIntervalStartMillis, readingCount);
    }

    /** For a generation of the next secret, the device uses the newest one that it has. */
    private static List<Secret> extendSecrets(List<Secret> secrets) {
        return Stream.concat(secrets.stream(), Stream.of(secrets.getLast())).toList();
    }
}
