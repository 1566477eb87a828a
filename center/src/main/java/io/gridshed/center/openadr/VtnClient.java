package io.gridshed.center.openadr;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.gridshed.center.openadr.OpenAdrSettings.ServerSettings;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.http.MediaTypes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls one outside OpenADR server (VTN). Every failure is an {@link IOException}. Not thread-safe. */
final class VtnClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VtnClient.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_RESPONSE_BYTES = 32 << 20;
    private static final long MAX_LIST_LENGTH = 64 << 20;

    /** A client may lack access to these, so their status 403 is no sign of an expired token. */
    static final List<String> GRANT_PATHS = List.of("/vens", "/resources");

    private static final Set<Integer> REJECTION_STATUS_CODES = Set.of(400, 404, 409, 422);

    private final ServerSettings settings;
    private final Path secretFile;
    private final HttpClient http;
    private @Nullable String accessToken;

    /** The server answered with a status other than 2xx. */
    static final class StatusException extends IOException {
        private static final long serialVersionUID = 1;

        final int statusCode;

        private StatusException(HttpResponse<String> response) {
            super(describeResponse(response));
            statusCode = response.statusCode();
        }
    }

    VtnClient(ServerSettings settings, Path secretsDirectory) {
        this.settings = settings;
        secretFile = secretsDirectory.resolve(settings.clientSecretFile());
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        String caFile = settings.caFile();
        if (caFile != null) {
            builder.sslContext(KeyFiles.createClientContext(secretsDirectory.resolve(caFile)));
        }
        http = builder.build();
    }

    /** Returns every page of a list by identifier. An object can be missing if the list changes between two pages. */
    Map<String, JsonNode> listObjects(String path, Multimap<String, String> filters) throws IOException {
        Map<String, JsonNode> objects = new LinkedHashMap<>();
        scanObjects(path, filters, object -> objects.put(object.path("id").asText(), object));
        return objects;
    }

    /** A server's pages may be shorter than {@code limit}, so only a page without a new object ends the list. */
    void scanObjects(String path, Multimap<String, String> filters, Consumer<JsonNode> consumer) throws IOException {
        Set<String> ids = new HashSet<>();
        int skipCount = 0;
        long listLength = 0;
        while (listLength <= MAX_LIST_LENGTH) {
            HttpResponse<String> response = requestPage(path, filters, skipCount, Documents.PAGE_SIZE);
            JsonNode page = parsePage(path, response);
            int previousCount = ids.size();
            for (JsonNode object : page) {
                ids.add(object.path("id").asText());
                consumer.accept(object);
            }
            if (ids.size() == previousCount) {
                if (page.size() >= Documents.PAGE_SIZE) {
                    throw new IOException("GET %s repeated a full page at skip=%d".formatted(path, skipCount));
                }
                return;
            }
            skipCount += page.size();
            listLength += response.body().length();
        }
        throw new IOException("GET %s lists more than %d characters".formatted(path, MAX_LIST_LENGTH));
    }

    JsonNode fetchFirstPage(String path, Multimap<String, String> filters) throws IOException {
        return parsePage(path, requestPage(path, filters, 0, Documents.PAGE_SIZE));
    }

    /** Fails unless the server itself answers. A proxy without its backend may answer any request with 404. */
    void checkAvailability() throws IOException {
        parsePage("/programs", requestPage("/programs", LinkedHashMultimap.create(), 0, 1));
    }

    private HttpResponse<String> requestPage(String path, Multimap<String, String> filters, int skipCount, int limit)
            throws IOException {
        Multimap<String, String> query = LinkedHashMultimap.create(filters);
        query.put("skip", Integer.toString(skipCount));
        query.put("limit", Integer.toString(limit));
        return sendAuthorized(
                createRequest(path + "?" + Forms.formatForm(query)), /* mayBeForbidden= */ GRANT_PATHS.contains(path));
    }

    private static JsonNode parsePage(String path, HttpResponse<String> response) throws IOException {
        JsonNode page = parseResponse(response);
        if (!page.isArray()) {
            throw new IOException("GET " + path + " returned no JSON array");
        }
        return page;
    }

    /** Returns nothing only if the server answers 404. */
    Optional<JsonNode> fetchEvent(String eventId) throws IOException {
        HttpResponse<String> response =
                sendAuthorized(createRequest("/events/" + eventId), /* mayBeForbidden= */ false);
        return response.statusCode() == 404 ? Optional.empty() : Optional.of(parseResponse(response));
    }

    /** Returns the server's answer if it rejects the report in a way that a repetition would not change. */
    Optional<String> postReport(String document) throws IOException {
        HttpResponse<String> response = sendAuthorized(
                createRequest("/reports")
                        .header("Content-Type", MediaTypes.JSON)
                        .POST(HttpRequest.BodyPublishers.ofString(document)),
                /* mayBeForbidden= */ false);
        if (REJECTION_STATUS_CODES.contains(response.statusCode())) {
            return Optional.of(describeResponse(response));
        }
        parseResponse(response);
        return Optional.empty();
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(createUrl(path));
    }

    private URI createUrl(String path) {
        return URI.create(CharMatcher.is('/').trimTrailingFrom(settings.url().toString()) + path);
    }

    /** Obtains a token with the scopes that were granted since the last one. The last one stays if the server issues none. */
    void renewAccessToken() {
        try {
            accessToken = fetchAccessToken();
        } catch (IOException e) {
            LOG.info("Cannot renew the access token for url={}: {}", settings.url(), e.getMessage());
        }
    }

    /** Keeps an access token until the server refuses it. */
    private HttpResponse<String> sendAuthorized(HttpRequest.Builder request, boolean mayBeForbidden)
            throws IOException {
        if (accessToken != null) {
            HttpResponse<String> response = sendRequest(request.setHeader("Authorization", "Bearer " + accessToken));
            if (response.statusCode() != 401 && (response.statusCode() != 403 || mayBeForbidden)) {
                return response;
            }
        }
        accessToken = fetchAccessToken();
        return sendRequest(request.setHeader("Authorization", "Bearer " + accessToken));
    }

    /** Reads the secret each time, so that it can be replaced without a restart. */
    private String fetchAccessToken() throws IOException {
        URI tokenUrl = settings.tokenUrl();
        if (tokenUrl == null) {
            tokenUrl = createUrl("/")
                    .resolve(parseResponse(sendRequest(createRequest("/auth/server")))
                            .path("tokenURL")
                            .asText());
            ServerSettings.checkHttpsUrl("tokenURL", tokenUrl);
        }
        Multimap<String, String> form = LinkedHashMultimap.create();
        form.put("grant_type", "client_credentials");
        form.put("client_id", settings.clientId());
        form.put("client_secret", Files.readString(secretFile).strip());
        Optional.ofNullable(settings.oauthScope()).ifPresent(scope -> form.put("scope", scope));
        String token = parseResponse(sendRequest(HttpRequest.newBuilder(tokenUrl)
                        .header("Content-Type", Forms.MEDIA_TYPE)
                        .POST(HttpRequest.BodyPublishers.ofString(Forms.formatForm(form)))))
                .path("access_token")
                .asText();
        if (token.isEmpty() || !CharMatcher.inRange('!', '~').matchesAllOf(token)) {
            throw new IOException("POST " + tokenUrl + " returned no valid access_token");
        }
        return token;
    }

    /** The timeout of {@link HttpRequest} ends with the headers, so this one is on the whole exchange. */
    private HttpResponse<String> sendRequest(HttpRequest.Builder builder) throws IOException {
        HttpRequest request = builder.setHeader("Accept", MediaTypes.JSON).build();
        CompletableFuture<HttpResponse<String>> response = http.sendAsync(
                request, HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
        try {
            return response.get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(
                    "%s %s failed: %s".formatted(request.method(), request.uri(), requireNonNullElse(e.getCause(), e)),
                    e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The node is stopping");
        } finally {
            response.cancel(true);
        }
    }

    private static JsonNode parseResponse(HttpResponse<String> response) throws IOException {
        if (response.statusCode() / 100 != 2) {
            throw new StatusException(response);
        }
        return Documents.MAPPER.readTree(response.body());
    }

    private static String describeResponse(HttpResponse<String> response) {
        return "%s %s returned status=%d: %s"
                .formatted(
                        response.request().method(),
                        response.uri(),
                        response.statusCode(),
                        CharMatcher.whitespace().collapseFrom(Ascii.truncate(response.body(), 300, "..."), ' '));
    }
}
