package io.gridshed.simulator.runner;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.PremisesResultRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ResultRecord;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Requests and reads result versions, and records every manifest in the history. Thread-safe. */
final class ResultRecorder {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final ResultsClient client;
    private final HistoryWriter history;
    private final RunLog log;
    private final Map<String, ResultVersion> lastRequestedByEventId = new ConcurrentHashMap<>();

    ResultRecorder(OperatorClient center, HistoryWriter history, RunLog log) {
        client = new ResultsClient(center);
        this.history = history;
        this.log = log;
    }

    /** Repeats a request that fails, or whose version lacks a region, until {@code retryUntilMicros}. */
    void requestResults(List<String> eventIds, long retryUntilMicros) {
        for (String eventId : eventIds) {
            while (!requestVersion(eventId) && ReferenceClock.getMicros() < retryUntilMicros) {
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    /** Returns whether the response is up to date for every region. */
    private boolean requestVersion(String eventId) {
        long requestedMicros = ReferenceClock.getMicros();
        try {
            ResultVersion version = client.requestVersion(eventId);
            lastRequestedByEventId.put(eventId, version);
            recordVersion(version, requestedMicros);
            ResultTotals totals = version.event().manifest().totals();
            Coverage coverage = totals.coverage();
            List<String> missingRegions = version.event().manifest().missingRegions();
            log.printProgress(String.format(
                    Locale.ROOT,
                    "%s result version %d: %,.1f kWh (95%% interval %,.1f to %,.1f)%s%s",
                    eventId,
                    version.event().manifest().version(),
                    totals.shedWh() / 1000.0,
                    totals.shedLowWh() / 1000.0,
                    totals.shedHighWh() / 1000.0,
                    coverage == null ? "" : ", coverage " + coverage.computeMeasuredPercent() + "%",
                    missingRegions.isEmpty() ? "" : ", without " + missingRegions));
            return missingRegions.isEmpty() && listStaleRegions(version).isEmpty();
        } catch (ProblemException e) {
            log.printProgress("request_results " + eventId + " failed: " + e.getMessage());
            return false;
        }
    }

    void readVersions(List<String> eventIds) {
        ConcurrentRequests.sendRequests(eventIds, eventId -> {
                    try {
                        client.listVersions(eventId).forEach(version -> recordVersion(version, null));
                        return List.<String>of();
                    } catch (ProblemException e) {
                        return List.of("read_result_versions " + eventId + " failed: " + e.getMessage());
                    }
                })
                .flatMap(List::stream)
                .forEach(log::printProgress);
    }

    /** Reads each region's own chain up to the last requested version. It can have versions that the center has never listed. */
    void readRegionalVersions() {
        lastRequestedByEventId.values().forEach(version -> {
            for (PublishedManifest<RegionalManifest> regional : version.regions()) {
                String region = regional.manifest().resolveCell();
                client.listRegionalVersions(regional.manifest()).stream()
                        .filter(published -> published.manifest().version()
                                <= regional.manifest().version())
                        .forEach(published -> recordManifest(published, region, null, ReferenceClock.getMicros()));
            }
        });
    }

    /** Returns the regional manifests of each event's last requested version, whose rows belong in the history. */
    List<RegionalManifest> listRequestedManifests() {
        return lastRequestedByEventId.values().stream()
                .flatMap(version -> version.listRegionalManifests().stream())
                .toList();
    }

    /** Settles each requested event on its premises meters. Call it last, because the checker compares rows with devices' readings. */
    void recordPremisesResults() {
        lastRequestedByEventId.forEach((eventId, requested) -> {
            var method = new SettlementMethod(
                    MeterSource.PREMISES,
                    requested.listRegionalManifests().getFirst().parameters().method());
            try {
                for (RegionalManifest manifest : client.changeMethod(
                                eventId, new MethodChangeRequest(method.toString(), "Scenario", true))
                        .listRegionalManifests()) {
                    history.appendRecord(
                            HistoryFile.PREMISES_RESULTS,
                            new PremisesResultRecord(
                                    eventId,
                                    manifest.resolveCell(),
                                    manifest.parameters().windowStart().getEpochSecond(),
                                    manifest.parameters().windowEnd().getEpochSecond(),
                                    manifest.totals().computeWindowShedWh()));
                }
            } catch (ProblemException e) {
                log.printProgress("The premises result of " + eventId + " failed: " + e.getMessage());
            }
        });
    }

    private void recordVersion(ResultVersion version, @Nullable Long requestedMicros) {
        long readMicros = ReferenceClock.getMicros();
        recordManifest(version.event(), null, requestedMicros, readMicros);
        version.regions().forEach(regional -> {
            String region = regional.manifest().region();
            // A stale region did not recompute, so its version is only read.
            recordManifest(
                    regional,
                    regional.manifest().resolveCell(),
                    listStaleRegions(version).contains(region) ? null : requestedMicros,
                    readMicros);
        });
    }

    private static List<String> listStaleRegions(ResultVersion version) {
        return Objects.requireNonNullElse(version.staleRegions(), List.of());
    }

    private void recordManifest(
            PublishedManifest<?> published, @Nullable String region, @Nullable Long requestedMicros, long readMicros) {
        Manifest manifest = published.manifest();
        history.appendRecord(
                HistoryFile.RESULTS,
                new ResultRecord(
                        requestedMicros,
                        readMicros,
                        manifest.eventId(),
                        region,
                        manifest.version(),
                        published.hash(),
                        manifest.previousHash().isEmpty() ? null : manifest.previousHash(),
                        manifest.totals().shedWh() / 1000.0,
                        Mappers.JSON.valueToTree(published)));
    }
}
