package io.gridshed.protocol.mqtt;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.io.IOException;
import java.util.function.Predicate;

/** Typed access to a received JSON object. A missing or mistyped field throws {@link MalformedMessageException}. */
record JsonFields(JsonNode object) {
    private static final ObjectReader READER = new ObjectMapper(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(8)
                            .maxNumberLength(32)
                            .maxNameLength(64)
                            .build())
                    .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .readerFor(JsonNode.class);

    JsonFields {
        if (!object.isObject()) {
            throw new MalformedMessageException("expected a JSON object, but found type=" + object.getNodeType());
        }
    }

    static JsonFields parsePayload(byte[] payload) {
        if (payload.length > MqttBinding.MAX_PAYLOAD_LENGTH) {
            throw new MalformedMessageException(
                    "payload length=" + payload.length + " exceeds " + MqttBinding.MAX_PAYLOAD_LENGTH);
        }
        try {
            return new JsonFields(READER.readTree(payload));
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.toString();
            throw new MalformedMessageException("payload is not valid JSON: " + cause);
        }
    }

    boolean hasField(String name) {
        return object.hasNonNull(name);
    }

    long getLong(String name) {
        return getField(name, "a 64-bit integer", node -> node.canConvertToExactIntegral() && node.canConvertToLong())
                .longValue();
    }

    long getLong(String name, long defaultValue) {
        return hasField(name) ? getLong(name) : defaultValue;
    }

    /** Returns the {@code long} that is nearest to a number, which may have a fraction. */
    long getRoundedLong(String name) {
        JsonNode field = getField(name, "a number", JsonNode::isNumber);
        return field.isIntegralNumber() && field.canConvertToLong()
                ? field.longValue()
                : Math.round(field.doubleValue());
    }

    int getInt(String name) {
        return getField(name, "a 32-bit integer", node -> node.canConvertToExactIntegral() && node.canConvertToInt())
                .intValue();
    }

    int getInt(String name, int defaultValue) {
        return hasField(name) ? getInt(name) : defaultValue;
    }

    /** An absent flag is false. */
    boolean getFlag(String name) {
        return hasField(name)
                && getField(name, "true or false", JsonNode::isBoolean).booleanValue();
    }

    String getText(String name) {
        return getField(name, "a string", JsonNode::isTextual).textValue();
    }

    JsonFields getObject(String name) {
        return new JsonFields(getField(name, "an object", JsonNode::isObject));
    }

    JsonNode getArray(String name) {
        return getField(name, "an array", JsonNode::isArray);
    }

    private JsonNode getField(String name, String expected, Predicate<JsonNode> isValid) {
        JsonNode field = object.path(name);
        if (!isValid.test(field)) {
            throw new MalformedMessageException(
                    field.isMissingNode() ? "field " + name + " is missing" : "field " + name + " must be " + expected);
        }
        return field;
    }
}
