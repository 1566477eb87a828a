package io.gridshed.files.format;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The project's Jackson mappers. Keys and enum constants are snake_case, times are ISO-8601, null fields are omitted,
 * and an unknown or repeated key is an error.
 */
public final class Mappers {
    public static final ObjectMapper JSON = configureMapper(JsonMapper.builder());

    /**
     * For request bodies. Jackson reads an empty or blank string as null for a time, number or boolean, so an unset variable
     * in a script would select the field's default.
     */
    public static final ObjectMapper REQUEST_JSON = configureMapper(JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .withCoercionConfigDefaults(config -> config.setAcceptBlankAsEmpty(true)
                    .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)));

    public static final ObjectMapper YAML = configureMapper(YAMLMapper.builder()
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
            .enable(YAMLGenerator.Feature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS));

    private Mappers() {}

    /** Reads a YAML file that a user wrote. */
    public static <T> T readYamlFile(Path file, Class<T> type) {
        try {
            T value = YAML.readValue(Files.readAllBytes(file), type);
            if (value == null) {
                throw new InvalidInputException(file + ": the file is empty");
            }
            return value;
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String line = location == null || location.getLineNr() < 1 ? "" : ", line " + location.getLineNr();
            throw new InvalidInputException(file + line + ": " + describeError(e), e);
        } catch (NoSuchFileException e) {
            throw new InvalidInputException(file + ": no such file", e);
        } catch (IOException e) {
            throw new InvalidInputException(file + ": cannot be read (" + e + ")", e);
        }
    }

    /** Describes a parsing or binding error by its key path and cause, without Java class names where possible. */
    public static String describeError(JsonProcessingException error) {
        if (!(error instanceof JsonMappingException mappingError)) {
            // The parser appends a redacted source reference, which tells the user nothing.
            return error.getOriginalMessage().replaceFirst(" \\([^(]*at \\[Source:.*", "");
        }
        String keyPath = mappingError.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(joining())
                .replaceFirst("^\\.", "");
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown key '" + keyPath + "'; expected one of "
                    + unknown.getKnownPropertyIds().stream()
                            .map(Object::toString)
                            .sorted()
                            .collect(joining(", "));
        }
        Throwable cause = error.getCause();
        String message = error instanceof ValueInstantiationException && cause != null
                ? cause.getMessage()
                : error.getOriginalMessage();
        return (keyPath.isEmpty() ? "" : keyPath + ": ") + message;
    }

    private static <M extends ObjectMapper, B extends MapperBuilder<M, B>> M configureMapper(B builder) {
        return builder.propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enumNamingStrategy(name -> name.toLowerCase(Locale.ROOT))
                .addModule(new JavaTimeModule())
                .defaultPropertyInclusion(
                        JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
                .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
                .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();
    }
}
