package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.protocol.message.Limits.checkRange;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFractionSum;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableMap;
import io.gridshed.agent.AgentSettings;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.DeviceTypeSettings;
import io.gridshed.simulator.appliance.LoadModel;
import io.gridshed.simulator.appliance.MeterFault;
import io.gridshed.simulator.appliance.MeterSettings;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The scenario key {@code fleet}. Maps keep the file's order.
 *
 * @param feederSizeSigma the standard deviation of the logarithm of a feeder's size
 * @param devicesPerHomeMean the devices of a home share a feeder and a link
 * @param releasedFirmwareFraction the share of the CoAP devices that run the agent of release 0.3.0, with its default settings
 * @param sessionCount the sessions of each device; 0 selects the agent's default
 * @param maxKeepaliveSeconds the limit of the adaptive keepalive interval; 0 selects the agent's default
 * @param traceFile the readings file that the {@code trace} load model replays
 * @param traceStart the time in that file at which the replay starts; by default one day before its end
 * @param ratingErrorSigma see {@link MeterSettings}, as for the two keys that follow
 */
public record FleetSettings(
        Map<String, Double> regionFractions,
        List<HotFeeder> hotFeeders,
        double feederSizeSigma,
        double devicesPerHomeMean,
        double exemptFraction,
        double optedOutFraction,
        double permanentlyOfflineFraction,
        double mqttFraction,
        double releasedFirmwareFraction,
        int sessionCount,
        @JsonProperty("max_keepalive_s") int maxKeepaliveSeconds,
        LoadModel loadModel,
        @Nullable String traceFile,
        @Nullable Instant traceStart,
        double ratingErrorSigma,
        double meterNoiseSigma,
        List<MeterFault> meterFaults,
        List<VendorCloudSettings> vendorClouds,
        Map<ChargerQuirk, Double> chargerQuirks,
        @Nullable PremisesMeterSettings premisesMeters,
        Map<DeviceType, DeviceTypeSettings> deviceTypes) {
    public FleetSettings {
        regionFractions = ImmutableMap.copyOf(checkPresent("region_fractions", regionFractions));
        regionFractions.forEach((region, fraction) -> checkFraction("region_fractions." + region, fraction));
        checkFractionSum(
                "region_fractions",
                regionFractions.values().stream().mapToDouble(value -> value).sum());
        hotFeeders = List.copyOf(requireNonNullElse(hotFeeders, List.of()));
        checkHotFeeders(hotFeeders, regionFractions);
        checkNonNegative("feeder_size_sigma", feederSizeSigma);
        devicesPerHomeMean = devicesPerHomeMean == 0 ? 1 : devicesPerHomeMean;
        checkArgument(
                devicesPerHomeMean >= 1 && devicesPerHomeMean <= 100,
                "devices_per_home_mean=%s must be between 1 and 100",
                devicesPerHomeMean);
        checkFraction("exempt_fraction", exemptFraction);
        checkFraction("opted_out_fraction", optedOutFraction);
        checkFraction("permanently_offline_fraction", permanentlyOfflineFraction);
        checkFraction("mqtt_fraction", mqttFraction);
        checkFraction("released_firmware_fraction", releasedFirmwareFraction);
        AgentSettings defaults = AgentSettings.DEFAULTS;
        sessionCount = sessionCount == 0 ? defaults.sessionCount() : sessionCount;
        checkRange("session_count", sessionCount, 1, 3);
        maxKeepaliveSeconds = maxKeepaliveSeconds == 0 ? defaults.maxKeepaliveMillis() / 1000 : maxKeepaliveSeconds;
        checkRange("max_keepalive_s", maxKeepaliveSeconds, defaults.keepaliveMillis() / 1000, 180);
        loadModel = requireNonNullElse(loadModel, LoadModel.PHYSICAL);
        deviceTypes = ImmutableMap.copyOf(checkPresent("device_types", deviceTypes));
        checkFractionSum(
                "device_types",
                deviceTypes.values().stream()
                        .mapToDouble(DeviceTypeSettings::fraction)
                        .sum());
        ApplianceModel.checkSettings(loadModel, deviceTypes);
        chargerQuirks = ImmutableMap.copyOf(requireNonNullElse(chargerQuirks, Map.of()));
        chargerQuirks.forEach(
                (quirk, fraction) -> checkFraction("charger_quirks." + EnumNames.formatConstant(quirk), fraction));
        vendorClouds = List.copyOf(requireNonNullElse(vendorClouds, List.of()));
        checkVendorClouds(vendorClouds, deviceTypes.values());
        checkArgument(
                (loadModel == LoadModel.TRACE) == (traceFile != null),
                "trace_file=%s must be set if and only if load_model is trace",
                traceFile);
        meterFaults = new MeterSettings(ratingErrorSigma, meterNoiseSigma, requireNonNullElse(meterFaults, List.of()))
                .faults();
    }

    public MeterSettings toMeterSettings() {
        return new MeterSettings(ratingErrorSigma, meterNoiseSigma, meterFaults);
    }

    /** Returns the share of the fleet that is on the hot feeders of {@code region}. */
    public double sumHotFractions(String region) {
        return sumHotFractions(hotFeeders, region);
    }

    private static double sumHotFractions(List<HotFeeder> hotFeeders, String region) {
        return hotFeeders.stream()
                .filter(feeder -> feeder.region().equals(region))
                .mapToDouble(HotFeeder::fleetFraction)
                .sum();
    }

    private static void checkVendorClouds(
            List<VendorCloudSettings> clouds, Collection<DeviceTypeSettings> deviceTypes) {
        checkArgument(
                clouds.stream().map(VendorCloudSettings::name).distinct().count() == clouds.size(),
                "vendor_clouds repeats a name");
        if (deviceTypes.stream().anyMatch(type -> type.transports().containsKey(Transport.VENDOR_CLOUD))) {
            checkFractionSum(
                    "vendor_clouds",
                    clouds.stream().mapToDouble(VendorCloudSettings::fraction).sum());
        }
    }

    private static void checkHotFeeders(List<HotFeeder> hotFeeders, Map<String, Double> regionFractions) {
        checkArgument(
                hotFeeders.stream().map(HotFeeder::feederId).distinct().count() == hotFeeders.size(),
                "hot_feeders repeats a feeder_id");
        for (HotFeeder feeder : hotFeeders) {
            Double regionFraction = regionFractions.get(feeder.region());
            if (regionFraction == null) {
                throw new IllegalArgumentException("region=%s of feeder_id=%s is not in region_fractions"
                        .formatted(feeder.region(), feeder.feederId()));
            }
            checkArgument(
                    sumHotFractions(hotFeeders, feeder.region()) <= regionFraction,
                    "The hot feeders of region=%s exceed its fraction=%s",
                    feeder.region(),
                    regionFraction);
        }
    }

    /** A feeder with a fixed share of the whole fleet, which counts toward its region's fraction. */
    public record HotFeeder(String feederId, String region, double fleetFraction) {
        public HotFeeder {
            checkPresent("feeder_id", feederId);
            checkPresent("region", region);
            checkFraction("fleet_fraction", fleetFraction);
        }
    }
}
