package io.gridshed.simulator.fleet.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.fleet.FleetFixtures;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.population.Population;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeviceSelectionsTest {
    private final Population population = FleetFixtures.createPopulation(1, 40_000, """
            region_fractions: {north: 0.5, south: 0.5}
            hot_feeders: [{feeder_id: downtown, region: north, fleet_fraction: 0.1}]
            device_types: {thermostat: {fraction: 0.5}, battery: {fraction: 0.5}}
            """);
    private final DeviceSelections selections = createSelections(Shard.WHOLE_FLEET);

    @Test
    void appliesAllFiltersAndThenTheFraction() {
        BitSet selected = selectDevices(selections, "{feeder: downtown, device_type: battery, fraction: 0.5}");

        assertThat(selected.cardinality()).isCloseTo(1000, withinPercentage(10));
        assertThat(selected.stream())
                .allMatch(device -> population.getType(device) == DeviceType.BATTERY
                        && population.getFeeder(device).feederId().equals("downtown"));
        assertThat(selectDevices(selections, "{region: south, fleet_fraction: 0.1}")
                        .cardinality())
                .isCloseTo(4000, withinPercentage(5));
        assertThat(selectDevices(selections, "{curtailed_by: E1}").stream()).containsExactly(0, 2);
    }

    @Test
    void selectsTheSameDevicesInShardsAsInOneProcess() {
        String yaml = "{region: north, fraction: 0.3}";
        var union = new BitSet();
        for (int index = 0; index < 3; index++) {
            union.xor(selectDevices(createSelections(new Shard(index, 3)), yaml));
        }

        assertThat(union).isEqualTo(selectDevices(selections, yaml));
    }

    @Test
    void followsSavedNamesAndMoves() {
        BitSet saved = selections.selectDevices(DeviceSelector.ALL, 1, "everyone");
        selections.recordMove(List.of("d00000007"), "east");

        assertThat(selectDevices(selections, "everyone")).isEqualTo(saved);
        assertThat(selectDevices(selections, "{subset_of: everyone, region: east}").stream())
                .containsExactly(7);
        assertThatThrownBy(() -> selectDevices(selections, "nobody")).hasMessageContaining("devices=nobody");
    }

    private DeviceSelections createSelections(Shard shard) {
        var shardDevices = new BitSet();
        IntStream.range(0, population.getDeviceCount())
                .filter(device -> shard.containsHome(population.getHome(device)))
                .forEach(shardDevices::set);
        return new DeviceSelections(population, shardDevices, _ -> BitSet.valueOf(new long[] {0b101}));
    }

    private static BitSet selectDevices(DeviceSelections source, String yaml) {
        return source.selectDevices(FleetFixtures.parseYaml(yaml, DeviceSelector.class), 7, null);
    }
}
