package io.gridshed.center.openadr;

import com.google.common.collect.ImmutableMap;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.registry.time.TimeSource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts each result version of one outside server's events to that server, as a new report. Not thread-safe. */
final class ReportSender {
    private static final Logger LOG = LoggerFactory.getLogger(ReportSender.class);

    /** The server may store a report for this long after the request has timed out at the client or a proxy. */
    private static final Duration REPOST_DELAY = Duration.ofMinutes(5);

    /** A sender may start requests for this long after it has logged that it will. */
    private static final Duration POST_WINDOW = Duration.ofMinutes(1);

    private final String serverName;
    private final VtnClient client;
    private final ObjectStore store;
    private final ResultReports resultReports;
    private final TimeSource timeSource;
    /** By report: a {@code post_deadline_millis} of this sender under which the server has refused every request. */
    private final Map<String, Long> refusedDeadlinesMillis = new HashMap<>();

    ReportSender(
            String serverName,
            VtnClient client,
            ObjectStore store,
            ResultReports resultReports,
            TimeSource timeSource) {
        this.serverName = serverName;
        this.client = client;
        this.store = store;
        this.resultReports = resultReports;
        this.timeSource = timeSource;
    }

    /** Sends at most one report per event, in the order of the versions. One event's failure does not hold up the others. */
    void sendReports() throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (OpenAdrObject event : store.listObjects(OpenAdrObject.Type.TYPE_EVENT)) {
            if (event.getOrigin().getServerName().equals(serverName)) {
                Optional<OpenAdrObject> unsent = resultReports.listReports(event).stream()
                        .filter(report ->
                                !event.getOrigin().getSentReportNamesList().contains(report.getId()))
                        .findFirst();
                try {
                    if (unsent.isPresent()) {
                        sendReport(event, unsent.get());
                    }
                } catch (IOException e) {
                    failures.add(e);
                }
            }
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    /** OpenADR has no idempotency key, so this first looks for a report whose response was lost or whose sender failed. */
    private void sendReport(OpenAdrObject event, OpenAdrObject report) throws IOException {
        boolean exists = client.findReportId(report).isPresent();
        OpenAdrObject announced = exists ? event : announcePost(event, report.getId());
        Optional<String> rejection = exists
                ? Optional.empty()
                : postReport(report, announced.getOrigin().getPostDeadlineMillis());
        refusedDeadlinesMillis.remove(report.getId());
        rejection.ifPresent(
                reason -> LOG.warn("server={} rejected reportName={}: {}", serverName, report.getId(), reason));
        OpenAdrObject.Builder successor = ObjectStore.createSuccessor(announced);
        successor.getOriginBuilder().addSentReportNames(report.getId()).clearPostDeadlineMillis();
        store.commitRequest(
                ObjectStore.createCaller(event.getClientId()),
                "send_report",
                ImmutableMap.of("report_name", report.getId(), "rejection", rejection.orElse("")),
                operation -> operation.getOpenadrChangeBuilder().setObject(successor));
    }

    /** Logs a deadline before a post, so that no later leader repeats a request that the server may still be storing. */
    private OpenAdrObject announcePost(OpenAdrObject event, String reportName) throws IOException {
        long nowMillis = timeSource.getEpochMillis();
        long deadlineMillis = event.getOrigin().getPostDeadlineMillis();
        boolean wasRefused = refusedDeadlinesMillis.getOrDefault(reportName, 0L) == deadlineMillis;
        if (!wasRefused && nowMillis < deadlineMillis + REPOST_DELAY.toMillis()) {
            throw new IOException(
                    "The server may still store reportName=%s, whose request got no answer".formatted(reportName));
        }
        if (nowMillis < deadlineMillis) {
            return event;
        }
        OpenAdrObject.Builder successor = ObjectStore.createSuccessor(event);
        successor.getOriginBuilder().setPostDeadlineMillis(nowMillis + POST_WINDOW.toMillis());
        store.commitRequest(
                ObjectStore.createCaller(event.getClientId()),
                "announce_report",
                ImmutableMap.of("report_name", reportName),
                operation -> operation.getOpenadrChangeBuilder().setObject(successor));
        return successor.build();
    }

    private Optional<String> postReport(OpenAdrObject report, long deadlineMillis) throws IOException {
        refusedDeadlinesMillis.remove(report.getId());
        if (timeSource.getEpochMillis() >= deadlineMillis) {
            throw new IOException("The deadline for posting reportName=%s has passed".formatted(report.getId()));
        }
        try {
            return client.postReport(report.getDocument());
        } catch (VtnClient.StatusException e) {
            // A proxy returns 502 or 504 although the server may have the request.
            if (e.statusCode != 502 && e.statusCode != 504) {
                refusedDeadlinesMillis.put(report.getId(), deadlineMillis);
            }
            throw e;
        }
    }
}
