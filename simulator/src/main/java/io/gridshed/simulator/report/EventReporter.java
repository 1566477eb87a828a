package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import io.gridshed.simulator.history.EventStatusRecord;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.PremisesResultRecord;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.TruthRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares each event's truth with its target, its live reports and its verified result. */
final class EventReporter {
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int SECONDS_PER_MINUTE = 60;
    private static final long MICROS_PER_MINUTE = SECONDS_PER_MINUTE * MICROS_PER_SECOND;

    private final RunRecord run;
    private final int applianceMinuteSeconds;
    private final List<TruthRecord> truth;
    private final List<EventStatusRecord> statuses;
    private final List<ResultRecord> results;

    private final List<PremisesResultRecord> premisesResults;
    private final long runEndMicros;
    private final Map<String, EventSchedule> schedules;

    EventReporter(HistoryReader history, RunRecord run, Map<String, List<RequestAttempts>> requestsByEventId) {

        this.run = run;
        runEndMicros = run.startMicros() + (long) (run.durationSeconds() * MICROS_PER_SECOND);
        schedules = new TreeMap<>(Maps.transformValues(
                requestsByEventId, requests -> EventSchedule.fromRequests(requests, runEndMicros)));
        double timeFactor = history.readRecords(HistoryFile.SIMULATOR).stream()
                .mapToDouble(SimulatorRecord::timeFactor)
                .reduce(1, Math::max);
        applianceMinuteSeconds = (int) Math.ceil(SECONDS_PER_MINUTE / timeFactor);
        truth = history.readRecords(HistoryFile.TRUTH);
        statuses = history.readRecords(HistoryFile.EVENT_STATUS);
        results = history.readRecords(HistoryFile.RESULTS);
        premisesResults = history.readRecords(HistoryFile.PREMISES_RESULTS);
    }

    /** @param requests the event's requests that were not refused, in time order */
    Report.Event buildEvent(List<RequestAttempts> requests, EventCounts devices) {
        String eventId = requests.getFirst().getEventId();
        EventSchedule schedule = Objects.requireNonNull(schedules.get(eventId));
        List<ResultRecord> eventResults = results.stream()
                .filter(result -> result.eventId().equals(eventId))
                .toList();
        long intervalMicros = run.intervalSeconds() * MICROS_PER_SECOND;
        var shed = new TrueShed(
                truth.stream()
                        .filter(record -> record.eventId().equals(eventId))
                        .toList(),
                Set.copyOf(Maps.filterValues(schedules, other -> other.finishMicros() <= schedule.selectionMicros())
                        .keySet()));
        double trueWattHours = shed.sumWattHours(
                Math.floorDiv(schedule.startMicros(), intervalMicros) * run.intervalSeconds(),
                region -> Math.ceilDiv(findEndMicros(region, requests, schedule, eventResults), intervalMicros)
                        * run.intervalSeconds());
        for (Range<Long> gap : schedule.listGaps()) {
            long fromSeconds = Math.ceilDiv(gap.lowerEndpoint(), intervalMicros) * run.intervalSeconds();
            trueWattHours -= shed.sumWattHours(
                    fromSeconds,
                    region -> Math.max(
                            fromSeconds,
                            run.intervalSeconds()
                                    * Math.min(
                                            gap.upperEndpoint() / intervalMicros,
                                            Math.ceilDiv(
                                                    findEndMicros(region, requests, schedule, eventResults),
                                                    intervalMicros))));
        }
        long lastTruthSeconds = runEndMicros / MICROS_PER_SECOND;

        List<PremisesResultRecord> premises = premisesResults.stream()
                .filter(result -> result.eventId().equals(eventId))
                .toList();
        List<ResultRecord> newestResults = listNewestResults(eventResults);
        return new Report.Event(
                eventId,
                trueWattHours / 1000,
                newestResults.isEmpty()
                        ? null
                        : Double.valueOf(newestResults.stream()
                                .mapToDouble(EventReporter::computeWindowKilowattHours)
                                .sum()),
                computeCoveragePercent(newestResults),
                premises.isEmpty()
                        ? null
                        : premises.stream()
                                        .mapToDouble(result -> shed.sumWattHours(
                                                result.windowStartS(),
                                                region -> region.equals(result.region())
                                                        ? result.windowEndS()
                                                        : result.windowStartS()))
                                        .sum()
                                / 1000,
                premises.isEmpty()
                        ? null
                        : premises.stream()
                                        .mapToLong(PremisesResultRecord::shedWh)
                                        .sum()
                                / 1000.0,
                findResultsLatencySeconds(eventResults),
                devices.commandedCount(),
                eventResults.isEmpty() ? null : devices.commandedWithoutResultRowCount(),
                devices.deviceCountByStartCount(),
                shed.findLargestFallMegawatts(
                        schedule.endMicros() / MICROS_PER_SECOND,
                        runEndMicros / MICROS_PER_SECOND,
                        applianceMinuteSeconds),
                shed.findPeakReboundMegawatts(schedule.startMicros() / MICROS_PER_SECOND, lastTruthSeconds),
                shed.findPeakRampMegawatts(schedule.startMicros() / MICROS_PER_SECOND, lastTruthSeconds),
                buildMinutes(eventId, schedule, shed));
    }

    /**
     * Returns when the event ended in {@code region}. A cancel, or an amend to an end that has passed, takes effect between
     * its first attempt and the response that lists the region, and only the region's result records when. A result outside
     * these bounds is not believed.
     */
    private static long findEndMicros(
            String region, List<RequestAttempts> requests, EventSchedule schedule, List<ResultRecord> results) {
        List<OperatorRecord> cancels = requests.stream()
                .filter(request -> request.hasAction(OperatorRecord.CANCEL_EVENT))
                .map(RequestAttempts::answer)
                .toList();
        long latestMicros = cancels.stream()
                .filter(cancel -> cancel.effectiveRegions().contains(region))
                .mapToLong(OperatorRecord::receivedMicros)
                .min()
                .orElse(cancels.isEmpty() ? findLatestAmendedEndMicros(region, requests, schedule) : Long.MAX_VALUE);
        return results.stream()
                .filter(result -> region.equals(result.region()))
                .flatMap(result -> result.manifest().findValuesAsText("window_end").stream())
                .mapToLong(text -> ReferenceClock.toMicros(Instant.parse(text)))
                .map(endMicros -> Math.clamp(endMicros, schedule.endMicros(), latestMicros))
                .max()
                .orElse(schedule.endMicros());
    }

    private static long findLatestAmendedEndMicros(
            String region, List<RequestAttempts> requests, EventSchedule schedule) {
        long latestMicros = 0;
        for (RequestAttempts request : requests) {
            OperatorRecord answer = request.answer();
            long appliedByMicros =
                    answer.effectiveRegions().contains(region) ? answer.receivedMicros() : Long.MAX_VALUE;
            latestMicros = Math.max(
                    Objects.requireNonNullElse(answer.endMicros(), latestMicros),
                    Math.min(latestMicros, appliedByMicros));
        }
        return Math.max(latestMicros, schedule.endMicros());
    }

    private List<Report.Minute> buildMinutes(String eventId, EventSchedule schedule, TrueShed shed) {
        List<Report.Minute> minutes = new ArrayList<>();
        // An event that starts "now" does so a few milliseconds after its step, so compare whole seconds.
        long firstMinute = Math.ceilDiv(toRunSeconds(schedule.startMicros()), SECONDS_PER_MINUTE);
        long endMinute = Math.floorDiv(toRunSeconds(schedule.endMicros()), SECONDS_PER_MINUTE);
        for (long minute = firstMinute; minute < endMinute; minute++) {
            long fromMicros = run.startMicros() + minute * MICROS_PER_MINUTE;
            long fromSeconds = Math.round((double) fromMicros / MICROS_PER_SECOND);
            OptionalDouble reported = statuses.stream()
                    .filter(status -> status.eventId().equals(eventId)
                            && Math.floorDiv(status.timeMicros() - fromMicros, MICROS_PER_MINUTE) == 0)
                    .mapToDouble(EventStatusRecord::reportedShedMegawatts)
                    .average();
            minutes.add(new Report.Minute(
                    minute * SECONDS_PER_MINUTE,
                    schedule.computeMeanTargetMegawatts(fromMicros, fromMicros + MICROS_PER_MINUTE),
                    shed.computeMeanMegawatts(fromSeconds, SECONDS_PER_MINUTE),
                    reported.isPresent() ? reported.getAsDouble() : null));
        }
        return minutes;
    }

    private long toRunSeconds(long micros) {
        return Math.round((double) (micros - run.startMicros()) / MICROS_PER_SECOND);
    }

    /** Returns the center's newest version, or else each region's newest. */
    private static List<ResultRecord> listNewestResults(List<ResultRecord> results) {
        Map<@Nullable String, ResultRecord> newestByRegion = new HashMap<>();
        results.stream()
                .sorted(Comparator.comparingInt(ResultRecord::version))
                .forEach(result -> newestByRegion.put(result.region(), result));
        ResultRecord atCenter = newestByRegion.get(null);
        return atCenter == null ? List.copyOf(newestByRegion.values()) : List.of(atCenter);
    }

    /** Rounds down to a tenth, and returns null for complete results. */
    private static @Nullable Double computeCoveragePercent(List<ResultRecord> results) {
        long expectedCount = sumCoverage(results, "expected_interval_count");
        long measuredCount = sumCoverage(results, "measured_interval_count");
        return measuredCount < expectedCount
                ? Double.valueOf((double) Math.floorDiv(1000 * measuredCount, expectedCount) / 10)
                : null;
    }

    private static long sumCoverage(List<ResultRecord> results, String field) {
        return results.stream()
                .mapToLong(result -> result.manifest()
                        .at("/manifest/totals/coverage/" + field)
                        .asLong())
                .sum();
    }

    /** The truth covers the window, so the comparison omits what devices shed after it. */
    private static double computeWindowKilowattHours(ResultRecord result) {
        return result.verifiedShedKilowattHours() - (double) sumCoverage(List.of(result), "overrun_shed_wh") / 1000;
    }

    /** Returns the longest time from a request to the first read of each site's version. */
    private static @Nullable Double findResultsLatencySeconds(List<ResultRecord> results) {
        Map<String, Double> latencyByRequestAndSite = new HashMap<>();
        for (ResultRecord result : results) {
            if (result.requestedMicros() != null) {
                latencyByRequestAndSite.merge(
                        result.requestedMicros() + "/" + result.region(),
                        (result.readMicros() - result.requestedMicros()) / 1e6,
                        Math::min);
            }
        }
        return latencyByRequestAndSite.values().stream().max(Double::compare).orElse(null);
    }
}
