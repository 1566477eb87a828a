package io.gridshed.center.signon;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.TokenErrorResponse;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityProviderTest {
    @Test
    void acceptsOnlyARecentAuthentication() {
        var claims = new ClaimsSet();
        claims.setClaim("iat", 100_000);
        assertThatThrownBy(() -> IdentityProvider.checkAuthenticationTime(claims))
                .hasMessageContaining("lacks auth_time");

        claims.setClaim("auth_time", 99_000);
        assertThatThrownBy(() -> IdentityProvider.checkAuthenticationTime(claims))
                .hasMessageContaining("1000 s old");

        claims.setClaim("auth_time", 99_990);
        assertThatCode(() -> IdentityProvider.checkAuthenticationTime(claims)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 404, 408})
    void takesAFailureWithoutAnErrorCodeForAnOutage(int statusCode) throws ParseException {
        TokenErrorResponse response = TokenErrorResponse.parse(new HTTPResponse(statusCode));

        assertThatThrownBy(() -> IdentityProvider.checkSuccess(response)).isInstanceOf(IOException.class);
    }
}
