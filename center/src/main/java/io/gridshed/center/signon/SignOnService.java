package io.gridshed.center.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.AuditService;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.ApprovalTable;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.Checks;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegionViews;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges the provider's grant for a short-lived token of the cluster. Each renewal asks the provider again. Any node
 * serves any step, but a renewal whose answer was lost must be repeated at the same node.
 */
public final class SignOnService {
    private static final Logger LOG = LoggerFactory.getLogger(SignOnService.class);

    /** The routes need no token, so this bounds the load that anybody can put on the provider. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 32;

    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT);
    private final RefreshTokenChains chains = new RefreshTokenChains();
    private final CenterReplica replica;
    private final OidcSettings settings;
    private final IdentityProvider provider;
    private final TokenAuthority authority;
    private final TimeSource timeSource;
    private final AuditService audit;

    private SignOnService(NodeContext context, CenterReplica replica, AuditService audit) {
        settings = OidcSettings.readSettings(context.config());
        provider = new IdentityProvider(settings, context.secrets().directory());
        authority = new TokenAuthority(context.secrets().readTokenSecrets());
        timeSource = context.timeSource();
        this.replica = replica;
        this.audit = audit;
    }

    public static List<Route> createRoutes(NodeContext context, CenterReplica replica, AuditService audit) {
        Optional<SignOnService> service = Optional.ofNullable(
                        context.config().settings().get(OidcSettings.SECTION))
                .map(_ -> new SignOnService(context, replica, audit));
        Supplier<SignOnService> getService = () -> service.orElseThrow(
                () -> ProblemType.NOT_FOUND.createException("Single sign-on needs settings.oidc in cluster.yaml"));
        return List.of(
                Route.defineRoute("GET", SignOn.PATH, null, "Check whether single sign-on is configured")
                        .respondWithJson(SignOn.class, _ -> new SignOn(service.isPresent())),
                Route.defineRoute("POST", SignOn.AUTHORIZATIONS_PATH, null, "Start a sign-in at the identity provider")
                        .acceptJson(SignOn.AuthorizationRequest.class)
                        .respondWithJson(
                                SignOn.Authorization.class,
                                request -> getService
                                        .get()
                                        .startSignIn(request.readJson(SignOn.AuthorizationRequest.class))),
                Route.defineRoute("POST", SignOn.TOKENS_PATH, null, "Exchange an authorization code for a token")
                        .acceptJson(SignOn.CodeRequest.class)
                        .respondWithJson(
                                SignOn.Grant.class,
                                request -> getService.get().finishSignIn(request.readJson(SignOn.CodeRequest.class))),
                Route.defineRoute("POST", SignOn.RENEWALS_PATH, null, "Exchange a refresh token for a token")
                        .acceptJson(SignOn.RenewalRequest.class)
                        .respondWithJson(
                                SignOn.Grant.class,
                                request -> getService.get().renewToken(request.readJson(SignOn.RenewalRequest.class))),
                Route.defineRoute(
                                "POST",
                                SignOn.REVOCATIONS_PATH,
                                Permission.READ_SESSION,
                                "End the sign-in of a refresh token")
                        .acceptJson(SignOn.RenewalRequest.class)
                        .respondWithJson(
                                SignOn.class,
                                request -> getService
                                        .get()
                                        .endSignIn(
                                                request.getPrincipal(),
                                                request.readJson(SignOn.RenewalRequest.class))));
    }

    private SignOn.Authorization startSignIn(SignOn.AuthorizationRequest request) {
        return callProvider(() -> provider.createAuthorization(URI.create(request.redirectUri())));
    }

    private SignOn.Grant finishSignIn(SignOn.CodeRequest request) {
        SignOn.Grant grant = callProvider(() -> issueGrant(
                new AuthorizationCodeGrant(
                        new AuthorizationCode(request.code()),
                        URI.create(request.redirectUri()),
                        new CodeVerifier(request.codeVerifier())),
                null,
                _ -> {}));
        audit.recordAction(grant.principal().name(), "sign_in", grant.principal());
        return grant;
    }

    private SignOn.Grant renewToken(SignOn.RenewalRequest request) {
        return callProvider(() -> chains.callWithChain(request.refreshToken(), chain -> {
            String token = chain.getNewestToken();
            // No barrier: a center without a quorum must still renew the tokens that cancel at the regions.
            if (replica.readState(state -> state.findDecision(getSignOutKey(token)))
                    .isPresent()) {
                throw ProblemType.UNAUTHENTICATED.createException("The user has signed out. Sign in again.");
            }
            return issueGrant(new RefreshTokenGrant(new RefreshToken(token)), token, chain::addToken);
        }));
    }

    /** The center records the sign-out itself, because a provider need not offer revocation. */
    private SignOn endSignIn(Principal principal, SignOn.RenewalRequest request) {
        Checks.checkInput(
                principal.tokenId().startsWith(ApprovalTable.SIGN_ON_TOKEN_PREFIX),
                "A local token has no sign-in to end");
        String token = chains.callWithChain(request.refreshToken(), RefreshTokenChains.Chain::getNewestToken);
        new RequestRunner(replica)
                .commitRepeatableRecord(
                        new Caller(principal.name(), getSignOutKey(token)), "sign_out", principal.name());
        try {
            provider.revokeToken(new RefreshToken(token));
        } catch (ProblemException e) {
            LOG.warn("The refresh token of principal={} was not revoked: {}", principal.name(), e.getMessage());
        }
        return new SignOn(true);
    }

    /** No client's key has a space. */
    private static String getSignOutKey(String refreshToken) {
        return "sign-out of " + Hashing.sha256().hashString(refreshToken, UTF_8);
    }

    private SignOn.Grant issueGrant(
            AuthorizationGrant grant, @Nullable String previousRefreshToken, Consumer<String> saveRefreshToken) {
        Instant expiresAt = Instant.ofEpochMilli(timeSource.getEpochMillis()).plus(settings.tokenLifetime());
        IdentityProvider.User user = provider.fetchUser(grant, saveRefreshToken);
        Principal principal = createPrincipal(user.claims(), expiresAt);
        RefreshToken refreshToken = user.refreshToken();
        return new SignOn.Grant(
                authority.issueToken(principal),
                settings.tokenLifetime().toSeconds(),
                refreshToken == null ? previousRefreshToken : refreshToken.getValue(),
                principal);
    }

    private Principal createPrincipal(ClaimsSet claims, Instant expiresAt) {
        String name = claims.getStringClaim(settings.nameClaim());
        if (Strings.isNullOrEmpty(name)
                || "false".equals(String.valueOf(claims.getClaim(settings.nameClaim() + "_verified")))) {
            throw ProblemType.FORBIDDEN.createException(
                    "The identity provider gave no verified claim=" + settings.nameClaim());
        }
        Object groupsClaim = requireNonNullElse(claims.getClaim(settings.groupsClaim()), List.of());
        List<?> groups = groupsClaim instanceof List<?> list ? list : List.of(groupsClaim);
        Role role = settings.roles().stream()
                .filter(mapping -> groups.contains(mapping.group()))
                .findFirst()
                .orElseThrow(() -> ProblemType.FORBIDDEN.createException(
                        "settings.oidc.roles has none of the groups=%s of %s".formatted(groups, name)))
                .role();
        return new Principal(
                RegionViews.deriveId(ApprovalTable.SIGN_ON_TOKEN_PREFIX, claims.getStringClaim("sub")),
                name,
                role,
                expiresAt);
    }

    private <T> T callProvider(Supplier<T> call) {
        if (!callPermits.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException("Too many sign-ins wait for the identity provider");
        }
        try {
            return call.get();
        } finally {
            callPermits.release();
        }
    }
}
