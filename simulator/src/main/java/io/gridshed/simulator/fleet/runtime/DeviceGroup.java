package io.gridshed.simulator.fleet.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.time.TimerWheel;
import io.gridshed.simulator.fleet.EventTruth;
import io.gridshed.simulator.fleet.FleetProgress;
import io.gridshed.simulator.fleet.PremisesTruth;
import io.gridshed.simulator.fleet.link.DatagramCounts;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.link.HomeOutages;
import io.gridshed.simulator.fleet.link.LinkTraffic;
import io.gridshed.simulator.fleet.link.RouterMappings;
import io.gridshed.simulator.fleet.link.SharedSockets;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.readings.ReadingContext;
import io.gridshed.simulator.fleet.settings.ClockSettings;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.PremisesMeterSettings;
import io.gridshed.simulator.fleet.settings.Transport;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.fleet.timer.EventLoop;
import io.gridshed.simulator.fleet.truth.HomeEnergy;
import io.gridshed.simulator.fleet.truth.ShedLedgers;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.StartupRecord;
import io.gridshed.simulator.random.WeightedChoice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The devices of one event loop. Call it on that loop, or while the loop is not running. */
public final class DeviceGroup implements EventLoop.Worker, Closeable {
    private static final int DEVICES_PER_SOCKET = 16_384;
    private static final int MIN_SOCKET_COUNT = 4;

    /**
     * The source ports from which a server port hears from the fleet at first. It needs many to spread its load over its
     * threads, while the fewer a loop uses, the more datagrams share a packet.
     */
    private static final int SOURCE_PORTS_PER_ENDPOINT = 32;

    private static final double OVERRIDE_APPLIANCE_HOURS = 8;

    /** The devices that may be connecting at once. More would queue at busy nodes until their requests time out. */
    private static final int BOOT_WINDOW_SIZE = 1500;

    private static final int MAX_BOOTS_PER_TICK = 16;
    private static final int MAX_BOOT_LAG_MILLIS = 20;

    private final FleetBlueprint blueprint;
    private final FleetDefinition definition;
    private final EventLoop loop = new EventLoop(this);
    private final int[] deviceNumbers;
    private final SimulatedDevice[] devices;
    /** The first slot of each home, followed by the device count. */
    private final IntArrayList homeStartSlots = new IntArrayList();

    private final SharedSockets sockets;
    private final GroupContext context;
    private final DevicePrefetcher prefetcher;
    private final InputBatch input;
    private final IntArrayList dueSlots = new IntArrayList();
    private final IntConsumer dueSlotCollector = dueSlots::add;
    private final Map<Integer, HomeEnergy> energyByHome = new HashMap<>();
    private @Nullable HomeOutages outages;
    private int bootedCount;
    private int tcpDeviceCount;
    private FleetProgress startProgress = new FleetProgress(0, 0, 0);

    /** @param deviceNumbers at least one device, ascending, with all running devices of each home */
    public DeviceGroup(FleetBlueprint blueprint, int groupNumber, int groupCount, int[] deviceNumbers)
            throws IOException {
        this.blueprint = blueprint;
        this.deviceNumbers = deviceNumbers;
        definition = blueprint.options().population().getDefinition();
        var log = new GroupLog(blueprint.options(), groupNumber);
        sockets = new SharedSockets(
                Math.clamp(
                        deviceNumbers.length / DEVICES_PER_SOCKET, MIN_SOCKET_COUNT, RouterMappings.MAX_SOCKET_COUNT),
                blueprint.credentials().listHosts());
        devices = new SimulatedDevice[deviceNumbers.length];
        var mappings = new RouterMappings(
                deviceNumbers.length, sockets.getSocketCount(), Math.ceilDiv(SOURCE_PORTS_PER_ENDPOINT, groupCount));
        context = new GroupContext(
                loop,
                new TimerWheel(1, TimerWheel.MAX_BUCKET_COUNT, loop.getNextTick() - 1),
                new GroupAgents(blueprint, deviceNumbers.length),
                new AccessNetwork(loop, sockets, mappings, devices),
                log,
                new ReadingContext(
                        blueprint.originMillis(),
                        definition.telemetry().intervalSeconds(),
                        blueprint.options().keepsAcknowledgedReadings()),
                new ShedLedgers(),
                new GroupContext.ReadinessCounts(),
                (long) (OVERRIDE_APPLIANCE_HOURS
                        * 3600e6
                        / definition.behavior().timeFactor()));
        prefetcher = new DevicePrefetcher(devices, mappings, context.wakeups(), context.agents().table);
        input = new InputBatch(context, devices, prefetcher);
        createDevices();
    }

    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public boolean pollInput() {
        boolean hasMore = sockets.pollDatagrams(input);
        input.dispatchDatagrams();
        return hasMore;
    }

    @Override
    public int collectMessages() {
        return context.network().collectDatagrams();
    }

    @Override
    public void flushOutput() {
        sockets.flushDatagrams();
    }

    @Override
    public int collectTimers() {
        if (bootedCount < devices.length) {
            bootDevices();
        }
        if (outages != null) {
            outages.runNextTick();
        }
        return context.wakeups().runNextTick(dueSlotCollector);
    }

    @Override
    public void runBatch() {
        context.network().deliverDatagrams(prefetcher);
        for (int start = 0; start < dueSlots.size(); start += DevicePrefetcher.BATCH_SIZE) {
            int end = Math.min(dueSlots.size(), start + DevicePrefetcher.BATCH_SIZE);
            prefetcher.prefetchDevices(dueSlots.elements(), start, end);
            for (int index = start; index < end; index++) {
                loop.updateTime();
                devices[dueSlots.getInt(index)].wakeUp();
            }
        }
        dueSlots.clear();
    }

    public FleetProgress getProgress() {
        return new FleetProgress(
                devices.length, context.readiness().connectedCount, context.readiness().historyUploadedCount);
    }

    public DatagramCounts getDatagramCounts() {
        return sockets.getCounts();
    }

    public LinkTraffic getLinkTraffic() {
        return new LinkTraffic(
                devices.length - tcpDeviceCount,
                context.network().getDatagramCount(),
                context.network().getDatagramBytes());
    }

    public StartupRecord getStartup() {
        GroupContext.ReadinessCounts readiness = context.readiness();
        return new StartupRecord(
                devices.length - startProgress.connectedCount(),
                devices.length - startProgress.historyUploadedCount(),
                devices.length - readiness.connectedCount,
                devices.length - readiness.historyUploadedCount,
                readiness.slowestConnectMicros / 1e6,
                readiness.slowestHistoryMicros / 1e6);
    }

    public EventTruth getEventTruth(String eventId) {
        return context.ledgers().getEventTruth(eventId);
    }

    public PremisesTruth getPremisesTruth(long endMillis) {
        Map<Integer, HomeEnergy> copies = new HashMap<>(Maps.transformValues(energyByHome, HomeEnergy::copyEnergy));
        for (int slot = 0; slot < devices.length; slot++) {
            int home = blueprint.options().population().getHome(deviceNumbers[slot]);
            devices[slot].meter.addRemainingEnergy(requireNonNull(copies.get(home)), endMillis);
        }
        return new PremisesTruth(
                blueprint.originMillis(),
                new HashMap<>(Maps.transformValues(copies, energy -> energy.listWattHours(endMillis))));
    }

    public int countComfortViolations() {
        return (int) Arrays.stream(devices)
                .filter(device -> device.meter.getAppliance().hasViolatedComfort())
                .count();
    }

    public int countComfortCrossings() {
        return (int) Arrays.stream(devices)
                .filter(device -> device.meter.getAppliance().hasCrossedLimitWhileRecovering())
                .count();
    }

    public void startTimeline() {
        startProgress = getProgress();
        NetworkSettings.Outages settings = definition.network().deviceOutages();
        if (settings != null) {
            int[] homes = new int[homeStartSlots.size() - 1];
            Arrays.setAll(
                    homes,
                    home -> blueprint.options().population().getHome(deviceNumbers[homeStartSlots.getInt(home)]));
            outages = new HomeOutages(definition.seed(), settings, homes, loop.getNextTick(), this::setOutage);
        }
    }

    /** Returns the numbers of the devices that {@code eventId} curtails. */
    public BitSet findCurtailedDevices(String eventId) {
        var curtailed = new BitSet();
        for (SimulatedDevice device : devices) {
            if (device.meter.isCurtailedBy(eventId)) {
                curtailed.set(deviceNumbers[device.slot]);
            }
        }
        return curtailed;
    }

    /** Starts {@code step} on this group's share of {@code selection}. */
    public void startStep(DeviceStep step, StepInstance instance, BitSet selection) {
        var slots = new BitSet(devices.length);
        for (int slot = 0; slot < devices.length; slot++) {
            slots.set(slot, selection.get(deviceNumbers[slot]));
        }
        new GroupSteps(context, devices, deviceNumbers, instance).startStep(step, slots);
    }

    public void recordOperatorChange(long sentMicros) {
        context.log().operatorChangeMicros = Math.max(context.log().operatorChangeMicros, sentMicros);
    }

    public void setStateListener(BiConsumer<String, DesiredState> listener) {
        context.log().stateListener = listener;
    }

    public void logAcknowledgedReadings() {
        for (SimulatedDevice device : devices) {
            device.readings.logAcknowledgedReadings();
        }
    }

    /** Completes the history. The loop must have stopped. */
    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            closer.register(sockets);
            closer.register(context.log());
            for (SimulatedDevice device : devices) {
                device.finishHistory();
            }
            context.ledgers()
                    .toRecords()
                    .forEach(record -> blueprint.options().history().appendRecord(HistoryFile.TRUTH, record));
        }
    }

    private void createDevices() {
        Population population = blueprint.options().population();
        long seed = definition.seed();
        var offsetClasses =
                new WeightedChoice<>(definition.clocks().deviceOffsets(), ClockSettings.OffsetClass::fraction);
        int historyCount =
                context.readings().countIntervals(definition.telemetry().historyHours());
        for (int slot = 0; slot < devices.length; slot++) {
            int device = deviceNumbers[slot];
            int home = population.getHome(device);
            HomeLink link;
            if (slot > 0 && home == population.getHome(deviceNumbers[slot - 1])) {
                link = devices[slot - 1].link;
            } else {
                homeStartSlots.add(slot);
                link = new HomeLink(seed, home, definition.network(), population.getLinkClass(device));
            }
            devices[slot] = new SimulatedDevice(
                    context,
                    slot,
                    device,
                    population.hasReleasedFirmware(device),
                    blueprint.credentials().resolveCell(device, population),
                    blueprint
                            .appliances()
                            .createAppliance(device, population.getType(device), population.getRegion(device)),
                    DeviceClock.drawClock(seed, device, definition.clocks(), offsetClasses, blueprint.originMillis()),
                    link);
            PremisesMeterSettings premises = definition.fleet().premisesMeters();
            if (premises != null) {
                devices[slot].meter.setHomeEnergy(energyByHome.computeIfAbsent(
                        home, _ -> new HomeEnergy(blueprint.originMillis(), premises.intervalSeconds())));
            }
            if (population.getTransport(device) == Transport.OCPP) {
                devices[slot].installFirmware(new OcppFirmware(devices[slot], blueprint, device));
                tcpDeviceCount++;
            }
            if (population.getTransport(device) == Transport.VENDOR_CLOUD) {
                CloudFirmware.installFirmware(devices[slot], device, blueprint);
                tcpDeviceCount++;
            }
            devices[slot].addHistory(historyCount);
            if (blueprint.mqttConnector() != null && population.usesMqtt(device)) {
                devices[slot].enableMqtt(blueprint.mqttConnector());
                tcpDeviceCount++;
            }
        }
        homeStartSlots.add(devices.length);
    }

    /**
     * Boots as fast as the servers complete handshakes, within a window. A slow trickle continues regardless, so that
     * the devices of an unreachable region do not hold up all others.
     */
    private void bootDevices() {
        if (loop.isLagging(MAX_BOOT_LAG_MILLIS)) {
            return;
        }
        int freeCount = BOOT_WINDOW_SIZE - (bootedCount - context.readiness().connectedCount);
        int minimumCount = loop.getNextTick() % 8 == 0 ? 1 : 0;
        int endSlot = Math.min(devices.length, bootedCount + Math.clamp(freeCount, minimumCount, MAX_BOOTS_PER_TICK));
        while (bootedCount < endSlot) {
            devices[bootedCount++].startDevice();
        }
    }

    private void setOutage(int homeSlot, boolean isDown) {
        for (int slot = homeStartSlots.getInt(homeSlot); slot < homeStartSlots.getInt(homeSlot + 1); slot++) {
            devices[slot].setOutage(isDown);
        }
    }
}
