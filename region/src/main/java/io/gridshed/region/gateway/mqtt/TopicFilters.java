package io.gridshed.region.gateway.mqtt;

import java.util.ArrayList;
import java.util.List;

/** The topic filters to which one connection has subscribed. */
final class TopicFilters {
    private static final int MAX_FILTER_COUNT = 8;
    private static final int MAX_FILTER_LENGTH = 256;

    private final List<List<String>> filters = new ArrayList<>(1);

    /** Returns false if the filter is malformed or too long, or if the connection has too many. */
    boolean addFilter(String filter) {
        if (filter.length() > MAX_FILTER_LENGTH) {
            return false;
        }
        List<String> levels = splitLevels(filter);
        filters.remove(levels);
        return filters.size() < MAX_FILTER_COUNT && isWellFormed(levels) && filters.add(levels);
    }

    /** Returns whether the connection had subscribed to {@code filter}. */
    boolean removeFilter(String filter) {
        return filters.remove(splitLevels(filter));
    }

    boolean matchesTopic(String topic) {
        List<String> topicLevels = splitLevels(topic);
        for (List<String> filter : filters) {
            if (matchesLevels(filter, topicLevels)) {
                return true;
            }
        }
        return false;
    }

    private static boolean matchesLevels(List<String> filter, List<String> topic) {
        for (int index = 0; index < filter.size(); index++) {
            String level = filter.get(index);
            if (level.equals("#")) {
                return true;
            }
            if (index == topic.size() || !(level.equals("+") || level.equals(topic.get(index)))) {
                return false;
            }
        }
        return filter.size() == topic.size();
    }

    /** A wildcard fills a whole level, and {@code #} only the last. */
    private static boolean isWellFormed(List<String> levels) {
        int multiLevelIndex = levels.indexOf("#");
        return (multiLevelIndex < 0 || multiLevelIndex == levels.size() - 1)
                && levels.stream()
                        .allMatch(level -> level.length() == 1 || !(level.contains("#") || level.contains("+")));
    }

    private static List<String> splitLevels(String topic) {
        return List.of(topic.split("/", -1));
    }
}
