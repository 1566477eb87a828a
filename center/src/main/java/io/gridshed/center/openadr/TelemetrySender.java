package io.gridshed.center.openadr;

import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.proto.center.OpenAdrObject;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps one telemetry report current at an outside server, for each of its events that asks for one. Not thread-safe. */
final class TelemetrySender {
    private static final Duration REJECTION_RETRY_DELAY = Duration.ofMinutes(5);

    private final String serverName;
    private final VtnClient client;
    private final ObjectStore store;
    private final TelemetryReports reports;
    private final Map<String, String> remoteIdsByReportName = new HashMap<>();
    private final Map<String, Long> retryMillisByReportName = new HashMap<>();

    TelemetrySender(String serverName, VtnClient client, ObjectStore store, TelemetryReports reports) {
        this.serverName = serverName;
        this.client = client;
        this.store = store;
        this.reports = reports;
    }

    /** Returns the time until the next sample. */
    Duration getSampleDelay() {
        long intervalMillis = TelemetrySample.INTERVAL.toMillis();
        return Duration.ofMillis(intervalMillis - reports.sampler().clock().getEpochMillis() % intervalMillis);
    }

    /** A failed sample is not repeated, because the next one replaces it. One event's failure does not hold up the others. */
    void sendReports() throws IOException {
        long nowMillis = reports.sampler().clock().getEpochMillis();
        retryMillisByReportName.values().removeIf(retryMillis -> nowMillis >= retryMillis);
        IOException failure = null;
        for (OpenAdrObject event : store.listObjects(OpenAdrObject.Type.TYPE_EVENT)) {
            OpenAdrObject report = event.getOrigin().getServerName().equals(serverName)
                    ? reports.findReport(event).orElse(null)
                    : null;
            try {
                if (report != null && !retryMillisByReportName.containsKey(report.getId())) {
                    sendReport(report, nowMillis);
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** After any failure, the report is looked up again: the server may have stored or deleted it. */
    private void sendReport(OpenAdrObject report, long nowMillis) throws IOException {
        String knownId = remoteIdsByReportName.remove(report.getId());
        String remoteId =
                knownId != null ? knownId : client.findReportId(report).orElse(null);
        if (remoteId != null) {
            client.replaceReport(remoteId, report.getDocument());
            remoteIdsByReportName.put(report.getId(), remoteId);
            return;
        }
        Optional<String> rejection = client.postReport(report.getDocument());
        if (rejection.isPresent()) {
            retryMillisByReportName.put(report.getId(), nowMillis + REJECTION_RETRY_DELAY.toMillis());
            throw new IOException(rejection.get());
        }
    }
}
