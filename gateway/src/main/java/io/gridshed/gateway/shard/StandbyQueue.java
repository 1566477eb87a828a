package io.gridshed.gateway.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;

/**
 * The commands that a standby leaves to other nodes, in one cohort per change and primary. It takes over a cohort only while the
 * primary is silent, or confirms less than half of the rest within the standby delay although this shard has sent all its own.
 * So it does not repeat what a working primary has yet to send (journal/congestion-control.md).
 */
final class StandbyQueue {
    /** Changes within this time share their cohorts. */
    private static final int MERGE_MILLIS = 50;

    private static final int POLL_INTERVAL_MILLIS = 10;

    /** Applies to a primary whose digests stop during congestion. TCP needs that long to repair several losses in a row. */
    private static final int CONGESTED_DELAY_FACTOR = 4;

    /** A busy shard takes nothing over from a working primary, and checks a cohort only to bound its memory. */
    private static final int BUSY_CHECK_INTERVAL_MILLIS = 5000;

    /**
     * Each function but the last takes a slot.
     *
     * @param getPrimary returns the index of the device's other node
     * @param getSilenceMillis returns for how long that node has sent no digest
     * @param isWaiting returns whether the command is still in this queue and unconfirmed
     * @param prefetchSlots loads one batch of a list's slots, from an index on
     */
    record Devices(
            IntUnaryOperator getPrimary,
            IntUnaryOperator getSilenceMillis,
            IntPredicate isWaiting,
            ObjIntConsumer<IntArrayList> prefetchSlots) {}

    /** Takes a slot that this node is to push to. */
    interface TakeoverHandler {
        void takeOver(int slot, boolean isPrimarySilent);
    }

    private static final class Cohort {
        final IntArrayList slots = new IntArrayList();
        final int primaryIndex;
        final long createdMillis;
        long checkedMillis;
        boolean isPrimarySilent;
        boolean isPrimarySlow;

        Cohort(int primaryIndex, long nowMillis) {
            this.primaryIndex = primaryIndex;
            createdMillis = nowMillis;
            checkedMillis = nowMillis;
        }
    }

    private final int delayMillis;
    private final Devices devices;
    private final TakeoverHandler handler;
    private final List<Cohort> cohorts = new ArrayList<>();
    private long busyMillis = Long.MIN_VALUE;
    private long nextPollMillis;
    private boolean hasSilentPrimary;
    private boolean hasSlowPrimary;

    StandbyQueue(int delayMillis, Devices devices, TakeoverHandler handler) {
        this.delayMillis = delayMillis;
        this.devices = devices;
        this.handler = handler;
    }

    void addSlot(int slot, long nowMillis) {
        int primaryIndex = devices.getPrimary().applyAsInt(slot);
        for (int index = cohorts.size() - 1;
                index >= 0 && nowMillis - cohorts.get(index).createdMillis < MERGE_MILLIS;
                index--) {
            if (cohorts.get(index).primaryIndex == primaryIndex) {
                cohorts.get(index).slots.add(slot);
                return;
            }
        }
        cohorts.add(new Cohort(primaryIndex, nowMillis));
        cohorts.getLast().slots.add(slot);
        nextPollMillis = nowMillis;
    }

    /**
     * @param hasBacklog whether this shard has first pushes to send or late confirmations, as other nodes then have too
     * @param hasRecentDrops whether this node's link has been full, so that digests may be late
     */
    void advanceTo(long nowMillis, boolean hasBacklog, boolean hasRecentDrops) {
        boolean isBusy = hasBacklog || hasRecentDrops;
        busyMillis = isBusy ? nowMillis : busyMillis;
        if (nowMillis < nextPollMillis) {
            return;
        }
        nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
        hasSilentPrimary = false;
        hasSlowPrimary = false;
        if (cohorts.isEmpty()) {
            return;
        }
        for (Cohort cohort : cohorts) {
            cohort.isPrimarySlow &= !isBusy;
            if (nowMillis - cohort.checkedMillis >= (isBusy ? BUSY_CHECK_INTERVAL_MILLIS : delayMillis)) {
                checkProgress(cohort, nowMillis);
            }
            if (!cohort.slots.isEmpty()) {
                int silenceMillis = devices.getSilenceMillis().applyAsInt(cohort.slots.topInt());
                boolean wasHeard = silenceMillis < nowMillis - cohort.createdMillis - MERGE_MILLIS;
                cohort.isPrimarySilent =
                        silenceMillis >= (wasHeard && hasRecentDrops ? CONGESTED_DELAY_FACTOR : 1) * delayMillis;
                hasSilentPrimary |= cohort.isPrimarySilent;
                hasSlowPrimary |= cohort.isPrimarySlow;
            }
        }
        cohorts.removeIf(cohort -> cohort.slots.isEmpty());
    }

    boolean hasTakeovers() {
        return hasSilentPrimary || hasSlowPrimary;
    }

    boolean hasSilentPrimary() {
        return hasSilentPrimary;
    }

    /** Passes at most {@code maxCount} slots to the handler: of silent primaries, and of slow ones if {@code includesSlow}. */
    void takeOverSlots(int maxCount, boolean includesSlow) {
        int count = 0;
        for (int index = 0; hasTakeovers() && index < cohorts.size(); index++) {
            Cohort cohort = cohorts.get(index);
            while ((cohort.isPrimarySilent || (includesSlow && cohort.isPrimarySlow)) && !cohort.slots.isEmpty()) {
                if (count == maxCount) {
                    return;
                }
                int slot = cohort.slots.popInt();
                if (devices.isWaiting().test(slot)) {
                    handler.takeOver(slot, cohort.isPrimarySilent);
                    count++;
                }
            }
        }
        hasSilentPrimary = false;
        hasSlowPrimary &= !includesSlow;
    }

    private void checkProgress(Cohort cohort, long nowMillis) {
        int previousCount = cohort.slots.size();
        int waitingCount = 0;
        for (int index = 0; index < previousCount; index++) {
            if (index % Worker.BATCH_SIZE == 0) {
                devices.prefetchSlots().accept(cohort.slots, index);
            }
            int slot = cohort.slots.getInt(index);
            if (devices.isWaiting().test(slot)) {
                cohort.slots.set(waitingCount++, slot);
            }
        }
        cohort.slots.size(waitingCount);
        cohort.isPrimarySlow = busyMillis < cohort.checkedMillis && 2 * waitingCount > previousCount;
        cohort.checkedMillis = nowMillis;
    }
}
