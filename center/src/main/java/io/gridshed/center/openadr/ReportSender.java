package io.gridshed.center.openadr;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultimap;
import io.gridshed.core.center.proto.OpenAdrObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts each result version of one outside server's events to that server, as a new report. Not thread-safe. */
record ReportSender(String serverName, VtnClient client, ObjectStore store, ResultReports resultReports) {
    private static final Logger LOG = LoggerFactory.getLogger(ReportSender.class);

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
        boolean exists = client
                .listObjects(
                        "/reports",
                        ImmutableMultimap.of("eventID", report.getParentId(), "clientName", report.getName()))
                .values()
                .stream()
                .anyMatch(posted -> posted.path("reportName").asText().equals(report.getId()));
        Optional<String> rejection = exists ? Optional.empty() : client.postReport(report.getDocument());
        rejection.ifPresent(
                reason -> LOG.warn("server={} rejected reportName={}: {}", serverName, report.getId(), reason));
        OpenAdrObject.Builder successor = ObjectStore.createSuccessor(event);
        successor.getOriginBuilder().addSentReportNames(report.getId());
        store.commitRequest(
                ObjectStore.createCaller(event.getClientId()),
                "send_report",
                ImmutableMap.of("report_name", report.getId(), "rejection", rejection.orElse("")),
                operation -> operation.getOpenadrChangeBuilder().setObject(successor));
    }
}
