package io.gridshed.center.results;

import com.google.common.collect.Maps;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.VersionChanges;
import io.gridshed.server.results.proto.VersionChangesRequest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/** Follows one region's versions with a cursor, so that a pass costs nothing for an event without a new one. Not thread-safe. */
final class CellVersionFeed {
    /** The events whose newest regional version the center may lack. */
    private final Set<String> changedEventIds = new TreeSet<>();

    private long logGapEndMillis;
    private long lastAttemptId;

    /** Returns the newest version of each event whose number exceeds {@code getKnownVersion}. */
    List<PublishedManifest<RegionalManifest>> fetchNewVersions(
            CellResultsClient client, ToIntFunction<String> getKnownVersion) {
        while (true) {
            VersionChanges changes = client.listNewVersions(VersionChangesRequest.newBuilder()
                    .putAllKnownVersions(Maps.toMap(changedEventIds, getKnownVersion::applyAsInt))
                    .setAfterAttemptId(lastAttemptId)
                    .build());
            List<PublishedManifest<RegionalManifest>> versions = changes.getManifestsList().stream()
                    .map(CellResultsClient::parseManifest)
                    .toList();
            changedEventIds.clear();
            versions.forEach(version -> changedEventIds.add(version.manifest().eventId()));
            changedEventIds.addAll(changes.getChangedEventIdsList());
            boolean isSameCell = changes.getLogGapEndMillis() == logGapEndMillis;
            logGapEndMillis = changes.getLogGapEndMillis();
            lastAttemptId = isSameCell ? changes.getLastAttemptId() : 0;
            if (isSameCell && changes.getChangedEventIdsCount() == 0) {
                return versions;
            }
        }
    }
}
