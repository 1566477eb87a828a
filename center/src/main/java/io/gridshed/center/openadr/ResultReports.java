package io.gridshed.center.openadr;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.Messages.Interval;
import io.gridshed.server.openadr.Messages.IntervalPeriod;
import io.gridshed.server.openadr.Messages.PayloadDescriptor;
import io.gridshed.server.openadr.Messages.Report;
import io.gridshed.server.openadr.Messages.ReportResource;
import io.gridshed.server.openadr.Messages.ValuesMap;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * Derives one report from each result version. Versions never change, so these reports need no storage.
 *
 * @param getVersions returns the result versions of a dispatch event, oldest first
 */
record ResultReports(String clientName, Function<String, List<ResultVersion>> getVersions) {
    private static final int CONFIDENCE_PERCENT = 95;

    /** Returns the reports on {@code event}. The identifier of each is also its {@code reportName}. */
    List<OpenAdrObject> listReports(OpenAdrObject event) {
        String eventId = event.hasOrigin() ? event.getOrigin().getRemoteId() : event.getId();
        return event.getLink().getEventIdsList().stream()
                .flatMap(dispatchEventId -> getVersions.apply(dispatchEventId).stream())
                .map(version -> createReport(eventId, version))
                .toList();
    }

    private OpenAdrObject createReport(String eventId, ResultVersion version) {
        EventManifest manifest = version.event().manifest();
        ResultTotals totals = manifest.totals();
        Coverage coverage = totals.coverage();
        boolean isEstimated =
                manifest.stage() == ResultStage.PROVISIONAL || (coverage != null && coverage.estimatedShedWh() != 0);
        String name = manifest.eventId() + "-v" + manifest.version();
        var descriptor = new PayloadDescriptor(
                Messages.REPORT_DESCRIPTOR,
                "DELTA_USAGE",
                "KWH",
                /* currency= */ null,
                "SUMMED",
                totals.computeMarginWh() / 1000.0,
                CONFIDENCE_PERCENT);
        List<ValuesMap> payloads = Lists.newArrayList(
                createPayload(descriptor.payloadType(), -totals.computeWindowShedWh() / 1000.0),
                createPayload("DATA_QUALITY", isEstimated ? "ESTIMATED" : "OK"),
                createPayload("GRIDSHED_RESULT_VERSION", manifest.version()),
                createPayload("GRIDSHED_RESULT_STAGE", manifest.stage()),
                createPayload("GRIDSHED_RESULT_HASH", version.event().hash()),
                createPayload(
                        "GRIDSHED_MISSING_REGION_COUNT",
                        manifest.missingRegions().size()));
        if (coverage != null) {
            payloads.add(createPayload(
                    "GRIDSHED_COVERAGE_PERCENT",
                    coverage.computeMeasuredPercent().doubleValue()));
            payloads.add(createPayload("GRIDSHED_NO_MARGIN_KWH", coverage.noMarginShedWh() / 1000.0));
        }
        var resource =
                new ReportResource("AGGREGATED_REPORT", getWindow(version), List.of(new Interval(0, null, payloads)));
        long publishedMillis = manifest.publishedAt().toEpochMilli();
        return createObject(
                new Report(eventId, clientName, name, List.of(descriptor), List.of(resource)),
                publishedMillis,
                publishedMillis);
    }

    static OpenAdrObject createObject(Report report, long createdMillis, long modifiedMillis) {
        return OpenAdrObject.newBuilder()
                .setId(requireNonNull(report.reportName()))
                .setType(OpenAdrObject.Type.TYPE_REPORT)
                .setDocument(Documents.formatDocument(report))
                .setCreatedMillis(createdMillis)
                .setModifiedMillis(modifiedMillis)
                .setName(report.clientName())
                .setClientId(report.clientName())
                .setParentId(report.eventId())
                .build();
    }

    /**
     * A region that cancelled locally has a shorter window than the others, so this spans them all. An empty window is left
     * out, because it lies at the time of a cancel or a rebuild, which can be days from the event.
     */
    private static IntervalPeriod getWindow(ResultVersion version) {
        List<RegionalManifest> manifests =
                version.regions().stream().map(regional -> regional.manifest()).toList();
        Range<Instant> window = manifests.stream()
                .map(RegionalManifest::parameters)
                .map(parameters -> Range.closedOpen(parameters.windowStart(), parameters.windowEnd()))
                .filter(range -> !range.isEmpty())
                .reduce(Range::span)
                .orElseGet(() -> Range.singleton(Collections.min(Lists.transform(manifests, ResultReports::getStart))));
        return new IntervalPeriod(
                window.lowerEndpoint().toString(),
                Duration.between(window.lowerEndpoint(), window.upperEndpoint()).toString(),
                null);
    }

    private static Instant getStart(RegionalManifest manifest) {
        LostPeriod lostPeriod = manifest.lostPeriod();
        return lostPeriod == null ? manifest.parameters().windowStart() : lostPeriod.start();
    }

    static ValuesMap createPayload(String type, Object value) {
        return new ValuesMap(type, List.of(Mappers.JSON.<JsonNode>valueToTree(value)));
    }
}
