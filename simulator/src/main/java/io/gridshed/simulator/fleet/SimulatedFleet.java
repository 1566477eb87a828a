package io.gridshed.simulator.fleet;

import com.google.common.io.Closer;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.server.node.Futures;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.fleet.cloud.VendorClouds;
import io.gridshed.simulator.fleet.link.DatagramCounts;
import io.gridshed.simulator.fleet.link.LinkTraffic;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.population.FleetCredentials;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.runtime.DeviceGroup;
import io.gridshed.simulator.fleet.runtime.FleetBlueprint;
import io.gridshed.simulator.fleet.runtime.StepInstance;
import io.gridshed.simulator.fleet.settings.Transport;
import io.gridshed.simulator.fleet.step.DeviceSelections;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.BlockFileWriter;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.FleetUsageRecord;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.PartitionWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.StartupRecord;
import io.gridshed.simulator.random.RandomStream;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One shard of a fleet, divided by home among event loops that share nothing. */
public final class SimulatedFleet implements Fleet {
    private static final int MIN_DEVICES_PER_THREAD = 25_000;

    private final FleetOptions options;
    private final List<DeviceGroup> groups;
    private final DeviceSelections selections;
    private final ApplianceModel appliances;
    private final VendorClouds clouds;
    private final @Nullable MqttConnector mqttConnector;
    private volatile SimulatorLoad startLoad = SimulatorLoad.measureNow(DatagramCounts.ZERO);
    private boolean isClosed;

    private SimulatedFleet(
            FleetOptions options,
            BitSet shardDevices,
            List<DeviceGroup> groups,
            ApplianceModel appliances,
            VendorClouds clouds,
            @Nullable MqttConnector mqttConnector) {
        this.appliances = appliances;
        this.clouds = clouds;
        this.mqttConnector = mqttConnector;
        this.options = options;
        this.groups = groups;
        selections = new DeviceSelections(options.population(), shardDevices, this::findCurtailedDevices);
    }

    /** Builds the devices, which then boot and connect in the background.  */
    public static Fleet startFleet(FleetOptions options) throws IOException {
        Population population = options.population();
        var shardDevices = new BitSet();
        IntStream.of(IntStream.range(0, population.getDeviceCount())
                        .parallel()
                        .filter(device -> options.shard().containsDevice(population, device))
                        .toArray())
                .forEach(shardDevices::set);
        var runningDevices = (BitSet) shardDevices.clone();
        shardDevices.stream().filter(population::isPermanentlyOffline).forEach(runningDevices::clear);
        var credentials = FleetCredentials.readFile(options.credentialsFile(), population, runningDevices::get);
        List<int[]> deviceLists = assignLoops(options, runningDevices.stream().toArray());
        MqttConnector mqttConnector = createMqttConnector(options, runningDevices);

        long intervalMillis = population.getDefinition().telemetry().intervalSeconds() * 1000L;
        long originMillis = ReferenceClock.getMicros() / 1000 / intervalMillis * intervalMillis;
        ApplianceModel appliances = population.createApplianceModel(originMillis);
        appliances.deferTimeline();
        var clouds = new VendorClouds(population.getDefinition());
        var blueprint = new FleetBlueprint(options, credentials, appliances, originMillis, clouds, mqttConnector);
        List<DeviceGroup> groups = IntStream.range(0, deviceLists.size())
                .parallel()
                .mapToObj(number -> createGroup(blueprint, number, deviceLists.size(), deviceLists.get(number)))
                .toList();
        for (int number = 0; number < groups.size(); number++) {
            groups.get(number).getLoop().startThread("fleet-" + number);
        }
        var fleet = new SimulatedFleet(options, shardDevices, groups, appliances, clouds, mqttConnector);
        try {
            recordOfflineDevices(options, shardDevices, deviceLists.size());
            clouds.startServers(options.connectors());
        } catch (IOException e) {
            fleet.close();
            throw e;
        }
        return fleet;
    }

    @Override
    public void startTimeline() {
        appliances.startTimeline(ReferenceClock.getMicros() / 1000);
        runOnGroups(DeviceGroup::startTimeline);
        queryGroups(group -> group.getLoop().takeLagMicros());
        startLoad = SimulatorLoad.measureNow(queryGroups(DeviceGroup::getDatagramCounts).stream()
                .reduce(DatagramCounts.ZERO, DatagramCounts::addCounts));
    }

    @Override
    public void runStep(DeviceStep step, int stepIndex, @Nullable String saveAs) {
        if (step instanceof DeviceStep.InterruptVendorCloud outage) {
            clouds.startOutage(
                    outage.name(), Duration.ofMillis((long) (1000 * outage.durationSeconds())), options.history());
        }
        var instance = new StepInstance(
                deriveStepSeed(stepIndex),
                Objects.requireNonNullElse(saveAs, "timeline[" + stepIndex + "]"),
                ReferenceClock.getMicros());
        BitSet selection = step instanceof DeviceStep.OnDevices onDevices
                ? selections.selectDevices(onDevices.devices(), instance.seed(), saveAs)
                : new BitSet();
        runOnGroups(group -> group.startStep(step, instance, selection));
    }

    @Override
    public List<String> selectDeviceIds(DeviceSelector selector, int stepIndex, @Nullable String saveAs) {
        return selections.selectDevices(selector, deriveStepSeed(stepIndex), saveAs).stream()
                .mapToObj(Population::formatDeviceId)
                .toList();
    }

    @Override
    public void recordMove(List<String> deviceIds, String destinationRegion) {
        selections.recordMove(deviceIds, destinationRegion);
    }

    @Override
    public void recordOperatorChange(long sentMicros) {
        runOnGroups(group -> group.recordOperatorChange(sentMicros));
    }

    @Override
    public void setStateListener(BiConsumer<String, DesiredState> listener) {
        runOnGroups(group -> group.setStateListener(listener));
    }

    @Override
    public void logAcknowledgedReadings() {
        runOnGroups(DeviceGroup::logAcknowledgedReadings);
    }

    @Override
    public List<PremisesTruth> listPremisesTruths(long endMillis) {
        return queryGroups(group -> group.getPremisesTruth(endMillis));
    }

    @Override
    public EventTruth getEventTruth(String eventId) {
        return queryGroups(group -> group.getEventTruth(eventId)).stream()
                .reduce(EventTruth.NONE, EventTruth::addTruth);
    }

    @Override
    public synchronized void close() throws IOException {
        if (isClosed) {
            return;
        }
        isClosed = true;
        clouds.close();
        var terminations = groups.stream().map(group -> group.getLoop().stopThread());
        try (Closer closer = Closer.create()) {
            groups.forEach(closer::register);
            closer.register(mqttConnector);
            Futures.awaitResult(CompletableFuture.allOf(terminations.toArray(CompletableFuture<?>[]::new)));
            options.history().appendRecord(HistoryFile.SIMULATOR, createSimulatorRecord());
            groups.stream()
                    .map(DeviceGroup::getStartup)
                    .reduce(StartupRecord::addShard)
                    .ifPresent(startup -> options.history().appendRecord(HistoryFile.STARTUP, startup));
        }
    }

    private SimulatorRecord createSimulatorRecord() {
        var endLoad = SimulatorLoad.measureNow(groups.stream()
                .map(DeviceGroup::getDatagramCounts)
                .reduce(DatagramCounts.ZERO, DatagramCounts::addCounts));
        DatagramCounts datagrams = endLoad.datagrams().subtractCounts(startLoad.datagrams());
        var lagMicros = new Histogram(2);
        groups.forEach(group -> lagMicros.add(group.getLoop().takeLagMicros()));
        return new SimulatorRecord(
                endLoad.timeMicros(),
                groups.stream()
                        .mapToInt(group -> group.getProgress().runningCount())
                        .sum(),
                groups.size(),
                (endLoad.timeMicros() - startLoad.timeMicros()) / 1e6,
                endLoad.cpuTime().minus(startLoad.cpuTime()).toMillis() / 1e3,
                lagMicros.getValueAtPercentile(50) / 1e3,
                lagMicros.getValueAtPercentile(99) / 1e3,
                lagMicros.getMaxValue() / 1e3,
                datagrams.sentCount(),
                datagrams.receivedCount(),
                datagrams.dropCount(),
                groups.stream().mapToInt(DeviceGroup::countComfortViolations).sum(),
                groups.stream().mapToInt(DeviceGroup::countComfortCrossings).sum(),
                options.population().getDefinition().behavior().timeFactor());
    }

    @Override
    public FleetProgress getProgress() {
        return queryGroups(DeviceGroup::getProgress).stream()
                .reduce(new FleetProgress(0, 0, 0), FleetProgress::addProgress);
    }

    @Override
    public FleetUsageRecord measureUsage() {
        LinkTraffic traffic =
                queryGroups(DeviceGroup::getLinkTraffic).stream().reduce(LinkTraffic.ZERO, LinkTraffic::addTraffic);
        return new FleetUsageRecord(
                ReferenceClock.getMicros(),
                options.shard().index(),
                SimulatorLoad.measureCpuTime().toMillis() / 1e3,
                traffic.deviceCount(),
                traffic.datagramCount(),
                traffic.datagramBytes());
    }

    private BitSet findCurtailedDevices(String eventId) {
        var curtailed = new BitSet();
        queryGroups(group -> group.findCurtailedDevices(eventId)).forEach(curtailed::or);
        return curtailed;
    }

    private long deriveStepSeed(int stepIndex) {
        return RandomStream.deriveKey(options.population().getDefinition().seed(), stepIndex, "step");
    }

    private void runOnGroups(Consumer<DeviceGroup> action) {
        queryGroups(group -> {
            action.accept(group);
            return true;
        });
    }

    /** Runs {@code query} on every group's loop at once, and waits for all results. */
    private <T> List<T> queryGroups(Function<DeviceGroup, T> query) {
        List<CompletableFuture<T>> results = groups.stream()
                .map(group -> group.getLoop().submitCall(() -> query.apply(group)))
                .toList();
        return results.stream().map(Futures::awaitResult).toList();
    }

    private static @Nullable MqttConnector createMqttConnector(FleetOptions options, BitSet runningDevices)
            throws IOException {
        int deviceCount = (int) runningDevices.stream()
                .filter(device -> options.population().usesMqtt(device)
                        || options.population().getTransport(device) == Transport.OCPP)
                .count();
        if (deviceCount == 0) {
            return null;
        }
        return new MqttConnector(
                Objects.requireNonNull(options.certificateAuthorityFile(), "MQTT needs certificateAuthorityFile"),
                deviceCount);
    }

    /** Returns the devices of each event loop. */
    private static List<int[]> assignLoops(FleetOptions options, int[] devices) {
        int threadCount = options.threadCount() > 0
                ? options.threadCount()
                : Math.clamp(
                        devices.length / MIN_DEVICES_PER_THREAD,
                        1,
                        Runtime.getRuntime().availableProcessors());
        FleetPartitions partitions = options.createPartitions();
        List<IntArrayList> lists =
                Stream.generate(IntArrayList::new).limit(threadCount).toList();
        for (int device : devices) {
            lists.get(partitions.getLoopIndex(device, threadCount)).add(device);
        }
        return lists.stream()
                .filter(list -> !list.isEmpty())
                .map(IntArrayList::toIntArray)
                .toList();
    }

    private static void recordOfflineDevices(FleetOptions options, BitSet shardDevices, int fileNumber)
            throws IOException {
        Population population = options.population();
        FleetPartitions partitions = options.createPartitions();
        long nowMicros = ReferenceClock.getMicros();
        try (BlockFileWriter file = options.history().createDeviceRows(fileNumber)) {
            shardDevices.stream().filter(population::isPermanentlyOffline).forEach(device -> {
                PartitionWriter rows = file.getPartition(partitions.getPartition(device));
                rows.addDevice(population.toHistoryRow(device, /* cell= */ ""));
                rows.addLogRow(nowMicros, device, DeviceLogKind.LINK_DOWN, null, 0, 0);
            });
        }
    }

    private static DeviceGroup createGroup(FleetBlueprint blueprint, int groupNumber, int groupCount, int[] devices) {
        try {
            return new DeviceGroup(blueprint, groupNumber, groupCount, devices);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
