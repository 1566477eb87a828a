package io.gridshed.archive;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An {@link ObjectStore} in a bucket of an S3-compatible server that supports {@code If-None-Match} on {@code PutObject}. */
public final class S3Store implements ObjectStore {
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(45);
    private static final int MAX_CONFLICT_COUNT = 5;
    private static final Duration CONFLICT_DELAY = Duration.ofMillis(50);

    /** The header {@code Date} has whole seconds, and takes a while to arrive. */
    private static final Duration MIN_CLOCK_OFFSET = Duration.ofSeconds(2);

    private static final String PROBE_KEY = "conditional-write-probe";

    private final Location location;
    private final S3Client client;
    private volatile boolean hasConditionalWrites;

    private enum PutOutcome {
        CREATED,
        EXISTS,
        /** An earlier attempt of the same call may have created the object. */
        EXISTS_AFTER_RETRY
    }

    /** @param prefix empty, or ends with a slash */
    public record Location(URI endpoint, String region, String bucket, String prefix) {}

    /** The client uses only these arguments: it reads no profile, and asks no metadata service. */
    public S3Store(Location location, String accessKeyId, String secretAccessKey) {
        this.location = location;
        client = S3Client.builder()
                .endpointOverride(location.endpoint())
                .region(Region.of(location.region()))
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretAccessKey)))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                // Not every compatible server accepts the trailing checksums. Each object has its own authentication
                // tag.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(CONNECTION_TIMEOUT)
                        .socketTimeout(SOCKET_TIMEOUT)
                        .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
                .overrideConfiguration(configuration -> configuration
                        .apiCallTimeout(CALL_TIMEOUT)
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .build();
    }

    @Override
    public boolean createObject(String key, byte[] content) throws IOException {
        if (!hasConditionalWrites) {
            // A server that ignores the condition would let two writers overwrite each other's records.
            putIfAbsent(PROBE_KEY, new byte[1]);
            if (putIfAbsent(PROBE_KEY, new byte[1]) == PutOutcome.CREATED) {
                throw new IOException(
                        "endpoint=" + location.endpoint() + " ignores If-None-Match, which the archive requires");
            }
            hasConditionalWrites = true;
        }
        PutOutcome outcome = putIfAbsent(key, content);
        return outcome == PutOutcome.CREATED
                || (outcome == PutOutcome.EXISTS_AFTER_RETRY
                        && readObject(key)
                                .filter(stored -> Arrays.equals(stored, content))
                                .isPresent());
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        return callServer(key, () -> {
            try {
                return Optional.of(client.getObjectAsBytes(
                                request -> request.bucket(location.bucket()).key(location.prefix() + key))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public Instant readCreationTime(String key) throws IOException {
        // A listing needs no other operation than those that the archive requires. Any of its pages may be empty.
        Optional<Instant> listedTime = callServer(
                key,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(location.bucket())
                                .prefix(location.prefix() + key)
                                .maxKeys(1))
                        .stream()
                        .filter(page -> !page.contents().isEmpty())
                        .findFirst()
                        .map(page -> page.contents().getFirst().lastModified().minus(measureClockOffset(page))));
        if (listedTime.isEmpty() && readObject(key).isEmpty()) {
            throw new DamagedArchiveException("object=" + key + " is missing");
        }
        // An object that is not listed yet is new.
        return listedTime.orElseGet(Instant::now);
    }

    /** Returns how far the server's clock is ahead of this process's. */
    private static Duration measureClockOffset(SdkResponse response) {
        return response.sdkHttpResponse()
                .firstMatchingHeader("Date")
                .flatMap(S3Store::parseDate)
                .map(serverTime -> Duration.between(Instant.now(), serverTime))
                .filter(offset -> offset.abs().compareTo(MIN_CLOCK_OFFSET) >= 0)
                .orElse(Duration.ZERO);
    }

    private static Optional<Instant> parseDate(String text) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        String prefix = location.prefix() + directory + "/";
        return callServer(
                directory,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(location.bucket())
                                .prefix(prefix)
                                .delimiter("/")
                                .startAfter(afterName.isEmpty() ? null : prefix + afterName))
                        .contents()
                        .stream()
                        .map(S3Object::key)
                        .map(key -> key.substring(prefix.length()))
                        .sorted()
                        .toList());
    }

    @Override
    public boolean hasCurrentListings() {
        return false;
    }

    @Override
    public void deleteObject(String key) throws IOException {
        callServer(
                key,
                () -> client.deleteObject(
                        request -> request.bucket(location.bucket()).key(location.prefix() + key)));
    }

    @Override
    public void close() {
        client.close();
    }

    /** A server answers 409 while another conditional write of {@code key} is in progress, and expects a repetition. */
    private PutOutcome putIfAbsent(String key, byte[] content) throws IOException {
        return callServer(key, () -> {
            for (int conflictCount = 0; ; conflictCount++) {
                try {
                    client.putObject(
                            request -> request.bucket(location.bucket())
                                    .key(location.prefix() + key)
                                    .ifNoneMatch("*")
                                    .contentMD5(computeContentMd5(content)),
                            RequestBody.fromBytes(content));
                    return PutOutcome.CREATED;
                } catch (S3Exception e) {
                    if (e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                        return conflictCount == 0 && Objects.equals(e.numAttempts(), 1)
                                ? PutOutcome.EXISTS
                                : PutOutcome.EXISTS_AFTER_RETRY;
                    }
                    if (e.statusCode() != HttpURLConnection.HTTP_CONFLICT || conflictCount == MAX_CONFLICT_COUNT) {
                        throw e;
                    }
                    Uninterruptibles.sleepUninterruptibly(CONFLICT_DELAY.multipliedBy(1L << conflictCount));
                }
            }
        });
    }

    /** A bucket with a default Object Lock retention refuses a write without this header. */
    @SuppressWarnings("deprecation") // The protocol prescribes MD5.
    private static String computeContentMd5(byte[] content) {
        return Base64.getEncoder()
                .encodeToString(Hashing.md5().hashBytes(content).asBytes());
    }

    private <T> T callServer(String key, Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(
                    "endpoint=%s bucket=%s key=%s: %s"
                            .formatted(location.endpoint(), location.bucket(), location.prefix() + key, e.getMessage()),
                    e);
        }
    }
}
