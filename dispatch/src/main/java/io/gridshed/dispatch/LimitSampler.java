package io.gridshed.dispatch;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.plan.PlanGrid;
import io.gridshed.dispatch.plan.PlanInputs.Rotation;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds when duration limits and rests remove or supply the devices of a plan, from a sample of bounded size.
 *
 * @param spec has the end and the restore window of the plan
 * @param firstBeginMillis when the devices that the plan's first step adds would begin
 * @param getBurstFraction by step, the share of the event's devices that begin together with its additions
 */
record LimitSampler(
        CellState state,
        EventSpec spec,
        PlanGrid grid,
        long firstBeginMillis,
        IntToDoubleFunction getBurstFraction,
        DispatchSettings settings) {
    private static final int SAMPLE_COUNT = 512;
    /** The eligibility of resting devices is checked at every so many steps. */
    private static final int ELIGIBILITY_STEP_COUNT = 4;

    /** The limit of a device's program, or 0, and the end that it inherits from another event, or {@code Long.MAX_VALUE}. */
    private record Limit(long durationMillis, long inheritedEndMillis) {}

    /** @param getRotationMillis when a selected device is replaced */
    Rotation sampleRotation(
            DeviceType type, DevicePools pools, RoaringBitmap assigned, IntToLongFunction getRotationMillis) {
        Strata strata = pools.strata();
        RoaringBitmap members = RoaringBitmap.or(
                strata.streamStrata(type).mapToObj(strata::getMembers).iterator());
        RoaringBitmap reusable = RoaringBitmap.and(members, RoaringBitmap.or(pools.reusable(), pools.paused()));
        double reusableWatts =
                strata.sumRatedWatts(type, i -> RoaringBitmap.andCardinality(strata.getMembers(i), reusable));
        RoaringBitmap unused = sampleDevices(RoaringBitmap.and(members, pools.unused()));
        ShadowTable shadows = state.getShadows();
        var displaced = new RoaringBitmap();
        Multiset<Limit> limits = LinkedHashMultiset.create();
        long stepMillis = Math.max(1, grid.getStartMillis(1) - grid.startMillis());
        unused.forEach((int deviceIndex) -> {
            long inheritedEndMillis = Long.MAX_VALUE;
            if (shadows.isCurtailment(deviceIndex) && shadows.getCurtailmentEndMillis(deviceIndex) > firstBeginMillis) {
                displaced.add(deviceIndex);
                inheritedEndMillis = shadows.getLimitEndMillis(deviceIndex);
            }
            limits.add(new Limit(
                    getLimitMillis(deviceIndex),
                    inheritedEndMillis > grid.reboundEndMillis()
                            ? Long.MAX_VALUE
                            : inheritedEndMillis - Math.floorMod(inheritedEndMillis - grid.startMillis(), stepMillis)));
        });
        return new Rotation(
                computeSurvival(RoaringBitmap.and(members, assigned), getRotationMillis, 1),
                computeSurvival(reusable, getRotationMillis, reusableWatts),
                windowFraction -> IntStream.range(0, grid.eventStepCount())
                        .mapToObj(step -> computeAdditionSurvival(
                                limits,
                                step,
                                RotationSchedule.scaleWindowFraction(
                                        windowFraction, getBurstFraction.applyAsDouble(step))))
                        .toArray(double[][]::new),
                (double) displaced.getCardinality() / Math.max(1, limits.size()),
                computeMeanCurtailedMillis(displaced));
    }

    /** Returns whether some of {@code devices} would reach their program's limit before the end. */
    boolean hasRotation(RoaringBitmap devices) {
        return sampleDevices(devices).stream()
                .mapToLong(this::getLimitMillis)
                .anyMatch(limitMillis -> limitMillis > 0 && firstBeginMillis + limitMillis < grid.endMillis());
    }

    private long getLimitMillis(int deviceIndex) {
        return state.getProgram(state.getRegistry().getProgram(deviceIndex)).getMaxEventDurationMillis();
    }

    /**
     * Returns, by step, the rated power that late strata of {@code type} could supply.
     *
     * @param resting a sample of the {@code restingCount} devices in scope that are ineligible now
     */
    double[] computeLateWatts(DeviceType type, RoaringBitmap resting, int restingCount) {
        RoaringBitmap ofType =
                Bitmaps.filterBitmap(resting, deviceIndex -> state.getRegistry().getDeviceType(deviceIndex) == type);
        var watts = new double[grid.getStepCount()];
        for (int step = 0; step < grid.eventStepCount() && !ofType.isEmpty(); step += ELIGIBILITY_STEP_COUNT) {
            RoaringBitmap eligible = state.filterEligibleDevices(spec, ofType, grid.getStartMillis(step));
            int deviceCount = (int) ((long) restingCount * eligible.getCardinality() / resting.getCardinality());
            double meanWatts = eligible.stream()
                    .map(state.getRegistry()::getRatedWatts)
                    .average()
                    .orElse(0);
            // A late survey follows a round or more after the devices become eligible.
            Arrays.fill(
                    watts,
                    step + 1,
                    watts.length,
                    meanWatts * (deviceCount - HoldoutDraw.getMinimumCount(deviceCount)));
        }
        return watts;
    }

    /** Returns one device from each of up to {@link #SAMPLE_COUNT} equal ranges of ranks, at a pseudo-random rank. */
    static RoaringBitmap sampleDevices(RoaringBitmap devices) {
        long deviceCount = devices.getLongCardinality();
        if (deviceCount <= SAMPLE_COUNT) {
            return devices;
        }
        return RoaringBitmap.bitmapOf(IntStream.range(0, SAMPLE_COUNT)
                .map(i -> devices.select((int)
                        ((i * deviceCount + Math.floorMod(HashCommon.murmurHash3(i), deviceCount)) / SAMPLE_COUNT)))
                .toArray());
    }

    private double[] computeSurvival(RoaringBitmap devices, IntToLongFunction getRotationMillis, double scale) {
        long[] rotationMillis = sampleDevices(devices).stream()
                .mapToLong(getRotationMillis)
                .sorted()
                .toArray();
        var survival = new double[grid.getStepCount()];
        int rotatedCount = 0;
        for (int step = 0; step < survival.length; step++) {
            while (rotatedCount < rotationMillis.length && rotationMillis[rotatedCount] <= grid.getMiddleMillis(step)) {
                rotatedCount++;
            }
            survival[step] = scale * (1 - (double) rotatedCount / Math.max(1, rotationMillis.length));
        }
        return survival;
    }

    private double[] computeAdditionSurvival(Multiset<Limit> limits, int additionStep, double windowFraction) {
        long beginMillis = additionStep == 0 ? firstBeginMillis : grid.getStartMillis(additionStep);
        var survival = new double[grid.getStepCount()];
        limits.forEachEntry((limit, count) -> {
            long limitEndMillis = Math.min(
                    limit.inheritedEndMillis(),
                    limit.durationMillis() == 0 ? Long.MAX_VALUE : beginMillis + limit.durationMillis());
            for (int step = additionStep;
                    step < survival.length && grid.getMiddleMillis(step) < limitEndMillis;
                    step++) {
                survival[step] += (double) count
                        / limits.size()
                        * RotationSchedule.computeRemainingFraction(
                                spec,
                                beginMillis,
                                limitEndMillis,
                                limit.durationMillis(),
                                grid.getMiddleMillis(step),
                                windowFraction,
                                settings);
            }
        });
        return survival;
    }

    /** Returns for how long other events will have curtailed {@code devices} when the plan's first step takes them. */
    private long computeMeanCurtailedMillis(RoaringBitmap devices) {
        long totalMillis = 0;
        for (CellEvent other : devices.isEmpty() ? List.<CellEvent>of() : state.getEvents()) {
            RoaringBitmap held = RoaringBitmap.and(devices, other.assignedDevices());
            for (int i = other.changes().size() - 1; i >= 0 && !held.isEmpty(); i--) {
                AssignmentChange change = other.changes().get(i);
                totalMillis += RoaringBitmap.andCardinality(held, change.addedDevices())
                        * Math.max(0, firstBeginMillis - Math.max(change.timeMillis(), change.notBeforeMillis()));
                held.andNot(change.addedDevices());
            }
        }
        return totalMillis / Math.max(1, devices.getCardinality());
    }
}
