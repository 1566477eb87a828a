package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.AgentSettings;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.population.FleetCredentials;
import org.jspecify.annotations.Nullable;

/**
 * What every device group of a process is built from. Thread-safe.
 *
 * @param originMillis the start of a reading interval, at which the appliances start
 * @param mqttConnector null if no device uses MQTT
 */
public record FleetBlueprint(
        FleetOptions options,
        FleetCredentials credentials,
        ApplianceModel appliances,
        long originMillis,
        @Nullable MqttConnector mqttConnector) {
    AgentSettings createAgentSettings() {
        return AgentSettings.DEFAULTS.withReadingIntervalSeconds(
                options.population().getDefinition().telemetry().intervalSeconds());
    }
}
