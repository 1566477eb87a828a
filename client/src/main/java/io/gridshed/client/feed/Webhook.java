package io.gridshed.client.feed;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A receiver of the change feed.
 *
 * @param secret signs the requests; only the answer to a change has it
 * @param pendingSince the time of the oldest undelivered change
 */
public record Webhook(
        String name,
        String url,
        @Nullable String secret,
        String cursor,
        @Nullable Instant pendingSince,
        @Nullable String lastError) {
    public static final String LIST_PATH = "/v1/webhooks";
    public static final String PATH = LIST_PATH + "/{name}";
}
