package io.gridshed.center.meters;

import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.registry.device.MeterRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects what the changed rows of a meter file do beyond what they state. Not thread-safe. */
final class MeterFileFindings {
    private final CsvReader reader;
    private final MeterFileIndex index;
    private final MeterRevisionPlanner planner;
    private final long nowMillis;
    private final List<String> problems = new ArrayList<>();
    private long backdatedCount;
    private long firstBackdatedLineNumber = Long.MAX_VALUE;

    MeterFileFindings(CsvReader reader, MeterRevisionPlanner planner, long nowMillis) {
        this.reader = reader;
        this.planner = planner;
        this.nowMillis = nowMillis;
        index = planner.index();
    }

    List<String> listProblems() {
        return List.copyOf(problems);
    }

    /** Returns null unless a row changes the home or account of a past time. */
    @Nullable
    String describeBackdatedRows() {
        return backdatedCount == 0
                ? null
                : "Rows that change the home or account of a past time: %d, from line %d. The next payment run adjusts the payments of those times."
                        .formatted(backdatedCount, firstBackdatedLineNumber);
    }

    /** Checks a row against the earlier rows of the file. An exchange that {@code homePeriods} has was reported when it was imported. */
    void checkExchangeInFile(MeterPeriod row, long lineNumber, List<MeterPeriod> homePeriods) {
        long lastDayMillis = planner.getLastDayStartMillis(row);
        long startMillis = row.getStartMillis();
        if (lastDayMillis < row.getEndMillis()
                && lastDayMillis > startMillis
                && index.hasOtherStart(row, lastDayMillis)) {
            reportNewExchange(row, lineNumber, lastDayMillis, homePeriods);
        } else if (startMillis > 0 && planner.isDayStart(startMillis)) {
            long dayEndMillis = planner.getDayStartMillis(startMillis, 1);
            if (dayEndMillis < row.getEndMillis() && index.hasOtherEnd(row, dayEndMillis)) {
                reportNewExchange(row, lineNumber, startMillis, homePeriods);
            }
        }
    }

    /**
     * Checks a row against the registry, once the index has the whole file.
     *
     * @param row as it takes effect
     * @param before the stored periods of the row's meter
     * @param after those that it has after the import
     */
    void checkRow(
            MeterPeriod row,
            long lineNumber,
            List<MeterPeriod> before,
            List<MeterPeriod> after,
            List<MeterPeriod> homePeriods) {
        boolean isBackdated = Stream.concat(before.stream(), homePeriods.stream())
                        .anyMatch(stored -> changesPast(stored, row))
                || before.stream().anyMatch(stored -> stored.getStartMillis() < nowMillis && !hasStart(after, stored));
        if (isBackdated) {
            backdatedCount++;
            firstBackdatedLineNumber = Math.min(firstBackdatedLineNumber, lineNumber);
        }
        for (MeterPeriod other : homePeriods) {
            if (!other.getMeterId().equals(row.getMeterId()) && !index.hasStart(other)) {
                checkExchange(other, row, lineNumber);
                checkExchange(row, other, lineNumber);
            }
        }
        for (int position = 1; position < before.size(); position++) {
            MeterPeriod stored = before.get(position);
            if (MeterRevisionPlanner.continuesPeriod(row, stored)
                    && !MeterRevisionPlanner.hasSameOccupant(before.get(position - 1), stored)
                    && !index.hasStart(stored)
                    && hasStart(after, stored)) {
                addProblem(
                        lineNumber,
                        "meter_id='%s' keeps this home and account from %s. To correct that date, add the row of the preceding period"
                                .formatted(row.getMeterId(), Instant.ofEpochMilli(stored.getStartMillis())));
            }
        }
    }

    private static boolean hasStart(List<MeterPeriod> periods, MeterPeriod other) {
        return periods.stream().anyMatch(period -> period.getStartMillis() == other.getStartMillis());
    }

    private boolean changesPast(MeterPeriod stored, MeterPeriod added) {
        if (stored.getMeterId().equals(added.getMeterId())
                && stored.getStartMillis() == added.getStartMillis()
                && Math.min(stored.getEndMillis(), nowMillis) != Math.min(added.getEndMillis(), nowMillis)) {
            return true;
        }
        return !MeterRevisionPlanner.hasSameOccupant(stored, added)
                && Math.max(stored.getStartMillis(), added.getStartMillis())
                        < Math.min(nowMillis, Math.min(stored.getEndMillis(), added.getEndMillis()));
    }

    private void checkExchange(MeterPeriod removed, MeterPeriod installed, long lineNumber) {
        if (removed.getStartMillis() < installed.getStartMillis()
                && MeterRegistry.containsTime(removed, installed.getStartMillis())
                && installed.getEndMillis() > removed.getEndMillis()
                && planner.getLastDayStartMillis(removed) == installed.getStartMillis()) {
            reportExchange(installed, lineNumber, installed.getStartMillis());
        }
    }

    private void reportNewExchange(
            MeterPeriod row, long lineNumber, long dayStartMillis, List<MeterPeriod> homePeriods) {
        if (homePeriods.stream().noneMatch(period -> period.getStartMillis() == dayStartMillis)
                || homePeriods.stream().noneMatch(period -> planner.getLastDayStartMillis(period) == dayStartMillis)) {
            reportExchange(row, lineNumber, dayStartMillis);
        }
    }

    private void reportExchange(MeterPeriod row, long lineNumber, long dayStartMillis) {
        addProblem(
                lineNumber,
                "one meter of home_id='%s' ends and another starts on the day from %s, so that day is missing unless both have readings. Import both rows with the time of the exchange"
                        .formatted(row.getHomeId(), Instant.ofEpochMilli(dayStartMillis)));
    }

    private void addProblem(long lineNumber, String text) {
        if (problems.size() < ReadingFileReport.MAX_PROBLEM_COUNT) {
            problems.add(String.valueOf(reader.createError(lineNumber, text).getMessage()));
        }
    }
}
