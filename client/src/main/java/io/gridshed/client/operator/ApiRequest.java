package io.gridshed.client.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.collect.Comparators;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.net.UrlEscapers;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * A request for {@link OperatorClient}. It may be sent more than once, so it must be idempotent.
 *
 * @param target the encoded path and query
 * @param attemptTimeout how long one node has to send the response's headers before the next node is tried, and how
 *     long it may then send nothing
 * @param hedgeDelay after this time without an answer the next node gets the request too; null for never
 * @param preferredWait after this time a long computation answers with its progress; null for never
 */
public record ApiRequest(
        String method,
        String target,
        String mediaType,
        ByteSource body,
        @Nullable String idempotencyKey,
        Duration attemptTimeout,
        @Nullable Duration hedgeDelay,
        @Nullable Duration preferredWait) {
    public static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";
    public static final String PREFER_HEADER = "Prefer";

    private static final Duration CHANGE_HEDGE_DELAY = Duration.ofSeconds(1);
    private static final Duration DEFAULT_ATTEMPT_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofHours(1);

    /** Twice the longest wait of an import for a region. */
    private static final Duration UPLOAD_IDLE_TIMEOUT = Duration.ofMinutes(1);

    /** Creates a request without a body. Each {@code {name}} in {@code path} is replaced by the next parameter. */
    public static ApiRequest createRequest(String method, String path, Object... pathParameters) {
        String target = path;
        for (Object parameter : pathParameters) {
            String segment = UrlEscapers.urlFormParameterEscaper()
                    .escape(parameter.toString())
                    .replace("+", "%20");
            target = target.replaceFirst("\\{\\w*}", Matcher.quoteReplacement(segment));
        }
        return new ApiRequest(
                method, target, MediaTypes.JSON, ByteSource.empty(), null, DEFAULT_ATTEMPT_TIMEOUT, null, null);
    }

    /** Adds a query parameter, unless {@code value} is null. */
    public ApiRequest withQuery(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        String parameter = (target.contains("?") ? "&" : "?") + name + "=" + URLEncoder.encode(value.toString(), UTF_8);
        return new ApiRequest(
                method, target + parameter, mediaType, body, idempotencyKey, attemptTimeout, hedgeDelay, preferredWait);
    }

    public ApiRequest withJson(Object value) {
        try {
            ByteSource json = ByteSource.wrap(Mappers.JSON.writeValueAsBytes(value));
            return new ApiRequest(
                    method, target, MediaTypes.JSON, json, idempotencyKey, attemptTimeout, hedgeDelay, preferredWait);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Uploads {@code file}, with an attempt timeout that allows for a large one, to one node at a time. */
    public ApiRequest withFile(String fileMediaType, Path file) {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new InvalidInputException(file + ": the file does not exist or is not readable");
        }
        return new ApiRequest(
                method,
                target,
                fileMediaType,
                MoreFiles.asByteSource(file),
                idempotencyKey,
                UPLOAD_TIMEOUT,
                null,
                preferredWait);
    }

    public ApiRequest withPreferredWait(Duration wait) {
        return new ApiRequest(method, target, mediaType, body, idempotencyKey, attemptTimeout, hedgeDelay, wait);
    }

    boolean isUpload() {
        return mediaType.equals(MediaTypes.CSV);
    }

    /** Returns how long a node may send nothing after the response's headers. It reports the progress of an upload. */
    Duration getIdleTimeout() {
        return isUpload() ? Comparators.min(attemptTimeout, UPLOAD_IDLE_TIMEOUT) : attemptTimeout;
    }

    public ApiRequest withIdempotencyKey(String key) {
        Checks.checkIdempotencyKey(key);
        return new ApiRequest(method, target, mediaType, body, key, attemptTimeout, CHANGE_HEDGE_DELAY, preferredWait);
    }

    public ApiRequest withAttemptTimeout(Duration timeout) {
        return new ApiRequest(method, target, mediaType, body, idempotencyKey, timeout, hedgeDelay, preferredWait);
    }

    public ApiRequest withHedgeDelay(Duration delay) {
        return new ApiRequest(method, target, mediaType, body, idempotencyKey, attemptTimeout, delay, preferredWait);
    }
}
