package io.gridshed.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.connector.cloud.HttpVendorApi;
import io.gridshed.connector.cloud.VendorApi;
import io.gridshed.connector.cloud.VendorApi.BatchCommand;
import io.gridshed.connector.cloud.VendorApi.Target;
import io.gridshed.connector.cloud.VendorApi.UsageQuery;
import io.gridshed.connector.cloud.VendorApi.UsageRange;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.TelemetrySettings;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.ReferenceClock;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls a simulated cloud of two groups of five devices with the connector's HTTP client. */
class SimulatedCloudTest {
    private static final String GROUP_ID = "acme-north-water_heater-0";
    private static final String FLEET = """
            region_fractions: {north: 1}
            load_model: statistical
            vendor_clouds:
              - {name: acme, fraction: 1, requests_per_s: 1000000, batch_size: 10, telemetry_interval_s: 900, telemetry_delay_s: 300, group_size: 5}
            device_types: {water_heater: {fraction: 1, load_kw_mean: 3.6, shed_kw_mean: 3.6, transports: {vendor_cloud: 1}}}
            """;

    @TempDir
    Path directory;

    private final Closer closer = Closer.create();
    private Fleet fleet;
    private HttpVendorApi vendor;

    @BeforeEach
    void startFleet() throws IOException {
        Population population =
                FleetFixtures.createPopulation(1, 10, FLEET, new TelemetrySettings(300, 2), NetworkSettings.DEFAULT);
        JsonNode settings;
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            settings = population.getVendorCloud(0).toConnectorSettings(socket.getLocalPort());
        }
        var node = new TestNode(population, -1);
        closer.register(node::close);
        fleet = SimulatedFleet.startFleet(new FleetOptions(
                population,
                Shard.WHOLE_FLEET,
                node.writeCredentials(directory.resolve("credentials.csv")),
                null,
                closer.register(HistoryWriter.createWriter(directory)),
                2,
                false,
                List.of(new ConnectorConfig("acme", ConnectorConfig.VENDOR_CLOUD_KIND, settings, List.of()))));
        closer.register(fleet);
        vendor = new HttpVendorApi(URI.create(settings.path("url").asText()), "key", new SimpleMeterRegistry());
        closer.register(vendor::close);
    }

    @AfterEach
    void stopFleet() throws IOException {
        closer.close();
    }

    @Test
    void curtailsAndReleasesOnlyWholeGroups() throws Exception {
        var schedule = new Schedule(
                "E1",
                new Action.WaterHeaterShed(),
                ComfortLimit.APPLIANCE_DEFAULT,
                0,
                ReferenceClock.getMicros() / 1000 + 900_000);
        assertThatThrownBy(() -> vendor.sendCommand(
                        new BatchCommand(List.of(new Target("d00000000", false, "1.2")), schedule, 0)))
                .hasMessageContaining("status=400");

        vendor.sendCommand(new BatchCommand(List.of(new Target(GROUP_ID, true, "1.2")), schedule, 0));
        awaitCurtailedCount(5);
        assertThat(vendor.listChanges("").devices())
                .filteredOn(state -> state.isApplied() && schedule.equals(state.schedule()))
                .hasSize(5);

        vendor.sendCommand(new BatchCommand(List.of(new Target(GROUP_ID, true, "1.3")), null, 0));
        awaitCurtailedCount(0);
        // An opt-out makes the cloud forget the curtailment that a repeated release belongs to.
        fleet.runStep(
                FleetFixtures.parseYaml("{action: opt_out_locally, devices: {fraction: 1}}", DeviceStep.class),
                0,
                null);
        await().atMost(Duration.ofMinutes(2))
                .until(() -> vendor.listChanges("").devices().stream()
                        .filter(state -> GROUP_ID.equals(state.groupId()))
                        .allMatch(VendorApi.DeviceState::isOptedOut));
        vendor.sendCommand(new BatchCommand(List.of(new Target(GROUP_ID, true, "1.3")), null, 0));
        closer.close();
        List<LoggedCommand> commands = Collections.synchronizedList(new ArrayList<>());
        new HistoryReader(directory).forEachRow(HistoryTables.DEVICE_LOG, row -> commands.add(row.command()));
        assertThat(commands)
                .filteredOn(Objects::nonNull)
                .extracting(LoggedCommand::eventId)
                .containsOnly("E1");
    }

    @Test
    void publishesUsageLateAndNothingDuringAnOutage() throws Exception {
        long untilMillis = vendor.listChanges("").usageUntilMillis();
        var query = new UsageQuery(300, List.of(new UsageRange("d00000000", untilMillis - 600_000)));

        assertThat(untilMillis).isLessThanOrEqualTo(ReferenceClock.getMicros() / 1000 - 300_000);
        assertThat(vendor.queryUsage(query).series().getFirst().energyWattHours())
                .startsWith(300, 300);

        fleet.runStep(new DeviceStep.InterruptVendorCloud("acme", 3600), 0, null);
        assertThatThrownBy(() -> vendor.queryUsage(query)).hasMessageContaining("status=503");
    }

    private void awaitCurtailedCount(int expectedCount) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> fleet.getEventTruth("E1").curtailedCount() == expectedCount);
    }
}
