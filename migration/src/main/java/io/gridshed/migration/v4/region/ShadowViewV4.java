package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.ActionV4;
import io.gridshed.migration.v4.device.DeviceTypeV4;
import io.gridshed.migration.v4.proto.RegionModelV4.ActionSettings;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;

/**
 * Derives each device's desired state from its shared {@link Shadow}.
 *
 * <p>The derivation is part of the log's meaning. Changing a constant here would give an issued sequence number
 * a second content, so it needs a new {@link ShadowKind} or a new field.
 */
final class ShadowViewV4 {
    private static final int DEFAULT_SETPOINT_OFFSET_TENTHS_CELSIUS = 20;
    private static final int CYCLING_PERIOD_SECONDS = 1800;

    /** @throws IllegalArgumentException if a value of {@code settings} is out of range */
    static ActionV4.Curtailment createAction(ActionSettings settings, DeviceTypeV4 deviceType) {
        return switch (deviceType) {
            case THERMOSTAT ->
                switch (settings.getThermostatCase()) {
                    case CYCLING_OFF_PERCENT ->
                        new ActionV4.Cycling(settings.getCyclingOffPercent(), CYCLING_PERIOD_SECONDS);
                    case SETPOINT_OFFSET_TENTHS_CELSIUS ->
                        new ActionV4.SetpointOffset(settings.getSetpointOffsetTenthsCelsius());
                    case THERMOSTAT_NOT_SET -> new ActionV4.SetpointOffset(DEFAULT_SETPOINT_OFFSET_TENTHS_CELSIUS);
                };
            case WATER_HEATER -> new ActionV4.WaterHeaterShed();
            case BATTERY ->
                new ActionV4.BatteryDischarge(
                        settings.hasBatteryDischargeWatts() ? settings.getBatteryDischargeWatts() : Integer.MAX_VALUE);
            case EV_CHARGER -> new ActionV4.ChargingLimit(settings.getEvChargingLimitWatts());
        };
    }

    static long getRestoreMillis(Shadow shadow, int deviceIndex) {
        return DeviceOffsetsV4.getRestoreMillis(
                shadow.getEventId(), deviceIndex, shadow.getRestoreStartMillis(), shadow.getRestoreWindowMillis());
    }
}
