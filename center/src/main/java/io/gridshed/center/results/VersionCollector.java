package io.gridshed.center.results;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.proto.center.Refusal;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.MethodUse;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.EventManifest.RegionReference;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalFigures;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /** A region that has lost many events would otherwise delay each pass by two round trips per event. */
    private static final long UNKNOWN_EVENT_RETRY_MILLIS = 600_000;

    private record Share(String eventId, String region) {}

    private final EventVersions versions;
    private final Supplier<List<String>> listRegions;
    private final Function<String, CellResultsClient> regionClients;

    /** When the background task first saw a regional version that the center does not list yet. */
    private final Map<String, Long> pendingSinceMillis = new HashMap<>();

    private final Map<Share, Long> retryMillis = new ConcurrentHashMap<>();

    private final Map<String, CellVersionFeed> feedsByRegion = new ConcurrentHashMap<>();
    /** The events whose newest version had a missing region when it was last read. */
    private final Set<String> incompleteEventIds = new ConcurrentSkipListSet<>();

    VersionCollector(
            EventVersions versions,
            Supplier<List<String>> listRegions,
            Function<String, CellResultsClient> regionClients) {
        this.versions = versions;
        this.listRegions = listRegions;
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
        Queue<Status> running = new ArrayDeque<>(
                Collections2.filter(failures, status -> status.getCode() == CellResultsClient.IN_PROGRESS));
        if (!running.isEmpty()) {
            throw ProblemType.IN_PROGRESS.createException(describeFailures(running));
        }
        if (answers.isEmpty()) {
            throw reportFailures(failures);
        }
        ResultVersion version = versions.publishVersion(request.getEventId(), answers, this::isSuccessor);
        // An answer that does not continue the listed chain was dropped, so its region is stale too.
        List<String> staleRegions = version.regions().stream()
                .filter(listed -> answers.stream()
                        .noneMatch(answer -> answer.manifest()
                                        .resolveCell()
                                        .equals(listed.manifest().resolveCell())
                                && (answer.hash().equals(listed.hash()) || isSuccessor(answer, listed))))
                .map(listed -> listed.manifest().region())
                .distinct()
                .toList();
        return staleRegions.isEmpty() ? version : new ResultVersion(version.event(), version.regions(), staleRegions);
    }

    /** Sums the views of the regions that answer. Thread-safe. */
    ResultResponses.View computeView(String eventId, String method) {
        Queue<Status> failures = new ConcurrentLinkedQueue<>();
        List<RegionalView> views = computeRegionalViews(eventId, method, failures);
        if (views.isEmpty()) {
            throw reportFailures(failures);
        }
        List<String> missingCells = new ArrayList<>(versions.getRegions(eventId));
        views.forEach(view -> missingCells.remove(view.resolveCell()));
        List<String> missingRegions = versions.getCellMap().get().listRegions(missingCells);
        return new ResultResponses.View(
                eventId,
                method,
                ResultTotals.sumTotals(Lists.transform(views, RegionalView::totals)),
                missingRegions,
                versions.listMissingCells(missingCells),
                views,
                RegionalFigures.sumRegions(views, missingRegions));
    }

    /** Refuses a change of method unless each region that knows the event has just computed it. Thread-safe. */
    Optional<Refusal> findMethodRefusal(VersionRequest request) {
        versions.log().awaitBarrier();
        if (versions.log().findRegions(request.getEventId()).isEmpty()) {
            return Optional.of(RequestRunner.createRefusal(
                    Refusal.Reason.REASON_NOT_FOUND, "event_id=" + request.getEventId() + " does not exist"));
        }
        Queue<Status> failures = new ConcurrentLinkedQueue<>();
        computeRegionalViews(request.getEventId(), request.getMethod(), failures);
        failures.removeIf(status -> status.getCode() == Status.Code.NOT_FOUND);
        return failures.isEmpty()
                ? Optional.empty()
                : Optional.of(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFLICT,
                        "The method is unchanged, because a region cannot compute it: " + describeFailures(failures)));
    }

    /** Applies a change that the audit log has accepted, unless it has accepted a later one to another method. Thread-safe. */
    ResultVersion changeMethod(VersionRequest request) {
        VersionLog.MethodChange newest =
                versions.log().findNewestMethodChange(request.getEventId()).orElseThrow();
        if (!newest.method().equals(request.getMethod())) {
            return findEarlierOutcome(request);
        }
        ResultVersion version = requestVersion(
                request.toBuilder().setMethodChangeSequence(newest.sequence()).build());
        List<String> unchangedRegions = version.listRegionalManifests().stream()
                .filter(regional -> !regional.parameters()
                        .resolveSettlementMethod()
                        .toString()
                        .equals(request.getMethod()))
                .map(RegionalManifest::formatQualifiedName)
                .toList();
        if (!unchangedRegions.isEmpty()) {
            throw ProblemType.PENDING.createException("regions=%s have not confirmed method=%s. Repeat the request."
                    .formatted(unchangedRegions, request.getMethod()));
        }
        return version;
    }

    /** Returns the first version with the method of {@code request} in every region, from the one that it published on. */
    ResultVersion findEarlierOutcome(VersionRequest request) {
        versions.log().awaitBarrier();
        return versions.listVersions(request.getEventId()).stream()
                .dropWhile(version -> version.listRegionalManifests().stream()
                        .noneMatch(regional -> regional.reason().startsWith(request.getReason())))
                .filter(version -> version.listRegionalManifests().stream()
                        .allMatch(regional -> regional.parameters()
                                .resolveSettlementMethod()
                                .toString()
                                .equals(request.getMethod())))
                .findFirst()
                .orElseThrow(() -> ProblemType.REFUSED.createException(
                        "The change to method=%s was superseded or did not complete. To change the method, use a new idempotency key."
                                .formatted(request.getMethod())));
    }

    /** Lists what the regions have published by themselves, and asks missing regions again. Not thread-safe. */
    void collectVersions() {

        Map<String, List<PublishedManifest<RegionalManifest>>> additionsByEventId =
                callRegions(listRegions.get(), this::fetchAdditions, new ConcurrentLinkedQueue<>()).stream()
                        .collect(Collectors.groupingBy(
                                regional -> regional.manifest().eventId(), TreeMap::new, Collectors.toList()));
        pendingSinceMillis.keySet().retainAll(additionsByEventId.keySet());
        long nowMillis = getMonotonicMillis();
        additionsByEventId.forEach((eventId, additions) -> {
            List<String> eventRegions = versions.log().findRegions(eventId).orElse(List.of());
            additions.removeIf(
                    regional -> !eventRegions.contains(regional.manifest().resolveCell()));
            List<String> addedRegions = additions.stream()
                    .map(regional -> regional.manifest().resolveCell())
                    .toList();
            EventManifest newest = findNewestManifest(eventId).orElse(null);
            boolean fillsGap =
                    newest != null && newest.resolveMissingCells().stream().anyMatch(addedRegions::contains);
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
     * version must not replace {@code listed}, which was computed from assignments and readings that the cell has lost,
     * unless it is of later occurrences.
     */
    private boolean isSuccessor(
            PublishedManifest<RegionalManifest> listed, PublishedManifest<RegionalManifest> candidate) {
        RegionalManifest manifest = candidate.manifest();
        if (manifest.continuesLostVersion(listed.manifest())) {
            return true;
        }
        int versionDifference = manifest.version() - listed.manifest().version();
        if (versionDifference <= 1) {
            return versionDifference == 1 && manifest.previousHash().equals(listed.hash());
        }
        return regionClients.apply(manifest.resolveCell()).listVersions(manifest.eventId()).stream()
                .map(PublishedManifest::hash)
                .collect(Collectors.toSet())
                .containsAll(List.of(listed.hash(), candidate.hash()));
    }

    private Optional<EventManifest> findNewestManifest(String eventId) {
        Optional<EventManifest> newest = Optional.ofNullable(
                        Iterables.getLast(versions.chains().getVersions(eventId), null))
                .map(entry -> EventVersions.parseEventManifest(entry).manifest());
        if (newest.filter(manifest -> !manifest.missingRegions().isEmpty()).isPresent()) {
            incompleteEventIds.add(eventId);
        } else {
            incompleteEventIds.remove(eventId);
        }
        return newest;
    }

    private int findListedVersion(String eventId, String region) {
        return findNewestManifest(eventId).stream()
                .flatMap(manifest -> manifest.regions().stream())
                .filter(reference -> reference.resolveCell().equals(region))
                .mapToInt(RegionReference::version)
                .findFirst()
                .orElse(0);
    }

    private List<PublishedManifest<RegionalManifest>> fetchAdditions(String region) {
        CellResultsClient client = regionClients.apply(region);
        List<PublishedManifest<RegionalManifest>> additions = new ArrayList<>(feedsByRegion
                .computeIfAbsent(region, _ -> new CellVersionFeed())
                .fetchNewVersions(client, eventId -> findListedVersion(eventId, region)));
        incompleteEventIds.forEach(eventId -> {
            EventManifest version = findNewestManifest(eventId).orElseThrow();
            var share = new Share(eventId, region);
            long nowMillis = getMonotonicMillis();
            if (version.resolveMissingCells().contains(region)
                    && nowMillis >= retryMillis.getOrDefault(share, nowMillis)
                    && additions.stream()
                            .noneMatch(regional -> regional.manifest().eventId().equals(eventId))) {
                VersionRequest request = VersionRequest.newBuilder()
                        .setEventId(eventId)
                        .setMethodUse(MethodUse.METHOD_USE_INITIAL)
                        .setMethod(versions.listVersions(eventId)
                                .getLast()
                                .regions()
                                .getFirst()
                                .manifest()
                                .parameters()
                                .resolveSettlementMethod()
                                .toString())
                        .setReason("The region was missing from version " + version.version())
                        .build();
                try {
                    additions.add(client.requestVersion(request));
                } catch (StatusRuntimeException e) {
                    LOG.debug("region={} has no result for event_id={} yet: {}", region, eventId, e.getStatus());
                    if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
                        retryMillis.put(share, nowMillis + UNKNOWN_EVENT_RETRY_MILLIS);
                    }
                }
            }
        });
        return additions;
    }

    private long getMonotonicMillis() {
        return versions.timeSource().getMonotonicNanos() / 1_000_000;
    }

    private List<RegionalView> computeRegionalViews(String eventId, String method, Queue<Status> failures) {
        versions.log().awaitBarrier();
        return callRegions(
                versions.getRegions(eventId),
                region -> List.of(regionClients.apply(region).computeView(eventId, method)),
                failures);
    }

    private static ProblemException reportFailures(Queue<Status> failures) {
        boolean isRefused = failures.stream().anyMatch(status -> status.getCode() == Status.Code.FAILED_PRECONDITION)
                || failures.stream().allMatch(status -> status.getCode() == Status.Code.NOT_FOUND);
        return isRefused
                ? ProblemType.REFUSED.createException(describeFailures(failures))
                : ProblemType.UNAVAILABLE.createException("No region has a result: " + describeFailures(failures));
    }

    private static String describeFailures(Queue<Status> failures) {
        return failures.stream().map(Status::getDescription).distinct().sorted().collect(Collectors.joining("; "));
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
