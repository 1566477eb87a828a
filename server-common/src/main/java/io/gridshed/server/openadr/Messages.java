package io.gridshed.server.openadr;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of OpenADR objects that a client writes. The constructors enforce the specification's schemas, so a stored
 * document is valid when it is served again.
 */
public final class Messages {
    private static final int MAX_TEXT_LENGTH = 128;
    private static final Pattern OBJECT_ID = Pattern.compile("[A-Za-z0-9_-]{1,128}");
    public static final String EVENT_DESCRIPTOR = "EVENT_PAYLOAD_DESCRIPTOR";
    public static final String REPORT_DESCRIPTOR = "REPORT_PAYLOAD_DESCRIPTOR";

    private Messages() {}

    public record Program(
            String programName,
            @Nullable IntervalPeriod intervalPeriod,
            @Nullable List<ProgramDescription> programDescriptions,
            @Nullable List<PayloadDescriptor> payloadDescriptors,
            @Nullable List<ValuesMap> attributes,
            @Nullable List<String> targets) {
        public Program {
            checkRequiredText("programName", programName);
            checkTargets(targets);
            payloadDescriptors = completeDescriptors(payloadDescriptors, EVENT_DESCRIPTOR, REPORT_DESCRIPTOR);
        }
    }

    public record ProgramDescription(@JsonProperty("URL") URI url) {
        public ProgramDescription {
            checkInput(url != null && url.isAbsolute(), "URL=" + url + " must be an absolute URI");
        }
    }

    public record Event(
            @JsonProperty("programID") String programId,
            @Nullable String eventName,
            @Nullable String duration,
            @Nullable Integer priority,
            @Nullable List<String> targets,
            @Nullable List<ReportDescriptor> reportDescriptors,
            @Nullable List<PayloadDescriptor> payloadDescriptors,
            @Nullable IntervalPeriod intervalPeriod,
            @Nullable List<Interval> intervals) {
        public Event {
            checkObjectId("programID", programId);
            Times.checkDuration("duration", duration);
            checkInput(priority == null || priority >= 0, "priority=" + priority + " must not be negative");
            checkTargets(targets);
            payloadDescriptors = completeDescriptors(payloadDescriptors, EVENT_DESCRIPTOR);
        }
    }

    public record Report(
            @JsonProperty("eventID") String eventId,
            String clientName,
            @Nullable String reportName,
            @Nullable List<PayloadDescriptor> payloadDescriptors,
            List<ReportResource> resources) {
        public Report {
            checkObjectId("eventID", eventId);
            checkRequiredText("clientName", clientName);
            checkInput(resources != null, "resources is required");
            payloadDescriptors = completeDescriptors(payloadDescriptors, REPORT_DESCRIPTOR);
        }
    }

    public record ReportResource(
            String resourceName, @Nullable IntervalPeriod intervalPeriod, List<Interval> intervals) {
        public ReportResource {
            checkRequiredText("resourceName", resourceName);
            checkInput(intervals != null, "intervals is required");
        }
    }

    public record Interval(Integer id, @Nullable IntervalPeriod intervalPeriod, List<ValuesMap> payloads) {
        public Interval {
            checkInput(id != null && payloads != null, "id and payloads are required");
        }
    }

    public record IntervalPeriod(
            @Nullable String start,
            @Nullable String duration,
            @Nullable String randomizeStart) {
        public static final IntervalPeriod EMPTY = new IntervalPeriod(null, null, null);

        public IntervalPeriod {
            start = start == null ? null : Times.normalizeTime("start", start);
            Times.checkDuration("duration", duration);
            // The User Guide writes the default as P0S, which the schema forbids.
            randomizeStart = "P0S".equals(randomizeStart) ? Times.ZERO_DURATION : randomizeStart;
            Times.checkDuration(
                    "randomizeStart", randomizeStart == null ? null : randomizeStart.replaceFirst("^-", ""));
        }
    }

    public record ValuesMap(String type, List<JsonNode> values) {
        public ValuesMap {
            checkRequiredText("type", type);
            checkInput(values != null, "values is required");
            for (JsonNode value : values) {
                boolean isPoint = value.path("x").isNumber() && value.path("y").isNumber();
                checkInput(
                        (value.isNumber() && Double.isFinite(value.doubleValue()))
                                || value.isTextual()
                                || value.isBoolean()
                                || isPoint,
                        "each of values must be a finite number, a string, a boolean or a point");
            }
        }
    }

    /** Describes the payloads of an event or of a report, as {@code objectType} says. */
    public record PayloadDescriptor(
            @Nullable String objectType,
            String payloadType,
            @Nullable String units,
            @Nullable String currency,
            @Nullable String readingType,
            @Nullable Double accuracy,
            @Nullable Integer confidence) {
        public PayloadDescriptor {
            checkRequiredText("payloadType", payloadType);
            checkText("units", units);
            checkText("readingType", readingType);
            checkInput(accuracy == null || Double.isFinite(accuracy), "accuracy must be finite");
            checkInput(
                    confidence == null || (confidence >= 0 && confidence <= 100),
                    "confidence=" + confidence + " must be from 0 to 100");
        }

        public PayloadDescriptor withObjectType(String type) {
            return new PayloadDescriptor(type, payloadType, units, currency, readingType, accuracy, confidence);
        }
    }

    public record ReportDescriptor(
            String payloadType,
            @Nullable String readingType,
            @Nullable String units,
            @Nullable List<String> targets,
            @Nullable Boolean aggregate,
            @Nullable Integer startInterval,
            @Nullable Integer numIntervals,
            @Nullable Boolean historical,
            @Nullable Integer frequency,
            @Nullable Integer repeat,
            @Nullable ReportIntervals reportIntervals) {
        public ReportDescriptor {
            checkRequiredText("payloadType", payloadType);
            checkText("readingType", readingType);
            checkText("units", units);
            checkTargets(targets);
        }
    }

    public enum ReportIntervals {
        INTERVALS,
        SUB_INTERVALS,
        OPEN_INTERVALS
    }

    public static void checkObjectId(String field, @Nullable String value) {
        checkRequiredText(field, value);
        checkInput(
                OBJECT_ID.matcher(requireNonNull(value)).matches(),
                field + "='" + value + "' must consist of letters, digits, _ and -");
    }

    public static void checkRequiredText(String field, @Nullable String value) {
        checkInput(value != null, field + " is required");
        checkText(field, value);
    }

    public static void checkTargets(@Nullable List<String> targets) {
        if (targets != null) {
            targets.forEach(target -> checkRequiredText("each of targets", target));
        }
    }

    private static void checkText(String field, @Nullable String value) {
        checkInput(
                value == null || (!value.isEmpty() && value.length() <= MAX_TEXT_LENGTH),
                field + " must have 1 to " + MAX_TEXT_LENGTH + " characters");
    }

    /** Defaults to the first of {@code objectTypes}. The schema requires a type, but the User Guide's examples omit it. */
    private static @Nullable List<PayloadDescriptor> completeDescriptors(
            @Nullable List<PayloadDescriptor> descriptors, String... objectTypes) {
        if (descriptors == null) {
            return null;
        }
        List<String> allowedTypes = List.of(objectTypes);
        return descriptors.stream()
                .map(descriptor -> {
                    String type = requireNonNullElse(descriptor.objectType(), allowedTypes.getFirst());
                    checkInput(
                            allowedTypes.contains(type),
                            "payloadDescriptors: objectType='" + type + "' must be one of " + allowedTypes);
                    return descriptor.withObjectType(type);
                })
                .toList();
    }
}
