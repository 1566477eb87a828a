package io.gridshed.cell.results;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.cell.readings.ResultState;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.PublishVersion;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.RegionResultSnapshot;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.proto.results.StoredVersion;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.proto.store.VersionReference;
import io.gridshed.registry.format.StoredFormat;
import io.gridshed.registry.results.VersionTable;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.readings.RetentionPins;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The result versions of a region, as a part of the state of its readings log.
 *
 * <p>The parts of the one open attempt stay in memory, and enter the record store only when their manifest applies, so
 * no version is ever partly visible. Any thread may read.
 */
public final class ResultStore implements ResultState, RetentionPins, AutoCloseable {
    /** No input of a result is earlier than this before its window: the look-back, and a margin for whole days. */
    static final long MAX_INPUT_AGE_MILLIS =
            Duration.ofDays(VerificationParameters.MAX_LOOK_BACK_DAYS + 2).toMillis();

    private static final StoredFormat SNAPSHOT_FORMAT = new StoredFormat("result snapshot", 1, 2);
    private static final String STATE_FILE = "state";
    private static final String OPEN_PARTS_FILE = "open-parts";

    private record Tables(
            VersionTable<StoredVersion> versions,
            RecordTable<BytesValue> parts,
            RecordTable<Int64Value> methodChangeSequences,
            Cache<Long, PublishedVersion> loadedVersions) {
        Tables(RecordStore store) {
            this(
                    new VersionTable<>(store, StoredVersion.parser()),
                    new RecordTable<>(store, TableId.RESULT_PARTS, BytesValue.parser()),
                    new RecordTable<>(store, TableId.METHOD_CHANGE_SEQUENCES, Int64Value.parser()),
                    CacheBuilder.newBuilder().weakValues().build());
        }
    }

    private final RecordStorage storage;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile Tables tables;
    private volatile ImmutableRangeSet<Long> retainedMillis = ImmutableRangeSet.of();
    private volatile long releasedBeforeMillis;

    private final NavigableMap<Integer, AddPart> openParts = new TreeMap<>();
    private long openAttemptId;

    /** Creates an empty store, which owns {@code storage}. */
    public ResultStore(RecordStorage storage) {
        this(storage, FatalErrors::haltProcess);
    }

    /** @param fatalErrorHandler called when a part of a version is corrupt */
    ResultStore(RecordStorage storage, Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        this.storage = storage;
        tables = new Tables(storage.createStore());
    }

    public static ResultStore openStore(NodeContext context) {
        return new ResultStore(
                context.runtime().createRecordStorage(context.dataDirectory().resolve("results")));
    }

    @Override
    public boolean isPinned(long startMillis, long endMillis) {
        return retainedMillis.intersects(Range.closedOpen(startMillis, endMillis));
    }

    /** Returns the highest sequence with which an attempt has begun to change the event's method, or 0. */
    long getMethodChangeSequence(String eventId) {
        return tables.methodChangeSequences
                .findRecord(RecordKey.fromText(eventId))
                .map(Int64Value::getValue)
                .orElse(0L);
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
        return tables.versions.listSequences(eventId).stream()
                .map(this::getVersion)
                .toList();
    }

    PublishedVersion getVersion(long attemptId) {
        Tables current = tables;
        PublishedVersion version = current.loadedVersions.getIfPresent(attemptId);
        if (version == null) {
            StoredVersion stored = current.versions.getVersion(attemptId);
            version = new PublishedVersion(
                    CellResultsClient.parseManifest(stored.getPublication().getManifest()),
                    stored,
                    current.parts,
                    fatalErrorHandler);
            current.loadedVersions.put(attemptId, version);
        }
        return version;
    }

    /** Returns that of the newest version, or 0. */
    long getLastAttemptId() {
        return tables.versions.getLastSequence();
    }

    /** Lazily streams the later versions in log order. A reference's sequence is its attempt identifier. */
    Stream<VersionReference> streamReferences(long afterAttemptId) {
        return tables.versions.streamReferences(afterAttemptId);
    }

    Optional<PublishedVersion> findVersion(String eventId, int number) {
        return getVersions(eventId).stream()
                .filter(version -> version.getManifest().version() == number)
                .findFirst();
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
        StateMachine.Snapshot records = storage.captureSnapshot();
        List<AddPart> parts = List.copyOf(openParts.values());
        RegionResultSnapshot.Builder state = RegionResultSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT.currentVersion())
                .setAttemptId(openAttemptId)
                .setReleasedBeforeMillis(releasedBeforeMillis);
        for (Range<Long> range : retainedMillis.asRanges()) {
            state.addRetainedRangesBuilder()
                    .setStartMillis(range.lowerEndpoint())
                    .setEndMillis(range.upperEndpoint());
        }
        return snapshotDirectory -> {
            records.writeTo(snapshotDirectory);
            Files.write(snapshotDirectory.resolve(STATE_FILE), state.build().toByteArray());
            try (OutputStream output = openOutput(snapshotDirectory.resolve(OPEN_PARTS_FILE))) {
                for (AddPart part : parts) {
                    part.writeDelimitedTo(output);
                }
            }
        };
    }

    @Override
    public void restoreSnapshot(Path snapshotDirectory) throws IOException {
        var state = RegionResultSnapshot.parseFrom(Files.readAllBytes(snapshotDirectory.resolve(STATE_FILE)));
        SNAPSHOT_FORMAT.checkVersion(state.getFormatVersion());
        var restored = new Tables(storage.restoreStore(snapshotDirectory));
        for (StoredVersion stored : state.getVersionsList()) {
            addVersion(restored, stored, VersionFileReader.readParts(snapshotDirectory, stored));
        }
        tables = restored;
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

    @Override
    public void close() {
        storage.close();
    }

    private void raiseMethodChangeSequences(Map<String, Long> sequences) {
        sequences.forEach((eventId, sequence) -> tables.methodChangeSequences.putRecord(
                RecordKey.fromText(eventId), Int64Value.of(Math.max(sequence, getMethodChangeSequence(eventId)))));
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

    private String publishVersion(PublishVersion publication) {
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
        parts.values().forEach(part -> stored.addPartRoots(part.getRoot()));
        addVersion(
                tables,
                stored.build(),
                parts.values().stream().map(AddPart::getContent).toList());
        replaceAttempt(0);
        return "";
    }

    private static void addVersion(Tables target, StoredVersion stored, List<ByteString> parts) {
        PublishVersion publication = stored.getPublication();
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            target.parts.putRecord(
                    RecordKey.fromNumbers(publication.getAttemptId(), partIndex), BytesValue.of(parts.get(partIndex)));
        }
        target.versions.addVersion(
                publication.getEventId(),
                publication.getAttemptId(),
                stored.toBuilder().clearPartEndOffsets().build());
    }

    private static String describeClosedAttempt(long attemptId) {
        return "attempt_id=" + attemptId + " is no longer open";
    }

    private static OutputStream openOutput(Path file) throws IOException {
        return new BufferedOutputStream(Files.newOutputStream(file), 1 << 20);
    }
}
