package io.gridshed.simulator.dispatch;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.appliance.DeviceTypeSettings;
import io.gridshed.simulator.appliance.LoadModel;
import io.gridshed.simulator.appliance.MeterSettings;
import io.gridshed.simulator.random.RandomStream;
import java.util.Map;

/**
 * The appliances of a closed-loop run.
 *
 * @param zeroThermostatFraction the share of thermostats that always report 0 W
 */
record LoopFleet(
        LoadModel loadModel,
        Map<DeviceType, DeviceTypeSettings> deviceTypes,
        BehaviorSettings behavior,
        MeterSettings meters,
        double zeroThermostatFraction,
        LoopCloud.Mix clouds,
        boolean hasHomes) {
    /** The homes of nine consecutive devices: 1.5 devices per home. */
    private static final int[] HOME_OFFSETS = {0, 0, 0, 3, 3, 5, 6, 7, 8};

    private static final Map<DeviceType, DeviceTypeSettings> PEAK_EVENT_TYPES = Map.of(
            DeviceType.THERMOSTAT, new DeviceTypeSettings(0.55, 1.6, 0.32, 0.1, 1.0),
            DeviceType.WATER_HEATER, new DeviceTypeSettings(0.30, 4.0, 4.0, 0.1, 0.08),
            DeviceType.BATTERY, new DeviceTypeSettings(0.05, 0, 0.32, 0.1, 1.0),
            DeviceType.EV_CHARGER, new DeviceTypeSettings(0.10, 6.4, 6.4, 0.1, 0.05));

    private static final Map<String, Object> LONG_HOLD_BEHAVIOR = Map.of(
            "time_factor",
            6,
            "thermostat_override_rate_by_hour",
            new double[] {0.05, 0.08, 0.10},
            "confirm_without_shed_fraction",
            0.03,
            "enrolled_kw_error_by_region",
            Map.of("north", 1.2, "west", 0.85),
            "thermostat_shed_factor_by_hour",
            new double[] {1, 0.8, 0.6},
            "current_day_load_factor",
            1.1,
            "rebound",
            Map.of("peak_factor", 0.6, "decay_min", 30));

    /** The fleet of scenarios/peak-event.yaml. */
    static final LoopFleet PEAK_EVENT =
            new LoopFleet(LoadModel.STATISTICAL, PEAK_EVENT_TYPES, BehaviorSettings.DEFAULT);

    /** The fleet of scenarios/long-hold.yaml. */
    static final LoopFleet PHYSICAL = new LoopFleet(
            LoadModel.PHYSICAL,
            Map.of(
                    DeviceType.THERMOSTAT, DeviceTypeSettings.ofFraction(0.59),
                    DeviceType.WATER_HEATER, DeviceTypeSettings.ofFraction(0.30),
                    DeviceType.BATTERY, DeviceTypeSettings.ofFraction(0.01),
                    DeviceType.EV_CHARGER, DeviceTypeSettings.ofFraction(0.10)),
            Mappers.JSON.convertValue(LONG_HOLD_BEHAVIOR, BehaviorSettings.class));

    /** The device types of peak-event.yaml with the behavior of long-hold.yaml, decay and rebound. */
    static final LoopFleet STATISTICAL = new LoopFleet(LoadModel.STATISTICAL, PEAK_EVENT_TYPES, PHYSICAL.behavior());

    /** Loads that never switch, so that a few thousand devices give a precise estimate. Shed decays and rebounds. */
    static final LoopFleet STEADY = new LoopFleet(
            LoadModel.STATISTICAL,
            Map.of(
                    DeviceType.THERMOSTAT, new DeviceTypeSettings(0.6, 1.6, 0.8, 0.03, 1.0),
                    DeviceType.WATER_HEATER, new DeviceTypeSettings(0.2, 0.4, 0.4, 0.03, 1.0),
                    DeviceType.BATTERY, new DeviceTypeSettings(0.1, 0, 0.5, 0.03, 1.0),
                    DeviceType.EV_CHARGER, new DeviceTypeSettings(0.1, 0.6, 0.6, 0.03, 1.0)),
            PHYSICAL.behavior());

    /** The same loads, whose shed neither decays nor rebounds. */
    static final LoopFleet CONSTANT =
            new LoopFleet(LoadModel.STATISTICAL, STEADY.deviceTypes(), BehaviorSettings.DEFAULT);

    LoopFleet(LoadModel loadModel, Map<DeviceType, DeviceTypeSettings> deviceTypes, BehaviorSettings behavior) {
        this(loadModel, deviceTypes, behavior, MeterSettings.EXACT, 0);
    }

    LoopFleet(
            LoadModel loadModel,
            Map<DeviceType, DeviceTypeSettings> deviceTypes,
            BehaviorSettings behavior,
            MeterSettings meters,
            double zeroThermostatFraction) {
        this(
                loadModel,
                deviceTypes,
                behavior,
                meters,
                zeroThermostatFraction,
                LoopCloud.Mix.NONE,
                /* hasHomes= */ false);
    }

    LoopFleet withClouds(LoopCloud.Mix mix) {
        return new LoopFleet(loadModel, deviceTypes, behavior, meters, zeroThermostatFraction, mix, hasHomes);
    }

    LoopFleet withHomes() {
        return new LoopFleet(
                loadModel, deviceTypes, behavior, meters, zeroThermostatFraction, clouds, /* hasHomes= */ true);
    }

    /** Returns the number of the home's first device, or the empty string. */
    String getHomeId(int deviceNumber) {
        int offset = deviceNumber % HOME_OFFSETS.length;
        return hasHomes ? Integer.toString(deviceNumber - offset + HOME_OFFSETS[offset]) : "";
    }

    /** Returns this fleet with other values for some keys of {@code behavior}. */
    LoopFleet withBehavior(Map<String, Object> values) {
        ObjectNode changed = Mappers.JSON.valueToTree(behavior);
        changed.setAll((ObjectNode) Mappers.JSON.valueToTree(values));
        return new LoopFleet(
                loadModel,
                deviceTypes,
                Mappers.JSON.convertValue(changed, BehaviorSettings.class),
                meters,
                zeroThermostatFraction);
    }

    ApplianceModel createModel(long seed, long originMillis) {
        return new ApplianceModel(loadModel, deviceTypes, behavior, meters, null, seed, originMillis);
    }

    DeviceType drawDeviceType(long seed, int deviceNumber) {
        double remainder = RandomStream.drawUniform(seed, deviceNumber, "type");
        for (DeviceType type : DeviceType.ALL) {
            remainder -= deviceTypes.get(type).fraction();
            if (remainder < 0) {
                return type;
            }
        }
        return DeviceType.THERMOSTAT;
    }

    static LoopFleet fromName(String name, long seed) {
        return switch (name) {
            case "physical" -> PHYSICAL;
            case "statistical" -> STATISTICAL;
            case "constant" -> CONSTANT;
            case "steady" -> STEADY;
            default -> FieldFleet.createVariant(name, seed);
        };
    }
}
