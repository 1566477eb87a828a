package io.gridshed.cellstate;

import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One device's desired state, derived from its shared {@link Shadow}. Reusable, and not thread-safe.
 *
 * <p>As in {@link ShadowView}, the derivation is part of the log's meaning.
 */
public final class ShadowCursor implements DesiredStateView {
    private final Supplier<CellData> data;

    /** By device type: the action of {@link #actionSettings}. */
    private final Action.@Nullable Curtailment[] actions = new Action.Curtailment[DeviceType.ALL.size()];

    private ActionSettings actionSettings = ActionSettings.getDefaultInstance();
    private Shadow shadow = Shadow.getDefaultInstance();
    private final ShadowLookup<CellData> nextShadowLookup = this::findNextShadow;
    private DeviceOffsets offsets = DeviceOffsets.UNGROUPED;
    private long appliedIndex;
    private int deviceIndex;
    private int deviceType;
    private int packedComfortLimit;

    ShadowCursor(Supplier<CellData> data) {
        this.data = data;
    }

    /** Reads the device's present state, which the getters return until the next call. */
    public ShadowCursor readState(int deviceIndex) {
        CellData currentData = data.get();
        return readState(
                currentData, (source, index) -> source.shadows.getShadow(index), currentData.devices, deviceIndex);
    }

    /**
     * Reads the state to send to a device that has applied {@code appliedIndex} of the present epoch, or 0 if that is unknown.
     * It is the present state, or an earlier release that must precede a ramp: firmware that follows the protocol of 0.2.0
     * applies a ramp to the curtailment of any event.
     */
    public ShadowCursor readNextState(int deviceIndex, long appliedIndex) {
        this.appliedIndex = appliedIndex;
        CellData currentData = data.get();
        return readState(currentData, nextShadowLookup, currentData.devices, deviceIndex);
    }

    private Shadow findNextShadow(CellData source, int index) {
        return source.shadows.getNextShadow(index, appliedIndex);
    }

    /**
     * The writer releases a device before it changes the type or comfort limit. Columns read between two reads of the
     * same shadow therefore belong to that shadow.
     */
    @SuppressWarnings("ReferenceEquality") // A shadow that was replaced never returns, so identity detects any change.
    <T> ShadowCursor readState(T source, ShadowLookup<T> lookup, DeviceTable devices, int deviceIndex) {
        this.deviceIndex = deviceIndex;
        do {
            shadow = lookup.getShadow(source, deviceIndex);
            deviceType = devices.getValue(DeviceField.DEVICE_TYPE, deviceIndex);
            packedComfortLimit = devices.getValue(DeviceField.COMFORT_LIMIT, deviceIndex);
            offsets = data.get().events.getOffsets(shadow.getEventId());
        } while (lookup.getShadow(source, deviceIndex) != shadow);
        return this;
    }

    /** Takes its source as an argument, because a capturing lambda would be allocated at each call. */
    @FunctionalInterface
    interface ShadowLookup<T> {
        Shadow getShadow(T source, int deviceIndex);
    }

    @Override
    public long getEpoch() {
        return shadow.getEpoch();
    }

    @Override
    public long getIndex() {
        return shadow.getIndex();
    }

    @Override
    public String eventId() {
        return shadow.getEventId();
    }

    @Override
    public int eventRevision() {
        return shadow.getEventRevision();
    }

    @Override
    public long notBeforeMillis() {
        return Precooling.getNotBeforeMillis(shadow);
    }

    @Override
    public long startByMillis() {
        return shadow.getStartByMillis();
    }

    @Override
    public boolean isCurtailment() {
        return shadow.getKind() == ShadowKind.SHADOW_KIND_CURTAILMENT;
    }

    @Override
    public long getReleaseAtMillis() {
        return isRamp() ? getRestoreMillis() : 0;
    }

    @Override
    public int getPackedComfortLimit() {
        return isCurtailment() || isRamp() ? packedComfortLimit : ComfortLimit.APPLIANCE_DEFAULT.toPackedInt();
    }

    @Override
    public Action.@Nullable Curtailment getCurtailment() {
        if (!isCurtailment()) {
            return null;
        }
        if (shadow.getPrecoolStartMillis() != 0) {
            return Precooling.ACTION;
        }
        return getAction();
    }

    /** Returns the action of the curtailment that a cancel's ramp ends, or null if the state is no such ramp. */
    public Action.@Nullable Curtailment findRampedAction() {
        return isRamp() && shadow.hasActions() ? getAction() : null;
    }

    private Action.@Nullable Curtailment getAction() {
        if (!shadow.getActions().equals(actionSettings)) {
            Arrays.fill(actions, null);
        }
        actionSettings = shadow.getActions();
        if (actions[deviceType] == null) {
            actions[deviceType] = ShadowView.createAction(actionSettings, DeviceType.ALL.get(deviceType));
        }
        return actions[deviceType];
    }

    @Override
    public long expiresAtMillis() {
        if (!isCurtailment()) {
            return 0;
        }
        long leaseEndMillis = offsets.getLeaseEndMillis(
                shadow.getEventId(), deviceIndex, shadow.getLeaseStartMillis(), shadow.getLeaseStaggerMillis());
        return Math.min(leaseEndMillis, Math.min(getRestoreMillis(), Precooling.getMaxEndMillis(shadow)));
    }

    private long getRestoreMillis() {
        return offsets.getRestoreMillis(
                shadow.getEventId(), deviceIndex, shadow.getRestoreStartMillis(), shadow.getRestoreWindowMillis());
    }

    private boolean isRamp() {
        return shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP;
    }
}
