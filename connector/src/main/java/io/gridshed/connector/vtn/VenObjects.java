package io.gridshed.connector.vtn;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CaseFormat;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import io.gridshed.connector.vendor.Schedule;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Interval;
import io.gridshed.server.openadr.Messages.IntervalPeriod;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.Messages.ReportDescriptor;
import io.gridshed.server.openadr.Messages.ValuesMap;
import io.gridshed.server.openadr.OpenAdrJson;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the OpenADR objects of one VEN from its devices. Every process derives the same identifiers. Thread-safe. */
final class VenObjects {
    static final String PROGRAM_ID = "gridshed";
    static final String TELEMETRY_EVENT_ID = "telemetry";

    /**
     * An immediate event starts this long before its end, which is longer than any lease. The start "now" would make a
     * late reader restart the event's duration.
     */
    private static final Duration IMMEDIATE_DURATION = Duration.ofMinutes(16);

    private record Revision(Set<String> targets, long createdMillis, long modifiedMillis) {}

    private final String venName;
    private final VenResources resources;
    private Map<Schedule, Revision> revisions = Map.of();

    VenObjects(String venName, VenResources resources) {
        this.venName = venName;
        this.resources = resources;
    }

    Stream<ObjectNode> streamPrograms() {
        return Stream.of(addFields(
                createMetadata("PROGRAM", PROGRAM_ID), new Program(PROGRAM_ID, null, null, null, null, null)));
    }

    Stream<ObjectNode> streamVens() {
        return Stream.of(createMetadata("VEN", venName).put("clientID", venName).put("venName", venName));
    }

    Stream<ObjectNode> streamResources() {
        return resources.streamResources().map(resource -> {
            String deviceId = resource.attachment.getProfile().deviceId();
            ObjectNode object = createMetadata("RESOURCE", computeId(deviceId))
                    .put("clientID", venName)
                    .put("venID", venName)
                    .put("resourceName", deviceId);
            object.putArray("targets").add(resource.getTarget());
            return object;
        });
    }

    /** See {@link VenResources#readSchedules}. A curtailment without a target is deleted, which cancels it. */
    synchronized Stream<ObjectNode> streamEvents(boolean isPoll) throws InterruptedException {
        SetMultimap<Schedule, String> targets = resources.readSchedules(isPoll);
        long nowMillis = resources.getRegionMillis();
        Map<Schedule, Revision> previousRevisions = revisions;
        revisions = Maps.toMap(targets.keySet(), schedule -> {
            Revision previous = previousRevisions.getOrDefault(schedule, new Revision(Set.of(), nowMillis, 0));
            return previous.targets().equals(targets.get(schedule))
                    ? previous
                    : new Revision(
                            ImmutableSet.copyOf(targets.get(schedule)),
                            previous.createdMillis(),
                            Math.max(nowMillis, previous.modifiedMillis() + 1));
        });
        return Stream.concat(
                Stream.of(createTelemetryEvent()),
                revisions.entrySet().stream()
                        .map(entry -> createEvent(entry.getKey(), entry.getValue()))
                        .sorted(Comparator.comparing(event -> event.path("id").asText())));
    }

    ObjectNode createReport(Messages.Report report) {
        long nowMillis = resources.getRegionMillis();
        return addFields(
                        OpenAdrJson.createMetadata("REPORT", UUID.randomUUID().toString(), nowMillis, nowMillis),
                        report)
                .put("clientID", venName);
    }

    private static ObjectNode createEvent(Schedule schedule, Revision revision) {
        Instant end = Instant.ofEpochMilli(schedule.endMillis());
        Instant start = schedule.startMillis() == 0
                ? end.minus(IMMEDIATE_DURATION)
                : Instant.ofEpochMilli(schedule.startMillis());
        var period = new IntervalPeriod(
                start.toString(), Duration.between(start, end).toString(), null);
        List<Interval> intervals = List.of(new Interval(0, null, listPayloads(schedule)));
        String id = computeId(OpenAdrJson.MAPPER
                .valueToTree(List.of(schedule.eventId(), period, intervals))
                .toString());
        return addFields(
                OpenAdrJson.createMetadata("EVENT", id, revision.createdMillis(), revision.modifiedMillis()),
                new Event(
                        PROGRAM_ID,
                        schedule.eventId(),
                        null,
                        null,
                        List.copyOf(revision.targets()),
                        null,
                        null,
                        period,
                        intervals));
    }

    /** OpenADR has no payload for most actions, so each is a private type with the action's parameters as its values. */
    private static List<ValuesMap> listPayloads(Schedule schedule) {
        Action.Curtailment action = schedule.action();
        JsonNode parameters = OpenAdrJson.MAPPER.valueToTree(action);
        var payload = new ValuesMap(
                CaseFormat.UPPER_CAMEL.to(
                        CaseFormat.UPPER_UNDERSCORE, action.getClass().getSimpleName()),
                ImmutableList.copyOf(parameters));
        var simple = new ValuesMap("SIMPLE", List.of(IntNode.valueOf(1)));
        ComfortLimit limit = schedule.comfortLimit();
        return limit.equals(ComfortLimit.APPLIANCE_DEFAULT)
                ? List.of(simple, payload)
                : List.of(
                        simple,
                        payload,
                        new ValuesMap(
                                "COMFORT_LIMIT",
                                List.of(
                                        IntNode.valueOf(limit.minimumTenths()),
                                        IntNode.valueOf(limit.maximumTenths()))));
    }

    private static ObjectNode createTelemetryEvent() {
        List<ReportDescriptor> descriptors = List.of(
                createDescriptor(VenReports.OPERATING_STATE, null),
                createDescriptor(VenReports.USAGE, VenReports.UNITS.get(VenReports.USAGE)));
        return addFields(
                createMetadata("EVENT", TELEMETRY_EVENT_ID),
                new Event(PROGRAM_ID, TELEMETRY_EVENT_ID, null, null, null, descriptors, null, null, null));
    }

    private static ReportDescriptor createDescriptor(String payloadType, @Nullable String units) {
        return new ReportDescriptor(
                payloadType,
                null,
                units,
                null,
                /* aggregate= */ false,
                null,
                null,
                null,
                null,
                /* repeat= */ -1,
                Messages.ReportIntervals.OPEN_INTERVALS);
    }

    /** These objects follow from the configuration and the registry, and have no times of their own. */
    private static ObjectNode createMetadata(String objectType, String id) {
        return OpenAdrJson.createMetadata(objectType, id, 0, 0);
    }

    private static ObjectNode addFields(ObjectNode metadata, Record message) {
        ObjectNode fields = OpenAdrJson.MAPPER.valueToTree(message);
        return metadata.setAll(fields);
    }

    private static String computeId(String content) {
        return Hashing.sha256().hashString(content, UTF_8).toString().substring(0, 32);
    }
}
