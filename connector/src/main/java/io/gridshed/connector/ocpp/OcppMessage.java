package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Strings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One OCPP-J message. The framing is the same in both versions. */
public sealed interface OcppMessage {
    int CALL_TYPE = 2;
    int RESULT_TYPE = 3;
    int ERROR_TYPE = 4;

    String messageId();

    String formatText();

    /** @param payload a missing node if it is not a valid JSON object */
    record Call(String messageId, String action, JsonNode payload) implements OcppMessage {
        @Override
        public String formatText() {
            return createArray(CALL_TYPE, messageId).add(action).add(payload).toString();
        }
    }

    /** @param payload a missing node if it is not a valid JSON object */
    record CallResult(String messageId, JsonNode payload) implements OcppMessage {
        @Override
        public String formatText() {
            return createArray(RESULT_TYPE, messageId).add(payload).toString();
        }
    }

    record CallError(String messageId, String errorCode, String description) implements OcppMessage {
        @Override
        public String formatText() {
            return createArray(ERROR_TYPE, messageId)
                    .add(errorCode)
                    .add(description)
                    .add(OcppJson.createObject())
                    .toString();
        }
    }

    /** Returns null if {@code text} has no valid header. Some firmware sends invalid JSON after a valid one. */
    static @Nullable OcppMessage parseText(String text) {
        try (JsonParser parser = OcppJson.MAPPER.createParser(text)) {
            int messageType = parser.nextToken() == JsonToken.START_ARRAY ? parser.nextIntValue(0) : 0;
            String messageId = parser.nextTextValue();
            if (messageId == null) {
                return null;
            }
            return switch (messageType) {
                case CALL_TYPE -> new Call(messageId, Strings.nullToEmpty(parser.nextTextValue()), readPayload(parser));
                case RESULT_TYPE -> new CallResult(messageId, readPayload(parser));
                case ERROR_TYPE ->
                    new CallError(
                            messageId,
                            Strings.nullToEmpty(parser.nextTextValue()),
                            Strings.nullToEmpty(parser.nextTextValue()));
                default -> null;
            };
        } catch (IOException _) {
            return null;
        }
    }

    private static JsonNode readPayload(JsonParser parser) {
        try {
            return parser.nextToken() == JsonToken.START_OBJECT ? parser.readValueAsTree() : MissingNode.getInstance();
        } catch (IOException _) {
            return MissingNode.getInstance();
        }
    }

    private static ArrayNode createArray(int messageType, String messageId) {
        return OcppJson.MAPPER.createArrayNode().add(messageType).add(messageId);
    }
}
