package io.gridshed.server.http;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.PropertyBindingException;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Collectors;

/** Describes a rejected JSON request body in the API's terms instead of Java's. */
final class JsonErrors {
    private JsonErrors() {}

    static String describeError(JsonProcessingException error) {
        if (error instanceof JsonParseException) {
            return "The request body is not valid JSON: " + Mappers.describeError(error);
        }
        if (!(error instanceof MismatchedInputException mismatch)
                || error instanceof PropertyBindingException
                || mismatch.getTargetType() == null) {
            return Mappers.describeError(error);
        }
        String keyPath = mismatch.getPath().stream()
                .map(step -> step.getFieldName())
                .filter(Objects::nonNull)
                .collect(Collectors.joining("."));
        if (keyPath.isEmpty()) {
            return "The request body must be one JSON object";
        }
        String value = error instanceof InvalidFormatException format
                ? "='" + InvalidInputException.truncateValue(String.valueOf(format.getValue())) + "'"
                : "";
        return keyPath + value + " must be " + describeType(mismatch.getTargetType());
    }

    private static String describeType(Class<?> type) {
        if (type == Instant.class) {
            return "an ISO-8601 time with a UTC offset, such as 2026-07-01T17:00:00Z";
        }
        JsonNode schema = new JsonSchemas().getSchema(type);
        return schema.has("enum")
                ? "one of " + schema.get("enum")
                : "a JSON " + schema.path("type").asText("object");
    }
}
