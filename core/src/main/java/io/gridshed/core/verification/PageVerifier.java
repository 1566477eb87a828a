package io.gridshed.core.verification;

import static io.gridshed.core.verification.PageReadings.MISSING;

import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.verification.Baseline.Difference;
import io.gridshed.core.verification.ProfileBuilder.Profile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One pass of a {@link Verifier} over one page: chooses each device's method and computes its row. */
final class PageVerifier {
    /** With fewer controls than this a stratum has no variance, and so no confidence interval. */
    private static final int MIN_CONTROL_COUNT_WITHOUT_FALLBACK = 2;

    /** @param stratumKey the control group that the baseline comes from, if any */
    private record Estimate(
            BaselineMethod method,
            @Nullable Baseline baseline,
            List<Integer> selectedDays,
            String adjustment,
            @Nullable StratumKey stratumKey) {}

    private final VerificationParameters parameters;
    private final PageReadings readings;
    private final ProfileBuilder methodProfiles;
    private final ProfileBuilder averageProfiles;
    private final ProfileBuilder fallbackProfiles;
    private final Map<StratumKey, ControlSums> controlSums = new HashMap<>();
    private final Map<StratumKey, StratumStatistics> statistics = new HashMap<>();
    private final InputHasher hasher = new InputHasher();
    private final int windowCount;
    private final int measuredCount;
    private final Profile unitProfile;
    /** The current device's readings on the event day, by position. */
    private final long[] eventDayValues;

    PageVerifier(Verifier verifier, PageReadings readings, List<ControlSums> sumsByStratum) {
        this.readings = readings;
        parameters = verifier.parameters;
        methodProfiles = new ProfileBuilder(verifier.methodCalendar, readings);
        averageProfiles = new ProfileBuilder(verifier.averageCalendar, readings);
        fallbackProfiles = new ProfileBuilder(verifier.fallbackCalendar, readings);
        sumsByStratum.forEach(sums -> controlSums.put(sums.key(), sums));
        windowCount = verifier.methodCalendar.windowCount;
        measuredCount = verifier.methodCalendar.measuredCount;
        eventDayValues = new long[verifier.fallbackCalendar.positionCount];
        long[] ones = new long[measuredCount];
        Arrays.fill(ones, 1);
        unitProfile = new Profile(ones, List.of());
    }

    Map<StratumKey, StratumStatistics> getStatistics() {
        return statistics;
    }

    List<ControlSums> sumControls(List<Participant> controls) {
        Map<StratumKey, ControlSums> sumsByStratum = new HashMap<>();
        Map<StratumKey, Long> reportingCounts = new HashMap<>();
        for (Participant control : controls) {
            readings.selectDevice(control.deviceIndex());
            readEventDay(averageProfiles.calendar, control);
            Profile profile = averageProfiles.buildProfile();
            StratumKey key = new StratumKey(control.stratum(), profile != null);
            long[] profileValues = (profile == null ? unitProfile : profile).values();
            ControlSums sums = sumsByStratum.computeIfAbsent(
                    key, _ -> new ControlSums(key, 0, new long[measuredCount], new long[measuredCount]));
            boolean isReporting = false;
            for (int position = 0; position < measuredCount; position++) {
                if (eventDayValues[position] != MISSING && profileValues[position] != MISSING) {
                    sums.readingSums()[position] += eventDayValues[position];
                    sums.profileSums()[position] += profileValues[position];
                    isReporting |= position < windowCount;
                }
            }
            reportingCounts.merge(key, isReporting ? 1L : 0L, Long::sum);
        }
        return sumsByStratum.values().stream()
                .map(sums -> new ControlSums(
                        sums.key(),
                        reportingCounts.getOrDefault(sums.key(), 0L),
                        sums.readingSums(),
                        sums.profileSums()))
                .toList();
    }

    ResultRow computeRow(Participant participant) {
        Set<ResultFlag> flags = EnumSet.noneOf(ResultFlag.class);
        return createRow(participant, estimateBaseline(participant, flags), flags);
    }

    Verifier.Explanation explainRow(Participant participant) {
        Set<ResultFlag> flags = EnumSet.noneOf(ResultFlag.class);
        Estimate estimate = estimateBaseline(participant, flags);
        Baseline baseline = estimate.baseline;
        List<@Nullable Double> baselineWh = new ArrayList<>();
        for (int position = 0; baseline != null && position < measuredCount; position++) {
            baselineWh.add(baseline.isDefined(position) ? baseline.computeEnergy(position) : null);
        }
        DeviceReadings.Builder inputs = new DeviceReadings.Builder();
        readings.forEachInput(inputs);
        return new Verifier.Explanation(
                createRow(participant, estimate, flags), inputs.buildReadings(participant.deviceIndex()), baselineWh);
    }

    /** Also leaves the device's readings in {@link #eventDayValues}. */
    private Estimate estimateBaseline(Participant participant, Set<ResultFlag> flags) {
        readings.selectDevice(participant.deviceIndex());
        boolean isBattery = participant.deviceType().equals(Participant.BATTERY_TYPE);
        if (parameters.method() != BaselineMethod.CONTROL_GROUP) {
            BaselineMethod method = isBattery ? BaselineMethod.DIRECT_METERING : parameters.method();
            ProfileBuilder profiles = isBattery ? averageProfiles : methodProfiles;
            readEventDay(profiles.calendar, participant);
            return estimateFromDays(method, profiles.calendar, profiles.buildProfile(), flags);
        }
        readEventDay(averageProfiles.calendar, participant);
        Profile profile = averageProfiles.buildProfile();
        if (isBattery && profile != null) {
            return estimateFromDays(BaselineMethod.DIRECT_METERING, averageProfiles.calendar, profile, flags);
        }
        ControlSums sums = controlSums.get(new StratumKey(participant.stratum(), profile != null));
        if (sums != null && (!participant.treated() || isSufficient(sums))) {
            return estimateFromControls(sums, profile, isBattery, flags);
        }
        Profile fallbackProfile = isBattery ? null : fallbackProfiles.buildProfile();
        if (fallbackProfile == null && sums != null && sums.reportingCount() >= MIN_CONTROL_COUNT_WITHOUT_FALLBACK) {
            // A zero for want of history would bias the total; a small control group only widens its interval.
            if (sums.reportingCount() < parameters.minimumControlCount()) {
                flags.add(ResultFlag.SMALL_CONTROL_GROUP);
            }
            return estimateFromControls(sums, profile, isBattery, flags);
        }
        flags.add(ResultFlag.FALLBACK);
        readEventDay(fallbackProfiles.calendar, participant);
        BaselineMethod method = isBattery ? BaselineMethod.DIRECT_METERING : BaselineMethod.PJM_4_OF_5;
        return estimateFromDays(method, fallbackProfiles.calendar, fallbackProfile, flags);
    }

    /** Returns whether the group is large enough and gives a factor for every window reading of the current device. */
    private boolean isSufficient(ControlSums sums) {
        for (int position = 0; position < windowCount; position++) {
            if (eventDayValues[position] != MISSING && sums.profileSums()[position] <= 0) {
                return false;
            }
        }
        return sums.reportingCount() >= parameters.minimumControlCount();
    }

    private Estimate estimateFromControls(
            ControlSums sums, @Nullable Profile ownProfile, boolean isBattery, Set<ResultFlag> flags) {
        if (ownProfile == null) {
            flags.add(ResultFlag.NO_PROFILE);
        }
        Profile profile = ownProfile == null ? unitProfile : ownProfile;
        Baseline baseline = new Baseline(profile.values(), sums.readingSums(), 0, sums.profileSums(), !isBattery);
        return new Estimate(BaselineMethod.CONTROL_GROUP, baseline, profile.selectedDays(), "", sums.key());
    }

    private Estimate estimateFromDays(
            BaselineMethod method, RuleCalendar calendar, @Nullable Profile profile, Set<ResultFlag> flags) {
        if (profile == null) {
            flags.add(ResultFlag.INSUFFICIENT_HISTORY);
            return new Estimate(method, null, List.of(), "", null);
        }
        SameDayAdjustment adjustment = SameDayAdjustment.computeAdjustment(calendar, profile.values(), eventDayValues);
        if (adjustment == null) {
            flags.add(ResultFlag.UNADJUSTED);
            adjustment = SameDayAdjustment.NONE;
        }
        Baseline baseline = adjustment.applyTo(profile.values(), method != BaselineMethod.DIRECT_METERING);
        return new Estimate(method, baseline, profile.selectedDays(), adjustment.description(), null);
    }

    private void readEventDay(RuleCalendar calendar, Participant participant) {
        if (!readings.readPositions(calendar.eventDay, eventDayValues)) {
            Arrays.fill(eventDayValues, MISSING);
        }
        for (IntervalRange excluded : participant.excludedIntervals()) {
            Arrays.fill(eventDayValues, excluded.start(), excluded.end(), MISSING);
        }
    }

    private ResultRow createRow(Participant participant, Estimate estimate, Set<ResultFlag> flags) {
        Baseline baseline = estimate.baseline;
        boolean isCredited = baseline != null && participant.treated();
        double ditherWh = isCredited && flags.contains(ResultFlag.NO_PROFILE)
                ? RoundingDither.computeDitherWh(parameters.windowStart(), participant.deviceId())
                : 0;
        Difference shed = baseline == null
                ? Difference.EMPTY
                : baseline.subtractReadings(eventDayValues, 0, windowCount, ditherWh);
        long reboundWh = baseline != null && isCredited
                ? -baseline.subtractReadings(eventDayValues, windowCount, measuredCount, ditherWh)
                        .roundedWh()
                : 0;
        if (estimate.stratumKey != null && shed.intervalCount() > 0) {
            StratumStatistics stratum = statistics.computeIfAbsent(estimate.stratumKey, _ -> new StratumStatistics());
            if (participant.treated()) {
                stratum.addTreated(shed);
            } else {
                stratum.addControl(shed.unroundedWh());
            }
        }

        long meteredWh = 0;
        long grossDischargeWh = 0;
        int missingCount = windowCount;
        for (int position = 0; position < windowCount; position++) {
            if (eventDayValues[position] != MISSING && (baseline == null || baseline.isDefined(position))) {
                meteredWh += eventDayValues[position];
                grossDischargeWh += Math.max(0, -eventDayValues[position]);
                missingCount--;
            }
        }
        for (IntervalRange excluded : participant.excludedIntervals()) {
            if (excluded.start() < windowCount) {
                missingCount -= Math.min(excluded.end(), windowCount) - excluded.start();
                flags.add(ResultFlag.SHARED_INTERVALS);
            }
        }
        if (missingCount > 0) {
            flags.add(ResultFlag.MISSING_READINGS);
        }

        readings.forEachInput(hasher);
        addReadingFlags(hasher.getCombinedFlags(), flags);
        int readingCount = hasher.getReadingCount();
        return new ResultRow(
                participant,
                estimate.method,
                isCredited ? shed.roundedWh() : 0,
                meteredWh,
                reboundWh,
                grossDischargeWh,
                missingCount,
                estimate.selectedDays,
                estimate.adjustment,
                flags,
                readingCount,
                hasher.finishHash());
    }

    private static void addReadingFlags(int readingFlags, Set<ResultFlag> flags) {
        if ((readingFlags & ReadingFlags.CONFLICT) != 0) {
            flags.add(ResultFlag.CONFLICTING_READINGS);
        }
        if ((readingFlags & ReadingFlags.IMPOSSIBLE) != 0) {
            flags.add(ResultFlag.IMPOSSIBLE_READINGS);
        }
        if ((readingFlags & ReadingFlags.CORRECTED) != 0) {
            flags.add(ResultFlag.CORRECTED_READINGS);
        }
    }
}
