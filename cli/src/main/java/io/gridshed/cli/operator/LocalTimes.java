package io.gridshed.cli.operator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.console.Session;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses and formats times in the time zone of the regions that a command concerns. The terminal's own zone and clock
 * are never used.
 */
public final class LocalTimes {
    private static final Pattern TIME_OF_DAY = Pattern.compile("(?i)\\d{1,2}:\\d\\d(:\\d\\d)?( ?[ap]m)?");
    private static final Pattern TIME_WITH_OFFSET = Pattern.compile("(?i).*:\\d\\d.*(Z|UTC|[+-][\\d:]+)");
    private static final Pattern UTC_TIME = Pattern.compile("(?<==)\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:[\\d.]+Z");

    private final Supplier<Session> session;
    private final Collection<String> regions;

    /** @param fetchSession called only once a time zone or the date is needed */
    public LocalTimes(Supplier<Session> fetchSession) {
        this(Suppliers.memoize(fetchSession::get), List.of());
    }

    private LocalTimes(Supplier<Session> session, Collection<String> regions) {
        this.session = session;
        this.regions = regions;
    }

    /** Without {@code selectedRegions}, a command concerns all regions at the center, and else the site's own. */
    public LocalTimes selectRegions(@Nullable Collection<String> selectedRegions) {
        return selectedRegions == null ? this : new LocalTimes(session, selectedRegions);
    }

    /** Selects the regions that an event with shares in {@code shareRegions} can concern once it has the scope {@code amended}. */
    public LocalTimes selectAmendedRegions(Collection<String> shareRegions, Scope present, @Nullable Scope amended) {
        Scope scope = requireNonNullElse(amended, present);
        List<String> named = scope.regions();
        boolean keepsRegions = Objects.equals(named, present.regions())
                && Objects.equals(scope.feeders(), present.feeders())
                && Objects.equals(scope.substations(), present.substations());
        return keepsRegions
                ? selectRegions(shareRegions.stream()
                        .filter(region -> named == null || named.contains(region))
                        .toList())
                : selectRegions(named);
    }

    /** Returns whether {@code text} is present and has no UTC offset. */
    public static boolean isLocal(@Nullable String text) {
        return text != null && !TIME_WITH_OFFSET.matcher(text).matches();
    }

    /** Parses the value of {@code option}: a date and time with or without a UTC offset, or a time of today. */
    public @Nullable Instant parseTime(String option, @Nullable String text) {
        return parseTime(option, text, null);
    }

    /** Also accepts a date, which means its local midnight. */
    public @Nullable Instant parseDateOrTime(String option, @Nullable String text) {
        return parseTime(option, text != null && text.matches("\\d{4}-\\d{2}-\\d{2}") ? text + " 00:00" : text);
    }

    /** @param reference gives its local date to a time without one; null for the node's present time */
    public @Nullable Instant parseTime(String option, @Nullable String text, @Nullable Instant reference) {
        if (text == null) {
            return null;
        }
        ZoneId zone = isLocal(text) ? getInputZone(option, text) : null;
        String datePrefix = zone != null && TIME_OF_DAY.matcher(text).matches()
                ? (reference == null ? session.get().time() : reference)
                                .atZone(zone)
                                .toLocalDate() + " "
                : "";
        try {
            return Timestamps.parseTimestamp(datePrefix + text, zone);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("%s='%s' %s".formatted(option, text, e.getMessage()), e);
        }
    }

    /** Parses an event's new end. A time without a date is on the day of {@code end}, the day before if that is nearer and after {@code start}, or the day after if it is not after {@code start} and that is nearer.
     * It is refused if the event has that time on two days. */
    public @Nullable Instant parseAmendedEnd(String option, @Nullable String text, Instant start, Instant end) {
        Instant sameDay = parseTime(option, text, end);
        if (sameDay == null || !TIME_OF_DAY.matcher(requireNonNull(text)).matches()) {
            return sameDay;
        }
        Instant nearest = sameDay;
        if (sameDay.isAfter(end.plus(Duration.ofHours(12)))) {
            Instant dayBefore = parseOnOtherDay(option, text, end, -1);
            nearest = dayBefore.isAfter(start) ? dayBefore : sameDay;
        } else if (!sameDay.isAfter(start) && sameDay.isBefore(end.minus(Duration.ofHours(12)))) {
            nearest = parseOnOtherDay(option, text, end, 1);
        }
        checkSingleDay(!addDays(nearest, -1).isAfter(start), option, text);
        return nearest;
    }

    /**
     * Parses the first of an event's new steps. A time without a date is today, or on the day of a future {@code start}. It is a day
     * earlier if only that is in the event, and a day later if it precedes {@code start} and that is nearer to the event.
     */
    public Instant parseAmendedStep(String option, String text, Instant start, Instant end) {
        if (!TIME_OF_DAY.matcher(text).matches()) {
            return requireNonNull(parseTime(option, text));
        }
        Instant reference = Comparators.max(start, session.get().time());
        Instant sameDay = requireNonNull(parseTime(option, text, reference));
        if (sameDay.isAfter(end) && !addDays(sameDay, -1).isBefore(start)) {
            return parseOnOtherDay(option, text, reference, -1);
        }
        Instant nextDay = addDays(sameDay, 1);
        if (sameDay.isBefore(start)
                && Duration.between(end, nextDay).compareTo(Duration.between(sameDay, start)) < 0
                && sameDay.isBefore(reference.minus(Duration.ofHours(12)))) {
            return parseOnOtherDay(option, text, reference, 1);
        }
        checkSingleDay(!sameDay.isBefore(reference.minus(Duration.ofHours(12))) || nextDay.isAfter(end), option, text);
        return sameDay;
    }

    private static void checkSingleDay(boolean isUnambiguous, String option, String text) {
        Checks.checkInput(
                isUnambiguous,
                "%s='%s' is ambiguous, because the event runs on several days; write it as in '2026-07-01 %s'"
                        .formatted(option, text, text));
    }

    private Instant parseOnOtherDay(String option, String text, Instant reference, int dayCount) {
        return requireNonNull(parseTime(option, text, addDays(reference, dayCount)));
    }

    private Instant addDays(Instant time, int dayCount) {
        return time.atZone(getOutputZone()).plusDays(dayCount).toInstant();
    }

    /** Returns the zone of the first region concerned. Output always states its UTC offset. */
    public ZoneId getOutputZone() {
        try {
            return listZones().stream().findFirst().orElse(ZoneOffset.UTC);
        } catch (ProblemException _) {
            // A node that fails after it has answered the command must not hide that answer.
            return ZoneOffset.UTC;
        }
    }

    /** Rewrites the UTC times of {@code name=value} pairs in a node's {@code message}. */
    public String localizeMessage(String message) {
        return UTC_TIME.matcher(message)
                .replaceAll(match -> formatTime(Instant.parse(match.group()).atZone(getOutputZone())));
    }

    public static String formatTime(ZonedDateTime time) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.truncatedTo(ChronoUnit.SECONDS));
    }

    private ZoneId getInputZone(String option, String text) {
        List<ZoneId> zones = listZones();
        Checks.checkInput(!zones.isEmpty(), "Unknown regions: " + regions);
        Checks.checkInput(
                zones.size() == 1,
                "%s='%s' is ambiguous, because the regions have the time zones %s; write it as in 2026-07-01T17:00-05:00"
                        .formatted(option, text, zones));
        return zones.getFirst();
    }

    private List<ZoneId> listZones() {
        Session current = session.get();
        boolean isCenter = current.site().equals(ClusterConfig.CENTER);
        return current.regions().stream()
                .filter(region -> regions.isEmpty()
                        ? isCenter || region.hasSite(current.site())
                        : regions.stream().anyMatch(region::hasSite))
                .map(Session.Region::timeZone)
                .distinct()
                .toList();
    }
}
