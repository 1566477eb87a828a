package io.gridshed.agent.released;

import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/** The agent of release 0.3.0, without MQTT. Not thread-safe; use it on the thread of its {@link AgentRuntime}. */
final class DeviceAgent implements Agent {

    private final DeviceCore core;
    private final CoapTransport coap;

    private boolean isLinkUp = true;

    /**
     * Boots the agent. It sends nothing before the first call of {@link #advanceTime}, which is due at once.
     *
     * @param connectionId appears in every datagram from a node; random, unless it selects among agents on one socket
     */
    DeviceAgent(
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
        deadlineMillis = Math.min(deadlineMillis, core.uploader.getNextDeadlineMillis(coap));
        return Math.min(deadlineMillis, coap.getNextDeadlineMillis());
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
            coap.reportStatus(nowMillis);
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
        return isLinkUp && coap.isConnected();
    }

    private void sendDueMessages(long nowMillis) {
        if (!isLinkUp) {
            return;
        }
        core.uploader.advanceTime(nowMillis, coap);
        coap.advanceTime(nowMillis);
    }
}
