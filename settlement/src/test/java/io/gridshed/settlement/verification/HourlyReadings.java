package io.gridshed.settlement.verification;

import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.ResultTotals;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Builds devices with hourly readings around one event in Chicago, and runs the verifier on them. */
final class HourlyReadings {
    static final ZoneId CHICAGO = ZoneId.of("America/Chicago");

    /** A reading with this value is flagged as impossible. */
    static final int IMPOSSIBLE_WH = 1_000_000;

    /** Returns the energy of one hour, or null if the reading is missing. */
    @FunctionalInterface
    interface Load {
        Integer getWattHours(int daysAgo, int hour);
    }

    private final ZonedDateTime start;
    private final int hourCount;
    private final List<Participant> participants = new ArrayList<>();
    private final List<DeviceReadings> readings = new ArrayList<>();
    List<Integer> eventDaysAgo = List.of();
    List<Integer> holidaysAgo = List.of();
    int minimumControlCount = 1;
    int firstOffset = -47 * 24;
    int lastOffset = 23;
    EventFacts eventFacts = EventFacts.NONE;
    boolean usesFirstMethodVersion;

    /** The stratum of the devices that are added next. */
    int stratum;

    UnitSpan unit;

    HourlyReadings(String localStart, int hourCount) {
        start = LocalDateTime.parse(localStart).atZone(CHICAGO);
        this.hourCount = hourCount;
    }

    HourlyReadings addTreated(Load load) {
        return addDevice("thermostat", true, load);
    }

    HourlyReadings addControl(Load load) {
        return addDevice("thermostat", false, load);
    }

    HourlyReadings addDevice(String type, boolean isTreated, Load load) {
        var builder = new DeviceReadings.Builder();
        for (int offset = firstOffset; offset <= lastOffset; offset++) {
            ZonedDateTime time = start.plusHours(offset);
            int daysAgo = (int) ChronoUnit.DAYS.between(time.toLocalDate(), start.toLocalDate());
            Integer wattHours = load.getWattHours(daysAgo, time.getHour());
            if (wattHours != null) {
                builder.acceptReading(
                        offset,
                        wattHours,
                        ReadingFlags.PRESENT | (wattHours == IMPOSSIBLE_WH ? ReadingFlags.IMPOSSIBLE : 0));
            }
        }
        int index = participants.size();
        participants.add(Participant.createUnregistered("d" + index, index, type, stratum, isTreated)
                .withUnit(unit));
        readings.add(builder.buildReadings(index));
        return this;
    }

    /** Returns the row of the first device. */
    ResultRow computeRow(BaselineMethod method) {
        return computeResult(method).rows().getFirst();
    }

    ResultTotals computeTotals(BaselineMethod method) {
        return computeResult(method).summary().computeTotals();
    }

    InMemoryResult computeResult(BaselineMethod method) {
        var parameters = new VerificationParameters(
                method,
                start.toInstant(),
                start.toInstant().plus(Duration.ofHours(hourCount)),
                3600,
                CHICAGO,
                convertToDates(holidaysAgo),
                convertToDates(eventDaysAgo),
                VerificationParameters.MAX_LOOK_BACK_DAYS,
                minimumControlCount,
                usesFirstMethodVersion ? null : VerificationParameters.METHOD_VERSION,
                usesFirstMethodVersion ? null : eventFacts,
                /* source= */ null);
        return InMemoryResult.computeResult(parameters, participants, new InMemoryReadings(readings));
    }

    private List<LocalDate> convertToDates(List<Integer> daysAgo) {
        return daysAgo.stream().map(days -> start.toLocalDate().minusDays(days)).toList();
    }
}
