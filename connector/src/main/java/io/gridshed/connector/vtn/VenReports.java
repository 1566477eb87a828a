package io.gridshed.connector.vtn;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.server.openadr.Messages.Interval;
import io.gridshed.server.openadr.Messages.IntervalPeriod;
import io.gridshed.server.openadr.Messages.PayloadDescriptor;
import io.gridshed.server.openadr.Messages.Report;
import io.gridshed.server.openadr.Messages.ReportResource;
import io.gridshed.server.openadr.Messages.ValuesMap;
import io.gridshed.server.openadr.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Turns a VEN's reports into confirmations, opt-outs, power and readings. */
record VenReports(VenResources resources, int intervalMillis) {
    static final String OPERATING_STATE = "OPERATING_STATE";
    static final String USAGE = "USAGE";
    static final String DEMAND = "DEMAND";
    static final Map<String, String> UNITS = Map.of(USAGE, "KWH", DEMAND, "KW");

    /** A value of any other {@code readingType}, such as an estimate, a peak or a forecast, is no reading. */
    private static final Set<String> MEASURED_READING_TYPES = Set.of("DIRECT_READ", "SUMMED", "MEAN", "AVERAGE");

    private static final long MAX_CLOCK_ERROR_MILLIS = 10_000;
    private static final double MAX_VALUE = 1e6;

    /**
     * What one report says of one device, by time.
     *
     * @param measuredTypes the payload types whose values the report does not declare as derived
     */
    private record Values(
            VenResource resource,
            Set<String> measuredTypes,
            NavigableMap<Long, String> states,
            NavigableMap<Long, Boolean> optOuts,
            NavigableMap<Long, Integer> powerWatts,
            NavigableMap<Long, Reading> readings) {}

    /**
     * Returns {@code report} without its unknown and departed resources, once its readings and opt-outs are durable. An invalid one changes
     * nothing.
     *
     * @throws CellUnavailableException if the VEN must repeat the report
     */
    Report applyReport(Report report) throws InterruptedException {
        Set<String> measuredTypes = new HashSet<>(List.of(OPERATING_STATE, USAGE, DEMAND));
        for (PayloadDescriptor descriptor :
                requireNonNullElse(report.payloadDescriptors(), List.<PayloadDescriptor>of())) {
            String units = UNITS.get(descriptor.payloadType());
            checkInput(
                    units == null || descriptor.units() == null || units.equalsIgnoreCase(descriptor.units()),
                    "units='%s' of payloadType=%s must be %s"
                            .formatted(descriptor.units(), descriptor.payloadType(), units));
            String readingType = descriptor.readingType();
            if (readingType != null && !MEASURED_READING_TYPES.contains(readingType.toUpperCase(Locale.ROOT))) {
                measuredTypes.remove(descriptor.payloadType());
            }
        }
        long nowMillis = resources.getRegionMillis();
        List<ReportResource> known = new ArrayList<>();
        List<Values> parsed = new ArrayList<>();
        for (ReportResource reported : report.resources()) {
            resources.findResource(reported.resourceName()).ifPresent(resource -> {
                // The state of a departed device confirms its release, but only its new region stores an opt-out.
                if (!resource.attachment.getProfile().hasDeparted()) {
                    known.add(reported);
                }
                parsed.add(parseResource(resource, reported, measuredTypes, nowMillis));
            });
        }
        try {
            CompletableFuture.allOf(parsed.stream()
                            .map(values -> applyValues(values, nowMillis))
                            .toArray(CompletableFuture<?>[]::new))
                    .get();
        } catch (ExecutionException e) {
            throw new CellUnavailableException("The report may not be stored: " + e.getCause());
        }
        return new Report(report.eventId(), report.clientName(), report.reportName(), null, known);
    }

    /** An interval without its own period follows the previous one, and has the resource's duration. */
    private Values parseResource(
            VenResource resource, ReportResource reported, Set<String> measuredTypes, long nowMillis) {
        var values =
                new Values(resource, measuredTypes, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        IntervalPeriod defaults = requireNonNullElse(reported.intervalPeriod(), IntervalPeriod.EMPTY);
        long startMillis = parseStart(defaults, 0);
        for (Interval interval : reported.intervals()) {
            IntervalPeriod period = requireNonNullElse(interval.intervalPeriod(), IntervalPeriod.EMPTY);
            startMillis = parseStart(period, startMillis);
            long endMillis = Times.addDuration(
                    startMillis,
                    Times.findPositiveDuration(period.duration(), defaults.duration())
                            .orElse(Times.ZERO_DURATION));
            try {
                checkInput(startMillis > 0, "intervalPeriod.start must be an absolute time");
                checkInput(startMillis <= nowMillis + MAX_CLOCK_ERROR_MILLIS, "the interval starts in the future");
                parseInterval(interval, startMillis, endMillis, nowMillis, values);
            } catch (InvalidInputException e) {
                throw new InvalidInputException(
                        "resourceName='%s', interval id=%d: %s"
                                .formatted(reported.resourceName(), interval.id(), e.getMessage()),
                        e);
            }
            startMillis = endMillis;
        }
        return values;
    }

    private void parseInterval(Interval interval, long startMillis, long endMillis, long nowMillis, Values values) {
        Optional<String> state =
                findMeasurement(interval, OPERATING_STATE, values).map(JsonNode::asText);
        state.ifPresent(text -> {
            checkInput(
                    text.matches("((IDLE|RUNNING)_)?(NORMAL|CURTAILED|HEIGHTENED|OPTED_OUT)|ERROR|SGD_ERROR_CONDITION"),
                    "OPERATING_STATE has an unknown value");
            values.states().put(startMillis, text);
            if (!text.contains("ERROR")) {
                values.optOuts().putIfAbsent(startMillis, false);
            }
        });
        // An unmeasured state confirms nothing and ends no opt-out. It still counts where it keeps the device out of
        // events.
        String reportedState =
                findValue(interval, OPERATING_STATE).map(JsonNode::asText).orElse("");
        if (reportedState.endsWith("OPTED_OUT")) {
            values.optOuts().put(startMillis, true);
        } else if (reportedState.contains("ERROR")) {
            values.states().put(startMillis, reportedState);
        }
        long middleMillis = Math.min(nowMillis, (startMillis + endMillis) / 2);
        findMeasurement(interval, USAGE, values).map(VenReports::toBaseUnits).ifPresent(wattHours -> {
            checkInput(
                    startMillis % intervalMillis == 0
                            && endMillis - startMillis == intervalMillis
                            && endMillis <= nowMillis + MAX_CLOCK_ERROR_MILLIS,
                    "USAGE must cover one past interval of %d s, from a multiple of that length"
                            .formatted(intervalMillis / 1000));
            int curtailedSeconds =
                    state.filter(text -> text.endsWith("CURTAILED")).isPresent() ? intervalMillis / 1000 : 0;
            values.readings()
                    .putIfAbsent(
                            startMillis, new Reading(startMillis, wattHours, curtailedSeconds, SequenceNumber.ZERO));
            values.powerWatts().put(middleMillis, Ints.saturatedCast(wattHours * 3_600_000L / intervalMillis));
        });
        findMeasurement(interval, DEMAND, values)
                .ifPresent(value -> values.powerWatts().put(middleMillis, toBaseUnits(value)));
    }

    private CompletableFuture<Void> applyValues(Values values, long nowMillis) {
        VenResource resource = values.resource();
        values.states().forEach((timeMillis, state) -> resource.recordState(state, timeMillis));
        Optional.ofNullable(values.powerWatts().lastEntry())
                .ifPresent(power -> resource.recordPower(power.getValue(), power.getKey(), nowMillis));
        DeviceProfile profile = resource.attachment.getProfile();
        List<Reading> readings = values.readings().values().stream()
                .filter(reading -> profile.acceptsReading(reading.intervalStartMillis() + intervalMillis))
                .toList();
        CompletableFuture<Void> stored = readings.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : resource.attachment.storeReadings(readings);
        Map.Entry<Long, Boolean> optOut = values.optOuts().lastEntry();
        return optOut == null || profile.hasDeparted()
                ? stored
                : CompletableFuture.allOf(stored, resource.attachment.reportOptOut(optOut.getValue(), optOut.getKey()));
    }

    private static long parseStart(IntervalPeriod period, long defaultMillis) {
        return period.start() == null
                ? defaultMillis
                : Instant.parse(period.start()).toEpochMilli();
    }

    /** Omits a placeholder, a faulty value or an estimate, which would be paid and would keep the true value from counting. */
    private static Optional<JsonNode> findMeasurement(Interval interval, String type, Values values) {
        boolean isMeasured = values.measuredTypes().contains(type)
                && interval.payloads().stream()
                        .filter(payload -> payload.type().equals("DATA_QUALITY"))
                        .flatMap(payload -> payload.values().stream())
                        .allMatch(quality -> quality.asText().equalsIgnoreCase("OK"));
        return isMeasured ? findValue(interval, type) : Optional.empty();
    }

    private static Optional<JsonNode> findValue(Interval interval, String type) {
        List<JsonNode> values = interval.payloads().stream()
                .filter(payload -> payload.type().equals(type))
                .map(ValuesMap::values)
                .flatMap(List::stream)
                .toList();
        checkInput(values.size() <= 1, type + " must have one value");
        return values.stream().findAny();
    }

    /** Converts kWh to Wh, or kW to W. */
    private static int toBaseUnits(JsonNode value) {
        checkInput(
                value.isNumber() && Math.abs(value.doubleValue()) < MAX_VALUE,
                "USAGE and DEMAND must be numbers with a magnitude below 1000000");
        return (int) Math.round(1000 * value.doubleValue());
    }
}
