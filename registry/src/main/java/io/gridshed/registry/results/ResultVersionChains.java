package io.gridshed.registry.results;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.proto.results.EventVersionSnapshot;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordStore;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The part of the center's state machine that holds every event's chain of result versions. Thread-safe. */
public final class ResultVersionChains {
    private static final int SNAPSHOT_FORMAT_VERSION = 1;

    private volatile VersionTable<EventVersionEntry> table =
            new VersionTable<>(new MemoryRecordStore(), EventVersionEntry.parser());

    /** Replaces the chains by those in {@code store}. */
    public void attachStore(RecordStore store) {
        table = new VersionTable<>(store, EventVersionEntry.parser());
    }

    /** Appends {@code version} to its chain, unless its previous hash is not the newest. */
    public synchronized ResultEntryOutcome applyEntry(EventVersionEntry version) {
        List<EventVersionEntry> versions = getVersions(version.getEventId());
        String newestHash = versions.isEmpty()
                ? ""
                : SignedManifest.fromProto(versions.getLast().getManifest()).computeHash();
        ResultEntryOutcome.Builder outcome = ResultEntryOutcome.newBuilder();
        if (version.getPreviousHash().equals(newestHash)) {
            addVersion(version);
        } else {
            outcome.setRejection("previous_hash=" + version.getPreviousHash() + " is not the newest, " + newestHash);
        }
        return outcome.build();
    }

    /** Returns the versions of an event, oldest first. */
    public List<EventVersionEntry> getVersions(String eventId) {
        VersionTable<EventVersionEntry> current = table;
        return current.listSequences(eventId).stream().map(current::getVersion).toList();
    }

    /** See {@link VersionTable#streamNewestVersions}. */
    public Stream<EventVersionEntry> streamNewestVersions(String afterEventId) {
        return table.streamNewestVersions(afterEventId);
    }

    /** Streams the versions of all events in order of publication, each with its sequence. */
    public Stream<Map.Entry<Long, EventVersionEntry>> streamVersionsAfter(long sequence) {
        VersionTable<EventVersionEntry> current = table;
        return current.streamReferences(sequence)
                .map(reference -> Map.entry(reference.getSequence(), current.getVersion(reference.getSequence())));
    }

    /** Returns no version, since the record store has them. Only a converted snapshot lists versions. */
    public EventVersionSnapshot captureSnapshot() {
        return EventVersionSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT_VERSION)
                .build();
    }

    public synchronized void restoreSnapshot(EventVersionSnapshot snapshot) {
        checkState(
                snapshot.getFormatVersion() == SNAPSHOT_FORMAT_VERSION,
                "The result snapshot has the unsupported format_version=%s",
                snapshot.getFormatVersion());

        snapshot.getVersionsList().forEach(this::addVersion);
    }

    private void addVersion(EventVersionEntry version) {
        table.addVersion(version.getEventId(), table.getLastSequence() + 1, version);
    }
}
