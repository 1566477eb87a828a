package io.gridshed.center.results;

import com.google.common.collect.Iterables;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemType;
import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.EventManifest.RegionReference;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and extends the center's chains of result versions. Any node may call any method. */
record EventVersions(
        VersionLog log,
        ResultVersionChains chains,
        Supplier<CellMap> getCellMap,
        PrivateKey signingKey,
        TimeSource timeSource) {
    private static final int READ_BATCH_SIZE = 100;

    List<String> getRegions(String eventId) {
        return log.findRegions(eventId)
                .orElseThrow(() -> ProblemType.NOT_FOUND.createException("event_id=" + eventId + " does not exist"));
    }

    /** A request need not name the cell if it is the event's only one in the region, as for an event from before the region grew. */
    String resolveCell(String eventId, String region, @Nullable String cell) {
        CellMap cellMap = getCellMap.get();
        if (cell == null && cellMap.isSplit(region)) {
            log.awaitBarrier();
            List<String> eventCells = getRegions(eventId).stream()
                    .filter(cellMap.listCells(region)::contains)
                    .toList();
            if (eventCells.size() == 1) {
                return eventCells.getFirst();
            }
        }
        return cellMap.resolveCell(region, cell);
    }

    /** Returns the value of {@link EventManifest#missingCells} for {@code cells}. */
    @Nullable
    List<String> listMissingCells(List<String> cells) {
        return getCellMap.get().listVisibleNames(cells).isEmpty()
                ? null
                : cells.stream().sorted().toList();
    }

    List<ResultVersion> listVersions(String eventId) {
        return awaitArchived(chains.getVersions(eventId)).stream()
                .map(EventVersions::parseEntry)
                .toList();
    }

    Stream<ResultVersion> streamNewestVersions(String afterEventId) {
        return chains.streamNewestVersions(afterEventId)
                .gather(Gatherers.windowFixed(READ_BATCH_SIZE))
                .flatMap(batch -> awaitArchived(batch).stream())
                .map(EventVersions::parseEntry);
    }

    /** Returns the hash under which the center lists a region's version, or an empty string if it lists none. */
    String findListedHash(String eventId, String region, int version) {
        log.awaitBarrier();
        return awaitArchived(chains.getVersions(eventId)).reversed().stream()
                .map(EventVersions::parseEventManifest)
                .flatMap(published -> published.manifest().regions().stream())
                .filter(reference -> reference.resolveCell().equals(region) && reference.version() == version)
                .map(RegionReference::hash)
                .findFirst()
                .orElse("");
    }

    /**
     * Returns a version that lists {@code regionalVersions} or newer ones, and publishes it unless it exists. A region
     * without a newer version keeps the one that it had.
     *
     * @param regionalVersions not empty
     * @param isSuccessor tests whether its second argument continues the chain of its first, the listed version
     */
    ResultVersion publishVersion(
            String eventId,
            List<PublishedManifest<RegionalManifest>> regionalVersions,
            BiPredicate<PublishedManifest<RegionalManifest>, PublishedManifest<RegionalManifest>> isSuccessor) {
        while (true) {
            EventVersionEntry previousEntry = Iterables.getLast(awaitArchived(chains.getVersions(eventId)), null);
            ResultVersion previous = previousEntry == null ? null : parseEntry(previousEntry);
            Map<String, PublishedManifest<RegionalManifest>> newest = new TreeMap<>();
            if (previous != null) {
                previous.regions()
                        .forEach(regional -> newest.put(regional.manifest().resolveCell(), regional));
            }
            List<PublishedManifest<RegionalManifest>> additions = regionalVersions.stream()
                    .filter(regional -> {
                        var listed = newest.get(regional.manifest().resolveCell());
                        return listed == null || isSuccessor.test(listed, regional);
                    })
                    .toList();
            if (previous != null && additions.isEmpty()) {
                return previous;
            }
            additions.forEach(regional -> newest.put(regional.manifest().resolveCell(), regional));
            ResultVersion version = createVersion(eventId, previous, newest, describeAdditions(additions));
            // A rejection means that another request extended the chain first, and this node has applied that.
            if (appendVersion(version)) {
                return awaitArchived(version);
            }
        }
    }

    /** Returns {@code versions}, which this node has applied, once they are archived. */
    private <T> T awaitArchived(T versions) {
        log.awaitArchived(ArchiveScope.GATED_ENTRIES);
        return versions;
    }

    private ResultVersion createVersion(
            String eventId,
            @Nullable ResultVersion previous,
            Map<String, PublishedManifest<RegionalManifest>> regions,
            String reason) {
        List<RegionalManifest> manifests =
                regions.values().stream().map(PublishedManifest::manifest).toList();
        List<String> missingCells = getRegions(eventId).stream()
                .filter(region -> !regions.containsKey(region))
                .sorted()
                .toList();
        ResultStage stage;
        if (!missingCells.isEmpty()
                || manifests.stream().anyMatch(manifest -> manifest.stage() == ResultStage.PROVISIONAL)) {
            stage = ResultStage.PROVISIONAL;
        } else {
            boolean isFirstFinal =
                    previous == null || previous.event().manifest().stage() == ResultStage.PROVISIONAL;
            stage = isFirstFinal ? ResultStage.FINAL : ResultStage.RESTATEMENT;
        }
        EventManifest manifest = new EventManifest(
                Manifest.FORMAT_VERSION,
                eventId,
                Math.max(
                        log.getMinVersion(eventId),
                        previous == null ? 1 : previous.event().manifest().version() + 1),
                previous == null ? "" : previous.event().hash(),
                stage,
                reason,
                Instant.ofEpochMilli(timeSource.getEpochMillis()),
                regions.values().stream()
                        .map(regional -> new RegionReference(
                                regional.manifest().region(),
                                regional.manifest().cell(),
                                regional.manifest().version(),
                                regional.hash()))
                        .toList(),
                getCellMap.get().listRegions(missingCells),
                listMissingCells(missingCells),
                ResultTotals.sumTotals(
                        manifests.stream().map(RegionalManifest::totals).toList()));
        return new ResultVersion(ResultEncoding.signManifest(manifest, signingKey), List.copyOf(regions.values()));
    }

    /** Returns text such as "The event has ended (east, north)". */
    private static String describeAdditions(Collection<PublishedManifest<RegionalManifest>> additions) {
        Map<String, String> regionsByReason = additions.stream()
                .map(PublishedManifest::manifest)
                .collect(Collectors.groupingBy(
                        RegionalManifest::reason,
                        TreeMap::new,
                        Collectors.mapping(RegionalManifest::resolveCell, Collectors.joining(", "))));
        return regionsByReason.entrySet().stream()
                .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
                .collect(Collectors.joining("; "));
    }

    private boolean appendVersion(ResultVersion version) {
        EventManifest manifest = version.event().manifest();
        EventVersionEntry.Builder entry = EventVersionEntry.newBuilder()
                .setEventId(manifest.eventId())
                .setPreviousHash(manifest.previousHash())
                .setManifest(version.event().signed().toProto());
        version.regions()
                .forEach(
                        regional -> entry.addRegionalManifests(regional.signed().toProto()));
        // A version that cannot be archived would block the reads of the earlier ones.
        log.awaitArchived(ArchiveScope.NEW_WRITE);
        return log.appendEntry(entry.build()).getRejection().isEmpty();
    }

    static PublishedManifest<EventManifest> parseEventManifest(EventVersionEntry entry) {
        return ResultEncoding.parseManifest(SignedManifest.fromProto(entry.getManifest()), EventManifest.class);
    }

    private static ResultVersion parseEntry(EventVersionEntry entry) {
        return new ResultVersion(
                parseEventManifest(entry),
                entry.getRegionalManifestsList().stream()
                        .map(CellResultsClient::parseManifest)
                        .toList());
    }
}
