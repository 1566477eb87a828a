package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import com.google.common.collect.Maps;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.verification.Baseline.Difference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One pass of a {@link Verifier} over one page: turns each device's baseline and readings into its row. */
final class PageVerifier {
    private final VerificationParameters parameters;
    private final Positions positions;
    private final DeviceInputs device;
    private final ControlGroupMethod controlGroup;
    private final UnitStatistics statistics = new UnitStatistics();
    private final TreatedSums treatedSums;
    private final InputHasher hasher = new InputHasher();

    PageVerifier(Verifier verifier, PageReadings readings, List<ControlSums> sumsByStratum) {
        parameters = verifier.parameters;
        device = new DeviceInputs(verifier, readings);
        positions = device.positions;
        treatedSums =
                new TreatedSums(parameters, verifier.resource == null ? null : verifier.resource.dispatchedMillis);
        Map<StratumKey, ControlSums> controlSums = Maps.uniqueIndex(sumsByStratum, ControlSums::key);
        controlGroup = parameters.usesFirstMethodVersion()
                ? new ControlGroupVersion1(device, controlSums)
                : new ControlGroupVersion2(device, controlSums);
    }

    List<ControlSums> sumControls(List<Participant> page) {
        return controlGroup.sumControls(page);
    }

    Verifier.VerifiedPage computeRows(List<Participant> page) {
        List<ResultRow> rows = new ArrayList<>(page.size());
        for (Participant participant : page) {
            rows.add(createRow(participant, estimateBaseline(participant)));
            UnitSpan unit = participant.resolveUnit();
            if (unit.last() == participant.deviceIndex()
                    && unit.first() >= page.getFirst().deviceIndex()) {
                statistics.closeUnit(unit);
            }
        }
        return new Verifier.VerifiedPage(parameters, rows, statistics, treatedSums);
    }

    Verifier.Explanation explainRow(Participant participant) {
        Estimate estimate = estimateBaseline(participant);
        DeviceReadings.Builder inputs = new DeviceReadings.Builder();
        device.readings.forEachInput(inputs);
        return new Verifier.Explanation(
                createRow(participant, estimate),
                inputs.buildReadings(participant.deviceIndex()),
                listEnergies(estimate.baseline(), positions.windowStart(), positions.measuredCount()),
                parameters.usesFirstMethodVersion()
                        ? null
                        : listEnergies(
                                estimate.baseline(),
                                Math.min(
                                        positions.rampInStart(),
                                        device.credit.getPositions().rampInStart()),
                                positions.windowStart()));
    }

    private static List<@Nullable Double> listEnergies(@Nullable Baseline baseline, int start, int end) {
        List<@Nullable Double> baselineWh = new ArrayList<>();
        for (int position = start; baseline != null && position < end; position++) {
            baselineWh.add(baseline.isDefined(position) ? baseline.computeEnergy(position) : null);
        }
        return baselineWh;
    }

    private Estimate estimateBaseline(Participant participant) {
        device.selectDevice(participant);
        return parameters.method() == BaselineMethod.CONTROL_GROUP
                ? controlGroup.estimateBaseline(participant)
                : device.matchDays(parameters.method(), device.methodProfiles, participant);
    }

    private ResultRow createRow(Participant participant, Estimate estimate) {
        Baseline baseline = estimate.baseline();
        Baseline credited = participant.treated() ? baseline : null;
        double ditherWh = credited != null && device.flags.contains(ResultFlag.NO_PROFILE)
                ? RoundingDither.computeDitherWh(parameters.windowStart(), participant.deviceId())
                : 0;
        if (baseline != null) {
            device.credit.removeIncomparableRows(baseline, device.eventDayValues);
        }
        Positions periods = device.credit.getPositions();
        int overrunStart = device.credit.getOverrunStart();
        if (overrunStart - periods.windowStart() > positions.countWindowIntervals()) {
            device.flags.add(ResultFlag.EXTENDED_WINDOW);
        }
        Difference overrun = computeShed(credited, overrunStart, periods.windowEnd(), ditherWh);
        if (overrun.intervalCount() > 0) {
            device.flags.add(ResultFlag.OVERRUN);
            treatedSums.addOverrunShed(overrun.roundedWh());
        }
        double handoverWh = (double) device.credit.sumHandoverMilliwattHours() / 1000;
        Difference adjusted = computeShed(baseline, periods.windowStart(), periods.windowEnd(), ditherWh + handoverWh);
        var shed = new Difference(adjusted.roundedWh(), adjusted.unroundedWh() + handoverWh, adjusted.intervalCount());
        MissedRelease missedRelease = describeMissedRelease(participant, credited);
        int ownedCount = countOwnedIntervals(participant)
                - missedRelease.countUnsettledIntervals(positions.countWindowIntervals());
        addToSums(participant, estimate, shed, ownedCount);

        long meteredWh = 0;
        double grossDischargeWh = 0;
        int missingCount = ownedCount;
        for (int position = periods.windowStart(); position < overrunStart; position++) {
            long readingWh = device.eventDayValues[position];
            if (readingWh != MISSING
                    && device.credit.usesReading(position)
                    && (baseline == null || baseline.isDefined(position))) {
                double share = device.credit.getShare(position);
                meteredWh += share > 0 ? readingWh : 0;
                grossDischargeWh += share * (double) Math.max(0, -readingWh);
                missingCount -= device.credit.isExpected(position) ? 1 : 0;
                if (share < 1) {
                    device.flags.add(ResultFlag.SHARED_INTERVALS);
                }
            }
        }
        if (missingCount > 0) {
            device.flags.add(ResultFlag.MISSING_READINGS);
        }
        if (participant.hasContradictedMeters()) {
            device.flags.add(ResultFlag.CONTRADICTED_DEVICE_METERS);
        }
        if (participant.hasSharedMeter()) {
            device.flags.add(ResultFlag.SEVERAL_REGIONS);
        }
        if (!participant.earnsCredits()) {
            device.flags.add(ResultFlag.INELIGIBLE);
        }
        if (participant.hasRuntimeMetering()) {
            device.flags.add(ResultFlag.ESTIMATED_FROM_RUNTIME);
        }
        var ramps = new RampShed(
                computeShed(credited, periods.rampInStart(), periods.windowStart(), ditherWh)
                        .roundedWh(),
                computeShed(
                                credited,
                                periods.windowEnd(),
                                periods.reboundStart(),
                                ditherWh + device.credit.sumRampOutHandoverWh())
                        .roundedWh());
        device.readings.forEachInput(hasher);
        addReadingFlags(hasher.getCombinedFlags(), device.flags);
        if ((hasher.getCombinedFlags() & ReadingFlags.SPLIT) != 0) {
            device.readings.forEachInput((offset, _, flags) -> {
                if ((flags & ReadingFlags.SPLIT) != 0
                        && (offset == 0 || offset == positions.countWindowIntervals() - 1)) {
                    device.flags.add(ResultFlag.SPLIT_READINGS);
                }
            });
        }
        int readingCount = hasher.getReadingCount();
        return new ResultRow(
                divideShed(participant, credited, periods),
                estimate.method(),
                credited == null ? 0 : shed.roundedWh(),
                meteredWh,
                -computeShed(credited, periods.reboundStart(), periods.measuredCount(), ditherWh)
                        .roundedWh(),
                (long) Math.rint(grossDischargeWh),
                missingCount,
                estimate.selectedDays(),
                estimate.adjustment(),
                device.flags,
                readingCount,
                hasher.finishHash(),
                parameters.usesFirstMethodVersion() ? null : ramps,
                missedRelease);
    }

    /** Rows before format version 4 have no columns for it. */
    private MissedRelease describeMissedRelease(Participant participant, @Nullable Baseline credited) {
        if (participant.otherHomes() == null) {
            return MissedRelease.NONE;
        }
        List<IntervalShed> sheds = new ArrayList<>();
        List<IntervalRange> occurrences = Objects.requireNonNullElse(
                parameters.resolveEventFacts().occurrences(),
                List.of(new IntervalRange(0, positions.countWindowIntervals())));
        for (int index = 0; credited != null && index < occurrences.size(); index++) {
            int endOffset = index + 1 < occurrences.size()
                    ? occurrences.get(index + 1).start()
                    : participant.findSettledEnd(positions.countWindowIntervals());
            int endPosition = Math.min(
                    positions.windowStart() + endOffset,
                    device.credit.getPositions().windowEnd());
            for (int position = positions.windowStart() + occurrences.get(index).end();
                    position < endPosition;
                    position++) {
                long shedWh = position >= positions.windowEnd() || device.credit.isExpected(position)
                        ? computeShed(credited, position, position + 1, /* ditherWh= */ 0)
                                .roundedWh()
                        : 0;
                if (shedWh != 0) {
                    sheds.add(new IntervalShed(position - positions.windowStart(), shedWh));
                }
            }
        }
        return new MissedRelease(sheds, device.credit.listUnsettledIntervals());
    }

    /** Sets the shed of each other home. A range at an end of the window includes the long rows that extend it. */
    private Participant divideShed(Participant participant, @Nullable Baseline credited, Positions periods) {
        if (participant.resolveOtherHomes().isEmpty()) {
            return participant;
        }
        IntUnaryOperator toPosition = offset -> offset <= 0
                ? periods.windowStart()
                : offset >= positions.countWindowIntervals() ? periods.windowEnd() : positions.windowStart() + offset;
        return participant.withOtherHomes(participant.resolveOtherHomes().stream()
                .map(home -> home.withShed(computeShed(
                                credited,
                                toPosition.applyAsInt(home.intervals().start()),
                                toPosition.applyAsInt(home.intervals().end()),
                                /* ditherWh= */ 0)
                        .roundedWh()))
                .toList());
    }

    private Difference computeShed(@Nullable Baseline baseline, int start, int end, double ditherWh) {
        return baseline == null
                ? Difference.EMPTY
                : baseline.subtractReadings(device.eventDayValues, device.credit, start, end, ditherWh);
    }

    /** Returns the intervals of the window that are not excluded, and flags those that another event has. */
    private int countOwnedIntervals(Participant participant) {
        int windowCount = positions.countWindowIntervals();
        int ownedCount = windowCount;
        for (IntervalRange excluded : participant.excludedIntervals()) {
            ownedCount -= excluded.countIntervalsWithin(0, windowCount);
            int firstInterval = parameters.resolveEventFacts().findFirstInterval(participant.stratum());
            if (excluded.countIntervalsWithin(Math.max(0, firstInterval), windowCount) > 0) {
                device.flags.add(ResultFlag.SHARED_INTERVALS);
            }
        }
        return ownedCount;
    }

    private void addToSums(Participant participant, Estimate estimate, Difference shed, int ownedCount) {
        Baseline baseline = estimate.baseline();
        StratumKey key = estimate.stratumKey();
        double noMarginWh = 0;
        if (participant.treated()) {
            treatedSums.addExpectedIntervals(ownedCount);
            if (baseline != null) {
                noMarginWh = treatedSums.addDevice(
                        baseline,
                        device.eventDayValues,
                        device.credit,
                        shed,
                        position -> key != null
                                && position < device.credit.getOverrunStart()
                                && controlGroup.hasVariance(position));
                statistics.addNoMarginShed(participant.resolveUnit(), noMarginWh);
            }
        }
        if (baseline != null && key != null && shed.intervalCount() > 0) {
            if (participant.treated()) {
                statistics.getStratum(key).addTreated(shed, noMarginWh);
            } else {
                treatedSums.addControl(baseline, device.eventDayValues);
                controlGroup.addResiduals(baseline, participant.resolveUnit(), key, statistics);
            }
        }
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
        if ((readingFlags & ReadingFlags.ESTIMATED) != 0) {
            flags.add(ResultFlag.ESTIMATED_READINGS);
        }
    }
}
