package io.gridshed.connector.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;

/** Reads the {@code settings} of a connector. */
public final class AdapterSettings {
    private AdapterSettings() {}

    public static <T> T parseSettings(String connectorName, JsonNode settings, Class<T> type) {
        try {
            return Mappers.YAML.treeToValue(settings, type);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(
                    "Invalid settings of connector=" + connectorName + ": " + Mappers.describeError(e), e);
        }
    }

    public static void checkNoSettings(String connectorName, JsonNode settings) {
        if (!settings.isEmpty()) {
            throw new InvalidInputException("Invalid settings of connector=" + connectorName + ": its kind has none");
        }
    }
}
