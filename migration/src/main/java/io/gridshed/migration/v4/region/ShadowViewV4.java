package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.ActionV4;
import io.gridshed.migration.v4.device.DesiredStateV4;
import io.gridshed.migration.v4.device.DeviceTypeV4;
import io.gridshed.migration.v4.proto.RegionModelV4.ActionSettings;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import java.util.function.Supplier;

/**
 * Derives each device's desired state from its shared {@link Shadow}.
 *
 * <p>The derivation is part of the log's meaning. Changing a constant here would give an issued sequence number
 * a second content, so it needs a new {@link ShadowKind} or a new field.
 */
final class ShadowViewV4 implements ShadowTableV4 {
    private static final int DEFAULT_SETPOINT_OFFSET_TENTHS_CELSIUS = 20;
    private static final int CYCLING_PERIOD_SECONDS = 1800;

    private final Supplier<RegionDataV4> data;

    ShadowViewV4(Supplier<RegionDataV4> data) {
        this.data = data;
    }

    @Override
    public DesiredStateV4 getDesiredState(int deviceIndex) {
        return createCursor().readState(deviceIndex).toState();
    }

    @Override
    public ShadowCursorV4 createCursor() {
        return new ShadowCursorV4(data);
    }

    @Override
    public long getEpoch(int deviceIndex) {
        return getShadow(deviceIndex).getEpoch();
    }

    @Override
    public long getIndex(int deviceIndex) {
        return getShadow(deviceIndex).getIndex();
    }

    @Override
    public long getCommandIndex(int deviceIndex) {
        return getShadow(deviceIndex).getCommandIndex();
    }

    @Override
    public long getCurtailmentEndMillis(int deviceIndex) {
        Shadow shadow = getShadow(deviceIndex);
        return Math.min(getRestoreMillis(shadow, deviceIndex), shadow.getLimitEndMillis());
    }

    @Override
    public long getLimitEndMillis(int deviceIndex) {
        return EligibilityV4.getLimitEndMillis(getShadow(deviceIndex));
    }

    @Override
    public boolean isCurtailment(int deviceIndex) {
        return getShadow(deviceIndex).getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE;
    }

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

    private Shadow getShadow(int deviceIndex) {
        return data.get().shadows.getShadow(deviceIndex);
    }

    static long getRestoreMillis(Shadow shadow, int deviceIndex) {
        return DeviceOffsetsV4.getRestoreMillis(
                shadow.getEventId(), deviceIndex, shadow.getRestoreStartMillis(), shadow.getRestoreWindowMillis());
    }
}
