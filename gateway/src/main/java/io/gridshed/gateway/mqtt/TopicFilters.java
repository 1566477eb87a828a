package io.gridshed.gateway.mqtt;

import java.util.ArrayList;
import java.util.List;

/** The topic filters to which one connection has subscribed. */
final class TopicFilters {
    private static final int MAX_FILTER_COUNT = 8;
    private static final int MAX_FILTER_LENGTH = 256;

    private final List<String> filters = new ArrayList<>(1);

    /** Returns false if the filter is malformed or too long, or if the connection has too many. */
    boolean addFilter(String filter) {
        if (filter.length() > MAX_FILTER_LENGTH) {
            return false;
        }
        filters.remove(filter);
        return filters.size() < MAX_FILTER_COUNT && isWellFormed(filter) && filters.add(filter);
    }

    /** Returns whether the connection had subscribed to {@code filter}. */
    boolean removeFilter(String filter) {
        return filters.remove(filter);
    }

    boolean matchesTopic(String topic) {
        for (String filter : filters) {
            if (matchesFilter(filter, topic)) {
                return true;
            }
        }
        return false;
    }

    /** Runs for every publication, so it allocates nothing. */
    private static boolean matchesFilter(String filter, String topic) {
        int topicOffset = 0;
        for (int filterOffset = 0; filterOffset < filter.length(); filterOffset++) {
            char expected = filter.charAt(filterOffset);
            if (expected == '#') {
                return true;
            } else if (expected == '+') {
                int separatorOffset = topic.indexOf('/', topicOffset);
                topicOffset = separatorOffset < 0 ? topic.length() : separatorOffset;
            } else if (topicOffset == topic.length()) {
                // "a/#" also matches its parent level, "a".
                return filter.startsWith("/#", filterOffset);
            } else if (topic.charAt(topicOffset++) != expected) {
                return false;
            }
        }
        return topicOffset == topic.length();
    }

    /** A wildcard fills a whole level, and {@code #} only the last. */
    private static boolean isWellFormed(String filter) {
        List<String> levels = List.of(filter.split("/", -1));
        int multiLevelIndex = levels.indexOf("#");
        return (multiLevelIndex < 0 || multiLevelIndex == levels.size() - 1)
                && levels.stream()
                        .allMatch(level -> level.length() == 1 || !(level.contains("#") || level.contains("+")));
    }
}
