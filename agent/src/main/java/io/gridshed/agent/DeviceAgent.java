package io.gridshed.agent;

import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/** The agent of this release. Not thread-safe; use it on the thread of its {@link AgentRuntime}. */
public final class DeviceAgent implements Agent {

    private final DeviceCore core;
    private final CoapTransport coap;
    private @Nullable MqttConnection mqtt;
    private boolean usesCoap = true;
    private boolean isLinkUp = true;

    /**
     * Boots the agent. It sends nothing before the first call of {@link #advanceTime}, which is due at once.
     *
     * @param connectionId appears in every datagram from a node; random, unless it selects among agents on one socket
     */
    public DeviceAgent(
            AgentRuntime runtime,
            DeviceCredentials credentials,
            int connectionId,
            DevicePlatform platform,
            long nowMillis) {
        core = new DeviceCore(runtime, credentials, platform, nowMillis);
        coap = new CoapTransport(core, connectionId, nowMillis);
    }

    @Override
    public void resumeInterval(long intervalStartMillis, long startEnergyJoules) {
        core.meter.resumeInterval(intervalStartMillis, startEnergyJoules);
    }

    /**
     * Lets the agent use MQTT while no node answers over UDP. It keeps trying UDP with backoff, and returns to it when
     * it works. Call this or {@link #enableMqttOnly} at most once, before the first {@link #advanceTime}.
     */
    public MqttTransport enableMqttFallback(MqttClient client, long nowMillis) {
        mqtt = new MqttConnection(core, client, nowMillis);
        return new MqttTransport(this, core, mqtt);
    }

    /** Makes the agent use MQTT and send no datagrams. */
    public MqttTransport enableMqttOnly(MqttClient client, long nowMillis) {
        usesCoap = false;
        return enableMqttFallback(client, nowMillis);
    }

    @Override
    public void advanceTime(long nowMillis) {
        core.advanceTime(nowMillis);
        sendDueMessages(nowMillis);
    }

    @Override
    public long getNextDeadlineMillis() {
        long deadlineMillis = core.shadow.getNextDeadlineMillis();
        if (!isLinkUp) {
            return deadlineMillis;
        }
        deadlineMillis = Math.min(deadlineMillis, core.uploader.getNextDeadlineMillis(getActiveTransport()));
        deadlineMillis = Math.min(deadlineMillis, getActiveTransport().getNextDeadlineMillis());
        return usesCoap && mqtt != null ? Math.min(deadlineMillis, coap.getNextDeadlineMillis()) : deadlineMillis;
    }

    @Override
    public long getIntervalEndMillis() {
        return core.meter.getIntervalEndMillis();
    }

    @Override
    public void receiveDatagram(byte[] array, int offset, int length, long nowMillis) {
        FromNode message = decodeDatagram(array, offset, length);
        if (message != null) {
            receiveMessage(message, nowMillis);
        }
    }

    @Override
    public @Nullable FromNode decodeDatagram(byte[] array, int offset, int length) {
        return core.runtime.endpoint.decodeDatagram(array, offset, length, coap);
    }

    @Override
    public void receiveMessage(FromNode message, long nowMillis) {
        core.advanceTime(nowMillis);
        coap.receiveMessage(message, nowMillis);
        sendDueMessages(nowMillis);
    }

    @Override
    public long findRequestSentMillis(FromNode.SyncResponse response) {
        return coap.findRequestSentMillis(response);
    }

    @Override
    public boolean isProbeReply(FromNode message) {
        return message instanceof FromNode.SyncResponse response && coap.routerProbe.isAnsweredBy(response);
    }

    @Override
    public void setOptedOut(boolean isOptedOut, long nowMillis) {
        core.advanceTime(nowMillis);
        if (core.shadow.setOptedOut(isOptedOut, nowMillis)) {
            getActiveTransport().reportStatus(nowMillis);
        }
        sendDueMessages(nowMillis);
    }

    @Override
    public void notifyLinkDown(long nowMillis) {
        core.advanceTime(nowMillis);
        isLinkUp = false;
    }

    @Override
    public void notifyLinkUp(long nowMillis) {
        core.advanceTime(nowMillis);
        isLinkUp = true;
        core.uploader.suspendUploads();
        core.uploader.startDraining();
        coap.restartExchanges(nowMillis);
        if (mqtt != null && mqtt.isStarted()) {
            mqtt.restartExchanges(nowMillis);
        }
        sendDueMessages(nowMillis);
    }

    @Override
    public SequenceNumber getAppliedSequenceNumber() {
        return core.shadow.getDurableState().sequenceNumber();
    }

    @Override
    public boolean isCurtailing() {
        return core.shadow.isCurtailing();
    }

    @Override
    public boolean isConnected() {
        return isLinkUp && getActiveTransport().isConnected();
    }

    private void sendDueMessages(long nowMillis) {
        if (!isLinkUp) {
            return;
        }
        core.uploader.advanceTime(nowMillis, getActiveTransport());
        if (usesCoap) {
            coap.advanceTime(nowMillis);
        }
        if (mqtt != null) {
            if (mqtt.isStarted() && coap.isConnected()) {
                mqtt.stopConnecting();
            } else if (!mqtt.isStarted() && (!usesCoap || coap.hasFailedEverywhere())) {
                mqtt.restartExchanges(nowMillis);
            }
            mqtt.advanceTime(nowMillis);
        }
    }

    private Transport getActiveTransport() {
        return mqtt != null && mqtt.isStarted() ? mqtt : coap;
    }

    void attachDevice(AgentTable.Device device) {
        core.attachDevice(device);
    }

    /** Every field of an agent that differs between devices must be transferred; see {@link AgentRecords}. */
    void transferState(AgentRecords records) {
        if (mqtt != null) {
            throw new IllegalStateException("An agent that uses MQTT cannot be kept in an AgentTable");
        }
        core.transferState(records);
        isLinkUp = records.transferBoolean(isLinkUp);
        coap.transferState(records);
    }
}
