package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** The JSON values that both versions share. */
public final class OcppJson {
    static final JsonMapper MAPPER = new JsonMapper();

    private OcppJson() {}

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    public static ObjectNode createStatus(String status) {
        return createObject().put("status", status);
    }

    /** Rounds down to a whole second, the unit of a schedule's duration. */
    public static String formatTime(long timeMillis) {
        return Instant.ofEpochSecond(Math.floorDiv(timeMillis, 1000)).toString();
    }

    /** Returns 0 unless {@code value} is an RFC 3339 time after 1970. A time without an offset is ambiguous. */
    public static long parseTime(JsonNode value) {
        try {
            return value.isTextual()
                    ? Math.max(
                            0, OffsetDateTime.parse(value.asText()).toInstant().toEpochMilli())
                    : 0;
        } catch (DateTimeParseException | ArithmeticException _) {
            return 0;
        }
    }
}
