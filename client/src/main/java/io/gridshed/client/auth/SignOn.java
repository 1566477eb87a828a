package io.gridshed.client.auth;

import io.gridshed.files.format.Checks;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Whether the center offers single sign-on, and the messages of its steps. */
public record SignOn(boolean isEnabled) {
    public static final String PATH = "/v1/sign-on";
    public static final String AUTHORIZATIONS_PATH = PATH + "/authorizations";
    public static final String TOKENS_PATH = PATH + "/tokens";
    public static final String RENEWALS_PATH = PATH + "/renewals";
    public static final String REVOCATIONS_PATH = PATH + "/revocations";

    /** Names the address, registered at the provider, to which the browser returns. */
    public record AuthorizationRequest(String redirectUri) {
        public AuthorizationRequest {
            checkRedirectUri(redirectUri);
        }
    }

    /** The client opens {@code url} in a browser, and accepts only a redirect that has {@code state}. */
    public record Authorization(String url, String state, String codeVerifier) {}

    /** Has the redirect's code, and the values of its authorization. */
    public record CodeRequest(String code, String codeVerifier, String redirectUri) {
        public CodeRequest {
            Checks.checkInput(code != null && !code.isBlank(), "code is required");
            Checks.checkInput(
                    codeVerifier != null && codeVerifier.matches("[\\w.~-]{43,128}"),
                    "code_verifier must be that of the authorization");
            checkRedirectUri(redirectUri);
        }
    }

    /** Has the refresh token of the last grant. */
    public record RenewalRequest(String refreshToken) {
        public RenewalRequest {
            Checks.checkInput(refreshToken != null && !refreshToken.isBlank(), "refresh_token is required");
        }
    }

    /** A bearer token for every site. It can be renewed if the provider gave a {@code refreshToken}. */
    public record Grant(
            String token, long lifetimeS, @Nullable String refreshToken, Principal principal) {}

    private static void checkRedirectUri(@Nullable String redirectUri) {
        Checks.checkInput(
                redirectUri != null && URI.create(redirectUri).getHost() != null,
                "redirect_uri must be an absolute URL");
    }
}
