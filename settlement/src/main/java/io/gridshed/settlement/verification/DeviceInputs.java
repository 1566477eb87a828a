package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import io.gridshed.settlement.verification.ProfileBuilder.Profile;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The readings, profiles and flags of the device that a pass over a page has reached. It reuses its buffers. */
final class DeviceInputs {
    /** One impossible reading is a transient error. A meter that repeats it is also wrong where it looks plausible. */
    private static final int FAULTY_METER_READING_COUNT = 2;

    final VerificationParameters parameters;
    final Positions positions;
    final PageReadings readings;
    final DeviceCredit credit;
    final ProfileBuilder methodProfiles;
    final ProfileBuilder averageProfiles;
    final ProfileBuilder fallbackProfiles;

    /** The device's usable readings on the event day, by position. */
    final long[] eventDayValues;

    /** The usable readings on the grid of the intervals that get a handover adjustment, whichever event has them. Only a device with curtailed spans fills it. */
    final long[] windowGridValues;

    final Set<ResultFlag> flags = EnumSet.noneOf(ResultFlag.class);

    private final IntervalRange comparedRange;
    private final @Nullable ResourceSums resource;

    DeviceInputs(Verifier verifier, PageReadings readings) {
        this.readings = readings;
        parameters = verifier.parameters;
        resource = verifier.resource;
        positions = verifier.methodCalendar.positions;
        credit = new DeviceCredit(positions, parameters);
        comparedRange = parameters.computeComparedRange();
        methodProfiles = new ProfileBuilder(verifier.methodCalendar, readings);
        averageProfiles = new ProfileBuilder(verifier.averageCalendar, readings);
        fallbackProfiles = new ProfileBuilder(verifier.fallbackCalendar, readings);
        eventDayValues = new long[verifier.fallbackCalendar.positionCount];
        windowGridValues = new long[parameters.countAdjustedIntervals()];
    }

    void selectDevice(Participant participant) {
        readings.selectDevice(participant);
        flags.clear();
    }

    /** Fills {@link #eventDayValues}, and returns the device's profile, or null if it has too little history. */
    @Nullable
    Profile readDevice(ProfileBuilder profiles, Participant participant) {
        readEventDay(profiles.calendar, participant);
        return profiles.buildProfile();
    }

    void readEventDay(RuleCalendar calendar, Participant participant) {
        if (!readings.readPositions(calendar.eventDay, eventDayValues)) {
            Arrays.fill(eventDayValues, MISSING);
        } else if (!parameters.usesFirstMethodVersion()
                && readings.countImpossible(calendar.eventDay, positions.rampInStart(), positions.windowEnd())
                        >= FAULTY_METER_READING_COUNT) {
            flags.add(ResultFlag.FAULTY_METER);
            Arrays.fill(eventDayValues, MISSING);
        }
        if (Boolean.TRUE.equals(parameters.resolveEventFacts().hasPrecooling())) {
            excludeAdjustmentIntervals(calendar, new IntervalRange(-positions.windowStart(), 0));
        }
        List<IntervalRange> longRows = readings.listLongRows(calendar.eventDay, comparedRange);
        if (!participant.resolveCurtailedSpans().isEmpty()) {
            int windowCount = windowGridValues.length;
            System.arraycopy(eventDayValues, positions.windowStart(), windowGridValues, 0, windowCount);
            for (IntervalRange row : longRows) {
                Arrays.fill(
                        windowGridValues,
                        Math.clamp(row.start(), 0, windowCount),
                        Math.clamp(row.end(), 0, windowCount),
                        MISSING);
            }
        }
        credit.assignShares(participant, longRows, eventDayValues);
        if (parameters.resolveMethodVersion() >= 3) {
            participant.excludedIntervals().forEach(excluded -> excludeAdjustmentIntervals(calendar, excluded));
        }
    }

    /** Returns the mean of the lead intervals that no other event has as a constant baseline, or null if none has a reading. */
    @Nullable
    Baseline averageLeadIntervals() {
        long sumWh = 0;
        int readingCount = 0;
        for (int position = 0; position < credit.getPositions().rampInStart(); position++) {
            if (eventDayValues[position] != MISSING && credit.getShare(position) == 1) {
                sumWh += eventDayValues[position];
                readingCount++;
            }
        }
        return readingCount == 0
                ? null
                : new SameDayAdjustment(0, sumWh, readingCount, "")
                        .applyTo(new long[positions.measuredCount()], /* isFloored= */ false);
    }

    private void excludeAdjustmentIntervals(RuleCalendar calendar, IntervalRange excluded) {
        for (int position = positions.measuredCount(); position < calendar.positionCount; position++) {
            int offset = calendar.eventDayOffsets[position];
            if (offset >= excluded.start() && offset < excluded.end()) {
                eventDayValues[position] = MISSING;
            }
        }
    }

    /** Applies a day-matching method. A battery is metered directly instead. */
    Estimate matchDays(BaselineMethod method, ProfileBuilder profiles, Participant participant) {
        ProfileBuilder builder = participant.hasBatteryType() ? averageProfiles : profiles;
        BaselineMethod ownMethod = participant.hasBatteryType() ? BaselineMethod.DIRECT_METERING : method;
        List<Estimate> estimates = EventDay.readDays(this, builder, participant).stream()
                .map(day -> adjustProfile(
                        ownMethod, day.builder().calendar, day.builder().buildProfile(), day.readings()))
                .toList();
        if (estimates.stream().anyMatch(estimate -> estimate.baseline() != null)) {
            flags.remove(ResultFlag.INSUFFICIENT_HISTORY);
        }
        return estimates.size() == 1 ? estimates.getFirst() : EventDay.joinEstimates(builder.calendar, estimates);
    }

    Estimate adjustProfile(BaselineMethod method, RuleCalendar calendar, @Nullable Profile profile) {
        return adjustProfile(method, calendar, profile, eventDayValues);
    }

    private Estimate adjustProfile(
            BaselineMethod method, RuleCalendar calendar, @Nullable Profile profile, long[] values) {
        if (profile == null) {
            flags.add(ResultFlag.INSUFFICIENT_HISTORY);
            return new Estimate(method, null, List.of(), "", null);
        }
        SameDayAdjustment adjustment = resource != null && ResourceSums.sharesAdjustment(calendar)
                ? resource.computeAdjustment(calendar, values)
                : SameDayAdjustment.computeAdjustment(calendar, profile.values(), values);
        if (adjustment == null) {
            flags.add(ResultFlag.UNADJUSTED);
            adjustment = SameDayAdjustment.NONE;
        }
        boolean isFloored = parameters.usesFirstMethodVersion() && method != BaselineMethod.DIRECT_METERING;
        Baseline baseline = adjustment.applyTo(profile.values(), isFloored);
        return new Estimate(method, baseline, profile.selectedDays(), adjustment.description(), null);
    }
}
