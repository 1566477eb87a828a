package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.DeviceAgent;
import io.gridshed.agent.platform.DurableState;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.deterministic.model.Curtailment;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import io.gridshed.simulator.fleet.runtime.DeviceClock;
import io.gridshed.simulator.history.DeviceLogKind;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One device that runs the production agent, with its clock, its power and its link. */
final class SimulatedHome extends HomeHardware {
    private static final double MAX_DRIFT = 500e-6;
    private static final long MAX_CLOCK_ERROR_MICROS = 600 * EventQueue.SECOND;

    final InetSocketAddress address;

    private final SimulatedCluster cluster;
    private final HomeNetwork network;
    private final AgentRuntime runtime;

    private final DeviceClock clock;
    private HomeNetwork.Impairment impairment = HomeNetwork.Impairment.NONE;
    private @Nullable DeviceAgent agent;
    private DeviceCredentials credentials;
    private @Nullable RelayedMqttClient relay;
    private boolean isAwaitingInstaller;

    /** The region that sent the applied state. */
    private String commandingRegion = "";

    /** By node process: an index of its control log that follows the acknowledged revocation of the installed key. */
    private final Map<CellProgram, Long> revocationIndexes = new HashMap<>();

    /** Whether the next datagram is an upload or a sync with readings. */
    private boolean isSendingReadings;

    private long commandedMillis;
    private long wakeUpMicros = Long.MAX_VALUE;
    private boolean isRecordedAsOnline = true;
    private Runnable curtailmentListener = () -> {};

    SimulatedHome(
            SimulationContext context,
            SimulatedCluster cluster,
            HomeNetwork network,
            AgentRuntime runtime,
            DeviceCredentials credentials,
            DeviceClock clock) {
        super(context, credentials.deviceId(), clock.toDeviceMillis(context.getNowMicros()));
        this.cluster = cluster;
        this.network = network;
        this.runtime = runtime;
        this.credentials = credentials;
        this.clock = clock;
        address = network.addHome(this);
    }

    boolean carriesReadings() {
        return runtime.getSettings().carriesReadings();
    }

    /** Returns a clock that drifts, and that resembles a badly set wall clock. */
    static DeviceClock drawClock(SeededRandom random) {
        double millisPerMicro = (1 + random.nextDouble(-MAX_DRIFT, MAX_DRIFT)) / 1000;
        long startMicros = EventQueue.START_MICROS + random.nextLong(-MAX_CLOCK_ERROR_MICROS, MAX_CLOCK_ERROR_MICROS);
        return new DeviceClock(
                EventQueue.START_MICROS - (long) (startMicros / 1000.0 / millisPerMicro), millisPerMicro);
    }

    boolean hasPower() {
        return agent != null;
    }

    boolean isConnected() {
        return agent != null && agent.isConnected();
    }

    HomeNetwork.Impairment getImpairment() {
        return impairment;
    }

    /** The agent is not told. The history shows an impaired link as down, so no checker expects progress on it. */
    void setImpairment(HomeNetwork.Impairment newImpairment) {
        impairment = newImpairment;
        recordLinkState();
    }

    /** Runs {@code listener} once, when a node has written the next curtailment and before the link delays it. */
    void awaitCurtailment(Runnable listener) {
        curtailmentListener = listener;
    }

    /** Returns the site of the bootstrap nodes, if another region has sent the running curtailment. */
    Optional<String> findFormerRegion() {
        String site = cluster.getCellProgram(
                        credentials.bootstrapNodes().getNodes().getFirst())
                .getProcess()
                .getHost()
                .getSite();
        return Optional.of(site).filter(_ -> isCurtailed() && !site.equals(commandingRegion));
    }

    /** Makes the home use MQTT through a connector. Call it before the first boot. */
    void enableRelay(SimulatedConnectors connectors) {
        relay = new RelayedMqttClient(this, cluster, connectors);
    }

    boolean usesRelay() {
        return relay != null;
    }

    void bootDevice() {
        agent = new DeviceAgent(runtime, credentials, address.getPort(), this, getDeviceMillis());
        if (relay != null) {
            relay.attachAgent(agent);
        }
        recordLinkState();
        scheduleWakeUp();
    }

    void cutPower() {
        context.observer().countCaseIf(isCurtailed(), Coverage.CURTAILED_DEVICE_REBOOTED);
        agent = null;
        if (relay != null) {
            relay.closeConnection();
        }
        endCurtailment(getDeviceMillis());
        recordRow(DeviceLogKind.REBOOTED, null, 0);
        recordLinkState();
    }

    /** The history shows the link as down until {@link #installCredentials}, since the device may be locked out. */
    void awaitInstaller() {
        isAwaitingInstaller = true;
        recordLinkState();
    }

    void recordKeyRevocation() {
        for (String region : cluster.listCells()) {
            long index = cluster.getCellState(region).getAppliedIndex();
            cluster.getCellPrograms(region).forEach(program -> revocationIndexes.put(program, index));
        }
    }

    /** @param isNewUnit whether the opt-out state and its counter start again */
    void installCredentials(DeviceCredentials newCredentials, boolean isNewUnit) {
        boolean hadPower = hasPower();
        if (hadPower) {
            cutPower();
        }
        credentials = newCredentials;
        revocationIndexes.clear();
        isAwaitingInstaller = false;
        if (isNewUnit) {
            storeState(
                    new DurableState(loadState().sequenceNumber(), loadState().hasEnded(), false, 0));
            recordRow(DeviceLogKind.OPTED_IN, null, 0);
        }
        if (hadPower) {
            bootDevice();
        }
    }

    /** Gives a device that no cell has had yet the credentials of its first cell. */
    void enrollInCell(String cell) {
        credentials = createCredentials(cluster, deviceId, cell);
        if (hasPower()) {
            cutPower();
            bootDevice();
        }
    }

    static DeviceCredentials createCredentials(SimulatedCluster cluster, String deviceId, String cell) {
        return new DeviceCredentials(
                deviceId,
                SimulatedConfiguration.deriveDeviceKey(deviceId, cell),
                requireNonNull(cluster.getNodeLists().get(cell)));
    }

    /** Opts out, or in again. */
    void toggleOptOut() {
        if (agent != null) {
            boolean isOptedOut = !loadState().isOptedOut();
            context.observer().countCaseIf(isCurtailed(), Coverage.CURTAILED_DEVICE_OPTED_OUT);
            agent.setOptedOut(isOptedOut, getDeviceMillis());
            recordRow(isOptedOut ? DeviceLogKind.OPTED_OUT : DeviceLogKind.OPTED_IN, null, 0);
            scheduleWakeUp();
        }
    }

    /** Records the command in a datagram that a node has just written, before loss and delay. */
    void recordTransmission(Host sender, byte[] datagram) {
        FromNode message = agent == null ? null : agent.decodeDatagram(datagram.clone(), 0, datagram.length);
        ReleaseToken token = message == null ? null : message.releaseToken();
        if (token != null && !token.equals(ReleaseToken.NO_RELEASE)) {
            context.observer().writeTrace(() -> sender.getId() + " sends to " + deviceId + ": " + token);
            recordToken(DeviceLogKind.TRANSMITTED, token);
        }
        Command command = findCommand(message);
        if (agent != null && command != null) {
            long sentMillis = message instanceof FromNode.SyncResponse response
                    ? agent.findRequestSentMillis(response)
                    : DeviceAgent.NOT_OUTSTANDING;
            recordCommand(sender.getId(), sender.getSite(), command, sentMillis);
        }
    }

    /** @param sentMillis when the device sent the request that {@code command} answers, if it answers one */
    void recordCommand(String senderId, String region, Command command, long sentMillis) {
        if (command.state().isCurtailment()) {
            context.model()
                    .addTransmission(new Curtailment(
                            context.getNowMicros(), deviceId, command.state().eventId(), region));
            Runnable listener = curtailmentListener;
            curtailmentListener = () -> {};
            listener.run();
        }
        context.observer().writeTrace(() -> senderId + " sends to " + deviceId + ": " + command);
        recordRow(
                DeviceLogKind.TRANSMITTED,
                command.state(),
                sentMillis == DeviceAgent.NOT_OUTSTANDING ? 0 : clock.toReferenceMicros(sentMillis));
    }

    void receiveDatagram(Host sender, byte[] datagram) {
        FromNode message = agent == null ? null : agent.decodeDatagram(datagram.clone(), 0, datagram.length);
        if (agent != null && message != null) {
            countArrival(message);
            Redirect redirect = message instanceof FromNode.SyncResponse response
                            && response.reply() instanceof SyncReply.Redirect reply
                    ? new Redirect(
                            agent.findRequestSentMillis(response),
                            cluster.getCellProgram(reply.nodeList().getNodes().getFirst())
                                    .process
                                    .getHost()
                                    .getSite())
                    : null;
            context.observer()
                    .countCaseIf(
                            redirect != null && !redirect.destination().equals(sender.getSite()),
                            Coverage.DEVICE_REDIRECTED);
            DeviceAgent receiver = agent;
            receiveMessage(sender.getSite(), redirect, () -> receiver.receiveMessage(message, getDeviceMillis()));
        }
    }

    /** @param requestSentMillis when the device sent the request that the redirect answers */
    record Redirect(long requestSentMillis, String destination) {}

    /** @param delivery passes the agent a message from {@code region} */
    void receiveMessage(String region, @Nullable Redirect redirect, Runnable delivery) {
        DesiredState previousState = getAppliedState();
        delivery.run();
        reportHeldCurtailment(region, previousState, redirect);
        if (!isRecordedAsOnline && !getAppliedState().equals(previousState)) {
            // The checkers take an applied command as proof of a working link.
            recordRow(DeviceLogKind.LINK_DOWN, null, 0);
        }
        scheduleWakeUp();
    }

    @Override
    public boolean hasProbeSocket() {
        return true;
    }

    @Override
    public ReadingChunk peekReadings(int maxReadingCount) {
        isSendingReadings = true;
        return super.peekReadings(maxReadingCount);
    }

    @Override
    public void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram) {
        context.observer().writeTrace(() -> deviceId + " sends " + kind + " to " + node.host());
        CellProgram program = cluster.getCellProgram(node);
        if (isSendingReadings
                && impairment.lossProbability() < 1
                && program.getState().getAppliedIndex() < revocationIndexes.getOrDefault(program, Long.MAX_VALUE)) {
            setUnauthorizedFromMillis(getRecordedUntilMillis());
        }
        isSendingReadings = false;
        network.sendToNode(this, node.host(), () -> cluster.getCellProgram(node), kind, datagram.toByteArray());
    }

    private void reportHeldCurtailment(String region, DesiredState previousState, @Nullable Redirect redirect) {
        DesiredState state = getAppliedState();
        if (!state.isCurtailment()) {
            return;
        }
        if (!state.equals(previousState)) {
            commandingRegion = region;
            commandedMillis = getDeviceMillis();
            context.model().addApplication(new Curtailment(context.getNowMicros(), deviceId, state.eventId(), region));
        } else if (redirect != null
                && redirect.requestSentMillis() != DeviceAgent.NOT_OUTSTANDING
                && redirect.requestSentMillis() > commandedMillis
                && region.equals(commandingRegion)
                && isCurtailed()) {
            var curtailment = new Curtailment(
                    clock.toReferenceMicros(redirect.requestSentMillis()), deviceId, state.eventId(), region);
            if (redirect.destination().equals(region)) {
                // A redirect within the cell leaves the curtailment in force, as a reply with it would.
                context.model().addTransmission(curtailment);
            } else {
                context.model().addRedirect(curtailment);
            }
        }
    }

    private void countArrival(FromNode message) {
        RunObserver observer = context.observer();
        Command command = findCommand(message);
        if (command != null) {
            DesiredState state = command.state();
            observer.countCaseIf(
                    getAppliedState().sequenceNumber().isNewerThan(state.sequenceNumber()),
                    Coverage.OUTDATED_COMMAND_ARRIVED);
            observer.countCaseIf(
                    state.isCurtailment() && context.getNowMicros() > command.deliverByMillis() * 1000,
                    Coverage.CURTAILMENT_ARRIVED_AFTER_DELIVER_BY);
        }
    }

    private static @Nullable Command findCommand(@Nullable FromNode message) {
        return switch (message) {
            case FromNode.Push push -> push.command();
            case FromNode.SyncResponse response
            when response.reply() instanceof SyncReply.Current current -> current.command();
            case null, default -> null;
        };
    }

    void scheduleWakeUp() {
        long deadlineMillis = agent == null ? Long.MAX_VALUE : agent.getNextDeadlineMillis();
        if (deadlineMillis == Long.MAX_VALUE) {
            return;
        }
        long dueMicros = Math.max(
                context.getNowMicros() + 1, clock.toReferenceMicros(Math.max(deadlineMillis, getDeviceMillis())));
        if (dueMicros < wakeUpMicros) {
            wakeUpMicros = dueMicros;
            context.queue().scheduleTask(dueMicros - context.getNowMicros(), this::wakeUp);
        }
    }

    private void wakeUp() {
        if (context.getNowMicros() != wakeUpMicros) {
            return;
        }
        wakeUpMicros = Long.MAX_VALUE;
        if (agent != null) {
            boolean wasCurtailed = isCurtailed();
            agent.advanceTime(getDeviceMillis());
            context.observer().countCaseIf(wasCurtailed && !isCurtailed(), Coverage.CURTAILMENT_ENDED_BY_DEVICE_CLOCK);
            scheduleWakeUp();
        }
    }

    private void recordLinkState() {
        boolean isOnline = agent != null && !isAwaitingInstaller && impairment.equals(HomeNetwork.Impairment.NONE);
        if (isOnline != isRecordedAsOnline) {
            isRecordedAsOnline = isOnline;
            recordRow(isOnline ? DeviceLogKind.LINK_UP : DeviceLogKind.LINK_DOWN, null, 0);
        }
    }

    long getDeviceMillis() {
        return clock.toDeviceMillis(context.getNowMicros());
    }
}
