package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.connector.cloud.CloudSettings;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.Limits;
import java.net.URI;

/**
 * An item of the scenario key {@code fleet.vendor_clouds}.
 *
 * @param name also that of the cloud's connector
 * @param requestsPerSecond the quota that all regions share
 * @param errorFraction the share of requests that fail: before their effect, after it, or by being processed late
 * @param commandDelaySeconds from the acceptance of a command to its arrival at each device
 * @param groupSize if positive, the cloud takes commands only for fixed groups of this many devices
 */
public record VendorCloudSettings(
        String name,
        Double fraction,
        @JsonProperty("requests_per_s") double requestsPerSecond,
        int batchSize,
        double errorFraction,
        @JsonProperty("command_delay_s") Distribution commandDelaySeconds,
        @JsonProperty("telemetry_interval_s") int telemetryIntervalSeconds,
        @JsonProperty("telemetry_delay_s") int telemetryDelaySeconds,
        int groupSize) {
    /** The time that a connector may take to fetch what the cloud has published, and half of a reading's interval. */
    private static final int FETCH_SECONDS = 600;

    public VendorCloudSettings {
        checkPresent("name", name);
        checkFraction("fraction", checkPresent("fraction", fraction));
        checkArgument(requestsPerSecond > 0, "requests_per_s=%s must be positive", requestsPerSecond);
        Limits.checkRange("batch_size", batchSize, 1, CloudSettings.MAX_BATCH_SIZE);
        checkFraction("error_fraction", errorFraction);
        commandDelaySeconds = requireNonNullElse(commandDelaySeconds, Distribution.ofConstant(0));
        checkNonNegative("command_delay_s", commandDelaySeconds.getMinimum());
        int maxAgeSeconds = CellInputs.MAX_REFRESH_SECONDS - FETCH_SECONDS;
        Limits.checkRange("telemetry_interval_s", telemetryIntervalSeconds, 1, maxAgeSeconds);
        Limits.checkRange("telemetry_delay_s", telemetryDelaySeconds, 0, maxAgeSeconds - telemetryIntervalSeconds);
        checkNonNegative("group_size", groupSize);
    }

    /** Returns the {@code refresh_s} with which the cloud's devices are enrolled. */
    public int computeRefreshSeconds() {
        return telemetryIntervalSeconds + telemetryDelaySeconds + FETCH_SECONDS;
    }

    /** Returns the settings of a connector for this cloud, which then listens on the loopback {@code port}. */
    public JsonNode toConnectorSettings(int port) {
        return Mappers.JSON.valueToTree(
                new CloudSettings(URI.create("http://127.0.0.1:" + port), requestsPerSecond, batchSize));
    }
}
