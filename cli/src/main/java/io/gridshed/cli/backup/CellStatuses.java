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
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The answers of each region's voters at one moment. A region that is down, or runs an earlier release, has none. */
record CellStatuses(Map<String, List<BackupStatus>> statusesByRegion) {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

    static CellStatuses readStatuses(ClusterDirectory cluster, Collection<String> regions) {
        Map<String, List<CompletableFuture<Optional<BackupStatus>>>> answers = Maps.toMap(
                regions,
                region -> cluster.readConfig().getVoters(region).stream()
                        .map(node -> CompletableFuture.supplyAsync(
                                () -> findStatus(cluster, node), Thread::startVirtualThread))
                        .toList());
        return new CellStatuses(new TreeMap<>(Maps.transformValues(
                answers,
                futures -> futures.stream()
                        .flatMap(future -> future.join().stream())
                        .toList())));
    }

    Optional<BackupStatus> findNewestStatus(String region) {
        return statusesByRegion.getOrDefault(region, List.of()).stream()
                .max(Comparator.comparingLong(BackupStatus::readingsIndex));
    }

    /** Returns the start of the region's first voter, if none has heard of a device since its own start. */
    Optional<Instant> findUnreachedSince(String region) {
        List<Instant> starts = statusesByRegion.getOrDefault(region, List.of()).stream()
                .map(BackupStatus::unreachedSince)
                .toList();
        return starts.stream().anyMatch(Objects::isNull)
                ? Optional.empty()
                : starts.stream().min(Comparator.naturalOrder());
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

    private static Optional<BackupStatus> findStatus(ClusterDirectory cluster, NodeConfig node) {
        try (var client = OperatorClient.connectToSite(cluster, List.of(node), Duration.ZERO)) {
            return Optional.of(client.sendRequest(
                    ApiRequest.createRequest("GET", BackupStatus.PATH).withAttemptTimeout(STATUS_TIMEOUT),
                    BackupStatus.class));
        } catch (ProblemException _) {
            return Optional.empty();
        }
    }
}
