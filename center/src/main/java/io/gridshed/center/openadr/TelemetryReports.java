package io.gridshed.center.openadr;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.gridshed.center.events.TelemetrySampler;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.OpenAdrTable;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.client.operator.TelemetrySample.Figure;
import io.gridshed.client.operator.TelemetrySample.Figures;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Interval;
import io.gridshed.server.openadr.Messages.IntervalPeriod;
import io.gridshed.server.openadr.Messages.PayloadDescriptor;
import io.gridshed.server.openadr.Messages.Report;
import io.gridshed.server.openadr.Messages.ReportDescriptor;
import io.gridshed.server.openadr.Messages.ReportResource;
import io.gridshed.server.openadr.Messages.ValuesMap;
import io.gridshed.server.openadr.OpenAdrJson;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Derives a report with the newest telemetry sample for each event that asks for one. These reports need no storage. */
record TelemetryReports(String clientName, TelemetrySampler sampler, EventDispatcher dispatcher) {
    private static final String LOAD_TYPE = "DEMAND";
    private static final String SHED_TYPE = "GRIDSHED_SHED";
    private static final String AVAILABLE_TYPE = "LOAD_SHED_DELTA_AVAILABLE";
    private static final List<String> PAYLOAD_TYPES = List.of(LOAD_TYPE, SHED_TYPE, AVAILABLE_TYPE);

    /** The report's identifier is also its {@code reportName}. */
    Optional<OpenAdrObject> findReport(OpenAdrObject event) {
        List<ReportDescriptor> descriptors = isReporting(event) ? readDescriptors(event) : List.of();
        if (descriptors.isEmpty()) {
            return Optional.empty();
        }
        List<String> types = descriptors.stream()
                .map(ReportDescriptor::payloadType)
                .distinct()
                .toList();
        TelemetrySample sample = sampler.takeSample();
        List<ReportResource> resources =
                descriptors.stream().allMatch(descriptor -> Objects.equals(descriptor.aggregate(), true))
                        ? List.of(createResource("AGGREGATED_REPORT", sample.time(), sample.total(), types))
                        : sample.regions().stream()
                                .map(region -> createResource(
                                        "region:" + region.region(), sample.time(), region.figures(), types))
                                .toList();
        List<PayloadDescriptor> payloadDescriptors = types.stream()
                .map(type -> new PayloadDescriptor(
                        Messages.REPORT_DESCRIPTOR,
                        type,
                        "KW",
                        /* currency= */ null,
                        type.equals(LOAD_TYPE) ? "SUMMED" : "ESTIMATED",
                        /* accuracy= */ null,
                        /* confidence= */ null))
                .toList();
        String eventId = event.hasOrigin() ? event.getOrigin().getRemoteId() : event.getId();
        String name = event.getId() + "-telemetry";
        return Optional.of(ResultReports.createObject(
                new Report(eventId, clientName, name, payloadDescriptors, resources),
                event.getCreatedMillis(),
                sample.time().toEpochMilli()));
    }

    private boolean isReporting(OpenAdrObject event) {
        long nowMillis = sampler.clock().getEpochMillis();
        return !event.getIsDeleted()
                && (OpenAdrTable.mayRequestTelemetry(event, nowMillis)
                        || dispatcher
                                .findEvent(event)
                                .filter(dispatched -> nowMillis
                                        < EventTable.getHardEndMillis(dispatched)
                                                + OpenAdrTable.TELEMETRY_AFTER_END_MILLIS)
                                .isPresent());
    }

    /** Returns whether the document of {@code event} asks for telemetry at {@code nowMillis}, whatever it has dispatched. */
    static boolean isInRequestedPeriod(OpenAdrObject event, long nowMillis) {
        return OpenAdrTable.mayRequestTelemetry(event, nowMillis)
                && !readDescriptors(event).isEmpty();
    }

    static List<ReportDescriptor> readDescriptors(OpenAdrObject event) {
        return event.getDocument().contains("reportDescriptors")
                ? listDescriptors(OpenAdrJson.parseDocument(Documents.readStoredDocument(event), Event.class))
                : List.of();
    }

    static List<ReportDescriptor> listDescriptors(Event event) {
        List<ReportDescriptor> descriptors = event.reportDescriptors();
        return descriptors == null
                ? List.of()
                : descriptors.stream()
                        .filter(descriptor -> PAYLOAD_TYPES.contains(descriptor.payloadType()))
                        .toList();
    }

    /** A figure of bad quality has no payload. */
    static ReportResource createResource(String name, Instant time, Figures figures, List<String> types) {
        Map<String, Figure> figuresByType =
                Map.of(LOAD_TYPE, figures.load(), SHED_TYPE, figures.shed(), AVAILABLE_TYPE, figures.available());
        List<ValuesMap> payloads = new ArrayList<>();
        TelemetrySample.Quality quality = TelemetrySample.Quality.GOOD;
        for (String type : types) {
            Figure figure = requireNonNull(figuresByType.get(type));
            quality = Comparators.max(quality, figure.quality());
            if (figure.mw() != null) {
                payloads.add(ResultReports.createPayload(type, Math.round(figure.mw() * 1e6) / 1000.0));
                payloads.add(ResultReports.createPayload("GRIDSHED_AGE_MS_" + type, requireNonNull(figure.ageMs())));
            }
        }
        payloads.add(ResultReports.createPayload(
                "DATA_QUALITY",
                switch (quality) {
                    case GOOD -> "OK";
                    case UNCERTAIN -> "ESTIMATED";
                    case BAD -> "BAD";
                }));
        return new ReportResource(
                name,
                new IntervalPeriod(time.toString(), TelemetrySample.INTERVAL.toString(), null),
                List.of(new Interval(0, null, payloads)));
    }
}
