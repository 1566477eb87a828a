package io.gridshed.simulator.runner;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Copies the rows of result versions from the operator API into the history. This is left until the timeline has ended. */
public final class ResultRowRecorder {
    /** Of all shards together. */
    private static final int CONCURRENT_PAGE_COUNT = 32;

    private ResultRowRecorder() {}

    private record Page(RegionalManifest manifest, int index) {}

    /** Reads {@code shard}'s share of the pages. They have devices of every shard, so it writes a file for each. */
    public static void recordShare(
            List<RegionalManifest> manifests, ClusterDirectory cluster, Scenario scenario, Shard shard, Path directory)
            throws IOException {
        try (var center = OperatorClient.connectToSite(cluster, ClusterConfig.CENTER);
                var history = HistoryWriter.createForShard(directory, shard.index());
                var output =
                        new ServerRowWriter(history, new Population(scenario.getFleetDefinition()), shard.count())) {
            recordRows(manifests, center, shard, output);
        }
    }

    static void recordRows(
            List<RegionalManifest> manifests, OperatorClient center, Shard shard, ServerRowWriter output) {
        var client = new ResultsClient(center);
        // Consecutive requests go to different cells.
        List<Page> pages = manifests.stream()
                .flatMap(manifest ->
                        IntStream.range(0, manifest.pageCount()).mapToObj(index -> new Page(manifest, index)))
                .sorted(Comparator.comparingInt(Page::index))
                .toList();
        IntStream.iterate(shard.index(), index -> index < pages.size(), index -> index + shard.count())
                .mapToObj(pages::get)
                .gather(Gatherers.mapConcurrent(
                        Math.ceilDiv(CONCURRENT_PAGE_COUNT, shard.count()),
                        page -> client.readRows(page.manifest(), page.index()).stream()
                                .map(row -> describeRow(page.manifest(), row))
                                .toList()))
                .forEach(output::addResultRows);
    }

    private static ResultRowRecord describeRow(RegionalManifest manifest, ResultRow row) {

        boolean hasBaseline = !row.flags().contains(ResultFlag.INSUFFICIENT_HISTORY);
        return new ResultRowRecord(
                manifest.eventId(),
                manifest.resolveCell(),
                manifest.version(),
                row.participant().deviceId(),
                (double) row.shedWh(),
                hasBaseline ? row.meteredWh() : null,
                hasBaseline ? row.countMeasuredIntervals(manifest.parameters()) : null,
                Math.max(
                        0,
                        manifest.parameters()
                                .resolveEventFacts()
                                .findFirstInterval(row.participant().stratum())),
                !row.participant().treated(),
                row.participant().excludedIntervals(),
                findPartialShares(row, manifest.parameters().countWindowIntervals()));
    }

    private static Map<Integer, Double> findPartialShares(ResultRow row, int windowCount) {
        Map<Integer, Double> shares = new TreeMap<>();
        for (int offset = 0; offset < windowCount && row.flags().contains(ResultFlag.SHARED_INTERVALS); offset++) {
            double share = row.participant().computeShare(offset, offset + 1).computeFraction();
            if (share > 0 && share < 1) {
                shares.put(offset, share);
            }
        }
        return shares;
    }
}
