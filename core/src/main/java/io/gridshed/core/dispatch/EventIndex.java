package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Per-device views of one event's design and history, in 14 bytes per device. It is derived from the log alone, so a
 * new leader rebuilds it. Not thread-safe.
 */
final class EventIndex {
    private final EventDesign design;
    private final Strata strata;
    private final List<KeyedOrder> orders;

    // The first round needs none of the per-device arrays, so the first indexChanges allocates them.
    private byte[] stratumIndexes = {};
    private int[] lastChangeIndexes = {};
    private byte[] startCounts = {};

    /** Seconds from the survey until each selected device should leave the event, or {@link Integer#MAX_VALUE}. */
    private int[] rotationSeconds = {};

    private final long creationLogIndex;
    private int indexedChangeCount;

    EventIndex(EventDesign design, Strata strata, long creationLogIndex) {
        this.creationLogIndex = creationLogIndex;
        this.design = design;
        this.strata = strata;
        orders = IntStream.range(0, strata.getStratumCount())
                .mapToObj(stratumIndex ->
                        new KeyedOrder(strata.getMembers(stratumIndex), design.getOrderKey(), stratumIndex))
                .toList();
    }

    /** Takes in the changes of {@code event}, which must have selected a device, that are new since the last call. */
    void indexChanges(RegionEvent event, RegionState state) {
        if (stratumIndexes.length == 0) {
            allocateArrays();
        }
        Map<String, Long> limitMillisByProgram = new HashMap<>();
        for (; indexedChangeCount < event.changes().size(); indexedChangeCount++) {
            AssignmentChange change = event.changes().get(indexedChangeCount);
            change.addedDevices().forEach((int deviceIndex) -> {
                lastChangeIndexes[deviceIndex] = indexedChangeCount;
                if (startCounts[deviceIndex]++ == 0) {
                    long limitMillis = limitMillisByProgram.computeIfAbsent(
                            state.getRegistry().getProgram(deviceIndex),
                            name -> state.getProgram(name).getMaxEventDurationMillis());
                    rotationSeconds[deviceIndex] = getRotationSeconds(
                            deviceIndex, Math.max(change.timeMillis(), change.notBeforeMillis()), limitMillis);
                }
            });
            change.releasedDevices().forEach((int deviceIndex) -> lastChangeIndexes[deviceIndex] = indexedChangeCount);
        }
    }

    /** Returns, for each stratum, the last devices of its order that are not {@code touched}, as many as it must hold out. */
    RoaringBitmap findMinimumHoldout(RoaringBitmap touched) {
        var holdout = new RoaringBitmap();
        for (KeyedOrder order : orders) {
            int remainingCount = SupplyCurve.getHoldoutCount(order.getDeviceCount());
            for (int position = order.getDeviceCount() - 1; position >= 0 && remainingCount > 0; position--) {
                int deviceIndex = order.getDeviceIndex(position);
                if (!touched.contains(deviceIndex)) {
                    holdout.add(deviceIndex);
                    remainingCount--;
                }
            }
        }
        return holdout;
    }

    long getCreationLogIndex() {
        return creationLogIndex;
    }

    EventDesign getDesign() {
        return design;
    }

    Strata getStrata() {
        return strata;
    }

    KeyedOrder getOrder(int stratumIndex) {
        return orders.get(stratumIndex);
    }

    /** Returns the index in the event's changes of the last one that added or released a selected device. */
    int getLastChangeIndex(int deviceIndex) {
        return lastChangeIndexes[deviceIndex];
    }

    int getStratumIndex(int deviceIndex) {
        return stratumIndexes[deviceIndex];
    }

    int getStartCount(int deviceIndex) {
        return startCounts[deviceIndex];
    }

    /** Returns whether a selected device is so close to its program's duration limit that it should be replaced. */
    boolean isRotationDue(int deviceIndex, long nowMillis) {
        return (nowMillis - design.getSurveyMillis()) / 1000 >= rotationSeconds[deviceIndex];
    }

    private void allocateArrays() {
        int deviceCount = strata.getCandidates().last() + 1;
        stratumIndexes = new byte[deviceCount];
        lastChangeIndexes = new int[deviceCount];
        startCounts = new byte[deviceCount];
        rotationSeconds = new int[deviceCount];
        for (int i = 0; i < strata.getStratumCount(); i++) {
            byte stratumIndex = (byte) i;
            strata.getMembers(i).forEach((int deviceIndex) -> stratumIndexes[deviceIndex] = stratumIndex);
        }
    }

    private int getRotationSeconds(int deviceIndex, long beginMillis, long limitMillis) {
        if (limitMillis == 0) {
            return Integer.MAX_VALUE;
        }
        double uniform = (HashCommon.murmurHash3(design.getOrderKey() + deviceIndex) >>> 11) * 0x1.0p-53;
        double durationMillis = limitMillis * (1 - DurationLimits.ROTATION_WINDOW_FRACTION * uniform);
        return (int) ((beginMillis - design.getSurveyMillis() + durationMillis) / 1000);
    }
}
