package io.gridshed.server.http;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.auth.Authenticator;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.auth.TokenRevocations;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.javalin.http.Context;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a request's token twice: at its headers against this node's state, and at its end against the site's. */
final class TokenGuard {
    private static final String BEARER_PREFIX = "Bearer ";

    /** They diagnose a site without a quorum, and disclose no personal data. */
    private static final Set<String> QUORUM_FREE_PATHS = Set.of("/metrics", "/v1/node", LogRoutes.MEMBERS_PATH);

    /** Their log entries name the token, and the state machine checks it. So an emergency waits for no barrier. */
    private static final Set<Permission> PERMISSIONS_CHECKED_AT_COMMIT =
            Set.of(Permission.DISPATCH_EVENTS, Permission.ADD_EXEMPTIONS);

    private final Authenticator authenticator;
    private final TokenRevocations revocations;
    private final @Nullable ReplicatedLog log;

    TokenGuard(NodeContext context, TokenRevocations revocations, Map<String, ReplicatedLog> logs) {
        var authority = new TokenAuthority(context.secrets().readTokenSecrets());
        authenticator = new Authenticator(authority, context.timeSource(), revocations::isTokenRevoked);
        this.revocations = revocations;
        log = logs.getOrDefault(LogKind.CENTER.getLogName(), logs.get(LogKind.CONTROL.getLogName()));
    }

    /** Returns null for a route that needs no token. It does not block. */
    @Nullable
    Principal authorizeRequest(Route route, Context exchange) {
        Permission requiredPermission = route.requiredPermission();
        if (requiredPermission == null) {
            return null;
        }
        String header = exchange.header("Authorization");
        if (header == null || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw ProblemType.UNAUTHENTICATED.createException("Send the header 'Authorization: Bearer TOKEN'");
        }
        Principal principal = authenticator
                .authenticateToken(header.substring(BEARER_PREFIX.length()).strip())
                .orElseThrow(Authenticator::createRefusal);
        if (!principal.role().hasPermission(requiredPermission)) {
            throw ProblemType.FORBIDDEN.createException("%s %s requires one of roles=%s, but principal=%s has role=%s"
                    .formatted(
                            route.method(),
                            route.path(),
                            requiredPermission.listRoles(),
                            principal.name(),
                            principal.role()));
        }
        return principal;
    }

    /** Refuses the token of {@code principal} if it has expired, or was revoked by any entry committed so far. */
    void confirmToken(Route route, Context exchange, @Nullable Principal principal) {
        boolean isRead = route.method().equals("GET");
        if (principal == null || (isRead && QUORUM_FREE_PATHS.contains(route.path()))) {
            return;
        }
        if (log != null && !log.getStatus().isReady()) {
            throw ProblemType.UNAVAILABLE.createException(NodeRoutes.NOT_CAUGHT_UP_DETAIL);
        }
        if (log != null && (isRead || !PERMISSIONS_CHECKED_AT_COMMIT.contains(route.requiredPermission()))) {
            awaitBarrier(log, isRead ? null : exchange.header(ApiRequest.IDEMPOTENCY_KEY_HEADER));
        }
        if (authenticator.hasExpired(principal) || revocations.isTokenRevokedAfterBarrier(principal.tokenId())) {
            throw Authenticator.createRefusal();
        }
    }

    /** Another attempt with {@code idempotencyKey} may have committed, so this one's failure leaves the outcome open. */
    private static void awaitBarrier(ReplicatedLog log, @Nullable String idempotencyKey) {
        try {
            Futures.awaitResult(log.readBarrier());
        } catch (LogUnavailableException e) {
            if (idempotencyKey == null) {
                throw e;
            }
            throw new ProblemException(ProblemType.OUTCOME_UNKNOWN
                    .createProblem("This node has no quorum (%s). Repeat the request with the idempotency key '%s'."
                            .formatted(e.getMessage(), idempotencyKey))
                    .withOutcome("unknown", idempotencyKey, null));
        }
    }
}
