package io.gridshed.center.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.ErrorResponse;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.Response;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.TokenRevocationRequest;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.OIDCScopeValue;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The client of an OpenID Connect provider, which it first calls at the first sign-in. Thread-safe. */
final class IdentityProvider {
    private static final int TIMEOUT_MILLIS = 5000;

    /** The provider may have rotated the refresh token, so its answer is awaited longer than any client waits. */
    private static final int TOKEN_TIMEOUT_MILLIS = 60_000;

    /** Leaves time for the consent page. */
    private static final int MAX_AUTHENTICATION_AGE_SECONDS = 120;

    private final OidcSettings settings;
    private final ClientID clientId;
    private final @Nullable Secret clientSecret;
    private final @Nullable SSLSocketFactory socketFactory;
    private volatile @Nullable Discovery discovery;

    private record Discovery(OIDCProviderMetadata metadata, IDTokenValidator validator) {}

    /** What the provider presently says about a user. */
    record User(ClaimsSet claims, @Nullable RefreshToken refreshToken) {}

    IdentityProvider(OidcSettings settings, Path secretsDirectory) {
        this.settings = settings;
        clientId = new ClientID(settings.clientId());
        clientSecret = settings.clientSecretFile() == null
                ? null
                : new Secret(KeyFiles.readText(secretsDirectory.resolve(settings.clientSecretFile())));
        socketFactory = settings.caFile() == null
                ? null
                : KeyFiles.createClientContext(secretsDirectory.resolve(settings.caFile()))
                        .getSocketFactory();
    }

    SignOn.Authorization createAuthorization(URI redirectUri) {
        var state = new State();
        var verifier = new CodeVerifier();
        Scope scope = Scope.parse(settings.scope());
        URI url = new AuthenticationRequest.Builder(ResponseType.CODE, scope, clientId, redirectUri)
                .endpointURI(discoverProvider().metadata().getAuthorizationEndpointURI())
                // OpenID Connect Core, section 11: without this prompt, a provider ignores offline_access.
                .prompt(scope.contains(OIDCScopeValue.OFFLINE_ACCESS) ? new Prompt(Prompt.Type.CONSENT) : null)
                // The browser's session at the provider may be that of the previous user.
                .maxAge(0)
                .state(state)
                .codeChallenge(verifier, CodeChallengeMethod.S256)
                .build()
                .toURI();
        return new SignOn.Authorization(url.toString(), state.getValue(), verifier.getValue());
    }

    /** @param saveRefreshToken gets a new refresh token before any later step can fail */
    User fetchUser(AuthorizationGrant grant, Consumer<String> saveRefreshToken) {
        Discovery provider = discoverProvider();
        URI endpoint = provider.metadata().getTokenEndpointURI();
        TokenRequest.Builder request = clientSecret == null
                ? new TokenRequest.Builder(endpoint, clientId, grant)
                : new TokenRequest.Builder(endpoint, new ClientSecretBasic(clientId, clientSecret), grant);
        try {
            HTTPRequest httpRequest = configureRequest(request.build().toHTTPRequest());
            httpRequest.setReadTimeout(TOKEN_TIMEOUT_MILLIS);
            TokenResponse response = OIDCTokenResponseParser.parse(httpRequest.send());
            checkSuccess(response);
            OIDCTokens tokens = ((OIDCTokenResponse) response).getOIDCTokens();
            Optional.ofNullable(tokens.getRefreshToken())
                    .map(RefreshToken::getValue)
                    .ifPresent(saveRefreshToken);
            // A refresh need not return an ID token, and some providers list groups only at their UserInfo endpoint.
            ClaimsSet claims = tokens.getIDToken() == null
                    ? new ClaimsSet()
                    : provider.validator().validate(tokens.getIDToken(), null);
            if (grant instanceof AuthorizationCodeGrant) {
                checkAuthenticationTime(claims);
            }
            URI userInfoEndpoint = provider.metadata().getUserInfoEndpointURI();
            if (userInfoEndpoint != null
                    && (claims.getClaim(settings.nameClaim()) == null
                            || claims.getClaim(settings.groupsClaim()) == null)) {
                addUserInfo(claims, new UserInfoRequest(userInfoEndpoint, tokens.getAccessToken()));
            }
            return new User(claims, tokens.getRefreshToken());
        } catch (BadJOSEException e) {
            throw ProblemType.UNAUTHENTICATED.createException(
                    "The identity provider's answer is invalid: " + e.getMessage());
        } catch (IOException | GeneralException | JOSEException e) {
            throw describeOutage(e);
        }
    }

    /** Revokes the token as in RFC 7009, if the provider offers that. */
    void revokeToken(RefreshToken token) {
        URI endpoint = discoverProvider().metadata().getRevocationEndpointURI();
        if (endpoint == null) {
            return;
        }
        TokenRevocationRequest request = clientSecret == null
                ? new TokenRevocationRequest(endpoint, clientId, token)
                : new TokenRevocationRequest(endpoint, new ClientSecretBasic(clientId, clientSecret), token);
        try {
            configureRequest(request.toHTTPRequest()).send().ensureStatusCode(200);
        } catch (IOException | GeneralException e) {
            throw describeOutage(e);
        }
    }

    private void addUserInfo(ClaimsSet claims, UserInfoRequest request)
            throws IOException, GeneralException, BadJOSEException {
        UserInfoResponse response =
                UserInfoResponse.parse(configureRequest(request.toHTTPRequest()).send());
        checkSuccess(response);
        UserInfo userInfo = response.toSuccessResponse().getUserInfo();
        String subject = claims.getStringClaim("sub");
        if (userInfo == null
                || (subject != null && !subject.equals(userInfo.getSubject().getValue()))) {
            throw new BadJOSEException("UserInfo must be plain JSON, with the subject of the ID token");
        }
        claims.putAll(userInfo);
    }

    private Discovery discoverProvider() {
        Discovery result = discovery;
        if (result != null) {
            return result;
        }
        try {
            var metadata = OIDCProviderMetadata.resolve(new Issuer(settings.issuer()), this::configureRequest);
            var retriever = new DefaultResourceRetriever(
                    TIMEOUT_MILLIS, TIMEOUT_MILLIS, 1 << 20, /* disconnectAfterUse= */ true, socketFactory);
            var keys = new JWSVerificationKeySelector<>(
                    JWSAlgorithm.Family.SIGNATURE,
                    JWKSourceBuilder.create(metadata.getJWKSetURI().toURL(), retriever)
                            .build());
            result = new Discovery(metadata, new IDTokenValidator(metadata.getIssuer(), clientId, keys, null));
            discovery = result;
            return result;
        } catch (IOException | GeneralException e) {
            throw describeOutage(e);
        }
    }

    private HTTPRequest configureRequest(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setSSLSocketFactory(socketFactory);
        return request;
    }

    /** A provider may ignore {@code max_age}. Both times are from its own clock. */
    static void checkAuthenticationTime(ClaimsSet claims) throws BadJOSEException {
        Number authenticationSeconds = claims.getNumberClaim("auth_time");
        Number issueSeconds = claims.getNumberClaim("iat");
        if (authenticationSeconds == null || issueSeconds == null) {
            throw new BadJOSEException("the ID token lacks auth_time, which max_age=0 requires");
        }
        long ageSeconds = issueSeconds.longValue() - authenticationSeconds.longValue();
        if (ageSeconds > MAX_AUTHENTICATION_AGE_SECONDS) {
            throw new BadJOSEException(
                    "auth_time is %d s old, so the provider has not asked for credentials. Sign out there, and sign in again"
                            .formatted(ageSeconds));
        }
    }

    /** A failure without an OAuth error code is from a proxy, and says nothing about the user. */
    static void checkSuccess(Response response) throws IOException {
        if (response instanceof ErrorResponse failure) {
            ErrorObject error = failure.getErrorObject();
            if (error == null || error.getCode() == null || error.getHTTPStatusCode() >= 429) {
                throw new IOException("status=" + (error == null ? "unknown" : error.getHTTPStatusCode()));
            }
            throw ProblemType.UNAUTHENTICATED.createException(
                    "The identity provider refused the sign-in with error=%s. Sign in again."
                            .formatted(error.getCode()));
        }
    }

    private ProblemException describeOutage(Exception cause) {
        return ProblemType.UNAVAILABLE.createException(
                "The identity provider at %s does not answer (%s). A local token still works."
                        .formatted(settings.issuer(), cause.getMessage()));
    }
}
