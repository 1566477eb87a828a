package io.gridshed.simulator.deterministic;

import io.gridshed.files.format.Mappers;
import java.util.Map;
import java.util.TreeMap;

/**
 * A request to a route of the operator API.
 *
 * @param path as the route declares it
 * @param parameters those of the path and of the query
 */
record ApiCall(String method, String path, Map<String, String> parameters, String body, String principal) {
    static ApiCall createCall(String method, String path) {
        return new ApiCall(method, path, Map.of(), "", "operator");
    }

    ApiCall withParameter(String name, Object value) {
        Map<String, String> extended = new TreeMap<>(parameters);
        extended.put(name, value.toString());
        return new ApiCall(method, path, extended, body, principal);
    }

    ApiCall withBody(String text) {
        return new ApiCall(method, path, parameters, text, principal);
    }

    ApiCall withPrincipal(String name) {
        return new ApiCall(method, path, parameters, body, name);
    }

    ApiCall withJson(Object value) {
        return withBody(Mappers.JSON.valueToTree(value).toString());
    }
}
