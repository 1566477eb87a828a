package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A charger that applies every command on its present connection, however old, and the least adapter that serves it. Only
 * the link keeps its commands in order.
 */
final class SimulatedEquipment {
    private static final long POLL_INTERVAL_MICROS = 5 * EventQueue.SECOND;

    /** Two ping intervals of an OCPP charger. */
    private static final long SILENCE_TIMEOUT_MICROS = 30 * EventQueue.SECOND;

    /** As real adapters do, for the error of region time and of the equipment's clock. */
    private static final long END_MARGIN_MILLIS = 1000;

    final String deviceId;

    private final SimulationContext context;
    private final SimulatedConnectors connectors;
    private final String region;
    private final ByteWriter commandBuffer = new ByteWriter(PayloadWriter.MAX_DESIRED_STATE_LENGTH);

    private @Nullable Connection connection;
    private Directive held = Directive.createRelease(SequenceNumber.ZERO, "");
    private @Nullable Directive running;
    private int attemptCount;

    SimulatedEquipment(SimulationContext context, SimulatedConnectors connectors, String deviceId, String region) {
        this.context = context;
        this.connectors = connectors;
        this.deviceId = deviceId;
        this.region = region;
    }

    SequenceNumber getSequenceNumber() {
        return held.sequenceNumber();
    }

    /** Opens a connection unless one works, and reports the power. It repeats itself. */
    void pollConnection() {
        Connection present = connection;
        if (present == null
                || present.process.isKilled()
                || context.getNowMicros() - present.heardMicros >= SILENCE_TIMEOUT_MICROS) {
            reconnectEquipment();
        } else {
            boolean isCurtailing = running != null;
            present.sendToAdapter(
                    device -> device.reportPower(isCurtailing ? 0 : HomeHardware.RATED_WATTS, isCurtailing));
        }
        context.queue().scheduleTask(POLL_INTERVAL_MICROS, this::pollConnection);
    }

    /** Abandons the connection without telling its process, and dials the next one. */
    void reconnectEquipment() {
        context.observer().countCaseIf(running != null, Coverage.CURTAILED_EQUIPMENT_CHANGED_PROCESS);
        connection = new Connection(connectors.getProcess(ConnectorConfig.OCPP_KIND, region, attemptCount++));
    }

    private void applyDirective(Directive directive, boolean isRelease) {
        held = directive;
        recordRow(DeviceLogKind.APPLIED, directive, isRelease);
        updateAppliance();
        LongStream.of(directive.startMillis(), directive.endMillis() - END_MARGIN_MILLIS)
                .map(timeMillis -> 1000 * timeMillis - context.getNowMicros())
                .filter(delayMicros -> delayMicros > 0)
                .forEach(delayMicros -> context.queue().scheduleTask(delayMicros, this::updateAppliance));
    }

    private void updateAppliance() {
        long nowMillis = context.getNowMicros() / 1000;
        boolean isDue = held.isCurtailment()
                && nowMillis >= held.startMillis()
                && nowMillis < held.endMillis() - END_MARGIN_MILLIS;
        if (running != null && !(isDue && running.eventId().equals(held.eventId()))) {
            recordRow(DeviceLogKind.CURTAILMENT_ENDED, running, /* isRelease= */ false);
            running = null;
        }
        if (isDue && running == null && !held.isShortening()) {
            running = held;
            recordRow(DeviceLogKind.CURTAILMENT_STARTED, held, /* isRelease= */ false);
        }
    }

    private void recordRow(DeviceLogKind kind, Directive directive, boolean isRelease) {
        var state = new DesiredState(
                directive.sequenceNumber(),
                directive.eventId(),
                /* eventRevision= */ 0,
                isRelease ? Action.RELEASE : requireNonNull(directive.curtailment()),
                directive.comfortLimit(),
                directive.startMillis(),
                isRelease ? 0 : directive.endMillis());
        context.history()
                .appendRow(
                        HistoryTables.DEVICE_LOG,
                        new DeviceLogRow(
                                context.getNowMicros(),
                                deviceId,
                                kind,
                                LoggedCommand.fromState(state, commandBuffer),
                                0));
    }

    private final class Connection implements DeviceListener {
        private final SimulatedConnector connector;
        private final SimulatedProcess process;
        private final OrderedPath uplink = new OrderedPath(context);
        private final OrderedPath downlink = new OrderedPath(context);
        private @Nullable AttachedDevice attached;
        private long heardMicros = context.getNowMicros();

        Connection(SimulatedConnector connector) {
            this.connector = connector;
            process = connector.getProcess();
            CellLink link = connector.getLink();
            String password = HexFormat.of().formatHex(SimulatedConfiguration.deriveDeviceKey(deviceId, region));
            var _ = link.authenticateDevice(deviceId, password)
                    .exceptionally(_ -> Optional.empty())
                    .thenAccept(profile -> profile.filter(_ -> equals(connection))
                            .ifPresentOrElse(
                                    valid -> attached = link.attachDevice(valid, this), this::closeConnection));
        }

        @Override
        public void handleDirectiveChange(AttachedDevice device) {
            device.findDirective().filter(_ -> equals(connection)).ifPresent(directive -> {
                boolean isRelease =
                        !directive.isCurtailment() || connector.isRelease(deviceId, directive.sequenceNumber());
                recordRow(DeviceLogKind.TRANSMITTED, directive, isRelease);
                downlink.sendMessage(() -> {
                    if (equals(connection)) {
                        applyDirective(directive, isRelease);
                        sendToAdapter(_ -> device.confirmDirective(directive));
                    }
                });
            });
        }

        @Override
        public void handleRemoval(AttachedDevice device) {
            closeConnection();
        }

        @Override
        public void handleHandover(AttachedDevice device) {
            context.observer().countCaseIf(equals(connection), Coverage.EQUIPMENT_HANDED_OVER);
            device.detachDevice();
            closeConnection();
        }

        void sendToAdapter(Consumer<AttachedDevice> delivery) {
            uplink.sendMessage(() -> process.scheduleTask(0, () -> {
                heardMicros = context.getNowMicros();
                Optional.ofNullable(attached).ifPresent(delivery);
            }));
        }

        void closeConnection() {
            if (equals(connection)) {
                connection = null;
            }
        }
    }
}
