package io.gridshed.archive;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.gridshed.archive.proto.EntryPosition;
import io.gridshed.archive.proto.RestorePoint;
import io.gridshed.archive.proto.TailSnapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one replica remembers of its entries after the last one that it has found in the archive: the newest entries, and the
 * fingerprints of the oldest. Both are bounded, so an unavailable archive fills neither heap nor disk. Thread-safe.
 */
final class LogTail {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_KNOWN_POSITION_COUNT = 50_000;
    private static final int ENTRY_OVERHEAD_BYTES = 100;

    /** Of a snapshot that an earlier release wrote. */
    private static final EntryPosition UNKNOWN_POSITION = createPosition(-1);

    private final long maxBufferBytes;
    private final Ticker ticker;

    /** Every entry after {@link #bufferStart}. */
    private final Deque<BufferedEntry> buffer = new ArrayDeque<>();

    /** Consecutive entries, none after {@link #bufferStart}. */
    private final List<EntryPosition> knownPositions = new ArrayList<>();

    private EntryPosition bufferStart = createPosition(0);
    /** Unlimited while the replica replays its own log, in which the archive's last entry can be anywhere. */
    private int maxKnownPositionCount = Integer.MAX_VALUE;

    private List<RestorePoint> restorePoints = List.of();
    private long bufferBytes;
    private long gatedIndex;
    private long lastEntryIndex;
    private long archivedIndex;

    /** When the oldest unarchived entry was applied, or its snapshot restored. */
    private long unarchivedSinceNanos;

    /** When {@link #archivedIndex} last rose. */
    private long progressNanos;

    private double archivedBytesPerSecond;

    /** How a position in the archive relates to this replica's history. */
    enum Comparison {
        /** The buffer has every later entry. */
        CONTIGUOUS,
        /** It is in this history, but only a snapshot can continue from it. */
        GAP,
        /** It precedes the buffer, and its fingerprint is no longer known. */
        UNKNOWN,
        AHEAD,
        DIVERGED
    }

    record BufferedEntry(EntryPosition position, byte[] content, long appliedNanos) {}

    LogTail(long maxBufferBytes, Ticker ticker) {
        this.maxBufferBytes = maxBufferBytes;
        this.ticker = ticker;
        progressNanos = ticker.read();
        knownPositions.add(bufferStart);
    }

    static EntryPosition createPosition(long index) {
        return EntryPosition.newBuilder().setIndex(index).build();
    }

    /** Returns the state of a log that is archived up to its last index. */
    static TailSnapshot createSnapshot(long lastIndex, List<RestorePoint> restorePoints) {
        return TailSnapshot.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setLastPosition(createPosition(lastIndex))
                .addKnownPositions(createPosition(lastIndex))
                .addAllRestorePoints(restorePoints)
                .build();
    }

    synchronized void addEntry(long index, byte[] content, boolean isGated) {
        resolveUnknownPosition(index - 1);
        if (lastEntryIndex <= archivedIndex) {
            unarchivedSinceNanos = ticker.read();
        }
        lastEntryIndex = index;
        gatedIndex = isGated ? index : gatedIndex;
        EntryPosition position = EntryPosition.newBuilder()
                .setIndex(index)
                .setFingerprint(
                        Hashing.farmHashFingerprint64().hashBytes(content).asLong())
                .build();
        buffer.add(new BufferedEntry(position, content, ticker.read()));
        bufferBytes += content.length + ENTRY_OVERHEAD_BYTES;
        while (bufferBytes > maxBufferBytes) {
            removeOldestEntry();
        }
    }

    /** Call it once the replica has caught up. Later calls do nothing. */
    synchronized void limitKnownPositions() {
        if (maxKnownPositionCount == Integer.MAX_VALUE) {
            maxKnownPositionCount = knownPositions.size() + buffer.size() + MAX_KNOWN_POSITION_COUNT;
        }
    }

    /** @param appliedIndex the log has applied all entries up to this one */
    synchronized void resolveUnknownPosition(long appliedIndex) {
        if (bufferStart.equals(UNKNOWN_POSITION)) {
            bufferStart = createPosition(appliedIndex);
            knownPositions.set(0, bufferStart);
        }
    }

    synchronized Comparison comparePosition(EntryPosition archived) {
        long index = archived.getIndex();
        if (index > getLastPosition().getIndex()) {
            return Comparison.AHEAD;
        }
        if (index >= bufferStart.getIndex()) {
            return containsPosition(
                            Stream.concat(
                                    Stream.of(bufferStart), buffer.stream().map(BufferedEntry::position)),
                            archived)
                    ? Comparison.CONTIGUOUS
                    : Comparison.DIVERGED;
        }
        if (index > knownPositions.getLast().getIndex()) {
            return Comparison.UNKNOWN;
        }
        return index < knownPositions.getFirst().getIndex() || containsPosition(knownPositions.stream(), archived)
                ? Comparison.GAP
                : Comparison.DIVERGED;
    }

    /** Frees what precedes {@code archived}, which must be a position of this replica's history. */
    synchronized void markArchived(EntryPosition archived) {
        boolean hasProgressed = archived.getIndex() > archivedIndex;
        long elapsedNanos = measureStall().toNanos();
        long previousBytes = bufferBytes;
        archivedIndex = archived.getIndex();
        while (!buffer.isEmpty() && buffer.getFirst().position().getIndex() <= archivedIndex) {
            removeOldestEntry();
        }
        if (hasProgressed) {
            archivedBytesPerSecond = 1e9 * (double) (previousBytes - bufferBytes) / (double) Math.max(1, elapsedNanos);
            progressNanos = ticker.read();
        }
        if (bufferStart.getIndex() <= archivedIndex) {
            knownPositions.clear();
            knownPositions.add(bufferStart);
            unarchivedSinceNanos =
                    buffer.isEmpty() ? ticker.read() : buffer.getFirst().appliedNanos();
        }
    }

    /** Returns the entries that directly follow {@code index}, up to the one that reaches {@code maxBytes}. */
    synchronized List<BufferedEntry> listEntriesAfter(long index, long maxBytes) {
        List<BufferedEntry> entries = new ArrayList<>();
        long sizeBytes = 0;
        for (BufferedEntry entry : buffer) {
            if (index < bufferStart.getIndex() || sizeBytes >= maxBytes) {
                break;
            }
            if (entry.position().getIndex() > index) {
                entries.add(entry);
                sizeBytes += entry.content().length;
            }
        }
        return entries;
    }

    synchronized List<RestorePoint> getRestorePoints() {
        return restorePoints;
    }

    synchronized long getBufferBytes() {
        return bufferBytes;
    }

    synchronized long getGatedIndex() {
        return gatedIndex;
    }

    synchronized long getLastEntryIndex() {
        return lastEntryIndex;
    }

    synchronized long getArchivedIndex() {
        return archivedIndex;
    }

    synchronized Duration measureLag() {
        return lastEntryIndex <= archivedIndex ? Duration.ZERO : Duration.ofNanos(ticker.read() - unarchivedSinceNanos);
    }

    /** Returns for how long unarchived entries have waited without the archive confirming any. */
    synchronized Duration measureStall() {
        return Comparators.min(measureLag(), Duration.ofNanos(ticker.read() - progressNanos));
    }

    /** Returns the rate at which the archive confirmed the last entries. It is a lower bound if those were few. */
    synchronized double getArchivedBytesPerSecond() {
        return archivedBytesPerSecond;
    }

    synchronized TailSnapshot captureSnapshot() {
        TailSnapshot.Builder snapshot = TailSnapshot.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setLastPosition(getLastPosition())
                .setGatedIndex(gatedIndex)
                .addAllRestorePoints(restorePoints)
                .addAllKnownPositions(knownPositions);
        if (knownPositions.getLast().equals(bufferStart)) {
            buffer.stream()
                    .limit(Math.max(0, maxKnownPositionCount - knownPositions.size()))
                    .forEach(entry -> snapshot.addKnownPositions(entry.position()));
        }
        return snapshot.build();
    }

    /** @param stored null for the snapshot of an earlier release */
    synchronized void restoreSnapshot(@Nullable TailSnapshot stored) {
        TailSnapshot snapshot = stored == null ? createSnapshot(UNKNOWN_POSITION.getIndex(), List.of()) : stored;
        checkState(
                snapshot.getFormatVersion() == FORMAT_VERSION,
                "The archive position has the unsupported format_version=%s",
                snapshot.getFormatVersion());
        buffer.clear();
        bufferBytes = 0;
        bufferStart = snapshot.getLastPosition();
        knownPositions.clear();
        knownPositions.addAll(snapshot.getKnownPositionsList());
        gatedIndex = snapshot.getGatedIndex();
        restorePoints = snapshot.getRestorePointsList();
        lastEntryIndex = bufferStart.getFingerprint() == 0 ? 0 : bufferStart.getIndex();
        archivedIndex = Math.max(0, knownPositions.getFirst().getIndex());
        unarchivedSinceNanos = ticker.read();
    }

    private EntryPosition getLastPosition() {
        return buffer.isEmpty() ? bufferStart : buffer.getLast().position();
    }

    private void removeOldestEntry() {
        BufferedEntry entry = buffer.removeFirst();
        if (knownPositions.size() < maxKnownPositionCount
                && knownPositions.getLast().equals(bufferStart)) {
            knownPositions.add(entry.position());
        }
        bufferStart = entry.position();
        bufferBytes -= entry.content().length + ENTRY_OVERHEAD_BYTES;
    }

    private static boolean containsPosition(Stream<EntryPosition> positions, EntryPosition archived) {
        return archived.getFingerprint() == 0
                || positions.anyMatch(position -> position.getIndex() == archived.getIndex()
                        && (position.getFingerprint() == 0 || position.getFingerprint() == archived.getFingerprint()));
    }
}
