package io.gridshed.core.observation;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * What a node knows about each device of its region, by {@code deviceIndex}, in 32 bytes per device.
 *
 * <p>This is soft state: it is not replicated through the log, is empty after a restart, and refills within one
 * keepalive interval. Each gateway records its own devices and the digests of the other nodes. Times are epoch
 * milliseconds of region time. A sequence index is the log index of a sequence number that this region issued.
 *
 * <p>Any thread may read and write, without locks. Every field only advances, so duplicated and reordered updates are
 * harmless. Each getter is atomic by itself; two getters may observe different updates.
 */
public final class DeviceObservations {
    /** The last-heard time of a device that was never heard, and the index of one that confirmed nothing. */
    public static final long NONE = 0;

    private static final int PAGE_SHIFT = 14;
    private static final int PAGE_DEVICE_COUNT = 1 << PAGE_SHIFT;
    private static final int PAGE_COUNT = 1 << 13;

    private static final int LAST_HEARD_FIELD = 0;
    private static final int CONFIRMED_INDEX_FIELD = 1;
    private static final int MEASUREMENT_FIELD = 2;
    private static final int MEASURED_INDEX_FIELD = 3;
    private static final int FIELD_COUNT = 4;

    private final AtomicReferenceArray<AtomicLongArray> pages = new AtomicReferenceArray<>(PAGE_COUNT);

    private volatile BitSet disqualifiedDevices = new BitSet();

    /** Returns whether the device's recent readings show a faulty meter. */
    public boolean isDisqualified(int deviceIndex) {
        return disqualifiedDevices.get(deviceIndex);
    }

    /** Replaces the devices with a faulty meter. The caller must not modify {@code deviceIndexes} afterwards. */
    public void setDisqualifiedDevices(BitSet deviceIndexes) {
        disqualifiedDevices = deviceIndexes;
    }

    /** Returns when any node last received an authenticated message from the device, or {@link #NONE}. */
    public long getLastHeardMillis(int deviceIndex) {
        return getField(deviceIndex, LAST_HEARD_FIELD);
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
        advanceField(deviceIndex, LAST_HEARD_FIELD, heardMillis);
    }

    /** Records that the device applied the state with {@code appliedIndex}. */
    public void recordConfirmation(int deviceIndex, long appliedIndex) {
        advanceField(deviceIndex, CONFIRMED_INDEX_FIELD, appliedIndex);
    }

    /**
     * Records a {@link PowerMeasurement} taken under the state with {@code appliedIndex}. It is ignored if a
     * measurement with a later time, or under a later state, is already recorded.
     */
    public void recordMeasurement(int deviceIndex, long measurement, long appliedIndex) {
        if (appliedIndex >= getMeasuredIndex(deviceIndex)) {
            advanceField(deviceIndex, MEASUREMENT_FIELD, measurement);
            advanceField(deviceIndex, MEASURED_INDEX_FIELD, appliedIndex);
        }
    }

    private long getField(int deviceIndex, int field) {
        AtomicLongArray page = pages.getAcquire(getPageIndex(deviceIndex));
        return page == null ? NONE : page.getAcquire(getOffset(deviceIndex, field));
    }

    private void advanceField(int deviceIndex, int field, long value) {
        int pageIndex = getPageIndex(deviceIndex);
        if (pages.getAcquire(pageIndex) == null) {
            pages.compareAndSet(pageIndex, null, new AtomicLongArray(PAGE_DEVICE_COUNT * FIELD_COUNT));
        }
        AtomicLongArray page = pages.getAcquire(pageIndex);
        int offset = getOffset(deviceIndex, field);
        long current = page.getAcquire(offset);
        while (current < value && !page.compareAndSet(offset, current, value)) {
            current = page.getAcquire(offset);
        }
    }

    private static int getPageIndex(int deviceIndex) {
        int pageIndex = deviceIndex >>> PAGE_SHIFT;
        checkArgument(
                pageIndex < PAGE_COUNT, "deviceIndex=%s is outside [0, %s)", deviceIndex, PAGE_COUNT << PAGE_SHIFT);
        return pageIndex;
    }

    private static int getOffset(int deviceIndex, int field) {
        return (deviceIndex & (PAGE_DEVICE_COUNT - 1)) * FIELD_COUNT + field;
    }
}
