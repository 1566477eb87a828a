package io.gridshed.agent;

import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/**
 * One device's side of the protocol. It has no thread, socket or clock: the platform passes the time to each call, and
 * after each call asks {@link #getNextDeadlineMillis()} when to call {@link #advanceTime}.
 *
 * <p>Times are milliseconds of a monotonic clock with any origin. It must keep running while the device sleeps, and
 * drift by at most 1,000 ppm. A reboot is a new agent on the same platform, whose appliance has stopped curtailing. Not
 * thread-safe; use it on the thread of its {@link AgentRuntime}.
 */
public final class DeviceAgent {
    /** The result of {@link #findRequestSentMillis} for a reply that the agent will ignore. */
    public static final long NOT_OUTSTANDING = Long.MIN_VALUE;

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

    /**
     * Continues the reading interval that was open at boot, for a meter that latched its total at the interval's start.
     * Otherwise that interval has no reading. Call it before the first sync.
     */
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

    /** Does all that is due. An early call is harmless; a late one delays the end of a curtailment. */
    public void advanceTime(long nowMillis) {
        core.advanceTime(nowMillis);
        sendDueMessages(nowMillis);
    }

    /** Returns when {@link #advanceTime} is due, or {@link Long#MAX_VALUE}. It changes only in calls that take a time. */
    public long getNextDeadlineMillis() {
        long deadlineMillis = core.shadow.getNextDeadlineMillis();
        if (!isLinkUp) {
            return deadlineMillis;
        }
        deadlineMillis = Math.min(deadlineMillis, core.uploader.getNextDeadlineMillis(getActiveTransport()));
        deadlineMillis = Math.min(deadlineMillis, getActiveTransport().getNextDeadlineMillis());
        return usesCoap && mqtt != null ? Math.min(deadlineMillis, coap.getNextDeadlineMillis()) : deadlineMillis;
    }

    /**
     * Returns when the open reading interval ends. It is not among the deadlines, since a whole fleet would wake at
     * once: the next call reads the meter for that past time. A platform whose meter cannot do so wakes the agent then.
     */
    public long getIntervalEndMillis() {
        return core.meter.getIntervalEndMillis();
    }

    public void receiveDatagram(byte[] array, int offset, int length, long nowMillis) {
        FromNode message = decodeDatagram(array, offset, length);
        if (message != null) {
            receiveMessage(message, nowMillis);
        }
    }

    /**
     * The first half of {@link #receiveDatagram}: verifies and decodes, and changes nothing. A simulator can log the
     * result, and then lose, delay or duplicate it. Returns null for a datagram that the agent would drop.
     */
    public @Nullable FromNode decodeDatagram(byte[] array, int offset, int length) {
        return core.runtime.endpoint.decodeDatagram(array, offset, length, coap);
    }

    /** The second half of {@link #receiveDatagram}. A message of a session that has since ended has no effect. */
    public void receiveMessage(FromNode message, long nowMillis) {
        core.advanceTime(nowMillis);
        coap.receiveMessage(message, nowMillis);
        sendDueMessages(nowMillis);
    }

    /** Returns when the request that {@code response} answers was sent, or {@link #NOT_OUTSTANDING}. */
    public long findRequestSentMillis(FromNode.SyncResponse response) {
        return coap.findRequestSentMillis(response);
    }

    /** Returns whether the message answers the outstanding probe, and so is addressed to the second socket. */
    public boolean isProbeReply(FromNode message) {
        return message instanceof FromNode.SyncResponse response && coap.routerProbe.isAnsweredBy(response);
    }

    /** Records the resident's choice durably, ends any curtailment, and reports it at once. */
    public void setOptedOut(boolean isOptedOut, long nowMillis) {
        core.advanceTime(nowMillis);
        if (core.shadow.setOptedOut(isOptedOut, nowMillis)) {
            getActiveTransport().reportStatus(nowMillis);
        }
        sendDueMessages(nowMillis);
    }

    /** Stops sending, for a platform that knows that its network is down. Leases and metering continue. */
    public void notifyLinkDown(long nowMillis) {
        core.advanceTime(nowMillis);
        isLinkUp = false;
    }

    /** Syncs at once, whether or not the agent was told of the outage. */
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

    public SequenceNumber getAppliedSequenceNumber() {
        return core.shadow.getDurableState().sequenceNumber();
    }

    public boolean isCurtailing() {
        return core.shadow.isCurtailing();
    }

    /** Returns whether the last exchange with the primary node succeeded. */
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
}
