package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.AgentSettings;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.cloud.VendorClouds;
import io.gridshed.simulator.fleet.mqtt.MqttConnector;
import io.gridshed.simulator.fleet.population.FleetCredentials;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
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
        VendorClouds clouds,
        @Nullable MqttConnector mqttConnector) {
    AgentSettings createAgentSettings() {
        FleetDefinition definition = options.population().getDefinition();
        return AgentSettings.DEFAULTS
                .withReadingIntervalSeconds(definition.telemetry().intervalSeconds())
                .withSessionCount(definition.fleet().sessionCount())
                .withKeepaliveMillis(
                        AgentSettings.DEFAULTS.keepaliveMillis(),
                        1000 * definition.fleet().maxKeepaliveSeconds());
    }
}
