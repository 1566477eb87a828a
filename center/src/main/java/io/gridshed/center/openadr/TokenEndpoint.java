package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.server.auth.Authenticator;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.openadr.Forms;
import io.gridshed.server.openadr.OpenAdrJson;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The OAuth2 client credentials grant (RFC 6749, section 4.4). A client's secret is an operator token and its
 * identifier is that token's principal. An access token keeps the secret's {@code token_id}, so one revocation ends both.
 */
final class TokenEndpoint {
    private static final String TOKEN_PATH = OpenAdrJson.BASE_PATH + "/auth/token";
    private static final Duration LIFETIME = Duration.ofHours(1);
    private static final int MAX_BODY_BYTES = 16 << 10;
    private static final List<String> READ_SCOPES = List.of("read_all", "read_targets", "read_ven_objects");
    private static final List<String> WRITE_SCOPES = List.of("write_programs", "write_events", "write_reports");

    private final NodeContext context;
    private final TokenAuthority authority;
    private final Authenticator authenticator;

    TokenEndpoint(NodeContext context, Predicate<String> isTokenRevoked) {
        this.context = context;
        authority = new TokenAuthority(context.secrets().readTokenSecrets());
        authenticator = new Authenticator(authority, context.timeSource(), isTokenRevoked);
    }

    List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "GET", OpenAdrJson.BASE_PATH + "/auth/server", null, "OpenADR: Find the token endpoint")
                        .respondWithJson(
                                JsonNode.class,
                                _ -> OpenAdrJson.MAPPER
                                        .createObjectNode()
                                        .put("tokenURL", context.node().getOperatorUri() + TOKEN_PATH)),
                Route.defineRoute("POST", TOKEN_PATH, null, "OpenADR: Exchange client credentials for an access token")
                        .acceptStream(Forms.MEDIA_TYPE, MAX_BODY_BYTES)
                        .respondWithJson(JsonNode.class, this::handleRequest));
    }

    private JsonNode handleRequest(Request request) throws IOException {
        Map<String, String> form;
        try {
            form = Forms.parseTokenRequest(
                    new String(request.openBody().readAllBytes(), UTF_8),
                    request.findHeader("Authorization").orElse(null));
        } catch (IllegalArgumentException _) {
            return createError(
                    request,
                    400,
                    "invalid_request",
                    "The form or the Authorization header is malformed, or repeats a parameter");
        }
        String grantType = form.get("grant_type");
        if (!"client_credentials".equals(grantType)) {
            return createError(
                    request,
                    400,
                    grantType == null ? "invalid_request" : "unsupported_grant_type",
                    "grant_type must be client_credentials");
        }
        Optional<Principal> client = authenticator
                .authenticateToken(form.getOrDefault("client_secret", ""))
                .filter(principal -> principal.name().equals(form.get("client_id")));
        if (client.isEmpty()) {
            request.setResponseHeader("WWW-Authenticate", "Basic realm=\"gridshed\"");
            return createError(
                    request, 401, "invalid_client", "client_secret must be a valid token, and client_id its principal");
        }
        return issueToken(
                request, client.get(), Splitter.on(' ').omitEmptyStrings().splitToList(form.getOrDefault("scope", "")));
    }

    /** Grants the OpenADR role that covers {@code requestedScopes}, whatever else the client's own role permits. */
    private JsonNode issueToken(Request request, Principal client, List<String> requestedScopes) {
        if (!client.role().hasPermission(Permission.READ_OPENADR)) {
            return createError(request, 400, "unauthorized_client", "client_secret must be a token with role=openadr");
        }
        boolean canWrite = client.role().hasPermission(Permission.WRITE_OPENADR);
        boolean requestsWrite = requestedScopes.stream().anyMatch(WRITE_SCOPES::contains);
        if (requestsWrite && !canWrite) {
            return createError(request, 400, "invalid_scope", "A write scope requires a token with role=openadr");
        }
        Role role = requestsWrite || (requestedScopes.isEmpty() && canWrite) ? Role.OPENADR : Role.OPENADR_READER;
        Instant now = Instant.ofEpochMilli(context.timeSource().getEpochMillis());
        Instant expiresAt = Comparators.min(now.plus(LIFETIME), requireNonNullElse(client.expiresAt(), Instant.MAX));
        List<String> supportedScopes =
                Stream.concat(READ_SCOPES.stream(), WRITE_SCOPES.stream()).toList();
        ObjectNode response = OpenAdrJson.MAPPER
                .createObjectNode()
                .put(
                        "access_token",
                        authority.issueToken(new Principal(client.tokenId(), client.name(), role, expiresAt)))
                .put("token_type", "Bearer")
                .put("expires_in", Duration.between(now, expiresAt).toSeconds());
        // RFC 6749 requires the member only when a requested scope was not granted.
        if (!supportedScopes.containsAll(requestedScopes)) {
            response.put("scope", String.join(" ", role == Role.OPENADR_READER ? READ_SCOPES : supportedScopes));
        }
        return response;
    }

    private static JsonNode createError(Request request, int statusCode, String error, String description) {
        request.setResponseStatus(statusCode);
        return OpenAdrJson.MAPPER.createObjectNode().put("error", error).put("error_description", description);
    }
}
