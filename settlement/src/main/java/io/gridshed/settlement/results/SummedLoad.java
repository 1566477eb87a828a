package io.gridshed.settlement.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.gridshed.settlement.verification.InputShape;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResourceSums;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The load and baseline of a resource's members in an event's window. The verifier measures the members of each {@link InputShape}
 * as one meter, because selecting each member's own highest days would bias the total upward. All groups share one adjustment ratio.
 *
 * @param measuredDeviceCount the members that have a baseline, and a reading that belongs to the event
 * @param selectedDays those of the largest measured group, as is {@code adjustment}
 * @param intervals those of the window
 * @param dispatchedPeriods the window without its rounding and its pauses; null in an export of 44df8a5a or earlier, as is {@code groups}
 */
public record SummedLoad(
        VerificationParameters parameters,
        int measuredDeviceCount,
        List<Integer> selectedDays,
        String adjustment,
        IntervalSeries intervals,
        @Nullable List<DispatchedPeriod> dispatchedPeriods,
        @Nullable List<GroupResult> groups) {
    /** A time in which the event was in force in the region. {@code end} is exclusive. */
    public record DispatchedPeriod(Instant start, Instant end) {}

    /**
     * The verifier's row for one summed meter.
     *
     * @param membersHash the SHA-256 of the sorted identifiers of its devices, or of its homes with the premises source, each followed
     *     by a line feed
     */
    public record GroupResult(
            int deviceCount,
            String membersHash,
            boolean measured,
            List<Integer> selectedDays,
            String adjustment,
            Set<ResultFlag> flags,
            List<IntervalRange> excludedIntervals,
            List<IntervalShare> intervalShares) {}

    /**
     * @param getMemberId returns a member's identifier by its device index
     * @param floorsExports whether each member's negative readings count as 0
     */
    public static SummedLoad computeLoad(
            VerificationParameters parameters,
            List<DispatchedPeriod> dispatchedPeriods,
            ParticipantPages members,
            IntFunction<String> getMemberId,
            ReadingLoader loader,
            boolean floorsExports) {
        List<MeterGroup> groups = groupMembers(parameters, members, loader);
        while (true) {
            var readings = new GroupReadings(groups, parameters.countWindowIntervals(), loader, floorsExports);
            var verifier =
                    new Verifier(parameters, new ResourceSums(sumDispatchedMillis(parameters, dispatchedPeriods)));
            InMemoryResult result = measureGroups(parameters, verifier, groups, readings);
            if (readings.getOverflowedGroups().isEmpty()) {
                return summarizeGroups(
                        parameters,
                        dispatchedPeriods,
                        groups,
                        result,
                        getMemberId,
                        countMeasuredMembers(parameters, verifier, groups, result, readings));
            }
            List<MeterGroup> smallerGroups = new ArrayList<>();
            for (int index = 0; index < groups.size(); index++) {
                MeterGroup group = groups.get(index);
                smallerGroups.addAll(
                        readings.getOverflowedGroups().get(index) ? group.splitInHalves() : List.of(group));
            }
            groups = smallerGroups;
        }
    }

    private static List<MeterGroup> groupMembers(
            VerificationParameters parameters, ParticipantPages members, ReadingLoader loader) {
        var verifier = new Verifier(parameters);
        Map<InputShape, MeterGroup> groups = new LinkedHashMap<>();
        for (int pageIndex = 0; pageIndex < members.countPages(); pageIndex++) {
            verifier.forEachShape(
                    members.listParticipants(pageIndex, List.of()),
                    loader,
                    (shape, deviceIndex) -> groups.computeIfAbsent(
                                    shape, _ -> new MeterGroup(shape, new RoaringBitmap()))
                            .devices()
                            .add(deviceIndex));
        }
        return List.copyOf(groups.values());
    }

    private static InMemoryResult measureGroups(
            VerificationParameters parameters, Verifier verifier, List<MeterGroup> groups, ReadingLoader readings) {
        List<Participant> meters = IntStream.range(0, groups.size())
                .mapToObj(index -> groups.get(index).shape().createMeter(index))
                .toList();
        // A sum does not show that its members are faulty, but their shape does.
        List<Participant> usableMeters = meters.stream()
                .filter(meter ->
                        !groups.get(meter.deviceIndex()).shape().usableOffsets().isEmpty())
                .toList();
        Lists.partition(usableMeters, Verifier.PAGE_SIZE)
                .forEach(page -> verifier.sumAdjustmentPeriods(page, readings));
        return InMemoryResult.computeResult(parameters, verifier, meters, readings);
    }

    /** Returns, by offset, for how long the event was in force in each interval of the window. */
    private static long[] sumDispatchedMillis(VerificationParameters parameters, List<DispatchedPeriod> periods) {
        return IntStream.range(0, parameters.countWindowIntervals())
                .mapToLong(offset -> {
                    long startMillis = parameters.computeIntervalStart(offset).toEpochMilli();
                    long endMillis = parameters.computeIntervalStart(offset + 1).toEpochMilli();
                    return periods.stream()
                            .mapToLong(period -> Math.clamp(period.end.toEpochMilli(), startMillis, endMillis)
                                    - Math.clamp(period.start.toEpochMilli(), startMillis, endMillis))
                            .sum();
                })
                .toArray();
    }

    /** Returns, by offset, the number of members that have a usable reading and a baseline. */
    private static long[] countMeasuredMembers(
            VerificationParameters parameters,
            Verifier verifier,
            List<MeterGroup> groups,
            InMemoryResult result,
            ReadingLoader readings) {
        long[] deviceCounts = new long[parameters.countWindowIntervals()];
        for (List<ResultRow> page : Lists.partition(result.rows(), Verifier.PAGE_SIZE)) {
            // The groups of a page share the loaded days. The explainer loads none until it is applied.
            Function<Participant, Verifier.Explanation> explainer =
                    verifier.createExplainer(Lists.transform(page, ResultRow::participant), readings, List.of());
            for (ResultRow row : page) {
                if (row.countMeasuredIntervals(parameters) <= 0) {
                    continue;
                }
                Participant meter = row.participant();
                MeterGroup group = groups.get(meter.deviceIndex());
                IntStream offsets = group.shape().usableOffsets().stream();
                // Each date has its own baseline, and the row does not say which date lacks one.
                if (group.shape().eligibleDays().size() > 1 && row.missingIntervalCount() > 0) {
                    List<@Nullable Double> baselineWh = explainer.apply(meter).baselineWh();
                    offsets = offsets.filter(offset -> baselineWh.get(offset) != null);
                }
                offsets.forEach(
                        offset -> deviceCounts[offset] += group.devices().getCardinality());
            }
        }
        return deviceCounts;
    }

    private static SummedLoad summarizeGroups(
            VerificationParameters parameters,
            List<DispatchedPeriod> dispatchedPeriods,
            List<MeterGroup> groups,
            InMemoryResult result,
            IntFunction<String> getMemberId,
            long[] deviceCounts) {
        List<GroupResult> groupResults = new ArrayList<>();
        for (ResultRow row : result.rows()) {
            MeterGroup group = groups.get(row.participant().deviceIndex());
            int deviceCount = group.devices().getCardinality();
            boolean isMeasured = row.countMeasuredIntervals(parameters) > 0;
            Hasher membersHash = Hashing.sha256().newHasher();
            group.devices().stream()
                    .mapToObj(getMemberId)
                    .sorted()
                    .forEach(memberId -> membersHash.putString(memberId + "\n", UTF_8));
            groupResults.add(new GroupResult(
                    deviceCount,
                    membersHash.hash().toString(),
                    isMeasured,
                    row.selectedDays(),
                    row.adjustment(),
                    row.flags(),
                    group.shape().excludedIntervals(),
                    group.shape().intervalShares()));
        }
        List<GroupResult> measured =
                groupResults.stream().filter(GroupResult::measured).toList();
        Optional<GroupResult> largest = measured.stream().max(Comparator.comparingInt(GroupResult::deviceCount));
        IntervalSeries series = requireNonNull(result.summary().summarizeIntervals());
        int start = parameters.resolveEventFacts().rampInIntervalCount();
        int end = start + deviceCounts.length;
        return new SummedLoad(
                parameters,
                measured.stream().mapToInt(GroupResult::deviceCount).sum(),
                largest.map(GroupResult::selectedDays).orElse(List.of()),
                largest.map(GroupResult::adjustment).orElse(""),
                new IntervalSeries(
                        parameters.windowStart(),
                        series.baselineWh().subList(start, end),
                        series.loadWh().subList(start, end),
                        series.shedWh().subList(start, end),
                        Arrays.stream(deviceCounts).boxed().toList()),
                dispatchedPeriods,
                groupResults);
    }
}
