package io.gridshed.cli.results;

import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.LostPeriod;
import io.gridshed.settlement.results.ReducedHoldout;
import io.gridshed.settlement.results.RegionalFigures;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.RampShed;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text forms of result figures and times on the command line. */
public final class ResultText {
    static final String PRECISION_NOTE =
            "Only totals are precise. One device's shed is a reproducible estimate, with an error of 20 to 100 percent of its load.";

    private ResultText() {}

    /** @param timeZone the zone of a time without a UTC offset; null requires an offset */
    public static Instant parseTime(String option, String text, @Nullable ZoneId timeZone) {
        TemporalAccessor time;
        try {
            time = DateTimeFormatter.ISO_DATE_TIME.parse(text);
        } catch (DateTimeParseException e) {
            throw new InvalidInputException(option + "='" + text + "' is not a time such as 2026-07-01T17:00:00Z", e);
        }
        if (time.isSupported(ChronoField.INSTANT_SECONDS)) {
            return Instant.from(time);
        }
        LocalDateTime localTime = LocalDateTime.from(time);
        if (timeZone == null || timeZone.getRules().getValidOffsets(localTime).size() != 1) {
            throw new InvalidInputException(option + "='" + text + "' is ambiguous; add a UTC offset");
        }
        return localTime.atZone(timeZone).toInstant();
    }

    /** Returns one line with the shed, its confidence interval if it has one, its coverage, the ramps, the rebound and the flags. */
    public static String describeTotals(ResultTotals totals, MeterSource source) {
        StringBuilder text = new StringBuilder("Shed " + formatKilowattHours(totals.shedWh()) + " kWh");
        if (totals.hasConfidenceInterval()) {
            text.append(" (95%% interval %s to %s)"
                    .formatted(formatKilowattHours(totals.shedLowWh()), formatKilowattHours(totals.shedHighWh())));
        }
        text.append(" by %d %s, with %d controls"
                .formatted(
                        totals.treatedCount(),
                        source == MeterSource.PREMISES ? "homes" : "devices",
                        totals.controlCount()));
        listQualifications(totals.coverage())
                .forEach(qualification -> text.append("; ").append(qualification));
        ReducedHoldout holdout = totals.reducedHoldout();
        if (holdout != null) {
            text.append("; commanding %d holdout devices raised the standard error from %s to %s kWh"
                    .formatted(
                            holdout.commandedCount(),
                            formatKilowattHours(holdout.fullHoldoutStandardErrorWh()),
                            formatKilowattHours(totals.standardErrorWh())));
        }
        RampShed ramps = totals.ramps();
        if (ramps != null && !ramps.equals(RampShed.NONE)) {
            text.append("; outside the window, ramp-in %s kWh and ramp-out %s kWh"
                    .formatted(formatKilowattHours(ramps.rampInShedWh()), formatKilowattHours(ramps.rampOutShedWh())));
        }
        text.append("; rebound %s kWh".formatted(formatKilowattHours(totals.reboundWh())));
        if (!totals.flagCounts().isEmpty()) {
            text.append("; flagged: ")
                    .append(totals.flagCounts().entrySet().stream()
                            .map(flag -> flag.getValue() + " " + flag.getKey())
                            .collect(Collectors.joining(", ")));
        }
        return text.toString();
    }

    /** Returns the text that follows a total which is shown by itself: empty, or a space and a bracketed list. */
    static String describeCoverage(@Nullable Coverage coverage) {
        List<String> qualifications = listQualifications(coverage);
        return qualifications.isEmpty() ? "" : " [" + String.join("; ", qualifications) + "]";
    }

    private static List<String> listQualifications(@Nullable Coverage coverage) {
        List<String> qualifications = new ArrayList<>();
        if (coverage == null) {
            return qualifications;
        }
        if (coverage.lacksIntervals()) {
            qualifications.add("covers " + coverage.computeMeasuredPercent() + "% of the devices' intervals"
                    + (coverage.unfinishedIntervalCount() > 0 ? ", and the window's last interval had not ended" : ""));
        }
        if (coverage.estimatedShedWh() != 0) {
            qualifications.add(formatKilowattHours(coverage.estimatedShedWh()) + " kWh estimated from runtime");
        }
        if (coverage.resolveOverrunShedWh() != 0) {
            qualifications.add(formatKilowattHours(coverage.resolveOverrunShedWh())
                    + " kWh after the window, from devices that had missed their release");
        }
        if (coverage.noMarginDeviceCount() > 0) {
            qualifications.add("no confidence interval for %s kWh of %d devices"
                    .formatted(formatKilowattHours(coverage.noMarginShedWh()), coverage.noMarginDeviceCount()));
        }
        return qualifications;
    }

    static String formatLocalTime(Instant time, RegionalFigures region) {
        return LocalTimes.formatTime(time.atZone(region.parameters().timeZone()));
    }

    /** Returns one sentence for each region whose total lacks a part of the event. */
    static List<String> describeLostPeriods(List<? extends RegionalFigures> regions) {
        List<String> sentences = new ArrayList<>();
        for (RegionalFigures region : regions) {
            LostPeriod period = region.lostPeriod();
            if (period != null) {
                sentences.add(
                        "%s may have lost commands for the time from %s to %s in a rebuild or restore. Any shed under those commands is not credited."
                                .formatted(
                                        region.describeSite(),
                                        formatLocalTime(period.start(), region),
                                        formatLocalTime(period.end(), region)));
            }
        }
        return sentences;
    }

    static String formatKilowattHours(long wattHours) {
        return String.format(Locale.ROOT, "%.3f", wattHours / 1000.0);
    }

    static String joinWords(Collection<?> elements) {
        return elements.stream().map(Object::toString).collect(Collectors.joining(" "));
    }

    /** Returns the names of the {@link ReadingFlags} other than {@code PRESENT}, separated by spaces. */
    static String formatReadingFlags(int flags) {
        StringJoiner names = new StringJoiner(" ");
        if ((flags & ReadingFlags.CONFLICT) != 0) {
            names.add("conflict");
        }
        if ((flags & ReadingFlags.IMPOSSIBLE) != 0) {
            names.add("impossible");
        }
        if ((flags & ReadingFlags.CORRECTED) != 0) {
            names.add("corrected");
        }
        if ((flags & ReadingFlags.SPLIT) != 0) {
            names.add("split");
        }
        if ((flags & ReadingFlags.ESTIMATED) != 0) {
            names.add("estimated");
        }
        return names.toString();
    }
}
