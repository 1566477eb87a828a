package io.gridshed.gateway.shard;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.ShadowTable;
import io.gridshed.gateway.digest.DigestWriter;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.function.Consumer;

/** Writes what one shard hears to the node's observations, and to digests for the other nodes. */
final class ObservationRecorder {
    /** A standby must learn of a confirmation well within its delay, but each digest costs an RPC per peer. */
    private static final int URGENT_INTERVAL_MILLIS = 100;

    private static final int IDLE_INTERVAL_MILLIS = 1000;

    private final GatewayClock clock;
    private final GatewayCounters counters;
    private final Consumer<Digest> digestOutput;
    private final DeviceSlots slots;
    private final PushScheduler pushes;
    private final ShadowTable shadows;
    private final DeviceObservations observations;
    private DigestWriter digest = new DigestWriter();
    private boolean isUrgent;
    private long previousMillis;

    ObservationRecorder(
            GatewayClock clock,
            GatewayCounters counters,
            ShadowTable shadows,
            DeviceObservations observations,
            Consumer<Digest> digestOutput,
            DeviceSlots slots,
            PushScheduler pushes) {
        this.clock = clock;
        this.counters = counters;
        this.shadows = shadows;
        this.observations = observations;
        this.digestOutput = digestOutput;
        this.slots = slots;
        this.pushes = pushes;
    }

    void recordStatus(int deviceIndex, DeviceStatus status) {
        long appliedIndex = getLocalIndex(deviceIndex, status.appliedSequenceNumber());
        recordConfirmation(deviceIndex, appliedIndex);
        if (clock.isRegionTimeValid()) {
            long regionTimeMillis = clock.getRegionTimeMillis();
            observations.recordContact(deviceIndex, regionTimeMillis);
            if (status.hasPower()) {
                observations.recordMeasurement(
                        deviceIndex,
                        PowerMeasurement.packMeasurement(regionTimeMillis, status.powerWatts(), status.isCurtailing()),
                        appliedIndex);
            }
        }
        digest.addDevice(observations, deviceIndex);
    }

    /** Publishes at multiples of the interval, so that the digests of all shards share one RPC. */
    void publishDigestIfDue(long nowMillis) {
        int intervalMillis = isUrgent ? URGENT_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS;
        boolean isDue = nowMillis / intervalMillis != previousMillis / intervalMillis || digest.isFull();
        previousMillis = nowMillis;
        if (isDue && !digest.isEmpty()) {
            digestOutput.accept(digest.buildDigest());
            digest = new DigestWriter();
            isUrgent = false;
        }
    }

    private void recordConfirmation(int deviceIndex, long appliedIndex) {
        long previousIndex = observations.getConfirmedIndex(deviceIndex);
        if (appliedIndex > previousIndex) {
            observations.recordConfirmation(deviceIndex, appliedIndex);
            long commandIndex = shadows.getCommandIndex(deviceIndex);
            if (previousIndex < commandIndex && commandIndex <= appliedIndex) {
                counters.incrementCount(GatewayCounter.COMMANDS_CONFIRMED);
                pushes.handleCommandConfirmed(slots.getSlot(deviceIndex));
                isUrgent = true;
            }
        }
    }

    /**
     * Returns the index of {@code applied} if this region issued it. An index of another epoch may come from another
     * log, and one above the device's shadow would suppress the pushes of later commands.
     */
    private long getLocalIndex(int deviceIndex, SequenceNumber applied) {
        return applied.epoch() == shadows.getEpoch(deviceIndex) && applied.index() <= shadows.getIndex(deviceIndex)
                ? applied.index()
                : DeviceObservations.NONE;
    }
}
