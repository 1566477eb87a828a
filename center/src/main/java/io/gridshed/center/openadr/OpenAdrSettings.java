package io.gridshed.center.openadr;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.Checks;
import io.gridshed.server.openadr.Messages;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The section {@code settings.openadr} of {@code cluster.yaml}.
 *
 * @param clientName the {@code clientName} of the center's reports
 * @param targets the OpenADR targets that address this deployment as a whole
 * @param openEndedDuration how long an event of infinite duration runs unless it is cancelled
 * @param programs by {@code programName}, for served and polled programs alike
 * @param servers the outside servers to poll, by a name that must not change while one has a running event
 */
public record OpenAdrSettings(
        String clientName,
        List<String> targets,
        Duration openEndedDuration,
        Map<String, ProgramSettings> programs,
        Map<String, ServerSettings> servers) {
    static final OpenAdrSettings DEFAULT =
            new OpenAdrSettings("gridshed", List.of(), Duration.ofHours(8), Map.of(), Map.of());

    public OpenAdrSettings {
        Messages.checkRequiredText("client_name", clientName);
        targets = requireNonNullElse(targets, List.of());
        Messages.checkTargets(targets);
        checkArgument(
                openEndedDuration != null
                        && openEndedDuration.toSeconds() >= 1
                        && openEndedDuration.toSeconds() <= EventRequest.MAX_DURATION_S,
                "open_ended_duration=%s must be from 1 second to 7 days",
                openEndedDuration);
        programs = requireNonNullElse(programs, Map.of());
        servers = requireNonNullElse(servers, Map.of());
        servers.forEach((name, server) -> {
            Checks.checkName("servers", name);
            checkArgument(server != null, "servers.%s is empty", name);
        });
    }

    ProgramSettings getProgram(String programName) {
        return requireNonNullElse(programs.get(programName), ProgramSettings.DEFAULT);
    }

    /** The sign of the payload values that ask for less consumption. */
    public enum ShedSign {
        POSITIVE,
        NEGATIVE
    }

    /**
     * How the events of one program are read.
     *
     * @param scope the devices that the program's events may command
     * @param confirm accepts a target far above capacity, or a very long event
     * @param levelsMw the shed of each level. If it is not empty, the payload holds levels, and its default type is {@code SIMPLE}.
     */
    public record ProgramSettings(
            String payloadType, ShedSign shedSign, Scope scope, boolean confirm, Map<Integer, Double> levelsMw) {
        private static final String DEFAULT_PAYLOAD_TYPE = "DISPATCH_SETPOINT_RELATIVE";
        private static final double MAX_LEVEL_MW = 1e6;
        static final ProgramSettings DEFAULT =
                new ProgramSettings(DEFAULT_PAYLOAD_TYPE, ShedSign.POSITIVE, Scope.ALL, false, Map.of());

        public ProgramSettings {
            levelsMw = requireNonNullElse(levelsMw, Map.of());
            levelsMw.forEach((level, megawatts) -> checkArgument(
                    level > 0 && megawatts != null && megawatts >= 0 && megawatts <= MAX_LEVEL_MW,
                    "levels_mw must map levels above 0 to values from 0 to 1000000, but has %s: %s",
                    level,
                    megawatts));
            payloadType = requireNonNullElse(payloadType, levelsMw.isEmpty() ? DEFAULT_PAYLOAD_TYPE : "SIMPLE");
            shedSign = requireNonNullElse(shedSign, ShedSign.POSITIVE);
            scope = requireNonNullElse(scope, Scope.ALL);
        }

        boolean hasLevels() {
            return !levelsMw.isEmpty();
        }
    }

    /**
     * An outside server. File names are relative to the cluster's secrets directory.
     *
     * @param tokenUrl by default the one that the server names at {@code /auth/server}
     * @param oauthScope the {@code scope} of the token request; none if absent
     * @param caFile the certificates to trust; the JDK's if absent
     * @param programNames the programs whose events are dispatched
     */
    public record ServerSettings(
            URI url,
            @Nullable URI tokenUrl,
            String clientId,
            String clientSecretFile,
            @Nullable String oauthScope,
            @Nullable String caFile,
            List<String> programNames,
            Duration pollInterval) {
        public ServerSettings {
            checkHttpsUrl("url", url);
            if (tokenUrl != null) {
                checkHttpsUrl("token_url", tokenUrl);
            }
            checkArgument(
                    clientId != null && clientSecretFile != null, "client_id and client_secret_file are required");
            checkArgument(programNames != null && !programNames.isEmpty(), "program_names must list a program");
            pollInterval = requireNonNullElse(pollInterval, Duration.ofSeconds(5));
            checkArgument(pollInterval.toMillis() >= 100, "poll_interval=%s must be at least PT0.1S", pollInterval);
        }

        static void checkHttpsUrl(String field, @Nullable URI url) {
            checkArgument(
                    url != null && "https".equals(url.getScheme()) && url.getHost() != null,
                    "%s=%s must be an https URL",
                    field,
                    url);
        }
    }
}
