package io.gridshed.cli.backup;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.BackupStatus;
import io.gridshed.client.operator.OperatorClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The answers of each region's voters at one moment. A region that is down is absent. One of an earlier release has no status. */
record CellStatuses(Map<String, List<BackupStatus>> statusesByRegion) {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

    static final CellStatuses NONE = new CellStatuses(Map.of());

    static CellStatuses readStatuses(ClusterDirectory cluster, Collection<String> regions) {
        Map<String, List<CompletableFuture<Optional<List<BackupStatus>>>>> answers = Maps.toMap(
                regions,
                region -> cluster.readConfig().getVoters(region).stream()
                        .map(node -> CompletableFuture.supplyAsync(
                                () -> findStatus(cluster, node), Thread::startVirtualThread))
                        .toList());
        Map<String, List<BackupStatus>> statuses = new TreeMap<>();
        answers.forEach((region, futures) -> futures.forEach(future -> future.join()
                .ifPresent(answer ->
                        statuses.computeIfAbsent(region, _ -> new ArrayList<>()).addAll(answer))));
        return new CellStatuses(statuses);
    }

    boolean hasAnswered(String region) {
        return statusesByRegion.containsKey(region);
    }

    Optional<BackupStatus> findNewestStatus(String region) {
        return statusesByRegion.getOrDefault(region, List.of()).stream()
                .max(Comparator.comparingLong(BackupStatus::readingsIndex));
    }

    /** Returns the median of the times since which the voters are unreached, if all are. A minority appends no entry. */
    Optional<Instant> findUnreachedSince(String region) {
        List<Instant> starts = statusesByRegion.getOrDefault(region, List.of()).stream()
                .map(BackupStatus::unreachedSince)
                .toList();
        return starts.stream().anyMatch(Objects::isNull)
                ? Optional.empty()
                : starts.stream()
                        .sorted()
                        .skip(Math.max(0, starts.size() - 1) / 2)
                        .findFirst();
    }

    /** Returns whether {@code region} may have forwarded a batch up to {@code maxIndex} since {@code earlier}. */
    boolean mayHaveForwardedSince(CellStatuses earlier, String region, long maxIndex) {
        Optional<BackupStatus> before = earlier.findNewestStatus(region);
        Optional<BackupStatus> after = findNewestStatus(region);
        if (before.isEmpty()) {
            return after.isPresent();
        }
        Map<String, Long> remaining =
                after.map(BackupStatus::oldestForwardIndexes).orElse(Map.of());
        return before.get().oldestForwardIndexes().entrySet().stream()
                .anyMatch(oldest ->
                        oldest.getValue() <= maxIndex && !oldest.getValue().equals(remaining.get(oldest.getKey())));
    }

    /** Returns nothing if the node does not answer, and an empty list if its release lacks the route. */
    private static Optional<List<BackupStatus>> findStatus(ClusterDirectory cluster, NodeConfig node) {
        try (var client = OperatorClient.connectToSite(cluster, List.of(node), Duration.ZERO)) {
            return Optional.of(List.of(client.sendRequest(
                    ApiRequest.createRequest("GET", BackupStatus.PATH).withAttemptTimeout(STATUS_TIMEOUT),
                    BackupStatus.class)));
        } catch (ProblemException e) {
            return e.getProblem().status() == 404 ? Optional.of(List.of()) : Optional.empty();
        }
    }
}
