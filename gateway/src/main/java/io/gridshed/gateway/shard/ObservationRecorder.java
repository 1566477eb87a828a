package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.registry.device.DeviceRegistry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;

/** Writes what one shard hears to the node's observations, and to digests for the other nodes. */
final class ObservationRecorder {
    /** Bounds how often the shard takes the lock of the {@link DigestExchange}. */
    private static final int PUBLISH_INTERVAL_MILLIS = 20;

    private final GatewayClock clock;
    private final BarrierScheduler barriers;
    private final DeferredStatuses deferredStatuses;
    private final Consumer<DeferredStatuses.Entry> deferredStatusHandler = this::recordDeferredStatus;
    private final GatewayCounters counters;
    private final DigestExchange digests;
    private final DeviceSlots slots;
    private final PushScheduler pushes;
    private final ShadowTable shadows;
    private final DeviceRegistry registry;
    private final DeviceObservations observations;
    private final IntArrayList heardDevices = new IntArrayList();
    private boolean isRegionTimeValid;
    private long regionTimeMillis;
    private long nowNanos;
    private boolean isUrgent;
    private long nextPublishMillis;

    ObservationRecorder(
            GatewayClock clock,
            BarrierScheduler barriers,
            GatewayCounters counters,
            CellState state,
            DigestExchange digests,
            DeviceSlots slots,
            PushScheduler pushes) {
        this.clock = clock;
        this.barriers = barriers;
        deferredStatuses = new DeferredStatuses(barriers);
        this.counters = counters;
        shadows = state.getShadows();
        registry = state.getRegistry();
        this.digests = digests;
        observations = digests.getObservations();
        this.slots = slots;
        this.pushes = pushes;
    }

    /** Sets the time of the following statuses, and records the deferred ones. A clock read per status would take 3% of a shard's time. */
    void advanceTime() {
        deferredStatuses.drainEntries(deferredStatusHandler);
        nowNanos = clock.getMonotonicNanos();
        isRegionTimeValid = clock.isRegionTimeValid();
        regionTimeMillis = clock.getRegionTimeMillis();
    }

    /** A measurement needs a time. A confirmation without it would vouch for an older one, so neither is recorded then. */
    void recordStatus(int deviceIndex, int keyGeneration, StatusView status) {
        if (!isRegionTimeValid) {
            return;
        }
        if (barriers.getNewestCompleted().isRecentAt(nowNanos)) {
            writeObservations(deviceIndex, status, regionTimeMillis);
        } else {
            deferredStatuses.addStatus(deviceIndex, keyGeneration, regionTimeMillis, nowNanos, status);
        }
    }

    private void recordDeferredStatus(DeferredStatuses.Entry entry) {
        if (registry.getKeyGeneration(entry.deviceIndex()) == entry.keyGeneration()) {
            writeObservations(entry.deviceIndex(), entry, entry.regionTimeMillis());
        }
    }

    private void writeObservations(int deviceIndex, StatusView status, long heardMillis) {
        long appliedIndex = getLocalIndex(deviceIndex, status);
        recordConfirmation(deviceIndex, appliedIndex);
        heardDevices.add(deviceIndex);
        // Equipment that would not take a curtailment can still have confirmed its release.
        if (!status.isReachable()) {
            return;
        }
        observations.recordContact(deviceIndex, heardMillis);
        if (status.powerAgeMillis() > 0) {
            observations.recordPowerTime(deviceIndex, heardMillis - status.powerAgeMillis());
        }
        // The measurement of an unmetered device holds its presence and is_curtailing. Rounds ignore its power.
        if (status.hasPower() || registry.getMeteringKind(deviceIndex) == MeteringKind.NONE) {
            observations.recordMeasurement(
                    deviceIndex,
                    PowerMeasurement.packMeasurement(
                            heardMillis, status.hasPower() ? status.powerWatts() : 0, status.isCurtailing()),
                    appliedIndex);
        }
    }

    void publishDigestIfDue(long nowMillis) {
        if (nowMillis >= nextPublishMillis && !heardDevices.isEmpty()) {
            digests.addHeardDevices(heardDevices, isUrgent);
            heardDevices.clear();
            nextPublishMillis = nowMillis + PUBLISH_INTERVAL_MILLIS;
            isUrgent = false;
        }
    }

    private void recordConfirmation(int deviceIndex, long appliedIndex) {
        long previousIndex = observations.getConfirmedIndex(deviceIndex);
        long commandIndex = shadows.getCommandIndex(deviceIndex);
        if (appliedIndex > previousIndex) {
            observations.recordConfirmation(deviceIndex, appliedIndex);
            if (previousIndex < commandIndex && commandIndex <= appliedIndex) {
                counters.incrementCount(GatewayCounter.COMMANDS_CONFIRMED);
                isUrgent = true;
            }
        }
        if (commandIndex <= appliedIndex) {
            pushes.handleCommandConfirmed(slots.getSlot(deviceIndex));
        }
    }

    /**
     * Returns the applied index if this region issued it. An index of another epoch may come from another
     * log, and one above the device's shadow would suppress the pushes of later commands.
     */
    private long getLocalIndex(int deviceIndex, StatusView status) {
        return status.getAppliedEpoch() == shadows.getEpoch(deviceIndex)
                        && status.getAppliedIndex() <= shadows.getIndex(deviceIndex)
                ? status.getAppliedIndex()
                : DeviceObservations.NONE;
    }
}
