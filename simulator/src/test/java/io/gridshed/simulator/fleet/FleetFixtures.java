package io.gridshed.simulator.fleet;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.ClockSettings;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.TelemetrySettings;
import java.io.UncheckedIOException;

/** Builds settings and populations from YAML. */
public final class FleetFixtures {
    private FleetFixtures() {}

    public static <T> T parseYaml(String yaml, Class<T> type) {
        try {
            return Mappers.YAML.readValue(yaml, type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(Mappers.describeError(e), e);
        }
    }

    public static Population createPopulation(long seed, int deviceCount, String fleetYaml) {
        return createPopulation(seed, deviceCount, fleetYaml, TelemetrySettings.DEFAULT, NetworkSettings.DEFAULT);
    }

    public static Population createPopulation(
            long seed, int deviceCount, String fleetYaml, TelemetrySettings telemetry, NetworkSettings network) {
        return new Population(new FleetDefinition(
                seed,
                deviceCount,
                100,
                parseYaml(fleetYaml, FleetSettings.class),
                telemetry,
                network,
                ClockSettings.DEFAULT,
                BehaviorSettings.DEFAULT));
    }
}
