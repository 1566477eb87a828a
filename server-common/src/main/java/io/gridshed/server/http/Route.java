package io.gridshed.server.http;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.StatusCodeProvider;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Type;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API, with all that the server and the OpenAPI description need to know about it.
 *
 * <p>Handlers run on virtual threads and may block. They report errors by throwing {@link ProblemException} or
 * {@link InvalidInputException}; a failure of a replicated log or of an RPC becomes status 503 or 504.
 *
 * {@snippet :
 * Route.define("GET", "/v1/events/{event_id}", Permission.READ_EVENTS, "Read an event")
 *         .respondWithJson(EventStatus.class, request -> events.getStatus(request.getPathParameter("event_id")));
 * }
 *
 * @param requiredPermission null for a route that needs no token
 * @param queryParameters descriptions by name; any other query parameter is an error
 */
public record Route(
        String method,
        String path,
        @Nullable Permission requiredPermission,
        String summary,
        Map<String, String> queryParameters,
        @Nullable Content requestContent,
        long maxBodyBytes,
        Content responseContent,
        Handler handler) {

    public static final long MAX_JSON_BODY_BYTES = 4 << 20;

    /** A media type, and the record that describes its JSON, if any. */
    public record Content(String mediaType, @Nullable Type schemaType) {}

    /** Writes the response to one request. */
    @FunctionalInterface
    public interface Handler {
        /** An exception before the first byte of {@code output} becomes a problem; a later one aborts the response. */
        void handleRequest(Request request, OutputStream output) throws IOException;
    }

    /** Computes the JSON response to one request. */
    @FunctionalInterface
    public interface JsonHandler<T> {
        T handleRequest(Request request) throws IOException;
    }

    public Route withQueryParameter(String name, String description) {
        Map<String, String> parameters = new LinkedHashMap<>(queryParameters);
        parameters.put(name, description);
        return new Route(
                method,
                path,
                requiredPermission,
                summary,
                parameters,
                requestContent,
                maxBodyBytes,
                responseContent,
                handler);
    }

    public Route withHandler(Handler newHandler) {
        return new Route(
                method,
                path,
                requiredPermission,
                summary,
                queryParameters,
                requestContent,
                maxBodyBytes,
                responseContent,
                newHandler);
    }

    public static Handler writeAsJson(JsonHandler<?> handler) {
        return (request, output) -> {
            Object response = handler.handleRequest(request);
            if (response instanceof StatusCodeProvider provider) {
                request.setResponseStatus(provider.getStatusCode());
            }
            output.write(HttpServer.formatJson(response));
        };
    }

    public static Builder defineRoute(
            String method, String path, @Nullable Permission requiredPermission, String summary) {
        return new Builder(method, path, requiredPermission, summary);
    }

    /** Collects the optional parts of a route. */
    public static final class Builder {
        private final String method;
        private final String path;
        private final @Nullable Permission requiredPermission;
        private final String summary;
        private final Map<String, String> queryParameters = new LinkedHashMap<>();
        private @Nullable Content requestContent;
        private long maxBodyBytes = MAX_JSON_BODY_BYTES;

        private Builder(String method, String path, @Nullable Permission requiredPermission, String summary) {
            this.method = method;
            this.path = path;
            this.requiredPermission = requiredPermission;
            this.summary = summary;
        }

        public Builder addQueryParameter(String name, String description) {
            queryParameters.put(name, description);
            return this;
        }

        /** Declares the type that the handler passes to {@link Request#readJson}. */
        public Builder acceptJson(Class<?> type) {
            requestContent = new Content(MediaTypes.JSON, type);
            return this;
        }

        /** Declares a body that the handler reads from {@link Request#openBody}. */
        public Builder acceptStream(String mediaType, long maxBodyBytes) {
            requestContent = new Content(mediaType, null);
            this.maxBodyBytes = maxBodyBytes;
            return this;
        }

        public <T> Route respondWithJson(Class<T> type, JsonHandler<T> handler) {
            return respondWith(new Content(MediaTypes.JSON, type), writeAsJson(handler));
        }

        /** Responds with a {@link Page} of {@code itemType}, and accepts {@code cursor} and {@code limit}. */
        public <T> Route respondWithPage(Class<T> itemType, JsonHandler<Page<T>> handler) {
            addQueryParameter("cursor", "The next_cursor of the previous page.");
            addQueryParameter("limit", "The most items in the page: 1 to 1000, by default 100.");
            return respondWith(new Content(MediaTypes.JSON, Page.getType(itemType)), writeAsJson(handler));
        }

        public Route respondWithStream(String mediaType, Handler handler) {
            return respondWith(new Content(mediaType, null), handler);
        }

        public Route respondWith(Content content, Handler handler) {
            return new Route(
                    method,
                    path,
                    requiredPermission,
                    summary,
                    queryParameters,
                    requestContent,
                    maxBodyBytes,
                    content,
                    handler);
        }
    }
}
