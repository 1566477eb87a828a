package io.gridshed.protocol.mqtt;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** Writes a JSON object without a tree. Field names must need no escaping. Not thread-safe. */
final class JsonObjectWriter {
    /** Holds a command without growing. */
    private static final int INITIAL_CAPACITY = 320;

    private final StringBuilder text = new StringBuilder(INITIAL_CAPACITY).append('{');

    JsonObjectWriter putField(String name, long value) {
        appendName(name).append(value);
        return this;
    }

    JsonObjectWriter putField(String name, boolean value) {
        appendName(name).append(value);
        return this;
    }

    JsonObjectWriter putField(String name, String value) {
        JsonStringEncoder.getInstance().quoteAsString(value, appendName(name).append('"'));
        text.append('"');
        return this;
    }

    JsonObjectWriter putField(String name, JsonObjectWriter object) {
        appendName(name).append(object.formatObject());
        return this;
    }

    JsonObjectWriter putField(String name, List<JsonObjectWriter> objects) {
        appendName(name)
                .append(objects.stream()
                        .map(JsonObjectWriter::formatObject)
                        .collect(Collectors.joining(",", "[", "]")));
        return this;
    }

    JsonObjectWriter putNull(String name) {
        appendName(name).append("null");
        return this;
    }

    byte[] encodeObject() {
        return formatObject().getBytes(StandardCharsets.UTF_8);
    }

    private String formatObject() {
        return text + "}";
    }

    private StringBuilder appendName(String name) {
        return text.append(text.length() == 1 ? "\"" : ",\"").append(name).append("\":");
    }
}
