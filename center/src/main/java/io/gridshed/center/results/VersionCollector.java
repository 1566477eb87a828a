package io.gridshed.center.results;

import io.gridshed.api.http.ProblemType;
import io.gridshed.api.results.RegionResultsClient;
import io.gridshed.api.results.proto.VersionRequest;
import io.gridshed.core.results.EventManifest.RegionReference;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultVersion;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings regional versions into the center's chains, on request and in the background. */
final class VersionCollector {
    private static final Logger LOG = LoggerFactory.getLogger(VersionCollector.class);

    /** Regions publish at slightly different times; waiting this long for the others avoids a version for each. */
    static final long BATCH_DELAY_MILLIS = 60_000;

    private final EventVersions versions;
    private final List<String> allRegions;
    private final Function<String, RegionResultsClient> regionClients;

    /** When the background task first saw a regional version that the center does not list yet. */
    private final Map<String, Long> pendingSinceMillis = new HashMap<>();

    VersionCollector(
            EventVersions versions, List<String> allRegions, Function<String, RegionResultsClient> regionClients) {
        this.versions = versions;
        this.allRegions = allRegions;
        this.regionClients = regionClients;
    }

    /** Asks every region of the event for a current version, and publishes with those that answer. Thread-safe. */
    ResultVersion requestVersion(VersionRequest request) {
        versions.log().awaitBarrier();
        Queue<Status> failures = new ConcurrentLinkedQueue<>();
        List<PublishedManifest<RegionalManifest>> answers = callRegions(
                versions.getRegions(request.getEventId()),
                region -> List.of(regionClients.apply(region).requestVersion(request)),
                failures);
        if (answers.isEmpty()) {
            boolean isRefused =
                    failures.stream().anyMatch(status -> status.getCode() == Status.Code.FAILED_PRECONDITION);
            throw (isRefused ? ProblemType.REFUSED : ProblemType.UNAVAILABLE)
                    .createException("No region has a result: "
                            + failures.stream()
                                    .map(Status::getDescription)
                                    .sorted()
                                    .collect(Collectors.joining("; ")));
        }
        return versions.publishVersion(request.getEventId(), answers, this::isSuccessor);
    }

    /** Lists what the regions have published by themselves, and asks missing regions again. Not thread-safe. */
    void collectVersions() {
        Map<String, ResultVersion> newestByEventId = versions.streamNewestVersions("")
                .collect(Collectors.toMap(version -> version.event().manifest().eventId(), version -> version));
        Map<String, List<PublishedManifest<RegionalManifest>>> additionsByEventId =
                callRegions(
                                allRegions,
                                region -> fetchAdditions(region, newestByEventId),
                                new ConcurrentLinkedQueue<>())
                        .stream()
                        .collect(Collectors.groupingBy(
                                regional -> regional.manifest().eventId(), TreeMap::new, Collectors.toList()));
        pendingSinceMillis.keySet().retainAll(additionsByEventId.keySet());
        long nowMillis = versions.timeSource().getMonotonicNanos() / 1_000_000;
        additionsByEventId.forEach((eventId, additions) -> {
            List<String> eventRegions = versions.log().findRegions(eventId).orElse(List.of());
            additions.removeIf(
                    regional -> !eventRegions.contains(regional.manifest().region()));
            List<String> addedRegions = additions.stream()
                    .map(regional -> regional.manifest().region())
                    .toList();
            ResultVersion newest = newestByEventId.get(eventId);
            boolean fillsGap = newest != null
                    && newest.event().manifest().missingRegions().stream().anyMatch(addedRegions::contains);
            boolean isDue =
                    nowMillis - pendingSinceMillis.computeIfAbsent(eventId, _ -> nowMillis) >= BATCH_DELAY_MILLIS;
            if (!additions.isEmpty() && (fillsGap || isDue || addedRegions.containsAll(eventRegions))) {
                versions.publishVersion(eventId, additions, this::isSuccessor);
                pendingSinceMillis.remove(eventId);
            }
        });
    }

    /**
     * A cell that was rebuilt, or restored from a backup, numbers its versions again from what it has left. Such a
     * version must not replace {@code listed}, which was computed from assignments and readings that the cell has lost.
     */
    private boolean isSuccessor(
            PublishedManifest<RegionalManifest> listed, PublishedManifest<RegionalManifest> candidate) {
        RegionalManifest manifest = candidate.manifest();
        int versionDifference = manifest.version() - listed.manifest().version();
        if (versionDifference <= 1) {
            return versionDifference == 1 && manifest.previousHash().equals(listed.hash());
        }
        return regionClients.apply(manifest.region()).listVersions(manifest.eventId()).stream()
                .map(PublishedManifest::hash)
                .collect(Collectors.toSet())
                .containsAll(List.of(listed.hash(), candidate.hash()));
    }

    private List<PublishedManifest<RegionalManifest>> fetchAdditions(
            String region, Map<String, ResultVersion> newestByEventId) {
        Map<String, Integer> knownVersions = new HashMap<>();
        newestByEventId.forEach((eventId, version) -> {
            for (RegionReference reference : version.event().manifest().regions()) {
                if (reference.region().equals(region)) {
                    knownVersions.put(eventId, reference.version());
                }
            }
        });
        RegionResultsClient client = regionClients.apply(region);
        List<PublishedManifest<RegionalManifest>> additions = new ArrayList<>(client.listNewVersions(knownVersions));
        newestByEventId.forEach((eventId, version) -> {
            if (version.event().manifest().missingRegions().contains(region)
                    && additions.stream()
                            .noneMatch(regional -> regional.manifest().eventId().equals(eventId))) {
                VersionRequest request = VersionRequest.newBuilder()
                        .setEventId(eventId)
                        .setMethod(version.regions()
                                .getFirst()
                                .manifest()
                                .parameters()
                                .method()
                                .toString())
                        .setReason("The region was missing from version "
                                + version.event().manifest().version())
                        .build();
                try {
                    additions.add(client.requestVersion(request));
                } catch (StatusRuntimeException e) {
                    LOG.debug("region={} has no result for event_id={} yet: {}", region, eventId, e.getStatus());
                }
            }
        });
        return additions;
    }

    /** Calls the regions concurrently, and adds the status of each failed call to {@code failures}. */
    private static <T> List<T> callRegions(
            List<String> regions, Function<String, List<T>> call, Queue<Status> failures) {
        return regions.stream()
                .gather(Gatherers.mapConcurrent(Math.max(1, regions.size()), region -> {
                    try {
                        return call.apply(region).stream();
                    } catch (StatusRuntimeException e) {
                        failures.add(
                                e.getStatus().getDescription() == null
                                        ? e.getStatus().withDescription("region=" + region + " failed")
                                        : e.getStatus());
                        return Stream.<T>empty();
                    }
                }))
                .flatMap(answers -> answers)
                .toList();
    }
}
