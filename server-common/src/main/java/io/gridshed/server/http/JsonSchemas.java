package io.gridshed.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Primitives;
import io.gridshed.files.format.Mappers;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives JSON Schemas from the records that {@link Mappers#JSON} reads and writes. */
final class JsonSchemas {
    private final Map<String, JsonNode> definitions = new TreeMap<>();

    /** Returns the schemas of the records met so far, by the name that references use. */
    Map<String, JsonNode> getDefinitions() {
        return definitions;
    }

    ObjectNode getSchema(Type genericType) {
        JavaType type = Mappers.JSON.constructType(genericType);
        Class<?> rawType = Primitives.wrap(type.getRawClass());
        ObjectNode schema = Mappers.JSON.createObjectNode();
        if (rawType.isRecord()) {
            return schema.put("$ref", "#/components/schemas/" + defineRecord(type));
        } else if (rawType.isEnum()) {
            return schema.put("type", "string").set("enum", Mappers.JSON.valueToTree(rawType.getEnumConstants()));
        } else if (type.isMapLikeType()) {
            return schema.put("type", "object").set("additionalProperties", getSchema(type.getContentType()));
        } else if (type.isContainerType() && rawType != byte[].class) {
            return schema.put("type", "array").set("items", getSchema(type.getContentType()));
        } else if (rawType == Integer.class || rawType == Long.class) {
            return schema.put("type", "integer");
        } else if (Number.class.isAssignableFrom(rawType)) {
            return schema.put("type", "number");
        } else if (rawType == Boolean.class) {
            return schema.put("type", "boolean");
        } else if (rawType == Instant.class) {
            return schema.put("type", "string").put("format", "date-time");
        }
        return JsonNode.class.isAssignableFrom(rawType) ? schema : schema.put("type", "string");
    }

    private String defineRecord(JavaType type) {
        String name = getName(type);
        if (definitions.containsKey(name)) {
            return name;
        }
        ObjectNode schema = Mappers.JSON.createObjectNode().put("type", "object");
        definitions.put(name, schema);
        ObjectNode properties = schema.putObject("properties");
        for (RecordComponent component : type.getRawClass().getRecordComponents()) {
            String key = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
            JavaType componentType =
                    Mappers.JSON.getTypeFactory().resolveMemberType(component.getGenericType(), type.getBindings());
            properties.set(key, getSchema(componentType));
            if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                    && !component.getAccessor().isAnnotationPresent(JsonInclude.class)) {
                schema.withArrayProperty("required").add(key);
            }
        }
        return name;
    }

    /** Returns a name such as {@code EventSummaryPage} or {@code EventPreviewHour}. */
    private static String getName(JavaType type) {
        Class<?> rawType = type.getRawClass();
        String nestedName = rawType.getName().substring(rawType.getPackageName().length() + 1);
        return type.getBindings().getTypeParameters().stream()
                        .map(JsonSchemas::getName)
                        .collect(Collectors.joining())
                + nestedName.replace("$", "");
    }
}
