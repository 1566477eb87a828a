package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.platform.Agent;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.DatagramHeader;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.time.TimerWheel;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.step.DeviceStep.DisconnectMode;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.LoggedCommand;
import org.jspecify.annotations.Nullable;

/** One device: runs the production agent or a vendor's firmware on its hardware, and controls its power and its link. */
final class SimulatedDevice extends DeviceHardware {
    /** The longest time over which the truth averages a device's shed. */
    private static final long MAX_TRUTH_STEP_MILLIS = 30_000;

    /** The index within the group, which is also the agent's connection ID. */
    final int slot;

    final HomeLink link;

    private final boolean hasReleasedFirmware;

    /** The running agent, unless it is in the group's table. */
    private @Nullable Agent ownAgent;

    private boolean hasAgentInTable;
    private @Nullable VendorFirmware firmware;
    private @Nullable MqttConnector mqttConnector;
    private @Nullable MqttAdapter mqtt;
    private boolean hasBooted;
    private int powerCutCount;
    private boolean isDisconnected;
    private boolean isInOutage;
    private boolean isLinkUp = true;

    SimulatedDevice(
            GroupContext context,
            int slot,
            int deviceNumber,
            boolean hasReleasedFirmware,
            String region,
            Appliance appliance,
            DeviceClock clock,
            HomeLink link) {
        super(context, deviceNumber, region, appliance, clock);
        this.slot = slot;
        this.hasReleasedFirmware = hasReleasedFirmware;
        this.link = link;
    }

    boolean isLinkUp() {
        return isLinkUp;
    }

    /** Reads this object's first and last fields; see {@link DevicePrefetcher}. */
    long prefetchFields() {
        return bootMicros + (mqtt == null ? slot : 0);
    }

    /** Reads the objects to which this one refers, as far as a datagram needs them when it enters the link. */
    long prefetchReceiver() {
        return link.prefetchFields()
                + recorder.prefetchConfirmation()
                + clock.zeroMicros()
                + loadState().optOutCounter();
    }

    /** Reads the other objects to which this one refers. */
    long prefetchHardware() {
        return readings.prefetchFields() + (meter.wasEverCurtailed() ? 1 : 0);
    }

    /** Reads the objects to which those refer. */
    long prefetchDetails() {
        return recorder.prefetchCommands()
                + readings.getUnacknowledgedCount()
                + meter.getAppliance().prefetchFields()
                + loadState().sequenceNumber().index();
    }

    /** Boots for the first time, as a device that has been metering since the origin. */
    void startDevice() {
        if (!hasBooted && powerCutCount == 0) {
            bootMicros = context.loop().getNowMicros();
            hasBooted = true;
            if (firmware != null) {
                firmware.bootFirmware();
            } else {
                long startJoules = meterElapsedIntervals();
                createAgent().resumeInterval(getRecordedUntilMillis(), startJoules);
            }
            wakeUp();
        }
    }

    void wakeUp() {
        Agent agent = updateAgent();
        if (agent != null) {
            agent.advanceTime(getDeviceMillis());
        } else if (firmware != null && isRunning()) {
            firmware.advanceTime();
        }
        finishAgentCall();
    }

    /** Decodes a datagram that enters the link, and logs the command in it. Returns null if the agent would drop it. */
    @Nullable
    FromNode inspectDatagram(byte[] array, int length) {
        Agent agent = readAgent();
        if (agent == null) {
            return null;
        }
        FromNode message = agent.decodeDatagram(array, 0, length);
        if (message instanceof FromNode.Push push) {
            recorder.logTransmitted(push.command().state(), 0, /* inputLagMicros= */ 0);
        } else if (message instanceof FromNode.SyncResponse response) {
            logReply(response.reply(), agent.findRequestSentMillis(response), /* inputLagMicros= */ 0);
        } else if (message != null && message.releaseToken() != null) {
            recorder.logTokenTransmitted(message.releaseToken());
        }
        return message;
    }

    /** @param requestSentMillis device time, or {@link Agent#NOT_OUTSTANDING} */
    void logReply(SyncReply reply, long requestSentMillis, long inputLagMicros) {
        if (reply instanceof SyncReply.Current current
                && !recorder.isRepeatedReply(current.command().state())) {
            recorder.logTransmitted(
                    current.command().state(),
                    requestSentMillis == Agent.NOT_OUTSTANDING ? 0 : clock.toReferenceMicros(requestSentMillis),
                    inputLagMicros);
        }
    }

    /** Returns the command to log as confirmed when a message that is sent now leaves the link, or null. */
    @Nullable
    LoggedCommand getCommandToConfirm(MessageKind kind) {
        return kind.confirmsAppliedState() ? recorder.getCommandToConfirm() : null;
    }

    /** Makes the device use MQTT instead of UDP. Call it before the first boot. */
    void enableMqtt(MqttConnector connector) {
        mqttConnector = connector;
    }

    /** Makes the device run {@code vendorFirmware} instead of the agent. Call it before the first boot. */
    void installFirmware(VendorFirmware vendorFirmware) {
        firmware = vendorFirmware;
    }

    void addHistory(int readingCount) {
        if (firmware == null || firmware.usesReadingBuffer()) {
            readings.addHistory(readingCount);
        }
    }

    void receiveMessage(FromNode message) {
        Agent agent = updateAgent();
        if (agent != null) {
            agent.receiveMessage(message, getDeviceMillis());
            finishAgentCall();
        }
    }

    boolean isProbeReply(FromNode message) {
        Agent agent = readAgent();
        return agent != null && agent.isProbeReply(message);
    }

    @Override
    public boolean hasProbeSocket() {
        return true;
    }

    @Override
    public void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        if (isLinkUp) {
            boolean mayBeUnreadable =
                    kind == MessageKind.SYNC && recorder.requiresNewSession() && !opensSession(datagram);
            context.network()
                    .sendDatagram(slot, link, node, kind, datagram, mayBeUnreadable ? null : getCommandToConfirm(kind));
        }
    }

    private static boolean opensSession(ByteWriter sync) {
        var header = new DatagramHeader();
        header.parseDatagram(sync.getArray(), 0, sync.getLength());
        return header.isUrgentHandshake();
    }

    /** The agent is told neither of the start nor of the end of an outage. */
    void setOutage(boolean isDown) {
        isInOutage = isDown;
        updateLinkState();
        if (isLinkUp) {
            context.network().awaitContact(slot);
            recorder.startOutageReturn(readings.getUnacknowledgedCount());
        }
    }

    void disconnectLink(DisconnectMode mode) {
        isDisconnected = true;
        updateLinkState();
        if (mode == DisconnectMode.RESET) {
            context.network().clearMappings(this);
            Agent agent = updateAgent();
            if (agent != null) {
                agent.notifyLinkDown(getDeviceMillis());
                if (mqtt != null) {
                    mqtt.resetConnection();
                }
                finishAgentCall();
            } else if (firmware != null && isRunning()) {
                firmware.notifyLinkDown();
                wakeUp();
            }
        }
    }

    /** @param stepMicros when the timeline step ran */
    void reconnectLink(long stepMicros) {
        if (!isDisconnected) {
            return;
        }
        wakeUp(); // Meters the intervals that ended while the device was disconnected.
        isDisconnected = false;
        updateLinkState();
        context.network().awaitContact(slot);
        recorder.startReconnect(stepMicros, readings.getUnacknowledgedCount());
        Agent agent = updateAgent();
        if (agent != null) {
            agent.notifyLinkUp(getDeviceMillis());
            finishAgentCall();
        } else if (firmware != null && isRunning()) {
            firmware.notifyLinkUp();
            wakeUp();
        }
    }

    /** Loses all that the agent has not stored durably, and boots again after {@code downtimeMicros}. */
    void rebootDevice(DisconnectMode mode, long downtimeMicros) {
        wakeUp();
        ownAgent = null;
        hasAgentInTable = false;
        if (firmware != null && isRunning()) {
            firmware.cutPower();
        }
        if (mqtt != null) {
            mqtt.closeConnection();
        }
        endCurtailment(getDeviceMillis());
        recorder.logEvent(DeviceLogKind.REBOOTED);
        if (mode == DisconnectMode.RESET) {
            context.network().clearMappings(this);
        }
        powerCutCount++;
        updateLinkState();
        context.loop().scheduleAction(downtimeMicros, () -> {
            if (--powerCutCount == 0) {
                updateLinkState();
                hasBooted = true;
                if (firmware != null) {
                    firmware.bootFirmware();
                } else {
                    createAgent();
                }
                wakeUp();
            }
        });
    }

    /** Opts out at the device, for {@code durationMicros}, or for ever if that is 0. */
    void optOut(long durationMicros) {
        if (setOptedOut(true) && durationMicros > 0) {
            context.loop().scheduleAction(durationMicros, () -> setOptedOut(false));
        }
    }

    /** Credits the shed up to now, and writes the rows that are still open. */
    void finishHistory() {
        advanceAppliance();
        readings.logAcknowledgedReadings();
        recorder.finishLinkReturns();
    }

    /** Returns whether the setting changed. A device without power takes no input. */
    private boolean setOptedOut(boolean isOptedOut) {
        Agent agent = updateAgent();
        if (agent != null && loadState().isOptedOut() != isOptedOut) {
            agent.setOptedOut(isOptedOut, getDeviceMillis());
        } else if (firmware == null || !isRunning() || !firmware.setOptedOut(isOptedOut)) {
            return false;
        }
        recorder.logEvent(isOptedOut ? DeviceLogKind.OPTED_OUT : DeviceLogKind.OPTED_IN);
        finishAgentCall();
        return true;
    }

    private boolean isRunning() {
        return hasBooted && powerCutCount == 0;
    }

    private Agent createAgent() {
        if (hasReleasedFirmware) {
            ownAgent = context.agents().bootReleasedAgent(this);
            return ownAgent;
        }
        DeviceAgent agent = context.agents().bootAgent(this);
        if (mqttConnector == null) {
            context.agents().table.putAgent(slot, agent);
            hasAgentInTable = true;
        } else {
            mqtt = new MqttAdapter(this, mqttConnector, agent);
            ownAgent = agent;
        }
        return agent;
    }

    /** Returns the running agent, if there is one, for calls that change nothing. It is valid until another device runs. */
    private @Nullable Agent readAgent() {
        return hasAgentInTable ? context.agents().table.readAgent(slot, this) : ownAgent;
    }

    /** As {@link #readAgent}, for any calls. */
    private @Nullable Agent updateAgent() {
        return hasAgentInTable ? context.agents().table.updateAgent(slot, this) : ownAgent;
    }

    /** Keeps the truth current, turns a resident's override into an opt-out, and schedules the next wake-up. */
    void finishAgentCall() {
        long deadlineTick = TimerWheel.NO_DEADLINE;
        if (meter.wasEverCurtailed()) {
            advanceAppliance();
            if (meter.getAppliance().isOverridden()) {
                optOut(context.overrideMicros());
            }
            deadlineTick =
                    meter.getAppliance().findOverrideMillis(context.loop().getNowMillis() + MAX_TRUTH_STEP_MILLIS);
        }
        Agent agent = readAgent();
        long deadlineMillis = agent == null ? Long.MAX_VALUE : agent.getNextDeadlineMillis();
        if (deadlineMillis != Long.MAX_VALUE) {
            deadlineTick = Math.min(deadlineTick, Math.ceilDiv(clock.toReferenceMicros(deadlineMillis), 1000));
        }
        if (firmware != null && isRunning()) {
            deadlineTick = Math.min(deadlineTick, firmware.getNextDeadlineMillis());
        }
        context.wakeups().setDeadline(slot, deadlineTick);
    }

    private void updateLinkState() {
        boolean isUp = !isDisconnected && !isInOutage && powerCutCount == 0;
        if (isUp != isLinkUp) {
            isLinkUp = isUp;
            context.network().setLinkState(slot, isUp);
            bootMicros = Long.MAX_VALUE;
            recorder.logEvent(isUp ? DeviceLogKind.LINK_UP : DeviceLogKind.LINK_DOWN);
            if (firmware != null) {
                firmware.notifyLinkChange();
            }
        }
    }
}
