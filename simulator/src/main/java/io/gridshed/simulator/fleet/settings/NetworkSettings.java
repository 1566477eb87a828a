package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFractionSum;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The scenario key {@code network}. An absent key means no impairment.
 *
 * @param lossBurstLengthMean mean number of consecutive losses; 1 or absent makes losses independent
 * @param idleMappingTimeoutSeconds drawn once per home; null if routers never drop a mapping
 * @param portChangeRatePerHour how often a router drops all its mappings without cause; by default 0.2 if mappings
 *     expire, and otherwise 0
 */
public record NetworkSettings(
        List<LinkClass> deviceLinks,
        double lossBurstLengthMean,
        @JsonProperty("idle_mapping_timeout_s") @Nullable Distribution idleMappingTimeoutSeconds,
        @JsonProperty("port_change_rate_per_h") Double portChangeRatePerHour,
        @Nullable Outages deviceOutages,
        @JsonProperty("center_region_round_trip_ms") Map<String, Double> centerRegionRoundTripMillis,
        @JsonProperty("intra_site_round_trip_ms") double intraSiteRoundTripMillis) {
    private static final double DEFAULT_PORT_CHANGE_RATE_PER_HOUR = 0.2;
    private static final double MAX_PORT_CHANGE_RATE_PER_HOUR = 3600;

    public static final NetworkSettings DEFAULT =
            new NetworkSettings(List.of(LinkClass.IDEAL), 1, null, 0.0, null, Map.of(), 0);

    public NetworkSettings {
        deviceLinks = List.copyOf(requireNonNullElse(deviceLinks, List.of(LinkClass.IDEAL)));
        checkFractionSum(
                "device_links",
                deviceLinks.stream().mapToDouble(LinkClass::fraction).sum());
        lossBurstLengthMean = lossBurstLengthMean == 0 ? 1 : lossBurstLengthMean;
        checkArgument(lossBurstLengthMean >= 1, "loss_burst_length_mean=%s must be at least 1", lossBurstLengthMean);
        if (idleMappingTimeoutSeconds != null) {
            checkNonNegative("idle_mapping_timeout_s", idleMappingTimeoutSeconds.getMinimum());
        }
        portChangeRatePerHour = requireNonNullElse(
                portChangeRatePerHour, idleMappingTimeoutSeconds == null ? 0 : DEFAULT_PORT_CHANGE_RATE_PER_HOUR);
        checkArgument(
                portChangeRatePerHour >= 0 && portChangeRatePerHour <= MAX_PORT_CHANGE_RATE_PER_HOUR,
                "port_change_rate_per_h=%s must be between 0 and %s",
                portChangeRatePerHour,
                MAX_PORT_CHANGE_RATE_PER_HOUR);
        centerRegionRoundTripMillis = Map.copyOf(requireNonNullElse(centerRegionRoundTripMillis, Map.of()));
        centerRegionRoundTripMillis.forEach(
                (region, millis) -> checkNonNegative("center_region_round_trip_ms." + region, millis));
        checkNonNegative("intra_site_round_trip_ms", intraSiteRoundTripMillis);
    }

    /**
     * One class of home link. Loss, duplication and delay apply to each direction.
     *
     * @param uplinkKilobitsPerSecond 0 or absent for no limit
     */
    public record LinkClass(
            @JsonProperty("class") String name,
            double fraction,
            double loss,
            double duplication,
            @JsonProperty("delay_ms") Distribution delayMillis,
            @JsonProperty("uplink_kbit_s") double uplinkKilobitsPerSecond) {
        public static final LinkClass IDEAL = new LinkClass("ideal", 1, 0, 0, Distribution.ofConstant(0), 0);

        public LinkClass {
            name = requireNonNullElse(name, "home");
            checkFraction("fraction", fraction);
            checkFraction("loss", loss);
            checkFraction("duplication", duplication);
            delayMillis = requireNonNullElse(delayMillis, Distribution.ofConstant(0));
            checkNonNegative("delay_ms", delayMillis.getMinimum());
            checkNonNegative("uplink_kbit_s", uplinkKilobitsPerSecond);
        }
    }

    /** Outages of a home's link, which start as a Poisson process. */
    public record Outages(
            @JsonProperty("rate_per_h") double ratePerHour,
            @JsonProperty("duration_s") Distribution durationSeconds) {
        public Outages {
            checkNonNegative("rate_per_h", ratePerHour);
            checkNonNegative(
                    "duration_s", checkPresent("duration_s", durationSeconds).getMinimum());
        }
    }
}
