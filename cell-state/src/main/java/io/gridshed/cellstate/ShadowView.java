package io.gridshed.cellstate;

import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceType;
import java.util.function.Supplier;

/**
 * Derives each device's desired state from its shared {@link Shadow}.
 *
 * <p>The derivation is part of the log's meaning. Changing a constant here would give an issued sequence number
 * a second content, so it needs a new {@link ShadowKind} or a new field.
 */
final class ShadowView implements ShadowTable {
    private static final int DEFAULT_SETPOINT_OFFSET_TENTHS_CELSIUS = 20;
    private static final int CYCLING_PERIOD_SECONDS = 1800;

    private final Supplier<CellData> data;

    ShadowView(Supplier<CellData> data) {
        this.data = data;
    }

    @Override
    public DesiredState getDesiredState(int deviceIndex) {
        return createCursor().readState(deviceIndex).toState();
    }

    @Override
    public ShadowCursor createCursor() {
        return new ShadowCursor(data);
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
        return Math.min(getRestoreMillis(data.get(), shadow, deviceIndex), shadow.getLimitEndMillis());
    }

    @Override
    public long getLeaseMillis(int deviceIndex) {
        Shadow shadow = getShadow(deviceIndex);
        return data.get()
                .events
                .getOffsets(shadow.getEventId())
                .getLeaseEndMillis(shadow.getEventId(), deviceIndex, 0, shadow.getLeaseStaggerMillis());
    }

    @Override
    public long getLimitEndMillis(int deviceIndex) {
        return Eligibility.getLimitEndMillis(getShadow(deviceIndex));
    }

    @Override
    public boolean isCurtailment(int deviceIndex) {
        return getShadow(deviceIndex).getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE;
    }

    /** @throws IllegalArgumentException if a value of {@code settings} is out of range */
    static Action.Curtailment createAction(ActionSettings settings, DeviceType deviceType) {
        return switch (deviceType) {
            case THERMOSTAT ->
                switch (settings.getThermostatCase()) {
                    case CYCLING_OFF_PERCENT ->
                        new Action.Cycling(settings.getCyclingOffPercent(), CYCLING_PERIOD_SECONDS);
                    case SETPOINT_OFFSET_TENTHS_CELSIUS ->
                        new Action.SetpointOffset(settings.getSetpointOffsetTenthsCelsius());
                    case THERMOSTAT_NOT_SET -> new Action.SetpointOffset(DEFAULT_SETPOINT_OFFSET_TENTHS_CELSIUS);
                };
            case WATER_HEATER -> new Action.WaterHeaterShed();
            case BATTERY ->
                new Action.BatteryDischarge(
                        settings.hasBatteryDischargeWatts() ? settings.getBatteryDischargeWatts() : Integer.MAX_VALUE);
            case EV_CHARGER -> new Action.ChargingLimit(settings.getEvChargingLimitWatts());
        };
    }

    private Shadow getShadow(int deviceIndex) {
        return data.get().shadows.getShadow(deviceIndex);
    }

    static long getRestoreMillis(CellData data, Shadow shadow, int deviceIndex) {
        return data.events
                .getOffsets(shadow.getEventId())
                .getRestoreMillis(
                        shadow.getEventId(),
                        deviceIndex,
                        shadow.getRestoreStartMillis(),
                        shadow.getRestoreWindowMillis());
    }
}
