package io.gridshed.simulator.appliance;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.random.RandomStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates the appliances of one fleet. Immutable and thread-safe. An appliance is a function of the constructor's
 * arguments and its device number, so every shard of a fleet, and the writer of the device file, get the same one.
 */
public final class ApplianceModel {
    private final LoadModel loadModel;
    private final Map<DeviceType, DeviceTypeSettings> deviceTypes;
    private final BehaviorSettings behavior;
    private final @Nullable LoadTrace trace;
    private final long seed;
    private final ApplianceClock clock;

    /**
     * @param trace required by {@link LoadModel#TRACE}, and otherwise ignored
     * @param originMillis the wall time at which appliances start; earlier times are history
     */
    public ApplianceModel(
            LoadModel loadModel,
            Map<DeviceType, DeviceTypeSettings> deviceTypes,
            BehaviorSettings behavior,
            @Nullable LoadTrace trace,
            long seed,
            long originMillis) {
        checkSettings(loadModel, deviceTypes);
        this.loadModel = loadModel;
        this.deviceTypes = Map.copyOf(deviceTypes);
        this.behavior = behavior;
        this.trace = loadModel == LoadModel.TRACE ? checkPresent("fleet.trace_file", trace) : null;
        this.seed = seed;
        this.clock = new ApplianceClock(originMillis, behavior.timeFactor(), behavior.startHour());
    }

    /** Throws an IllegalArgumentException if {@code deviceTypes} lacks a value that {@code loadModel} needs. */
    public static void checkSettings(LoadModel loadModel, Map<DeviceType, DeviceTypeSettings> deviceTypes) {
        deviceTypes.forEach((type, settings) -> checkArgument(
                loadModel == LoadModel.PHYSICAL || settings.shedKwMean() > 0,
                "device_types.%s.shed_kw_mean=%s must be positive unless load_model is physical",
                type.getExternalName(),
                settings.shedKwMean()));
    }

    /** Returns the appliance in its state at {@code originMillis}. */
    public Appliance createAppliance(int deviceNumber, DeviceType type) {
        var random = new RandomStream(seed, deviceNumber, "appliance");
        var identity = new Appliance.Identity(clock, behavior, type, random);
        Appliance appliance;
        if (loadModel == LoadModel.PHYSICAL) {
            appliance = switch (type) {
                case THERMOSTAT -> new PhysicalThermostat(identity);
                case WATER_HEATER -> new PhysicalWaterHeater(identity);
                case BATTERY -> new PhysicalBattery(identity);
                case EV_CHARGER -> new PhysicalEvCharger(identity);
            };
        } else {
            var settings = checkPresent("device_types." + type.getExternalName(), deviceTypes.get(type));
            appliance = trace == null
                    ? new StatisticalAppliance(identity, settings)
                    : new TraceAppliance(identity, settings, trace);
        }
        appliance.startStep();
        return appliance;
    }

    /** Returns the rated power for the device file, which includes the enrollment error of {@code region}. */
    public int getEnrolledWatts(int deviceNumber, DeviceType type, String region) {
        double errorFactor = behavior.enrolledKwErrorByRegion().getOrDefault(region, 1.0);
        return (int) Math.max(1, Math.round(createAppliance(deviceNumber, type).getRatedWatts() * errorFactor));
    }
}
