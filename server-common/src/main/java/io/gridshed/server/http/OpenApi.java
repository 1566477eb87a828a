package io.gridshed.server.http;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CaseFormat;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.StatusCodeProvider;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.files.format.Mappers;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Builds the OpenAPI 3.1 description of a set of routes, so that it cannot differ from what the server does. */
public final class OpenApi {
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

    private final JsonSchemas schemas = new JsonSchemas();

    private OpenApi() {}

    public static JsonNode describeRoutes(List<Route> routes) {
        var builder = new OpenApi();
        ObjectNode document = Mappers.JSON.createObjectNode().put("openapi", "3.1.0");
        document.putObject("info").put("title", "Gridshed operator API").put("version", "1");
        ObjectNode paths = document.putObject("paths");
        routes.stream()
                .sorted(Comparator.comparing(Route::path).thenComparing(Route::method))
                .forEach(route -> paths.withObjectProperty(route.path())
                        .set(route.method().toLowerCase(Locale.ROOT), builder.describeOperation(route)));
        ObjectNode components = document.putObject("components");
        components
                .putObject("responses")
                .set(
                        "Problem",
                        builder.describeContent(new Route.Content(Problem.MEDIA_TYPE, Problem.class))
                                .put("description", "An RFC 9457 problem."));
        components
                .putObject("securitySchemes")
                .putObject("bearer")
                .put("type", "http")
                .put("scheme", "bearer");
        components.putObject("schemas").setAll(builder.schemas.getDefinitions());
        return document;
    }

    private ObjectNode describeOperation(Route route) {
        ObjectNode operation = Mappers.JSON
                .createObjectNode()
                .put("operationId", getOperationId(route))
                .put("summary", route.summary());
        Permission permission = route.requiredPermission();
        if (permission != null) {
            operation.putArray("security").addObject().putArray("bearer").add(permission.toString());
        }
        PATH_PARAMETER
                .matcher(route.path())
                .results()
                .forEach(
                        match -> addParameter(operation, match.group(1), "path").put("required", true));
        route.queryParameters()
                .forEach((name, description) ->
                        addParameter(operation, name, "query").put("description", description));
        Route.Content requestContent = route.requestContent();
        if (requestContent != null) {
            operation.set("requestBody", describeContent(requestContent));
        }
        ObjectNode responses = operation.putObject("responses");
        responses.set("200", describeContent(route.responseContent()).put("description", "Success."));
        if (route.responseContent().schemaType() instanceof Class<?> type
                && StatusCodeProvider.class.isAssignableFrom(type)) {
            addParameter(operation, ApiRequest.IDEMPOTENCY_KEY_HEADER, "header");
            responses.set(
                    "202",
                    describeContent(route.responseContent())
                            .put("description", "Committed, but not yet in effect in the pending regions."));
        }
        // Some generators take a default response for a successful one.
        for (String statusRange : List.of("4XX", "5XX")) {
            responses.putObject(statusRange).put("$ref", "#/components/responses/Problem");
        }
        return operation;
    }

    /**
     * Names an operation after its method and path, so that the name is as stable as they are. A collection before a
     * path parameter is singular: {@code POST /v1/events/{event_id}/cancel} is {@code postEventCancel}.
     */
    private static String getOperationId(Route route) {
        String words =
                route.path().replaceAll("/v?[\\d.]+(?=/)|s?/\\{\\w+}", "").replaceAll("[/.]", "-");
        return CaseFormat.LOWER_HYPHEN.to(CaseFormat.LOWER_CAMEL, route.method().toLowerCase(Locale.ROOT) + words);
    }

    private ObjectNode describeContent(Route.Content content) {
        ObjectNode description = Mappers.JSON.createObjectNode();
        description
                .putObject("content")
                .putObject(content.mediaType())
                .set(
                        "schema",
                        content.mediaType().endsWith("form-urlencoded")
                                ? description.objectNode().put("type", "object")
                                : schemas.getSchema(requireNonNullElse(content.schemaType(), String.class)));
        return description;
    }

    private static ObjectNode addParameter(ObjectNode operation, String name, String location) {
        ObjectNode parameter = operation
                .withArrayProperty("parameters")
                .addObject()
                .put("name", name)
                .put("in", location);
        parameter.putObject("schema").put("type", "string");
        return parameter;
    }
}
