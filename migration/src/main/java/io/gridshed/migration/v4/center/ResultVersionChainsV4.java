package io.gridshed.migration.v4.center;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import io.gridshed.migration.v4.proto.ResultsLogV4.EventVersionEntry;
import io.gridshed.migration.v4.proto.ResultsLogV4.EventVersionSnapshot;
import io.gridshed.migration.v4.proto.ResultsLogV4.ResultEntryOutcome;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The part of the center's state machine that holds every event's chain of result versions. Thread-safe. */
public final class ResultVersionChainsV4 {
    private static final int SNAPSHOT_FORMAT_VERSION = 1;

    private final NavigableMap<String, ImmutableList<EventVersionEntry>> versionsByEventId = new TreeMap<>();

    /** Appends {@code version} to its chain, unless its previous hash is not the newest. */
    public synchronized ResultEntryOutcome applyEntry(EventVersionEntry version) {
        List<EventVersionEntry> versions = getVersions(version.getEventId());
        String newestHash = versions.isEmpty()
                ? ""
                : SignedManifestV4.fromProto(versions.getLast().getManifest()).computeHash();
        ResultEntryOutcome.Builder outcome = ResultEntryOutcome.newBuilder();
        if (version.getPreviousHash().equals(newestHash)) {
            addVersion(version);
        } else {
            outcome.setRejection("previous_hash=" + version.getPreviousHash() + " is not the newest, " + newestHash);
        }
        return outcome.build();
    }

    /** Returns the versions of an event, oldest first. */
    public synchronized List<EventVersionEntry> getVersions(String eventId) {
        return versionsByEventId.getOrDefault(eventId, ImmutableList.of());
    }

    public synchronized EventVersionSnapshot captureSnapshot() {
        var snapshot = EventVersionSnapshot.newBuilder().setFormatVersion(SNAPSHOT_FORMAT_VERSION);
        versionsByEventId.values().forEach(snapshot::addAllVersions);
        return snapshot.build();
    }

    public synchronized void restoreSnapshot(EventVersionSnapshot snapshot) {
        checkState(
                snapshot.getFormatVersion() == SNAPSHOT_FORMAT_VERSION,
                "The result snapshot has the unsupported format_version=%s",
                snapshot.getFormatVersion());
        versionsByEventId.clear();
        snapshot.getVersionsList().forEach(this::addVersion);
    }

    private void addVersion(EventVersionEntry version) {
        versionsByEventId.put(
                version.getEventId(),
                ImmutableList.<EventVersionEntry>builder()
                        .addAll(getVersions(version.getEventId()))
                        .add(version)
                        .build());
    }
}
