package io.gridshed.dispatch.observation;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a node knows about the devices that it serves or is a replica of, by {@code deviceIndex}, in 36 bytes for each.
 * Any other device appears as never heard, so a question about the region needs {@link CellObservations}.
 *
 * <p>This is soft state: it is not replicated through the log, and is empty after a restart. Each gateway records its own
 * devices and the digests that other nodes send it. Times are epoch
 * milliseconds of region time. A sequence index is the log index of a sequence number that this region issued.
 *
 * <p>Any thread may read and write, without locks. Every field only advances, a measurement by its sequence index
 * and then by its time, so duplicated and reordered updates are harmless. Each getter is atomic by itself; two getters may observe different updates.
 */
public final class DeviceObservations {
    /** The last-heard time of a device that was never heard, and the index of one that confirmed nothing. */
    public static final long NONE = 0;

    /** A node index that stands for no node. */
    public static final int NO_NODE = -1;

    /** The last-heard field holds the time above the indexes of two serving peers, each plus 1, the newer one lowest. */
    private static final int PEER_BITS = 8;

    private static final int HEARD_SHIFT = 2 * PEER_BITS;
    private static final long PEER_MASK = (1 << PEER_BITS) - 1;
    private static final long PEERS_MASK = (1 << HEARD_SHIFT) - 1;

    private static final int LAST_HEARD_FIELD = 0;
    private static final int CONFIRMED_INDEX_FIELD = 1;
    private static final int MEASUREMENT_FIELD = 2;
    private static final int MEASURED_INDEX_FIELD = 3;
    private static final int FIELD_COUNT = 4;
    private static final int PREFETCH_BATCH_SIZE = 64;

    private final AtomicRecords records = new AtomicRecords(FIELD_COUNT);

    /** A page exists only once one of its devices has stated the age of its power. */
    private final AtomicRecords powerTimes = new AtomicRecords(1);

    /** Digests omit these, since a connector repeats them to both of a device's nodes. */
    private final Map<Integer, String> exclusions = new ConcurrentHashMap<>();

    private final IntPredicate isExpected;
    private final DenseSlots slots;

    private volatile Optional<BitSet> disqualifiedDevices = Optional.empty();
    private volatile RoaringBitmap devicesWithHistory = new RoaringBitmap();

    /** Creates the observations of a node that serves every device. */
    public DeviceObservations() {
        this(_ -> true);
    }

    /** @param isExpected whether a device uses this node while no node or link has failed */
    public DeviceObservations(IntPredicate isExpected) {
        this.isExpected = isExpected;
        slots = new DenseSlots(isExpected);
    }

    /** Returns whether the device uses this node while no node or link has failed. */
    public boolean isExpected(int deviceIndex) {
        return isExpected.test(deviceIndex);
    }

    /** Returns a new bitmap of the devices that pass {@code filter} and have an observation. */
    public RoaringBitmap findObservedDevices(IntPredicate filter) {
        return RoaringBitmap.bitmapOfUnordered(IntStream.range(0, slots.getSlotCount())
                .map(slots::getKey)
                .filter(filter)
                .filter(deviceIndex ->
                        getLastHeardMillis(deviceIndex) != NONE || getConfirmedIndex(deviceIndex) != NONE)
                .toArray());
    }

    /** Loads the records of {@code deviceIndexes[startIndex..endIndex)} into the processor's cache, with overlapping misses. */
    public void prefetchDevices(int[] deviceIndexes, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            // The compiler keeps loads that acquire, although their results are unused.
            int slot = slots.findSlot(deviceIndexes[index]);
            var _ = records.getField(slot, 0) + records.getField(slot, FIELD_COUNT - 1);
        }
    }

    /** Prefetches the batch of {@code deviceIndexes} that starts at {@code index}, if one does. Call it for each index in turn. */
    public void prefetchBatchAt(int[] deviceIndexes, int index) {
        if (index % PREFETCH_BATCH_SIZE == 0) {
            prefetchDevices(deviceIndexes, index, Math.min(deviceIndexes.length, index + PREFETCH_BATCH_SIZE));
        }
    }

    /** Returns the other node that last reported a message of the device, or {@link #NO_NODE}. */
    public int getServingPeer(int deviceIndex) {
        return (int) (getField(deviceIndex, LAST_HEARD_FIELD) & PEER_MASK) - 1;
    }

    /** Records that another node heard the device. Returns false if it was one of the last two peers that did. */
    public boolean recordServingPeer(int deviceIndex, int nodeIndex) {
        int slot = slots.getSlot(deviceIndex);
        while (true) {
            long current = records.getField(slot, LAST_HEARD_FIELD);
            if ((current & PEER_MASK) == nodeIndex + 1) {
                return false;
            }
            long updated = (current & ~PEERS_MASK) | (current & PEER_MASK) << PEER_BITS | (nodeIndex + 1);
            if (records.compareAndSetField(slot, LAST_HEARD_FIELD, current, updated)) {
                return ((current >> PEER_BITS) & PEER_MASK) != nodeIndex + 1;
            }
        }
    }

    /** Returns whether the device's recent readings show a faulty meter. */
    public boolean isDisqualified(int deviceIndex) {
        return disqualifiedDevices.filter(devices -> devices.get(deviceIndex)).isPresent();
    }

    /** Returns the region's devices with a faulty meter, which must not be modified, or nothing before the first survey. */
    public Optional<BitSet> findDisqualifiedDevices() {
        return disqualifiedDevices;
    }

    /** Replaces the devices with a faulty meter. The caller must not modify {@code deviceIndexes} afterwards. */
    public void setDisqualifiedDevices(BitSet deviceIndexes) {
        disqualifiedDevices = Optional.of(deviceIndexes);
    }

    /** Returns the devices of which the last survey had enough readings to find a dead meter. Do not modify the result. */
    public RoaringBitmap getDevicesWithHistory() {
        return devicesWithHistory;
    }

    public void setDevicesWithHistory(BitSet deviceIndexes) {
        devicesWithHistory = BitSetUtil.bitmapOf(deviceIndexes);
    }

    /** Returns when any node last received an authenticated message from the device, or {@link #NONE}. */
    public long getLastHeardMillis(int deviceIndex) {
        return getField(deviceIndex, LAST_HEARD_FIELD) >> HEARD_SHIFT;
    }

    /** Returns the highest sequence index that the device reported as applied, or {@link #NONE}. */
    public long getConfirmedIndex(int deviceIndex) {
        return getField(deviceIndex, CONFIRMED_INDEX_FIELD);
    }

    /** Returns the newest measurement, to be read with {@link PowerMeasurement}, or {@link PowerMeasurement#UNKNOWN}. */
    public long getMeasurement(int deviceIndex) {
        return getField(deviceIndex, MEASUREMENT_FIELD);
    }

    /**
     * Returns the sequence index that was applied when the newest measurement was taken, or {@link #NONE}. Call this
     * before {@link #getMeasurement}: the measurement is then at least as new as the returned index.
     */
    public long getMeasuredIndex(int deviceIndex) {
        return getField(deviceIndex, MEASURED_INDEX_FIELD);
    }

    /** Records an authenticated message received at {@code heardMillis}. */
    public void recordContact(int deviceIndex, long heardMillis) {
        advanceField(records, slots.getSlot(deviceIndex), LAST_HEARD_FIELD, heardMillis << HEARD_SHIFT, PEERS_MASK);
    }

    /** Records that the device applied the state with {@code appliedIndex}. */
    public void recordConfirmation(int deviceIndex, long appliedIndex) {
        advanceField(records, slots.getSlot(deviceIndex), CONFIRMED_INDEX_FIELD, appliedIndex, 0);
    }

    /**
     * Records a {@link PowerMeasurement} taken under the state with {@code appliedIndex}. The one under the
     * later state is kept, whenever it was received. Under the same state, the one with the later time is kept.
     */
    public void recordMeasurement(int deviceIndex, long measurement, long appliedIndex) {
        long measuredIndex = getMeasuredIndex(deviceIndex);
        if (appliedIndex > measuredIndex) {
            int slot = slots.getSlot(deviceIndex);
            records.setField(slot, MEASUREMENT_FIELD, measurement);
            advanceField(records, slot, MEASURED_INDEX_FIELD, appliedIndex, 0);
        } else if (appliedIndex == measuredIndex) {
            advanceField(records, slots.getSlot(deviceIndex), MEASUREMENT_FIELD, measurement, 0);
        }
    }

    /** Returns when the device measured its newest power, to the second, or {@link #NONE} if it has never said so. */
    public long getPowerTimeMillis(int deviceIndex) {
        return powerTimes.getField(slots.findSlot(deviceIndex), 0);
    }

    /** Records that the device measured its newest power at {@code timeMillis}, which is before the receipt. */
    public void recordPowerTime(int deviceIndex, long timeMillis) {
        int slot = slots.getSlot(deviceIndex);
        advanceField(powerTimes, slot, 0, timeMillis / 1000 * 1000, 0);
    }

    /** Returns why the device's connector would not curtail it, or the empty string. */
    public String getExclusion(int deviceIndex) {
        return exclusions.getOrDefault(deviceIndex, "");
    }

    /** Returns a new bitmap of the devices that have an exclusion. */
    public RoaringBitmap findExcludedDevices() {
        return RoaringBitmap.bitmapOfUnordered(
                exclusions.keySet().stream().mapToInt(Integer::intValue).toArray());
    }

    public void recordExclusion(int deviceIndex, String exclusion) {
        if (!exclusion.isEmpty()) {
            exclusions.put(deviceIndex, exclusion);
        } else if (!exclusions.isEmpty()) {
            exclusions.remove(deviceIndex);
        }
    }

    private long getField(int deviceIndex, int field) {
        checkArgument(deviceIndex >= 0, "deviceIndex=%s is negative", deviceIndex);
        return records.getField(slots.findSlot(deviceIndex), field);
    }

    /** Raises a field to {@code value}, and keeps its bits in {@code retainedMask}. */
    private static void advanceField(AtomicRecords table, int slot, int field, long value, long retainedMask) {
        long current = table.getField(slot, field);
        while (current < value && !table.compareAndSetField(slot, field, current, value | (current & retainedMask))) {
            current = table.getField(slot, field);
        }
    }
}
