package io.gridshed.dispatch;

import static io.gridshed.cellstate.selection.CandidateTable.BLOCK_SIZE;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.Presence;
import io.gridshed.cellstate.selection.PresenceSource;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.dispatch.CellPower;
import io.gridshed.proto.dispatch.PowerProfile;
import io.gridshed.registry.format.Bitmaps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the entries that keep the {@link CandidateTable} close to the devices' reports, the registry and the events. Each
 * is bounded in bytes and in the time to apply it, so that a round waits little behind one. Not thread-safe.
 */
public final class PresencePlanner {
    /** An entry ends with the block at which its bitmaps reach this size. */
    static final int ENTRY_BYTES = 64 * 1024;

    private static final int MAX_REINDEXED_BLOCK_COUNT = 4;

    /** Correcting this many devices of a block in a round costs less than reindexing it on every node. */
    private static final int TOLERATED_STALE_COUNT = 64;

    /** The same for the changes that running events make all the time. Only an overlapping event corrects them. */
    private static final int TOLERATED_EVENT_CHANGE_COUNT = 256;

    private static final int URGENT_STALE_COUNT = MAX_REINDEXED_BLOCK_COUNT * BLOCK_SIZE / 50;

    /** Smaller changes than these shares wait for {@link #COMMIT_INTERVAL_MILLIS}. */
    private static final double PROMPT_DEVICE_FRACTION = 0.001;

    private static final double PROMPT_POWER_FRACTION = 0.02;
    private static final long COMMIT_INTERVAL_MILLIS = 5000;

    private static final long MIN_POLL_INTERVAL_MILLIS = 250;

    /** Finding presence scans every device, so these rates bound its CPU time. */
    private static final int CHANGING_DEVICES_PER_MILLISECOND = 2000;

    private static final int STEADY_DEVICES_PER_MILLISECOND = 400;

    /** Presence is steady while a poll finds that less than this share of the reporting devices has changed. */
    private static final double STEADY_DEVICE_FRACTION = 0.005;

    private final CellState state;
    private final PresenceSource source;
    private long lastPlanMillis;
    private int nextBlockIndex;
    private int staleCount;
    private boolean isSteady;

    public PresencePlanner(CellState state, PresenceSource source) {
        this.state = state;
        this.source = source;
    }

    /** Commits every change of presence, and reindexes the stale blocks, through {@code commitEntry}. */
    public void commitAllChanges(long nowMillis, Consumer<PresenceEntry> commitEntry) {
        lastPlanMillis = 0;
        planPresenceChanges(nowMillis).forEach(commitEntry);
        for (int checkedCount = 0; checkedCount < getBlockCount(); checkedCount += MAX_REINDEXED_BLOCK_COUNT) {
            planReindexing(nowMillis).ifPresent(commitEntry);
        }
    }

    /** Returns the entries that make the committed presence equal to the source's, or none if that is not yet due. */
    public List<PresenceEntry> planPresenceChanges(long nowMillis) {
        Presence committed = state.getCandidateTable().presence();
        Presence observed = source.findPresence(nowMillis)
                .map(found -> keepUnreportedPower(found, committed.power()))
                .orElse(null);
        if (observed == null || observed.equals(committed)) {
            isSteady = observed != null && !committed.reportingDevices().isEmpty();
            return List.of();
        }
        List<RoaringBitmap> changes = List.of(
                RoaringBitmap.andNot(observed.reportingDevices(), committed.reportingDevices()),
                RoaringBitmap.andNot(committed.reportingDevices(), observed.reportingDevices()),
                RoaringBitmap.andNot(observed.disqualifiedDevices(), committed.disqualifiedDevices()),
                RoaringBitmap.andNot(committed.disqualifiedDevices(), observed.disqualifiedDevices()));
        RoaringBitmap changed = RoaringBitmap.or(changes.iterator());
        isSteady = changed.getCardinality()
                < STEADY_DEVICE_FRACTION * committed.reportingDevices().getCardinality();
        boolean isDue = Math.abs(nowMillis - lastPlanMillis) >= COMMIT_INTERVAL_MILLIS
                || changed.getCardinality()
                        > PROMPT_DEVICE_FRACTION * committed.reportingDevices().getCardinality()
                || new PowerRatios(observed.power())
                        .differsFrom(new PowerRatios(committed.power()), PROMPT_POWER_FRACTION);
        if (!isDue) {
            return List.of();
        }
        lastPlanMillis = nowMillis;
        List<PresenceEntry> entries = splitChanges(changes, changed.isEmpty() ? 0 : changed.last());
        // The power comes first, so that no device is a candidate without it.
        entries.set(0, entries.getFirst().toBuilder().setPower(observed.power()).build());
        return entries;
    }

    /** Returns the delay until the next call of {@link #planPresenceChanges}. */
    public Duration getPollInterval() {
        int deviceCount = state.getRegistry().getDeviceCount();
        return Duration.ofMillis(Longs.max(
                MIN_POLL_INTERVAL_MILLIS,
                deviceCount / CHANGING_DEVICES_PER_MILLISECOND,
                isSteady ? Math.min(COMMIT_INTERVAL_MILLIS, deviceCount / STEADY_DEVICES_PER_MILLISECOND) : 0));
    }

    /** Compares the next few blocks of the table with the state, and returns an entry that reindexes the stale ones. */
    public Optional<PresenceEntry> planReindexing(long nowMillis) {
        var entry = PresenceEntry.newBuilder();
        int blockCount = getBlockCount();
        staleCount = 0;
        for (int i = 0; i < Math.min(blockCount, MAX_REINDEXED_BLOCK_COUNT); i++) {
            int blockIndex = nextBlockIndex % blockCount;
            nextBlockIndex = blockIndex + 1;
            CandidateTable.Staleness staleness = state.compareCandidateBlock(blockIndex, nowMillis);
            staleCount += Math.max(staleness.registryCount(), staleness.setCount());
            if (staleness.registryCount() > TOLERATED_STALE_COUNT
                    || state.getCandidateTable().getCellBlock(blockIndex).isEmpty()) {
                staleness
                        .patch()
                        .ifPresentOrElse(
                                patch -> entry.addEventBlocks(blockIndex).addBlockPatches(patch),
                                () -> entry.addReindexedBlocks(blockIndex));
            } else if (staleness.setCount() > TOLERATED_EVENT_CHANGE_COUNT) {
                entry.addEventBlocks(blockIndex);
            }
        }
        return entry.getReindexedBlocksCount() + entry.getEventBlocksCount() == 0
                ? Optional.empty()
                : Optional.of(entry.build());
    }

    /** Returns whether the last {@link #planReindexing} found a change so large that the next blocks should follow at once. */
    public boolean isReindexingUrgent() {
        return staleCount > URGENT_STALE_COUNT;
    }

    private int getBlockCount() {
        return Math.ceilDiv(state.getRegistry().getDeviceCount(), BLOCK_SIZE);
    }

    /** The power of a cell from which no device has reported, as after a restart, is unknown and not 0. */
    private static Presence keepUnreportedPower(Presence observed, PowerProfile committed) {
        var sumsByCell = new TreeMap<Integer, CellPower>();
        Iterables.concat(committed.getCellsList(), observed.power().getCellsList())
                .forEach(sums -> sumsByCell.put(sums.getCell(), sums));
        return new Presence(
                observed.reportingDevices(),
                observed.disqualifiedDevices(),
                PowerProfile.newBuilder().addAllCells(sumsByCell.values()).build());
    }

    /** Returns at least one entry. */
    private static List<PresenceEntry> splitChanges(List<RoaringBitmap> changes, int lastDeviceIndex) {
        var entries = new ArrayList<PresenceEntry>();
        long startIndex = 0;
        for (long endIndex = BLOCK_SIZE; startIndex <= lastDeviceIndex; endIndex += BLOCK_SIZE) {
            PresenceEntry entry = PresenceEntry.newBuilder()
                    .setReportingDevices(Bitmaps.encodeBitmap(changes.get(0).selectRange(startIndex, endIndex)))
                    .setSilentDevices(Bitmaps.encodeBitmap(changes.get(1).selectRange(startIndex, endIndex)))
                    .setDisqualifiedDevices(Bitmaps.encodeBitmap(changes.get(2).selectRange(startIndex, endIndex)))
                    .setQualifiedDevices(Bitmaps.encodeBitmap(changes.get(3).selectRange(startIndex, endIndex)))
                    .build();
            if (entry.getSerializedSize() >= ENTRY_BYTES || endIndex > lastDeviceIndex) {
                entries.add(entry);
                startIndex = endIndex;
            }
        }
        return entries;
    }
}
