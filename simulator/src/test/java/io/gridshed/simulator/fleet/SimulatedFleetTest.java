package io.gridshed.simulator.fleet;

import static io.gridshed.simulator.history.DeviceLogKind.APPLIED;
import static io.gridshed.simulator.history.DeviceLogKind.CONFIRMED;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_ENDED;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_STARTED;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_DOWN;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_UP;
import static io.gridshed.simulator.history.DeviceLogKind.OPTED_OUT;
import static io.gridshed.simulator.history.DeviceLogKind.REBOOTED;
import static io.gridshed.simulator.history.DeviceLogKind.TRANSMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.TelemetrySettings;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTable;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SimulatedFleetTest {
    private static final int DEVICE_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    /** Every device sheds exactly 3.6 kW, which is 1 Wh per second. */
    private static final String FLEET = """
            region_fractions: {north: 0.5, south: 0.5}
            devices_per_home_mean: 2
            load_model: statistical
            device_types: {water_heater: {fraction: 1, load_kw_mean: 3.6, shed_kw_mean: 3.6}}
            """;

    @TempDir
    Path directory;

    private TestNode node;
    private HistoryWriter history;
    private Fleet fleet;
    private int stepIndex;

    @AfterEach
    void stopFleet() throws IOException {
        fleet.close();
        history.close();
        node.close();
    }

    @Test
    void logsEachStageOfACommandAndCreditsItsShed() throws Exception {
        startFleet("{device_links: [{fraction: 1, duplication: 0.3, delay_ms: [1, 10]}]}");

        curtailAll(2);
        assertThat(fleet.getEventTruth("E1").shedWatts()).isCloseTo(DEVICE_COUNT * 3600.0, within(1.0));
        node.pushState(createState(3, Action.RELEASE));
        awaitCurtailedCount(0);
        stopFleet();

        double curtailedSeconds = 0;
        for (int device = 0; device < DEVICE_COUNT; device++) {
            List<DeviceLogRow> rows = readDeviceLog(device);
            assertThat(rows).extracting(DeviceLogRow::timeMicros).isSorted();
            assertThat(rows)
                    .filteredOn(row -> row.command().index() == 2)
                    .extracting(DeviceLogRow::kind)
                    .containsSubsequence(TRANSMITTED, APPLIED, CURTAILMENT_STARTED, CURTAILMENT_ENDED)
                    .containsOnlyOnce(APPLIED);
            assertThat(rows).extracting(DeviceLogRow::kind).contains(CONFIRMED);
            curtailedSeconds += (findMicros(rows, CURTAILMENT_ENDED) - findMicros(rows, CURTAILMENT_STARTED)) / 1e6;
        }
        double trueWattHours = new HistoryReader(directory)
                .readRecords(HistoryFile.TRUTH).stream()
                        .flatMapToDouble(record -> Arrays.stream(record.shedWattHours()))
                        .sum();
        assertThat(trueWattHours).isCloseTo(curtailedSeconds, within(DEVICE_COUNT * 0.001));
    }

    @Test
    void uploadsHistoryAndBacklogAndLogsExactlyWhatTheNodeStored() throws Exception {
        startFleet("{}");
        assertThat(node.getReadings(0).size()).isGreaterThanOrEqualTo(24);

        runStep("{action: disconnect_devices, devices: all, mode: reset, backlog_h: 48, downtime_s: 0.01}", null);
        awaitCondition(() -> IntStream.range(0, DEVICE_COUNT)
                .allMatch(device -> node.getReadings(device).size() >= 600));
        curtailAll(2); // Its push follows the last acknowledgement on the same socket.
        stopFleet();

        assertThat(readRows(HistoryTables.RECONNECTS)).hasSize(DEVICE_COUNT).allSatisfy(row -> {
            assertThat(row.backlogReadingCount()).isGreaterThanOrEqualTo(576);
            assertThat(row.currentStateMicros()).isGreaterThan(row.linkUpMicros());
            assertThat(row.firstContactMicros()).isBetween(row.linkUpMicros(), row.currentStateMicros());
        });
        List<AcknowledgedReadingsRow> acknowledged = readRows(HistoryTables.ACKNOWLEDGED_READINGS);
        assertThat(acknowledged.stream()
                        .mapToInt(AcknowledgedReadingsRow::readingCount)
                        .sum())
                .isGreaterThanOrEqualTo(DEVICE_COUNT * 600);
        assertThat(acknowledged).allSatisfy(row -> {
            long startMillis = row.firstIntervalStartSeconds() * 1000;
            var stored = node.getReadings(Integer.parseInt(row.deviceId().substring(1)))
                    .subMap(startMillis, startMillis + row.readingCount() * 300_000L);
            assertThat(stored).hasSize(row.readingCount());
            assertThat(stored.values().stream().mapToLong(value -> value).sum()).isEqualTo(row.energyWattHours());
        });
    }

    @Test
    void delaysTheMessagesOfSelectedDevicesUntilTheirRelease() throws Exception {
        startFleet("{}");
        runStep("{action: hold_messages, devices: {region: north}, direction: to_device, mode: delay}", "held");
        List<String> heldIds = fleet.selectDeviceIds(DeviceSelector.ofName("held"), 99, null);
        assertThat(heldIds).isNotEmpty();

        node.pushState(createState(2, new Action.WaterHeaterShed()));
        awaitCurtailedCount(DEVICE_COUNT - heldIds.size());
        long releaseMicros = ReferenceClock.getMicros();
        runStep("{action: release_messages, messages: held, order: reverse}", null);
        awaitCurtailedCount(DEVICE_COUNT);
        stopFleet();

        assertThat(readRows(HistoryTables.DEVICE_LOG))
                .filteredOn(row -> row.kind() == CURTAILMENT_STARTED && row.timeMicros() >= releaseMicros)
                .extracting(DeviceLogRow::deviceId)
                .containsExactlyInAnyOrderElementsOf(heldIds);
    }

    @Test
    void losesAPushToThePortOfADroppedMapping() throws Exception {
        startFleet("{}");
        runStep("{action: disconnect_devices, devices: all, mode: reset, downtime_s: 0.01}", null);
        awaitCondition(() -> node.countChangedAddresses() == DEVICE_COUNT);

        node.pushToFirstAddresses(createState(3, Action.RELEASE));
        curtailAll(2);
        stopFleet();

        assertThat(readRows(HistoryTables.DEVICE_LOG))
                .filteredOn(row -> row.command() != null && row.command().index() == 3)
                .extracting(DeviceLogRow::kind)
                .containsOnly(TRANSMITTED);
    }

    @Test
    void resumesAfterARebootAndStopsAtALocalOptOut() throws Exception {
        startFleet("{}");
        curtailAll(2);

        runStep("{action: opt_out_locally, devices: {curtailed_by: E1, fraction: 0.5}}", "residents");
        List<String> optedOutIds = fleet.selectDeviceIds(DeviceSelector.ofName("residents"), 99, null);
        assertThat(optedOutIds.size()).isBetween(5, 35);
        awaitCurtailedCount(DEVICE_COUNT - optedOutIds.size());
        node.clearHandshakes();
        runStep("{action: reboot_devices, devices: all, downtime_s: 0.5}", null);
        awaitCondition(() -> node.countHandshakeDevices() == DEVICE_COUNT);
        awaitCurtailedCount(DEVICE_COUNT - optedOutIds.size());
        stopFleet();

        for (int device = 0; device < DEVICE_COUNT; device++) {
            var kinds = assertThat(readDeviceLog(device)).extracting(DeviceLogRow::kind);
            if (optedOutIds.contains(Population.formatDeviceId(device))) {
                kinds.containsSubsequence(CURTAILMENT_ENDED, OPTED_OUT, REBOOTED)
                        .containsOnlyOnce(CURTAILMENT_STARTED);
            } else {
                kinds.containsSubsequence(CURTAILMENT_ENDED, REBOOTED, LINK_DOWN, LINK_UP, CURTAILMENT_STARTED);
            }
        }
        assertThatThrownBy(() -> fleet.getEventTruth("E1")).hasMessage("The fleet is closed");
    }

    @Test
    @Timeout(90)
    void startsWithoutADeviceThatCannotConnectAndReportsIt() throws Exception {
        createFleet("{}", 7);

        FleetProgress progress = fleet.awaitReady(Duration.ofDays(1), _ -> {});
        fleet.startTimeline();
        assertThat(fleet.measureUsage().datagramCount()).isGreaterThan(4L * DEVICE_COUNT);
        stopFleet();

        assertThat(progress.isReady()).isTrue();
        assertThat(new HistoryReader(directory).readRecords(HistoryFile.STARTUP))
                .singleElement()
                .satisfies(startup -> {
                    assertThat(startup.unconnectedAtStartCount()).isPositive();
                    assertThat(startup.neverConnectedCount()).isPositive();
                    assertThat(startup.slowestConnectSeconds()).isPositive();
                });
    }

    private void startFleet(String networkYaml) throws IOException, InterruptedException {
        createFleet(networkYaml, -1);
        awaitCondition(() -> fleet.getProgress().equals(new FleetProgress(DEVICE_COUNT, DEVICE_COUNT, DEVICE_COUNT)));
        fleet.startTimeline();
    }

    private void createFleet(String networkYaml, int ignoredDevice) throws IOException {
        Population population = FleetFixtures.createPopulation(
                1,
                DEVICE_COUNT,
                FLEET,
                new TelemetrySettings(300, 2),
                FleetFixtures.parseYaml(networkYaml, NetworkSettings.class));
        node = new TestNode(population, ignoredDevice);
        history = HistoryWriter.createWriter(directory);
        Path credentialsFile = node.writeCredentials(directory.resolve("credentials.csv"));
        fleet = SimulatedFleet.startFleet(
                new FleetOptions(population, Shard.WHOLE_FLEET, credentialsFile, null, history, 2));
    }

    private void runStep(String yaml, String saveAs) {
        fleet.runStep(FleetFixtures.parseYaml(yaml, DeviceStep.class), stepIndex++, saveAs);
    }

    private void curtailAll(int index) throws IOException {
        node.pushState(createState(index, new Action.WaterHeaterShed()));
        awaitCurtailedCount(DEVICE_COUNT);
    }

    private void awaitCurtailedCount(int expectedCount) {
        awaitCondition(() -> fleet.getEventTruth("E1").curtailedCount() == expectedCount);
    }

    private static void awaitCondition(Callable<Boolean> condition) {
        await().pollInterval(Duration.ofMillis(10)).atMost(TIMEOUT).until(condition);
    }

    private static DesiredState createState(int index, Action action) {
        long expiresAtMillis = ReferenceClock.getMicros() / 1000 + 600_000;
        return new DesiredState(
                new SequenceNumber(1, index), "E1", 1, action, ComfortLimit.APPLIANCE_DEFAULT, 0, expiresAtMillis);
    }

    private List<DeviceLogRow> readDeviceLog(int device) {
        return readRows(HistoryTables.DEVICE_LOG).stream()
                .filter(row -> row.deviceId().equals(Population.formatDeviceId(device)))
                .toList();
    }

    private <T> List<T> readRows(HistoryTable<T> table) {
        List<T> rows = new ArrayList<>();
        new HistoryReader(directory).forEachRow(table, rows::add);
        return rows;
    }

    private static long findMicros(List<DeviceLogRow> rows, DeviceLogKind kind) {
        return rows.stream()
                .filter(row -> row.kind() == kind)
                .findFirst()
                .orElseThrow()
                .timeMicros();
    }
}
