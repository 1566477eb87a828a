package io.gridshed.replication.raft;

import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.LogPeer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files before Ratis reads them, under the directory's lock. Makes them agree with the snapshot. */
final class StoredLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLog.class);

    private final ReplicaDirectory directory;
    private final SnapshotStore snapshots;
    private final RaftStorage storage;

    /** @throws IOException if another process has locked the directory */
    StoredLog(ReplicaDirectory directory, SnapshotStore snapshots) throws IOException {
        this.directory = directory;
        this.snapshots = snapshots;
        storage = RaftStorage.newBuilder()
                .setDirectory(directory.getGroupDirectory().toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
    }

    /** @param hasOtherVoters see {@link TornTail#discardTornTail} */
    void repairFiles(boolean hasOtherVoters) throws IOException {
        snapshots.init(storage);
        if (hasOtherVoters || directory.isDataLossAccepted()) {
            directory.getAppliedIndexFile().deleteFile();
        } else {
            checkAcknowledgedEntriesExist();
        }
        if (hasOtherVoters) {
            finishInterruptedTruncation();
        }
        TornTail.discardTornTail(directory.getSegmentDirectory(), hasOtherVoters);
        finishFailedPurge();
        discardSegmentsThatContradictSnapshot();
        restoreMembershipFile();
    }

    /** Returns the last entry if the newest membership lets {@code nodeId} win an election without another vote. */
    Optional<TermIndex> findLastEntryOfSoleVoter(String nodeId) throws IOException {
        TermIndex lastEntry = snapshots.getLastEntry();
        LogEntryProto membership = Files.exists(getMembershipFile())
                ? LogEntryProto.parseFrom(Files.readAllBytes(getMembershipFile()))
                : findEntryAfterSnapshot().orElse(LogEntryProto.getDefaultInstance());
        if (!isSoleVoter(membership, nodeId)) {
            // This spares reading the log twice in a group that has had several voters since its snapshot.
            return Optional.empty();
        }
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            for (LogEntryProto entry : readEntries(segment)) {
                lastEntry = TermIndex.valueOf(entry);
                if (entry.hasConfigurationEntry() && entry.getIndex() > membership.getIndex()) {
                    membership = entry;
                }
            }
        }
        return isSoleVoter(membership, nodeId) ? Optional.of(lastEntry) : Optional.empty();
    }

    /**
     * Makes Ratis start the replica as a non-member, which does not stand for election. The first append or snapshot
     * removes this membership, since its index is above every entry's.
     */
    void overrideMembership(List<LogPeer> otherVoters) throws IOException {
        writeMembershipFile(LogEntryProto.newBuilder()
                .setIndex(Long.MAX_VALUE)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(otherVoters.stream()
                                .map(voter -> RatisTypes.toRaftPeer(voter).getRaftPeerProto())
                                .toList()))
                .build());
    }

    /** Ratis also elects the old voter alone while a second one is being added. */
    private static boolean isSoleVoter(LogEntryProto membership, String nodeId) {
        RaftConfigurationProto configuration = membership.getConfigurationEntry();
        return Stream.of(configuration.getPeersList(), configuration.getOldPeersList())
                .anyMatch(voters -> voters.size() == 1
                        && voters.getFirst().getId().toStringUtf8().equals(nodeId));
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }

    private void checkAcknowledgedEntriesExist() throws IOException {
        long appliedIndex = directory.getAppliedIndexFile().readIndex();
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        long lastIndex = segments.isEmpty()
                ? -1
                : getStartIndex(segments.getLast())
                        + TornTail.countIntactRecords(segments.getLast().getPath())
                        - 1;
        if (appliedIndex > Math.max(lastIndex, snapshots.getLastEntry().getIndex())) {
            throw new IOException("The entry after index=" + lastIndex
                    + " is missing or fails its checksum, but entries up to appliedIndex=" + appliedIndex
                    + " were acknowledged. Restore a backup, or discard them with `gridshed log accept-data-loss`");
        }
    }

    /** Ratis deletes the later segments, truncates a closed one, and only then corrects the end index in its name. */
    private void finishInterruptedTruncation() throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        if (segments.isEmpty()
                || !segments.getLast().getPath().getFileName().toString().contains("-")) {
            return;
        }
        Path file = segments.getLast().getPath();
        long startIndex = getStartIndex(segments.getLast());
        int entryCount = readEntries(segments.getLast()).size();
        Path renamed = file.resolveSibling("log_" + startIndex + "-" + (startIndex + entryCount - 1));
        if (entryCount > 0 && !renamed.equals(file)) {
            LOG.warn("Renaming the truncated file={} to {}", file, renamed.getFileName());
            Files.move(file, renamed, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Ratis ignores a failure to delete a purged segment, and at its next start refuses the gap after that segment. */
    private void finishFailedPurge() throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        boolean isBeforeGap = false;
        for (int index = segments.size() - 2; index >= 0; index--) {
            LogSegmentPath segment = segments.get(index);
            long nextStartIndex = getStartIndex(segments.get(index + 1));
            isBeforeGap |= nextStartIndex <= snapshots.getLastEntry().getIndex() + 1
                    && !segment.getPath().toString().endsWith("-" + (nextStartIndex - 1));
            if (isBeforeGap) {
                LOG.warn("Discarding file={}, which a purge has left behind", segment.getPath());
                Files.delete(segment.getPath());
            }
        }
    }

    /** Afterwards the log is empty, starts after the snapshot, or contains the snapshot's last entry. */
    private void discardSegmentsThatContradictSnapshot() throws IOException {
        TermIndex snapshotEnd = snapshots.getLastEntry();
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        List<LogSegmentPath> covered = segments.stream()
                .takeWhile(segment -> getStartIndex(segment) <= snapshotEnd.getIndex())
                .toList();
        if (covered.isEmpty()
                || readEntries(covered.getLast()).stream()
                        .map(TermIndex::valueOf)
                        .anyMatch(snapshotEnd::equals)) {
            return;
        }
        // Entries that a leader appended after the installation start a segment, and may be acknowledged.
        boolean hasSuccessor = findEntryAfterSnapshot()
                .filter(entry -> entry.getTerm() >= snapshotEnd.getTerm())
                .isPresent();
        if (!hasSuccessor && covered.size() < segments.size()) {
            List<LogEntryProto> entries = readEntries(covered.getLast());
            if (entries.isEmpty() || entries.getLast().getIndex() < snapshotEnd.getIndex()) {
                // Entries are missing, which Ratis reports.
                return;
            }
        }
        // In this order, an interruption leaves no gap.
        for (LogSegmentPath segment : hasSuccessor ? covered : segments.reversed()) {
            LOG.warn("Discarding file={}, which does not lead to snapshot={}", segment.getPath(), snapshotEnd);
            Files.delete(segment.getPath());
            DurableFiles.syncPath(directory.getSegmentDirectory());
        }
    }

    /**
     * Ratis trusts the membership file, which has no checksum, and is not replaced atomically with a received snapshot.
     * The checksummed membership at the start of the log takes its place, and Ratis finds all later ones in the log.
     */
    private void restoreMembershipFile() throws IOException {
        Optional<LogEntryProto> membership = snapshots.findMembership(snapshots.getLastEntry());
        if (membership.isEmpty() && Files.exists(getMembershipFile())) {
            membership = findEntryAfterSnapshot().filter(LogEntryProto::hasConfigurationEntry);
        }
        if (membership.isPresent()) {
            writeMembershipFile(membership.get());
        }
    }

    private void writeMembershipFile(LogEntryProto membership) throws IOException {
        Path file = getMembershipFile();
        byte[] content = membership.toByteArray();
        if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
            DurableFiles.replaceFile(file, content);
        }
    }

    private Path getMembershipFile() {
        return directory.getSegmentDirectory().resolve("raft-meta.conf");
    }

    /** Returns the entry that follows the snapshot, if it is the first of a segment. */
    private Optional<LogEntryProto> findEntryAfterSnapshot() throws IOException {
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            if (getStartIndex(segment) == snapshots.getLastEntry().getIndex() + 1) {
                return readEntries(segment).stream().findFirst();
            }
        }
        return Optional.empty();
    }

    /** A segment is named {@code log_START-END} or {@code log_inprogress_START}. */
    private static long getStartIndex(LogSegmentPath segment) {
        return Long.parseLong(segment.getPath().getFileName().toString().replaceAll("^\\D+|-\\d+$", ""));
    }

    static List<LogEntryProto> readEntries(LogSegmentPath segment) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                RatisSettings.MAX_MESSAGE_SIZE,
                CorruptionPolicy.EXCEPTION,
                null,
                entries::add);
        return entries;
    }
}
