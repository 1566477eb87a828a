package io.gridshed.center.signon;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import io.gridshed.center.service.AuditService;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.http.ProblemType;
import io.gridshed.core.time.TimeSource;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegionViews;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the provider's grant for a short-lived token of the cluster. Each renewal asks the provider again. The client
 * holds all state, so any node serves any step.
 */
public final class SignOnService {
    /** The routes need no token, so this bounds the load that anybody can put on the provider. */
    private static final int MAX_CONCURRENT_CALL_COUNT = 32;

    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALL_COUNT);
    private final OidcSettings settings;
    private final IdentityProvider provider;
    private final TokenAuthority authority;
    private final TimeSource timeSource;
    private final AuditService audit;

    private SignOnService(NodeContext context, AuditService audit) {
        settings = OidcSettings.readSettings(context.config());
        provider = new IdentityProvider(settings, context.secrets().directory());
        authority = new TokenAuthority(context.secrets().readTokenSecrets());
        timeSource = context.timeSource();
        this.audit = audit;
    }

    public static List<Route> createRoutes(NodeContext context, AuditService audit) {
        Optional<SignOnService> service = Optional.ofNullable(
                        context.config().settings().get(OidcSettings.SECTION))
                .map(_ -> new SignOnService(context, audit));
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
                                request -> getService.get().renewToken(request.readJson(SignOn.RenewalRequest.class))));
    }

    private SignOn.Authorization startSignIn(SignOn.AuthorizationRequest request) {
        return callProvider(() -> provider.createAuthorization(URI.create(request.redirectUri())));
    }

    private SignOn.Grant finishSignIn(SignOn.CodeRequest request) {
        SignOn.Grant grant = issueGrant(
                new AuthorizationCodeGrant(
                        new AuthorizationCode(request.code()),
                        URI.create(request.redirectUri()),
                        new CodeVerifier(request.codeVerifier())),
                null);
        audit.recordAction(grant.principal().name(), "sign_in", grant.principal());
        return grant;
    }

    private SignOn.Grant renewToken(SignOn.RenewalRequest request) {
        return issueGrant(new RefreshTokenGrant(new RefreshToken(request.refreshToken())), request.refreshToken());
    }

    private SignOn.Grant issueGrant(AuthorizationGrant grant, @Nullable String previousRefreshToken) {
        Instant expiresAt = Instant.ofEpochMilli(timeSource.getEpochMillis()).plus(settings.tokenLifetime());
        IdentityProvider.User user = callProvider(() -> provider.fetchUser(grant));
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
        return new Principal(RegionViews.deriveId("oidc-", claims.getStringClaim("sub")), name, role, expiresAt);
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
