package io.gridshed.replication.raft;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.protocol.RaftGroupId;

/** A replica's directory: its marker files, and the directory syncs that Ratis omits. Thread-safe. */
final class ReplicaDirectory {
    private static final String INITIALIZED_FILE = "initialized";
    private static final String ACCEPT_DATA_LOSS_FILE = "accept-data-loss";
    private static final String FENCED_TERM_FILE = "fenced-term";
    private static final String FENCED_TERM_PREFIX = "format_version=1 fenced_term=";

    private final Path root;
    private final Path groupDirectory;
    private final Path segmentDirectory;
    private final String markerContent;
    private final AppliedIndexFile appliedIndexFile;
    private volatile boolean isInitialized;
    private volatile long fencedTerm;
    private volatile Duration voteSyncDuration = Duration.ZERO;
    private volatile Set<Path> syncedSegmentFiles = Set.of();

    ReplicaDirectory(Path directory, String groupName, String nodeId) throws IOException {
        root = Files.createDirectories(directory).toRealPath();
        RaftGroupId groupId = RatisTypes.toGroupId(groupName);
        groupDirectory = root.resolve(groupId.getUuid().toString());
        segmentDirectory = groupDirectory.resolve("current");
        appliedIndexFile = new AppliedIndexFile(root.resolve("applied-index"));
        markerContent = "format_version=1 group=" + groupName + " node=" + nodeId;
        Path marker = root.resolve(INITIALIZED_FILE);
        isInitialized = Files.exists(marker);
        String actualContent = isInitialized ? Files.readString(marker).strip() : markerContent;
        if (!actualContent.equals(markerContent)) {
            throw new IOException(marker + " has \"" + actualContent + "\", expected \"" + markerContent + "\"");
        }
        fencedTerm = readFencedTerm(root.resolve(FENCED_TERM_FILE));
    }

    Path getRoot() {
        return root;
    }

    /** Returns the directory that Ratis creates for the group. */
    Path getGroupDirectory() {
        return groupDirectory;
    }

    Path getSegmentDirectory() {
        return segmentDirectory;
    }

    AppliedIndexFile getAppliedIndexFile() {
        return appliedIndexFile;
    }

    /** Returns whether group creation prepared this directory, or the replica has caught up in it at least once. */
    boolean isInitialized() {
        return isInitialized;
    }

    void markInitialized() throws IOException {
        if (!isInitialized) {
            writeMarker(INITIALIZED_FILE, markerContent);
            isInitialized = true;
        }
    }

    /** Returns the highest term whose appends the replica has promised to refuse, or 0. */
    long getFencedTerm() {
        return fencedTerm;
    }

    synchronized void fenceTerm(long term) throws IOException {
        if (term > fencedTerm) {
            writeMarker(FENCED_TERM_FILE, FENCED_TERM_PREFIX + term);
            fencedTerm = term;
        }
    }

    void markDataLossAccepted() throws IOException {
        writeMarker(ACCEPT_DATA_LOSS_FILE, markerContent);
    }

    boolean isDataLossAccepted() {
        return Files.exists(root.resolve(ACCEPT_DATA_LOSS_FILE));
    }

    /** Returns whether an operator waived the restart rule, and removes the waiver so that it covers one start. */
    boolean consumeDataLossAcceptance() throws IOException {
        return Files.deleteIfExists(root.resolve(ACCEPT_DATA_LOSS_FILE));
    }

    /** Makes the directories that Ratis created at its first start durable. */
    void syncLayout() throws IOException {
        for (Path directory : new Path[] {segmentDirectory, groupDirectory, root}) {
            DurableFiles.syncPath(directory);
        }
    }

    /** Makes the last rename of the term-and-vote file durable. */
    void syncVote() throws IOException {
        var sinceStart = Stopwatch.createStarted();
        try {
            DurableFiles.syncPath(segmentDirectory);
        } finally {
            voteSyncDuration = sinceStart.elapsed();
        }
    }

    /** Returns how long the last {@link #syncVote} took. */
    Duration getVoteSyncDuration() {
        return voteSyncDuration;
    }

    /** Syncs the segment directory if its entries changed. Listing a few names is far cheaper than a second fsync. */
    void syncSegmentNames() throws IOException {
        Set<Path> files = new HashSet<>(MoreFiles.listFiles(segmentDirectory));
        if (!files.equals(syncedSegmentFiles)) {
            DurableFiles.syncPath(segmentDirectory);
            syncedSegmentFiles = files;
        }
    }

    /** Forces the next sync, because a truncation can delete a segment and create another of the same name. */
    void invalidateSegmentNames() {
        syncedSegmentFiles = Set.of();
    }

    private static long readFencedTerm(Path file) throws IOException {
        if (!Files.exists(file)) {
            return 0;
        }
        String content = Files.readString(file).strip();
        Long term = content.startsWith(FENCED_TERM_PREFIX)
                ? Longs.tryParse(content.substring(FENCED_TERM_PREFIX.length()))
                : null;
        if (term == null) {
            throw new IOException(file + " has \"" + content + "\", expected \"" + FENCED_TERM_PREFIX + "NUMBER\"");
        }
        return term;
    }

    private void writeMarker(String name, String content) throws IOException {
        DurableFiles.replaceFile(root.resolve(name), (content + "\n").getBytes(StandardCharsets.UTF_8));
        DurableFiles.syncPath(root.resolve(".."));
    }
}
