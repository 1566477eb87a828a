package io.gridshed.server.openadr;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.time.Instant;

/** OpenADR's JSON, whose keys are camelCase and in which an unknown key is ignored. */
public final class OpenAdrJson {
    public static final String BASE_PATH = "/openadr3/3.1.0";

    /** The most objects in one page of a list. */
    public static final int PAGE_SIZE = 50;

    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private OpenAdrJson() {}

    public static <T> T parseDocument(JsonNode document, Class<T> type) {
        Checks.checkInput(document.isObject(), "The document must be a JSON object");
        try {
            return MAPPER.treeToValue(document, type);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(Mappers.describeError(e), e);
        }
    }

    /** Returns the fields that a server adds to each object. */
    public static ObjectNode createMetadata(String objectType, String id, long createdMillis, long modifiedMillis) {
        return MAPPER.createObjectNode()
                .put("id", id)
                .put("createdDateTime", Instant.ofEpochMilli(createdMillis).toString())
                .put(
                        "modificationDateTime",
                        Instant.ofEpochMilli(modifiedMillis).toString())
                .put("objectType", objectType);
    }
}
