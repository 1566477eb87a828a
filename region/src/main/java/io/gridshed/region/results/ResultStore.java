package io.gridshed.region.results;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.core.readings.RetentionPins;
import io.gridshed.core.results.proto.AddPart;
import io.gridshed.core.results.proto.PublishVersion;
import io.gridshed.core.results.proto.RegionResultEntry;
import io.gridshed.core.results.proto.RegionResultSnapshot;
import io.gridshed.core.results.proto.ResultEntryOutcome;
import io.gridshed.core.results.proto.StoredVersion;
import io.gridshed.core.results.proto.TimeRange;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.region.readings.ResultState;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.NodeContext;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * The result versions of a region, as a part of the state of its readings log.
 *
 * <p>The parts of the one open attempt stay in memory, and become a file only when their manifest applies, so no
 * version is ever partly visible. Files are not synced: the log and its snapshots rebuild them at every start. Any
 * thread may read.
 */
public final class ResultStore implements ResultState, RetentionPins {
    /** No input of a result is earlier than this before its window: the look-back, and a margin for whole days. */
    static final long MAX_INPUT_AGE_MILLIS =
            Duration.ofDays(VerificationParameters.MAX_LOOK_BACK_DAYS + 2).toMillis();

    private static final int SNAPSHOT_FORMAT_VERSION = 1;
    private static final String STATE_FILE = "state";
    private static final String OPEN_PARTS_FILE = "open-parts";

    private final Path directory;
    private final Consumer<Throwable> fatalErrorHandler;
    private final Map<String, ImmutableList<PublishedVersion>> versionsByEventId = new ConcurrentHashMap<>();
    private volatile ImmutableRangeSet<Long> retainedMillis = ImmutableRangeSet.of();
    private volatile long releasedBeforeMillis;
    private final Map<String, Long> methodChangeSequences = new ConcurrentSkipListMap<>();
    private final List<PublishedVersion> versionsInLogOrder = new ArrayList<>();
    private final NavigableMap<Integer, AddPart> openParts = new TreeMap<>();
    private long openAttemptId;

    /** Creates an empty store, and deletes the content of {@code directory}. */
    public ResultStore(Path directory) throws IOException {
        this(directory, FatalErrors::haltProcess);
    }

    /** @param fatalErrorHandler called when a version's file is corrupt */
    ResultStore(Path directory, Consumer<Throwable> fatalErrorHandler) throws IOException {
        this.fatalErrorHandler = fatalErrorHandler;
        this.directory = Files.createDirectories(directory);
        MoreFiles.deleteDirectoryContents(directory);
    }

    /** Call this only once the control log is open: its lock proves that no other process uses the node's files. */
    public static ResultStore openStore(NodeContext context) throws IOException {
        return new ResultStore(context.dataDirectory().resolve("results"));
    }

    @Override
    public boolean isPinned(long startMillis, long endMillis) {
        return retainedMillis.intersects(Range.closedOpen(startMillis, endMillis));
    }

    /** Returns the highest sequence with which an attempt has begun to change the event's method, or 0. */
    long getMethodChangeSequence(String eventId) {
        return methodChangeSequences.getOrDefault(eventId, 0L);
    }

    long getReleasedBeforeMillis() {
        return releasedBeforeMillis;
    }

    /** Returns whether the event has a version whose inputs are no longer kept, so that a restatement could be wrong. */
    boolean isClosed(String eventId) {
        return getVersions(eventId).stream()
                .anyMatch(version ->
                        version.getManifest().parameters().windowStart().toEpochMilli() - MAX_INPUT_AGE_MILLIS
                                < releasedBeforeMillis);
    }

    /** Returns the versions of an event, oldest first. */
    List<PublishedVersion> getVersions(String eventId) {
        return versionsByEventId.getOrDefault(eventId, ImmutableList.of());
    }

    Optional<PublishedVersion> findVersion(String eventId, int number) {
        return getVersions(eventId).stream()
                .filter(version -> version.getManifest().version() == number)
                .findFirst();
    }

    List<PublishedVersion> listNewestVersions() {
        return versionsByEventId.values().stream().map(List::getLast).toList();
    }

    @Override
    public ResultEntryOutcome applyEntry(long index, RegionResultEntry entry) {
        try {
            String rejection = switch (entry.getKindCase()) {
                case BEGIN_ATTEMPT -> {
                    replaceAttempt(index);
                    raiseMethodChangeSequences(entry.getBeginAttempt().getMethodChangeSequencesMap());
                    retainedMillis = retainedMillis.union(
                            convertRanges(entry.getBeginAttempt().getInputRangesList()));
                    yield "";
                }
                case ADD_PART -> addParts(List.of(entry.getAddPart()));
                case ADD_PARTS -> addParts(entry.getAddParts().getPartsList());
                case PUBLISH_VERSION -> publishVersion(entry.getPublishVersion());
                case RELEASE_EVIDENCE_BEFORE_MILLIS -> {
                    releaseEvidence(entry.getReleaseEvidenceBeforeMillis());
                    yield "";
                }
                case KIND_NOT_SET -> throw new InvalidProtocolBufferException("Unknown kind of entry");
            };
            return ResultEntryOutcome.newBuilder().setRejection(rejection).build();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot apply the result entry at index=" + index, e);
        }
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        List<PublishedVersion> versions = List.copyOf(versionsInLogOrder);
        List<AddPart> parts = List.copyOf(openParts.values());
        RegionResultSnapshot.Builder state = RegionResultSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT_VERSION)
                .setAttemptId(openAttemptId)
                .putAllMethodChangeSequences(methodChangeSequences)
                .setReleasedBeforeMillis(releasedBeforeMillis);
        for (Range<Long> range : retainedMillis.asRanges()) {
            state.addRetainedRangesBuilder()
                    .setStartMillis(range.lowerEndpoint())
                    .setEndMillis(range.upperEndpoint());
        }
        return snapshotDirectory -> {
            for (PublishedVersion version : versions) {
                state.addVersions(version.stored());
                Files.createLink(snapshotDirectory.resolve(version.file().getFileName()), version.file());
            }
            Files.write(snapshotDirectory.resolve(STATE_FILE), state.build().toByteArray());
            try (OutputStream output = openOutput(snapshotDirectory.resolve(OPEN_PARTS_FILE))) {
                for (AddPart part : parts) {
                    part.writeDelimitedTo(output);
                }
            }
        };
    }

    /** Versions are only ever appended, so the snapshot extends the present ones, and their readers are unaffected. */
    @Override
    public void restoreSnapshot(Path snapshotDirectory) throws IOException {
        var state = RegionResultSnapshot.parseFrom(Files.readAllBytes(snapshotDirectory.resolve(STATE_FILE)));
        checkState(
                state.getFormatVersion() == SNAPSHOT_FORMAT_VERSION,
                "%s has the unsupported format_version=%s",
                snapshotDirectory,
                state.getFormatVersion());
        for (StoredVersion stored :
                state.getVersionsList().subList(versionsInLogOrder.size(), state.getVersionsCount())) {
            PublishedVersion version = PublishedVersion.locateVersion(stored, directory, fatalErrorHandler);
            Files.createLink(
                    version.file(), snapshotDirectory.resolve(version.file().getFileName()));
            addVersion(version);
        }
        releasedBeforeMillis = state.getReleasedBeforeMillis();
        retainedMillis = convertRanges(state.getRetainedRangesList());
        raiseMethodChangeSequences(state.getMethodChangeSequencesMap());
        replaceAttempt(state.getAttemptId());
        try (InputStream input =
                new BufferedInputStream(Files.newInputStream(snapshotDirectory.resolve(OPEN_PARTS_FILE)))) {
            for (AddPart part; (part = AddPart.parseDelimitedFrom(input)) != null; ) {
                openParts.put(part.getPartIndex(), part);
            }
        }
    }

    private void raiseMethodChangeSequences(Map<String, Long> sequences) {
        sequences.forEach((eventId, sequence) -> methodChangeSequences.merge(eventId, sequence, Math::max));
    }

    private void replaceAttempt(long attemptId) {
        openAttemptId = attemptId;
        openParts.clear();
    }

    private static ImmutableRangeSet<Long> convertRanges(List<TimeRange> ranges) {
        return ImmutableRangeSet.unionOf(
                Lists.transform(ranges, range -> Range.closedOpen(range.getStartMillis(), range.getEndMillis())));
    }

    private void releaseEvidence(long beforeMillis) {
        releasedBeforeMillis = Math.max(releasedBeforeMillis, beforeMillis);
        retainedMillis = ImmutableRangeSet.copyOf(
                retainedMillis.subRangeSet(Range.atLeast(releasedBeforeMillis)).asRanges());
    }

    private String addParts(List<AddPart> parts) {
        for (AddPart part : parts) {
            if (part.getAttemptId() != openAttemptId) {
                return describeClosedAttempt(part.getAttemptId());
            }
            openParts.put(part.getPartIndex(), part);
        }
        return "";
    }

    private String publishVersion(PublishVersion publication) throws IOException {
        if (publication.getAttemptId() != openAttemptId) {
            return describeClosedAttempt(publication.getAttemptId());
        }
        NavigableMap<Integer, AddPart> parts = openParts.subMap(0, true, publication.getPartCount(), false);
        if (parts.size() != publication.getPartCount()) {
            return "The attempt has %d of part_count=%d parts".formatted(parts.size(), publication.getPartCount());
        }
        List<PublishedVersion> versions = getVersions(publication.getEventId());
        String newestHash =
                versions.isEmpty() ? "" : versions.getLast().published().hash();
        if (!publication.getPreviousHash().equals(newestHash)) {
            return "previous_hash=" + publication.getPreviousHash() + " is not the newest, " + newestHash;
        }
        StoredVersion.Builder stored = StoredVersion.newBuilder().setPublication(publication);
        long endOffset = 0;
        for (AddPart part : parts.values()) {
            endOffset += part.getContent().size();
            stored.addPartRoots(part.getRoot()).addPartEndOffsets(endOffset);
        }
        PublishedVersion version = PublishedVersion.locateVersion(stored.build(), directory, fatalErrorHandler);
        try (OutputStream output = openOutput(version.file())) {
            for (AddPart part : parts.values()) {
                part.getContent().writeTo(output);
            }
        }
        addVersion(version);
        replaceAttempt(0);
        return "";
    }

    private void addVersion(PublishedVersion version) {
        versionsInLogOrder.add(version);
        String eventId = version.stored().getPublication().getEventId();
        versionsByEventId.put(
                eventId,
                ImmutableList.<PublishedVersion>builder()
                        .addAll(getVersions(eventId))
                        .add(version)
                        .build());
    }

    private static String describeClosedAttempt(long attemptId) {
        return "attempt_id=" + attemptId + " is no longer open";
    }

    private static OutputStream openOutput(Path file) throws IOException {
        return new BufferedOutputStream(Files.newOutputStream(file), 1 << 20);
    }
}
