package io.gridshed.cli.operator;

import com.google.common.io.MoreFiles;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The grant that {@code gridshed login} saved in the data directory. */
public record SignOnFile(Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(SignOnFile.class);

    /** Per node. A cancel at a cut-off region must not wait long for the center. */
    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(3);

    /** For a node that has answered, once no command can run without the renewal. */
    private static final Duration EXPIRED_RENEWAL_TIMEOUT = Duration.ofSeconds(30);

    /** @param requestedAt by this machine's clock */
    private record Content(List<URI> centerUrls, SignOn.Grant grant, Instant requestedAt) {}

    public static SignOnFile locateFile(ClusterDirectory directory) {
        return new SignOnFile(directory.resolvePath("sign-on.json"));
    }

    /** Creates a client for the routes that need no token. */
    public static OperatorClient createAnonymousClient(List<URI> centerUrls, Path authorityFile) {
        return new OperatorClient(centerUrls, authorityFile, "none", Duration.ZERO);
    }

    public void saveGrant(List<URI> centerUrls, SignOn.Grant grant, Instant requestedAt) throws IOException {
        MoreFiles.createParentDirectories(file);
        SecretGenerator.writeSecret(file, Mappers.JSON.writeValueAsString(new Content(centerUrls, grant, requestedAt)));
    }

    /** Returns the token, renewed if half of its lifetime has passed. */
    synchronized String readToken(Path authorityFile) {
        // A provider may accept a refresh token only once.
        try (FileChannel lockFile = FileChannel.open(
                        file.resolveSibling("sign-on.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            Content content = Mappers.JSON.readValue(file.toFile(), Content.class);
            SignOn.Grant grant = content.grant();
            Instant now = SystemTimeSource.INSTANCE.getInstant();
            double usedFraction =
                    Duration.between(content.requestedAt(), now).abs().toMillis() / (1000.0 * grant.lifetimeS());
            if (usedFraction < 0.5 || grant.refreshToken() == null) {
                return grant.token();
            }
            ApiRequest request = ApiRequest.createRequest("POST", SignOn.RENEWALS_PATH)
                    .withJson(new SignOn.RenewalRequest(grant.refreshToken()))
                    .withAttemptTimeout(usedFraction < 0.9 ? RENEWAL_TIMEOUT : EXPIRED_RENEWAL_TIMEOUT);
            try {
                // Only the node that had a refresh token knows its successor, so a repetition must go there first.
                URI node = findAnsweringNode(content.centerUrls(), authorityFile);
                List<URI> centerUrls = Stream.concat(Stream.of(node), content.centerUrls().stream())
                        .distinct()
                        .toList();
                saveGrant(centerUrls, grant, content.requestedAt());
                try (OperatorClient client = createAnonymousClient(List.of(node), authorityFile)) {
                    grant = client.sendRequest(request, SignOn.Grant.class);
                }
                saveGrant(centerUrls, grant, now);
            } catch (ProblemException e) {
                if (usedFraction >= 1) {
                    throw ProblemType.UNAUTHENTICATED.createException(
                            "The sign-in cannot be renewed: %s Run 'gridshed login', or pass a local token with --token-file."
                                    .formatted(e.getMessage()));
                }
                LOG.warn("The sign-in cannot be renewed: {}", e.getMessage());
            }
            return grant.token();
        } catch (IOException e) {
            throw new InvalidInputException(file + ": cannot be read or renewed. Run 'gridshed login'.", e);
        }
    }

    /**
     * Ends the sign-in at the center, and deletes the file in any case.
     *
     * @throws ProblemException if the center has not confirmed that
     */
    public void endSignIn(Path authorityFile) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        try {
            String token = readToken(authorityFile);
            Content content = Mappers.JSON.readValue(file.toFile(), Content.class);
            try (var client = new OperatorClient(content.centerUrls(), authorityFile, token, Duration.ZERO)) {
                Optional.ofNullable(content.grant().refreshToken())
                        .ifPresent(refreshToken -> client.sendRequest(
                                ApiRequest.createRequest("POST", SignOn.REVOCATIONS_PATH)
                                        .withJson(new SignOn.RenewalRequest(refreshToken)),
                                SignOn.class));
            }
        } finally {
            Files.deleteIfExists(file);
        }
    }

    private static URI findAnsweringNode(List<URI> centerUrls, Path authorityFile) {
        for (URI node : centerUrls) {
            try (OperatorClient client = createAnonymousClient(List.of(node), authorityFile)) {
                client.sendRequest(
                        ApiRequest.createRequest("GET", SignOn.PATH).withAttemptTimeout(RENEWAL_TIMEOUT), SignOn.class);
                return node;
            } catch (ProblemException e) {
                LOG.debug("url={} does not answer: {}", node, e.getMessage());
            }
        }
        throw ProblemType.UNAVAILABLE.createException(
                "No node of the center answers at urls=%s.".formatted(centerUrls));
    }
}
