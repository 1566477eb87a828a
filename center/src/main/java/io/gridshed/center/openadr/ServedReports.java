package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.http.ProblemType;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages.Report;
import io.gridshed.server.openadr.OpenAdrJson;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The center's own reports on the events that it serves, and the reports that clients post. Thread-safe. */
record ServedReports(ObjectStore store, ResultReports resultReports, TelemetryReports telemetryReports) {
    /** Returns the reports on the served events that satisfy {@code eventFilter}, deleted ones too, oldest first. */
    Stream<OpenAdrObject> streamReports(Predicate<OpenAdrObject> eventFilter) {
        Map<String, OpenAdrObject> events = store.streamEvents()
                .filter(event -> !event.hasOrigin() && eventFilter.test(event))
                .collect(Collectors.toMap(OpenAdrObject::getId, event -> event));
        return Stream.concat(
                        events.values().stream()
                                .flatMap(event -> Stream.concat(
                                        resultReports.listReports(event).stream(),
                                        telemetryReports.findReport(event).stream())),
                        store.listObjects(OpenAdrObject.Type.TYPE_REPORT).stream()
                                .filter(report -> events.containsKey(report.getParentId())))
                .sorted(Comparator.comparingLong(OpenAdrObject::getCreatedMillis)
                        .thenComparing(OpenAdrObject::getId));
    }

    OpenAdrObject getReport(String reportId) {
        return store.findServedObject(OpenAdrObject.Type.TYPE_REPORT, reportId)
                .or(() -> streamReports(event -> reportId.startsWith(event.getId()))
                        .filter(report -> report.getId().equals(reportId))
                        .findFirst())
                .orElseThrow(() -> ObjectStore.createNotFound(OpenAdrObject.Type.TYPE_REPORT, reportId));
    }

    OpenAdrObject createReport(Caller caller, JsonNode document) {
        OpenAdrObject base = store.createBase(OpenAdrObject.Type.TYPE_REPORT, caller);
        store.commitObject(caller, "create_report", reviseReport(base, document));
        return getReport(base.getId());
    }

    OpenAdrObject replaceReport(Caller caller, String reportId, JsonNode document) {
        return store.commitObject(caller, "replace_report", reviseReport(getOwnReport(caller, reportId), document));
    }

    OpenAdrObject deleteReport(Caller caller, String reportId) {
        return store.commitObject(
                caller,
                "delete_report",
                store.reviseObject(getOwnReport(caller, reportId)).setIsDeleted(true));
    }

    private OpenAdrObject getOwnReport(Caller caller, String reportId) {
        OpenAdrObject report = getReport(reportId);
        boolean isResult = report.getChangeCount() == 0;
        if (isResult || !report.getClientId().equals(caller.principal())) {
            throw ProblemType.FORBIDDEN.createException(
                    "reportID=%s was not posted by principal=%s".formatted(reportId, caller.principal()));
        }
        return report;
    }

    private OpenAdrObject.Builder reviseReport(OpenAdrObject base, JsonNode document) {
        Report report = OpenAdrJson.parseDocument(document, Report.class);
        checkInput(
                store.findServedObject(OpenAdrObject.Type.TYPE_EVENT, report.eventId())
                        .isPresent(),
                "eventID=" + report.eventId() + " does not exist");
        checkInput(
                !report.clientName().equals(resultReports.clientName()),
                "clientName='" + report.clientName() + "' is reserved for this server's verified results");
        return store.reviseObject(base)
                .setDocument(Documents.formatDocument(report))
                .setName(report.clientName())
                .setParentId(report.eventId());
    }
}
