package io.gridshed.center.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import io.gridshed.center.openadr.OpenAdrSettings.ServerSettings;
import io.gridshed.client.http.HttpClients;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.openadr.Forms;
import io.gridshed.server.openadr.OpenAdrJson;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import okhttp3.Dns;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import okio.ByteString;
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
    private final OkHttpClient http;
    private @Nullable String accessToken;

    private record TextResponse(Request request, int statusCode, String body) {}

    /** The server answered with a status other than 2xx. */
    static final class StatusException extends IOException {
        private static final long serialVersionUID = 1;

        final int statusCode;

        private StatusException(TextResponse response) {
            super(describeResponse(response));
            statusCode = response.statusCode();
        }
    }

    VtnClient(ServerSettings settings, Path secretsDirectory) {
        this.settings = settings;
        secretFile = secretsDirectory.resolve(settings.clientSecretFile());
        String caFile = settings.caFile();
        http = HttpClients.createBuilder(caFile == null ? null : secretsDirectory.resolve(caFile), Dns.SYSTEM)
                .callTimeout(REQUEST_TIMEOUT)
                .build();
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
            TextResponse response = requestPage(path, filters, skipCount, OpenAdrJson.PAGE_SIZE);
            JsonNode page = parsePage(path, response);
            int previousCount = ids.size();
            for (JsonNode object : page) {
                ids.add(object.path("id").asText());
                consumer.accept(object);
            }
            if (ids.size() == previousCount) {
                if (page.size() >= OpenAdrJson.PAGE_SIZE) {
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
        return parsePage(path, requestPage(path, filters, 0, OpenAdrJson.PAGE_SIZE));
    }

    /** Fails unless the server itself answers. A proxy without its backend may answer any request with 404. */
    void checkAvailability() throws IOException {
        parsePage("/programs", requestPage("/programs", LinkedHashMultimap.create(), 0, 1));
    }

    private TextResponse requestPage(String path, Multimap<String, String> filters, int skipCount, int limit)
            throws IOException {
        Multimap<String, String> query = LinkedHashMultimap.create(filters);
        query.put("skip", Integer.toString(skipCount));
        query.put("limit", Integer.toString(limit));
        return sendAuthorized(
                createRequest(path + "?" + Forms.formatForm(query)), /* mayBeForbidden= */ GRANT_PATHS.contains(path));
    }

    private static JsonNode parsePage(String path, TextResponse response) throws IOException {
        JsonNode page = parseResponse(response);
        if (!page.isArray()) {
            throw new IOException("GET " + path + " returned no JSON array");
        }
        return page;
    }

    /** Returns nothing only if the server answers 404. */
    Optional<JsonNode> fetchEvent(String eventId) throws IOException {
        TextResponse response = sendAuthorized(createRequest("/events/" + eventId), /* mayBeForbidden= */ false);
        return response.statusCode() == 404 ? Optional.empty() : Optional.of(parseResponse(response));
    }

    /** Returns the server's identifier of the report whose {@code reportName} is the identifier of {@code report}. */
    Optional<String> findReportId(OpenAdrObject report) throws IOException {
        return listObjects(
                        "/reports",
                        ImmutableMultimap.of("eventID", report.getParentId(), "clientName", report.getName()))
                .entrySet()
                .stream()
                .filter(posted -> posted.getValue().path("reportName").asText().equals(report.getId()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    void replaceReport(String reportId, String document) throws IOException {
        parseResponse(sendAuthorized(
                createRequest("/reports/" + reportId).put(createReportBody(document)), /* mayBeForbidden= */ false));
    }

    /** Returns the server's answer if it rejects the report in a way that a repetition would not change. */
    Optional<String> postReport(String document) throws IOException {
        TextResponse response =
                sendAuthorized(createRequest("/reports").post(createReportBody(document)), /* mayBeForbidden= */ false);
        if (REJECTION_STATUS_CODES.contains(response.statusCode())) {
            return Optional.of(describeResponse(response));
        }
        parseResponse(response);
        return Optional.empty();
    }

    @Override
    public void close() {
        http.dispatcher().cancelAll();
        http.connectionPool().evictAll();
    }

    private Request.Builder createRequest(String path) {
        return new Request.Builder().url(createUrl(path).toString());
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
    private TextResponse sendAuthorized(Request.Builder request, boolean mayBeForbidden) throws IOException {
        if (accessToken != null) {
            TextResponse response = sendRequest(request.header("Authorization", "Bearer " + accessToken));
            if (response.statusCode() != 401 && (response.statusCode() != 403 || mayBeForbidden)) {
                return response;
            }
        }
        accessToken = fetchAccessToken();
        return sendRequest(request.header("Authorization", "Bearer " + accessToken));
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
        String token = parseResponse(sendRequest(new Request.Builder()
                        .url(tokenUrl.toString())
                        .post(RequestBody.create(
                                ByteString.encodeUtf8(Forms.formatForm(form)), MediaType.get(Forms.MEDIA_TYPE)))))
                .path("access_token")
                .asText();
        if (token.isEmpty() || !CharMatcher.inRange('!', '~').matchesAllOf(token)) {
            throw new IOException("POST " + tokenUrl + " returned no valid access_token");
        }
        return token;
    }

    private TextResponse sendRequest(Request.Builder builder) throws IOException {
        Request request = builder.header("Accept", MediaTypes.JSON).build();
        try (Response response = http.newCall(request).execute()) {
            if (response.body().source().request(MAX_RESPONSE_BYTES + 1)) {
                throw new IOException("The response has more than " + MAX_RESPONSE_BYTES + " bytes");
            }
            return new TextResponse(request, response.code(), response.body().string());
        } catch (IOException e) {
            throw new IOException("%s %s failed: %s".formatted(request.method(), request.url(), e), e);
        }
    }

    /** The client does not repeat this body after a lost connection, since the server may have stored the report. */
    private static RequestBody createReportBody(String document) {
        ByteString content = ByteString.encodeUtf8(document);
        return new RequestBody() {
            @Override
            public MediaType contentType() {
                return MediaType.get(MediaTypes.JSON);
            }

            @Override
            public long contentLength() {
                return content.size();
            }

            @Override
            public void writeTo(BufferedSink sink) throws IOException {
                sink.write(content);
            }

            @Override
            public boolean isOneShot() {
                return true;
            }
        };
    }

    private static JsonNode parseResponse(TextResponse response) throws IOException {
        if (response.statusCode() / 100 != 2) {
            throw new StatusException(response);
        }
        return OpenAdrJson.MAPPER.readTree(response.body());
    }

    private static String describeResponse(TextResponse response) {
        return "%s %s returned status=%d: %s"
                .formatted(
                        response.request().method(),
                        response.request().url(),
                        response.statusCode(),
                        CharMatcher.whitespace().collapseFrom(Ascii.truncate(response.body(), 300, "..."), ' '));
    }
}
