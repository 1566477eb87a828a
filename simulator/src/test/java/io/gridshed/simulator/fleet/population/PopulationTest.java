package io.gridshed.simulator.fleet.population;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.fleet.FleetFixtures;
import io.gridshed.simulator.history.DeviceRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PopulationTest {
    private static final String FLEET = """
            region_fractions: {north: 0.7, south: 0.3}
            hot_feeders: [{feeder_id: downtown, region: north, fleet_fraction: 0.2}]
            feeder_size_sigma: 0.7
            devices_per_home_mean: 2
            exempt_fraction: 0.05
            permanently_offline_fraction: 0.1
            device_types: {thermostat: {fraction: 0.75}, ev_charger: {fraction: 0.25}}
            """;
    private static final String NODES = "127.0.0.1:1/2/3";
    private static final String KEY = "00".repeat(15) + "2a";

    private final Population population = FleetFixtures.createPopulation(1, 100_000, FLEET);

    @Test
    void followsTheConfiguredFractions() {
        assertFraction(device -> population.getRegion(device).equals("north"), 0.7);
        assertFraction(device -> population.getFeeder(device).feederId().equals("downtown"), 0.2);
        assertFraction(device -> population.getType(device) == DeviceType.EV_CHARGER, 0.25);
        assertFraction(population::isExempt, 0.05);
        assertFraction(population::isPermanentlyOffline, 0.1);
        assertThat(population.getHome(99_999)).isCloseTo(50_000, withinPercentage(2));
        assertThat(population.getFeeders())
                .extracting(Feeder::feederId)
                .hasSize(100)
                .doesNotHaveDuplicates();
    }

    @Test
    void putsAllDevicesOfAHomeOnOneFeeder() {
        assertThat(IntStream.range(1, 100_000)
                        .filter(device -> population.getHome(device) == population.getHome(device - 1)))
                .isNotEmpty()
                .allMatch(device -> population.getFeeder(device).equals(population.getFeeder(device - 1)));
    }

    @Test
    void derivesEachDeviceFromTheSeedAlone() {
        assertThat(listFirstRows(FleetFixtures.createPopulation(1, 200, FLEET))).isEqualTo(listFirstRows(population));
        assertThat(listFirstRows(FleetFixtures.createPopulation(2, 200, FLEET)))
                .isNotEqualTo(listFirstRows(population));
    }

    @Test
    void rejectsInconsistentSettingsByKey() {
        assertThatThrownBy(() -> FleetFixtures.createPopulation(1, 10, FLEET.replace("south: 0.3", "south: 0.5")))
                .hasMessageContaining("region_fractions sum to 1.2");
        assertThatThrownBy(() -> FleetFixtures.createPopulation(1, 10, FLEET.replace("region: north", "region: up")))
                .hasMessageContaining("region=up of feeder_id=downtown");
        assertThatThrownBy(() -> FleetFixtures.createPopulation(1, 10, FLEET + "colour: red"))
                .hasMessageContaining("unknown key 'colour'");
    }

    @Test
    void loadsCredentialsOfRequiredDevicesAndNamesAMissingOne(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("credentials.csv"),
                "device_id,key,bootstrap_nodes\nother,zz,zz\nd00000001,%s,%s\n".formatted(KEY, NODES));

        var credentials = FleetCredentials.readFile(file, population, device -> device == 1);

        assertThat(credentials.getCredentials(1).formatKey()).isEqualTo(KEY);
        assertThat(credentials.getCredentials(1).bootstrapNodes()).hasToString(NODES);
        assertThatThrownBy(() -> FleetCredentials.readFile(file, population, device -> device < 2))
                .hasMessageContaining("device_id=d00000000 has no credentials");
    }

    private void assertFraction(IntPredicate predicate, double expectedFraction) {
        assertThat(population.listDeviceIds(predicate).size() / 100_000.0)
                .isCloseTo(expectedFraction, withinPercentage(5));
    }

    private static List<DeviceRow> listFirstRows(Population population) {
        return IntStream.range(0, 200)
                .mapToObj(device -> population.toHistoryRow(device, ""))
                .toList();
    }
}
