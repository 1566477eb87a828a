package io.gridshed.server.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.InetAddresses;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.ObjectStore;
import io.gridshed.archive.S3Store;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/** Finds and opens a cluster's archive. Nothing here contacts it. */
public final class ArchiveLocations {
    private static final String EXPECTED_FORMS =
            "file:/ABSOLUTE/PATH or s3://BUCKET/PREFIX?endpoint=https://HOST&region=NAME";
    private static final String DEFAULT_S3_REGION = "us-east-1";

    /** The content of {@link ClusterSecrets#getArchiveCredentialsFile}. */
    record Credentials(String accessKeyId, String secretAccessKey) {
        Credentials {
            checkArgument(
                    !Strings.nullToEmpty(accessKeyId).isBlank()
                            && !Strings.nullToEmpty(secretAccessKey).isBlank(),
                    "access_key_id and secret_access_key are required");
        }
    }

    private ArchiveLocations() {}

    /** Returns the configured URL or, for nodes that run from the administration directory, that of {@code archive/} there. */
    public static String resolveUrl(ClusterConfig config, ClusterSecrets secrets) throws IOException {
        String url = ArchiveSettings.readSettings(config).url();
        if (url != null) {
            return url;
        }
        // A bundle has no authority key, and its directory is one node's alone.
        Checks.checkInput(
                Files.exists(secrets.getAuthorityKeyFile()),
                "cluster.yaml needs settings.archive.url, a location that every voter can reach: " + EXPECTED_FORMS);
        return secrets.directory()
                .toRealPath()
                .resolveSibling("archive")
                .toUri()
                .toString();
    }

    /** Returns whether nodes have other hosts than the loopback address, and no location that they could share. */
    public static boolean lacksSharedLocation(ClusterConfig config) {
        return ArchiveSettings.readSettings(config).url() == null
                && !config.nodes().stream()
                        .map(NodeConfig::host)
                        .allMatch(host -> host.equals("localhost")
                                || (InetAddresses.isInetAddress(host)
                                        && InetAddresses.forString(host).isLoopbackAddress()));
    }

    public static boolean needsCredentials(String url) {
        return url.startsWith("s3:");
    }

    public static ObjectStore openStore(ClusterConfig config, ClusterSecrets secrets) throws IOException {
        return openStore(resolveUrl(config, secrets), secrets.getArchiveCredentialsFile());
    }

    /** @throws InvalidInputException if {@code url} is malformed, or needs a {@code credentialsFile} that is */
    public static ObjectStore openStore(String url, Path credentialsFile) {
        S3Store.Location location;
        try {
            var uri = new URI(url);
            if (!needsCredentials(url)) {
                checkArgument("file".equals(uri.getScheme()), "unknown scheme");
                return new DirectoryStore(Path.of(uri));
            }
            location = parseS3Location(uri);
        } catch (URISyntaxException | IllegalArgumentException e) {
            throw new InvalidInputException(
                    "The archive's url=%s is invalid (%s); expected %s".formatted(url, e.getMessage(), EXPECTED_FORMS),
                    e);
        }
        Checks.checkInput(
                Files.exists(credentialsFile),
                credentialsFile + " must have the access_key_id and secret_access_key of the archive");
        Credentials credentials = Mappers.readYamlFile(credentialsFile, Credentials.class);
        return new S3Store(location, credentials.accessKeyId(), credentials.secretAccessKey());
    }

    private static S3Store.Location parseS3Location(URI uri) throws URISyntaxException {
        Map<String, String> query = Splitter.on('&')
                .omitEmptyStrings()
                .withKeyValueSeparator('=')
                .split(Strings.nullToEmpty(uri.getQuery()));
        checkArgument(uri.getAuthority() != null && uri.getUserInfo() == null, "the authority must be a bucket");
        checkArgument(
                Set.of("endpoint", "region").containsAll(query.keySet()), "unknown parameter in %s", query.keySet());
        var endpoint = new URI(query.getOrDefault("endpoint", ""));
        checkArgument(
                endpoint.getHost() != null && endpoint.toString().matches("https?://.*"),
                "endpoint must be an HTTP or HTTPS URL");
        String prefix = CharMatcher.is('/').trimFrom(uri.getPath());
        return new S3Store.Location(
                endpoint,
                query.getOrDefault("region", DEFAULT_S3_REGION),
                uri.getAuthority(),
                prefix.isEmpty() ? "" : prefix + "/");
    }
}
