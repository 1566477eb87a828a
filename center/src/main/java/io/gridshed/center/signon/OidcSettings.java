package io.gridshed.center.signon;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.Checks;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The section {@code settings.oidc} of {@code cluster.yaml}. File names are relative to the secrets directory.
 *
 * @param caFile the provider's certificate authority; by default the system's
 * @param nameClaim names the user in the audit log
 * @param roles the first that matches one of the user's groups applies
 */
record OidcSettings(
        URI issuer,
        String clientId,
        @Nullable String clientSecretFile,
        @Nullable String caFile,
        String scope,
        String nameClaim,
        String groupsClaim,
        List<GroupRole> roles,
        Duration tokenLifetime) {
    static final String SECTION = "oidc";

    /** Leaves a minute for the difference between clocks, so that a disabled user loses access within 5 minutes. */
    private static final Duration MAX_TOKEN_LIFETIME = Duration.ofMinutes(4);

    private static final OidcSettings DEFAULT = new OidcSettings(
            URI.create(""),
            "",
            null,
            null,
            "openid profile email offline_access",
            "email",
            "groups",
            List.of(),
            MAX_TOKEN_LIFETIME);

    record GroupRole(String group, Role role) {
        GroupRole {
            checkArgument(group != null && role != null, "each of roles needs a group and a role");
        }
    }

    static OidcSettings readSettings(ClusterConfig config) {
        OidcSettings settings = config.getSettings(SECTION, OidcSettings.class, DEFAULT);
        checkSetting(
                "https".equals(settings.issuer.getScheme()) && settings.issuer.getHost() != null,
                "issuer must be an https URL");
        checkSetting(!settings.clientId.isEmpty() && !settings.roles.isEmpty(), "client_id and roles are required");
        checkSetting(List.of(settings.scope.split(" ", -1)).contains("openid"), "scope must include openid");
        checkSetting(
                settings.tokenLifetime.toSeconds() > 0 && settings.tokenLifetime.compareTo(MAX_TOKEN_LIFETIME) <= 0,
                "token_lifetime must be from PT1S to " + MAX_TOKEN_LIFETIME);
        return settings;
    }

    private static void checkSetting(boolean isValid, String requirement) {
        Checks.checkInput(isValid, "cluster.yaml, settings.oidc: " + requirement);
    }
}
