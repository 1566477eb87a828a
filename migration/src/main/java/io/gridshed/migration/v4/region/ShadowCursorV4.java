package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.ActionV4;
import io.gridshed.migration.v4.device.ComfortLimitV4;
import io.gridshed.migration.v4.device.DesiredStateViewV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.device.DeviceTypeV4;
import io.gridshed.migration.v4.proto.RegionModelV4.ActionSettings;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One device's desired state, derived from its shared {@link Shadow}. Reusable, and not thread-safe.
 *
 * <p>As in {@link ShadowViewV4}, the derivation is part of the log's meaning.
 */
public final class ShadowCursorV4 implements DesiredStateViewV4 {
    private final Supplier<RegionDataV4> data;

    /** By device type: the action of {@link #actionSettings}. */
    private final ActionV4.@Nullable Curtailment[] actions = new ActionV4.Curtailment[DeviceTypeV4.ALL.size()];

    private ActionSettings actionSettings = ActionSettings.getDefaultInstance();
    private Shadow shadow = Shadow.getDefaultInstance();
    private final ShadowLookup<RegionDataV4> nextShadowLookup = this::findNextShadow;
    private long appliedIndex;
    private int deviceIndex;
    private int deviceType;
    private int packedComfortLimit;

    ShadowCursorV4(Supplier<RegionDataV4> data) {
        this.data = data;
    }

    /** Reads the device's present state, which the getters return until the next call. */
    public ShadowCursorV4 readState(int deviceIndex) {
        RegionDataV4 currentData = data.get();
        return readState(
                currentData, (source, index) -> source.shadows.getShadow(index), currentData.devices, deviceIndex);
    }

    /**
     * Reads the state to send to a device that has applied {@code appliedIndex} of the present epoch, or 0 if that is unknown.
     * It is the present state, or an earlier release that must precede a ramp: firmware that follows the protocol of 0.2.0
     * applies a ramp to the curtailment of any event.
     */
    public ShadowCursorV4 readNextState(int deviceIndex, long appliedIndex) {
        this.appliedIndex = appliedIndex;
        RegionDataV4 currentData = data.get();
        return readState(currentData, nextShadowLookup, currentData.devices, deviceIndex);
    }

    private Shadow findNextShadow(RegionDataV4 source, int index) {
        return source.shadows.getNextShadow(index, appliedIndex);
    }

    /**
     * The writer releases a device before it changes the type or comfort limit. Columns read between two reads of the
     * same shadow therefore belong to that shadow.
     */
    @SuppressWarnings("ReferenceEquality") // A shadow that was replaced never returns, so identity detects any change.
    <T> ShadowCursorV4 readState(T source, ShadowLookup<T> lookup, DeviceTableV4 devices, int deviceIndex) {
        this.deviceIndex = deviceIndex;
        do {
            shadow = lookup.getShadow(source, deviceIndex);
            deviceType = devices.getValue(DeviceFieldV4.DEVICE_TYPE, deviceIndex);
            packedComfortLimit = devices.getValue(DeviceFieldV4.COMFORT_LIMIT, deviceIndex);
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
        return shadow.getNotBeforeMillis();
    }

    @Override
    public boolean isCurtailment() {
        return shadow.getKind() == ShadowKind.SHADOW_KIND_CURTAILMENT;
    }

    @Override
    public long getReleaseAtMillis() {
        return isRamp() ? ShadowViewV4.getRestoreMillis(shadow, deviceIndex) : 0;
    }

    @Override
    public int getPackedComfortLimit() {
        return isCurtailment() || isRamp() ? packedComfortLimit : ComfortLimitV4.APPLIANCE_DEFAULT.toPackedInt();
    }

    @Override
    public ActionV4.@Nullable Curtailment getCurtailment() {
        if (!isCurtailment()) {
            return null;
        }
        if (!shadow.getActions().equals(actionSettings)) {
            Arrays.fill(actions, null);
        }
        actionSettings = shadow.getActions();
        if (actions[deviceType] == null) {
            actions[deviceType] = ShadowViewV4.createAction(actionSettings, DeviceTypeV4.ALL.get(deviceType));
        }
        return actions[deviceType];
    }

    @Override
    public long expiresAtMillis() {
        if (!isCurtailment()) {
            return 0;
        }
        long leaseEndMillis =
                DeviceOffsetsV4.getLeaseEndMillis(shadow.getEventId(), deviceIndex, shadow.getLeaseStartMillis());
        return Math.min(
                leaseEndMillis,
                Math.min(ShadowViewV4.getRestoreMillis(shadow, deviceIndex), shadow.getLimitEndMillis()));
    }

    private boolean isRamp() {
        return shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP;
    }
}
