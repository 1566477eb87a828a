package io.gridshed.files.readings;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which occurrence of a repeated local time a row means: the one that continues the previous rows of its
 * device without a gap, in ascending or descending order. Not thread-safe.
 */
final class ClockChangeResolver {
    /** Only rows this close to a clock change are remembered. */
    private static final Duration TRACKED_DISTANCE = Duration.ofHours(4);

    private final ZoneRules rules;
    private final Map<String, Row> previousRowByDevice = new HashMap<>();

    /** @param direction the sign of the step from the device's row before this one, or 0 if there was none */
    private record Row(Instant start, Instant end, int direction) {
        boolean isContinuedBy(Instant nextStart, int intervalSeconds) {
            return (direction >= 0 && nextStart.equals(end))
                    || (direction <= 0 && nextStart.plusSeconds(intervalSeconds).equals(start));
        }
    }

    ClockChangeResolver(ZoneId zone) {
        rules = zone.getRules();
    }

    /** Returns whether {@link #resolveStart} needs a row whose first occurrence is {@code start}. Any thread may call it. */
    boolean isNearChange(Instant start) {
        return !rules.getOffset(start.minus(TRACKED_DISTANCE)).equals(rules.getOffset(start.plus(TRACKED_DISTANCE)));
    }

    /** Returns the start of a row, or nothing if it is ambiguous. Call it once for each row, in file order. */
    Optional<Instant> resolveStart(String deviceId, List<Instant> occurrences, int intervalSeconds) {
        Instant start = occurrences.getFirst();
        if (!isNearChange(start)) {
            return Optional.of(start);
        }
        Row previous = previousRowByDevice.get(deviceId);
        if (occurrences.size() > 1) {
            List<Instant> continuations = occurrences.stream()
                    .filter(occurrence -> previous != null && previous.isContinuedBy(occurrence, intervalSeconds))
                    .toList();
            if (continuations.size() != 1) {
                return Optional.empty();
            }
            start = continuations.getFirst();
        }
        int direction = previous == null ? 0 : start.compareTo(previous.start());
        previousRowByDevice.put(deviceId, new Row(start, start.plusSeconds(intervalSeconds), direction));
        return Optional.of(start);
    }
}
