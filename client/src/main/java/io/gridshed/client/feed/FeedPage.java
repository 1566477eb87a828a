package io.gridshed.client.feed;

import java.util.List;

/**
 * The next changes, oldest first. Without items, the reader has reached the end.
 *
 * @param nextCursor continues after the last item, also at a later time
 */
public record FeedPage(List<FeedChange> items, String nextCursor) {
    public static final String PATH = "/v1/changes";
}
