package io.gridshed.simulator.fleet.runtime;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.connector.ocpp.ChargerClock;
import io.gridshed.connector.ocpp.CommandId;
import io.gridshed.connector.ocpp.OcppMessage;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.connector.ocpp.simulated.ChargerPlatform;
import io.gridshed.connector.ocpp.simulated.ChargerProfiles;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.connector.ocpp.simulated.ChargerSocketHandler;
import io.gridshed.connector.ocpp.simulated.SimulatedCharger;
import io.gridshed.connector.ocpp.simulated.StoredProfile;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.random.RandomStream;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SimulatedCharger} on a device's appliance, and connects it to its region's connectors through the home's link. */
final class OcppFirmware implements VendorFirmware, ChargerPlatform {
    /** TCP, TLS 1.3 and the upgrade. The real ones run without the link's delay, which is added afterwards. */
    private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

    private static final long CONNECT_TIMEOUT_MILLIS = 15_000;
    private static final long MAX_RECONNECT_DELAY_MILLIS = 10_000;
    private static final double VERSION_201_FRACTION = 0.2;

    /** With these, acknowledged registers may have gaps or wrong times, so the history does not list their intervals. */
    private static final Set<ChargerQuirk> REGISTER_QUIRKS = Set.of(
            ChargerQuirk.SHORT_SAMPLE_QUEUE, ChargerQuirk.WRONG_TIME_AFTER_BOOT, ChargerQuirk.IGNORES_CURRENT_TIME);

    private final SimulatedDevice device;
    private final EventLoop loop;
    private final DeviceCredentials credentials;
    private final MqttConnector sockets;
    private final List<ConnectorProcessConfig> processes;
    private final RandomStream random;
    private final OcppVersion version;
    private final SimulatedCharger charger;
    private final boolean hasExactRegisters;
    private final ChargerRegisters registers;
    private @Nullable Connection connection;
    private @Nullable LoggedCommand commandToConfirm;
    private int processIndex;

    /** When to open a connection, or to abandon one that has not opened. */
    private long reconnectMillis;

    private long advancedMillis;
    private boolean hasBooted;

    OcppFirmware(SimulatedDevice device, FleetBlueprint blueprint, int deviceNumber) {
        this.device = device;
        Population population = blueprint.options().population();
        loop = device.context.loop();
        credentials = blueprint.credentials().getCredentials(deviceNumber);
        sockets = requireNonNull(blueprint.mqttConnector());
        String connectorName = population.getConnectorName(deviceNumber);
        String region = blueprint.credentials().resolveCell(deviceNumber, population);
        processes = blueprint.options().connectors().stream()
                .filter(connector -> connector.name().equals(connectorName))
                .flatMap(connector -> connector.listProcesses(region).stream())
                .toList();
        if (processes.isEmpty()) {
            throw new InvalidInputException("The fleet's chargers need a process of connector=%s in region=%s"
                    .formatted(connectorName, region));
        }
        random = new RandomStream(population.getDefinition().seed(), deviceNumber, "ocpp");
        version = random.nextDouble() < VERSION_201_FRACTION ? OcppVersion.V2_0_1 : OcppVersion.V1_6;
        processIndex = random.nextInt(processes.size());
        Set<ChargerQuirk> quirks = EnumSet.noneOf(ChargerQuirk.class);
        population.getDefinition().fleet().chargerQuirks().forEach((quirk, fraction) -> {
            if (random.nextDouble() < fraction) {
                quirks.add(quirk);
            }
        });
        hasExactRegisters = Collections.disjoint(quirks, REGISTER_QUIRKS);
        charger = new SimulatedCharger(version, quirks, this);
        if (quirks.contains(ChargerQuirk.IGNORES_CURRENT_TIME)) {
            charger.stepClock(device.clock.toDeviceMillis(1000 * blueprint.originMillis()));
        }
        registers = new ChargerRegisters(device, population.getDefinition().telemetry());
    }

    @Override
    public void bootFirmware() {
        if (!hasBooted) {
            hasBooted = true;
            charger.resumeSampling(registers.listElapsedRegisters(), registers.getIntervalMillis());
        }
        reconnectMillis = 0;
    }

    @Override
    public void cutPower() {
        closeConnection();
        charger.rebootCharger();
    }

    @Override
    public void advanceTime() {
        advancedMillis = loop.getNowMillis();
        charger.advanceTime(advancedMillis);
        if (connection != null && connection.isOpen && !charger.isConnected()) {
            closeConnection();
        }
        if (!charger.isConnected() && advancedMillis >= reconnectMillis) {
            closeConnection();
            if (device.isLinkUp()) {
                processIndex = (processIndex + 1) % processes.size();
                connection = new Connection(processes.get(processIndex));
                reconnectMillis = advancedMillis + CONNECT_TIMEOUT_MILLIS;
            }
        }
        if (connection != null && connection.isReconciled && !charger.hasQueuedRegisters() && device.isLinkUp()) {
            device.onSyncCompleted(device.getDeviceMillis());
        }
    }

    @Override
    public long getNextDeadlineMillis() {
        return Math.min(
                charger.getNextDeadlineMillis(advancedMillis),
                charger.isConnected() ? Long.MAX_VALUE : reconnectMillis);
    }

    @Override
    public void notifyLinkDown() {
        closeConnection();
    }

    @Override
    public boolean usesReadingBuffer() {
        return false;
    }

    @Override
    public void notifyLinkUp() {
        reconnectMillis = 0;
    }

    @Override
    public long readEnergyWattHours(long timeMillis) {
        return registers.readRegister(timeMillis);
    }

    @Override
    public int readPowerWatts() {
        return device.readPowerWatts(device.getDeviceMillis());
    }

    @Override
    public void applyLimit(@Nullable StoredProfile profile) {
        if (profile == null || profile.commandId() == null) {
            device.endCurtailment(device.getDeviceMillis());
        } else if (!profile.commandId().isShortening()) {
            device.startCurtailment(device.getDeviceMillis(), createState(profile.commandId(), profile));
        }
    }

    @Override
    public void sendText(String text) {
        if (connection != null) {
            connection.sendText(text, commandToConfirm);
        }
        commandToConfirm = null;
    }

    @Override
    public void sendPing() {
        requireNonNull(connection).sendPing();
    }

    @Override
    public void onCommandAccepted(CommandId commandId, @Nullable StoredProfile profile) {
        device.onStateApplied(device.getDeviceMillis(), createState(commandId, profile));
        commandToConfirm = device.recorder.getCommandToConfirm();
        requireNonNull(connection).isReconciled = true;
    }

    @Override
    public void onRegistersAcknowledged(List<MeterRegister> acknowledged) {
        if (hasExactRegisters) {
            registers.logAcknowledgement(acknowledged);
        }
    }

    /** Returns the command for the history, whose expiry is the lease from which the connector derived the profile's end. */
    private static DesiredState createState(CommandId commandId, @Nullable StoredProfile profile) {
        long endMillis = profile == null ? 0 : profile.endMillis() + ChargerClock.TOLERANCE_MILLIS;
        Action action = profile == null || commandId.isShortening()
                ? new Action.Release(endMillis)
                : new Action.ChargingLimit(profile.limitWatts());
        return new DesiredState(
                commandId.sequenceNumber(),
                commandId.eventId(),
                /* eventRevision= */ 0,
                action,
                ComfortLimit.APPLIANCE_DEFAULT,
                /* notBeforeMillis= */ 0,
                commandId.isShortening() ? 0 : endMillis);
    }

    /** The listener's methods run on an I/O thread, and only hand over to the event loop. */
    private final class Connection implements ChargerSocketHandler.Listener {
        private final Channel channel;
        private final OrderedStream uplink = new OrderedStream(device);
        private final OrderedStream downlink = new OrderedStream(device);
        private boolean isOpen;
        private boolean isReconciled;

        Connection(ConnectorProcessConfig process) {
            channel = sockets.openChannel(
                    process.publicHost(),
                    process.basePort(),
                    drainTracker -> ChargerSocketHandler.createHandlers(
                            process.publicHost(),
                            process.basePort(),
                            credentials,
                            version,
                            drainTracker::getDrainedMicros,
                            this));
            var _ = channel.closeFuture().addListener(_ -> loop.submitAction(this::handleClose));
        }

        @Override
        public void onOpened() {
            loop.submitAction(() -> deliverToDevice(
                    LongStream.generate(device.link::drawStreamDelayMicros)
                            .limit(2 * HANDSHAKE_ROUND_TRIP_COUNT - 1)
                            .sum(),
                    () -> {
                        isOpen = true;
                        charger.openConnection(loop.getNowMillis());
                    }));
        }

        @Override
        public void onPong() {
            loop.submitAction(() -> deliverToDevice(0, () -> charger.receivePong(loop.getNowMillis())));
        }

        @Override
        public void onText(String text, long earliestArrivalMicros) {
            OcppMessage message = requireNonNull(OcppMessage.parseText(text), text);
            loop.submitAction(() -> {
                CommandId commandId = CommandId.parseMessageId(message.messageId());
                if (message instanceof OcppMessage.Call call && commandId != null) {
                    device.recorder.logTransmitted(
                            createState(commandId, ChargerProfiles.parseProfile(call)),
                            /* requestSentMicros= */ 0,
                            loop.getNowMicros() - earliestArrivalMicros);
                }
                deliverToDevice(0, () -> charger.receiveMessage(message, loop.getNowMillis()));
            });
        }

        void sendText(String text, @Nullable LoggedCommand confirmed) {
            uplink.sendMessage(0, () -> {
                if (confirmed != null) {
                    device.recorder.logConfirmed(confirmed);
                }
                device.recorder.recordContact();
                var _ = channel.writeAndFlush(new TextWebSocketFrame(text));
            });
        }

        void sendPing() {
            uplink.sendMessage(0, () -> {
                var _ = channel.writeAndFlush(new PingWebSocketFrame());
            });
        }

        /** A connector resets its connections, so what waits for the link is never retransmitted. */
        private void handleClose() {
            if (device.isLinkUp()) {
                deliverToDevice(0, OcppFirmware.this::closeConnection);
            } else {
                downlink.closeStream();
            }
        }

        private void deliverToDevice(long extraDelayMicros, Runnable chargerCall) {
            downlink.sendMessage(extraDelayMicros, () -> {
                chargerCall.run();
                device.wakeUp();
            });
        }
    }

    private void closeConnection() {
        charger.closeConnection();
        reconnectMillis = loop.getNowMillis() + 1 + (long) (random.nextDouble() * MAX_RECONNECT_DELAY_MILLIS);
        if (connection != null) {
            connection.uplink.closeStream();
            connection.downlink.closeStream();
            MqttConnector.closeChannel(connection.channel);
            connection = null;
        }
    }
}
