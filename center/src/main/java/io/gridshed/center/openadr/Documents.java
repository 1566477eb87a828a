package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.collect.Streams;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.openadr.Times;
import java.util.List;

/** Reads and writes OpenADR's JSON, whose keys are camelCase and in which an unknown key is ignored. */
final class Documents {
    static final int MAX_DOCUMENT_BYTES = 512 << 10;

    static final String NEW_EVENT_CANCEL_ERROR = "A new event cannot start at 0001-01-01 with a duration of zero,"
            + " which is a cancel; omit intervalPeriod.duration or make it positive";

    private static final List<String> UNUSED_FIELDS =
            List.of("randomizeStart", "reportDescriptors", "programDescriptions", "attributes");

    private Documents() {}

    /** Parses a polled document, without its fields that have no effect if one of them is invalid. */
    static <T> T parsePolledDocument(JsonNode document, Class<T> type) {
        try {
            return OpenAdrJson.parseDocument(document, type);
        } catch (InvalidInputException _) {
            JsonNode reduced = document.deepCopy();
            for (String field : UNUSED_FIELDS) {
                reduced.findParents(field).forEach(parent -> ((ObjectNode) parent).remove(field));
            }
            return OpenAdrJson.parseDocument(reduced, type);
        }
    }

    static ObjectNode toTree(Record message) {
        return OpenAdrJson.MAPPER.valueToTree(message);
    }

    static String formatDocument(Record message) {
        String document = toTree(message).toString();
        Checks.checkInput(
                UTF_8.newEncoder().canEncode(document), "A string of the document has an unpaired UTF-16 surrogate");
        Checks.checkInput(
                Utf8.encodedLength(document) <= MAX_DOCUMENT_BYTES,
                "The document must have at most " + MAX_DOCUMENT_BYTES + " bytes");
        return document;
    }

    static ObjectNode readStoredDocument(OpenAdrObject object) {
        try {
            return OpenAdrJson.MAPPER.readValue(object.getDocument(), ObjectNode.class);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("The stored document of id=" + object.getId() + " is malformed", e);
        }
    }

    /** Returns the document with the metadata that a server adds. A cancelled event has the period of a cancel. */
    static ObjectNode renderObject(OpenAdrObject object) {
        ObjectNode result = OpenAdrJson.createMetadata(
                getTypeName(object.getType()), object.getId(), object.getCreatedMillis(), object.getModifiedMillis());
        result.setAll(readStoredDocument(object));
        if (object.getType() == OpenAdrObject.Type.TYPE_REPORT) {
            result.put("clientID", object.getClientId());
        }
        if (object.getLink().getIsCancelled()
                || (object.getLink().getIsCancelledByOperator()
                        && !object.getLink().getHasEndedBeforeCancel())) {
            result.putObject("intervalPeriod")
                    .put("start", Times.BEGINNING_OF_TIME)
                    .put("duration", Times.ZERO_DURATION);
        }
        return result;
    }

    /** Returns {@code PROGRAM}, {@code EVENT} or {@code REPORT}. */
    static String getTypeName(OpenAdrObject.Type type) {
        return type.name().substring("TYPE_".length());
    }

    /** Reads the JSON tree, so that a defect elsewhere in {@code event} cannot hide a cancel. */
    static boolean isCancellation(JsonNode event) {
        JsonNode period = event.path("intervalPeriod");
        if (period.hasNonNull("start")) {
            return isCancelPeriod(period, event)
                    || (hasMinimalStart(event) && hasZeroDuration(event) && !hasPositiveDuration(event));
        }
        JsonNode intervals = event.path("intervals");
        return !intervals.isEmpty()
                && Streams.stream(intervals)
                        .allMatch(interval -> isCancelPeriod(interval.path("intervalPeriod"), event));
    }

    /**
     * Returns whether {@code event} cancels {@code stored}. Beside intervals that have a duration, an event's own
     * {@code PT0S} is the schema's default, unless one revision sets both it and the start to their minimal values.
     *
     * @throws InvalidInputException if {@code event} could be either a cancel or no change
     */
    static boolean isCancellation(JsonNode event, OpenAdrObject stored) {
        if (isCancellation(event)) {
            return true;
        }
        if (!hasMinimalStart(event) || !hasZeroDuration(event)) {
            return false;
        }
        ObjectNode previous = readStoredDocument(stored);
        if (hasZeroDuration(previous)) {
            return false;
        }
        if (!hasMinimalStart(previous)) {
            return true;
        }
        previous.set("duration", event.get("duration"));
        Checks.checkInput(
                !OpenAdrJson.parseDocument(previous, Messages.Event.class)
                        .equals(OpenAdrJson.parseDocument(event, Messages.Event.class)),
                "A revision that only sets duration=PT0S is ambiguous; to cancel, set intervalPeriod.duration=PT0S");
        return false;
    }

    /** Returns whether {@code event} has a {@code duration} other than zero at any depth. */
    static boolean hasPositiveDuration(JsonNode event) {
        return event.findValues("duration").stream()
                .anyMatch(duration -> duration.isTextual() && !Times.isZeroDuration(duration.asText()));
    }

    private static boolean hasMinimalStart(JsonNode event) {
        return Times.isBeginningOfTime(event.at("/intervalPeriod/start").asText());
    }

    private static boolean hasZeroDuration(JsonNode eventOrPeriod) {
        return Times.isZeroDuration(eventOrPeriod.path("duration").asText());
    }

    /** An absent duration is the default, {@code PT0S}, unless {@code event} has another one anywhere. */
    private static boolean isCancelPeriod(JsonNode period, JsonNode event) {
        return Times.isBeginningOfTime(period.path("start").asText())
                && (hasZeroDuration(period)
                        || event.findValues("duration").stream()
                                .allMatch(duration -> duration.isNull() || Times.isZeroDuration(duration.asText())));
    }
}
