package io.gridshed.dispatch.plan;

import com.google.common.collect.Iterables;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The devices of an event at one time, from which their return is simulated. No method changes them. */
public final class ReturnModel {
    /** An early release counts this many times its predicted load until measurements show it, because it cannot be taken back. */
    public static final double EFFECT_MARGIN_RATIO = 1.5;

    private static final double STEP_HOURS = 1.0 / 12;
    private static final double MINUTE_HOURS = 1.0 / 60;
    private static final int MAXIMUM_WINDOW_STEP_COUNT = 32;
    private static final int REBOUND_STEP_COUNT = 16;
    private static final int LOOKAHEAD_STEP_COUNT = 12;
    private static final int BISECTION_COUNT = 6;
    private static final long HALF_MINUTE_MILLIS = 30_000;
    private static final double NEGLIGIBLE_PAYBACK_FRACTION = 0.001;

    private static final Schedule NO_RELEASES = new Schedule() {
        @Override
        public double getRemainingFraction(DeviceType type, long timeMillis) {
            return 1;
        }

        @Override
        public boolean isOldestFirst(DeviceType type) {
            return false;
        }
    };

    record TypeState(DeviceType type, TypeCohorts cohorts, LoadForecast forecast) {}

    /** When devices return unless they are released earlier. An early release takes those that are due first. */
    public interface Schedule {
        /** Returns the share of the devices that are curtailed now, and are due after {@code timeMillis}. */
        double getRemainingFraction(DeviceType type, long timeMillis);

        /** Returns whether the devices that have been curtailed longest are due first. */
        boolean isOldestFirst(DeviceType type);
    }

    /** @param boundariesMillis one more than {@code shedWatts}, which are the means between them */
    @SuppressWarnings("ArrayRecordComponent") // Curves are never compared, and no array is modified.
    public record Curve(long[] boundariesMillis, double[] shedWatts) {
        public double getPeakReboundWatts() {
            return -Arrays.stream(shedWatts).reduce(0, Math::min);
        }
    }

    private final List<TypeState> types;
    private final long startMillis;
    private final long hourMillis;

    ReturnModel(List<TypeState> types, long startMillis, long hourMillis) {
        this.types = types.stream()
                .map(type -> new TypeState(type.type(), type.cohorts().copyCoarseState(), type.forecast()))
                .toList();
        this.startMillis = startMillis;
        this.hourMillis = hourMillis;
    }

    /** Returns the devices as of the last point of each trace up to {@code timeMillis}. */
    public static ReturnModel replayTraces(
            List<ResponseTrace> traces, Function<DeviceType, TypeModel> getModel, long timeMillis, long hourMillis) {
        List<TypeState> types = new ArrayList<>();
        for (ResponseTrace trace : traces) {
            DeviceType type = DeviceType.valueOf(trace.getDeviceType());
            TypeModel model = getModel.apply(type);
            List<TracePoint> points = trace.getPointsList().stream()
                    .takeWhile(point -> trace.getBeginMillis() + point.getElapsedMillis() <= timeMillis)
                    .toList();
            if (!points.isEmpty()) {
                types.add(new TypeState(
                        type,
                        TraceReplay.replayTrace(
                                        points,
                                        model.getResponse(points.getFirst().getLoadRatio()),
                                        (double) hourMillis)
                                .cohorts(),
                        model.createForecast(timeMillis, points.getLast().getLoadRatio())));
            }
        }
        return new ReturnModel(types, timeMillis, hourMillis);
    }

    /** Returns by how much the load rises if every curtailed device returns, now or after up to {@code holdMillis}. */
    public double computeReturnWatts(long holdMillis) {
        return Math.max(computeStepWatts(0), computeStepWatts((double) holdMillis / hourMillis));
    }

    /** Returns the shed that is lost up to the end of each of the next {@code minuteCount} minutes, if no device is released. */
    public double[] computeDecayWatts(int minuteCount) {
        long[] boundariesMillis = LongStream.rangeClosed(0, 2L * minuteCount + 1)
                .map(step -> startMillis + step * HALF_MINUTE_MILLIS)
                .toArray();
        double[] shedWatts = simulateSchedule(NO_RELEASES, boundariesMillis).shedWatts();
        var decayWatts = new double[minuteCount];
        double totalWatts = 0;
        for (int minute = 0; minute < minuteCount; minute++) {
            totalWatts += Math.max(0, shedWatts[2 * minute] - shedWatts[2 * minute + 2]);
            decayWatts[minute] = totalWatts;
        }
        return decayWatts;
    }

    /**
     * Returns the highest rebound from this time on, per rated watt, of other devices of {@code type} that have all returned. It is
     * infinite if this model lacks the type.
     *
     * @param beginMillis since when they were curtailed
     * @param endMillis when the first returned
     * @param returnMillis when the last returned, which is not after this time
     * @param getRemainingFraction the share that was still curtailed at a time between those two
     */
    public double computeResidualRatio(
            DeviceType type,
            long beginMillis,
            long endMillis,
            long returnMillis,
            LongToDoubleFunction getRemainingFraction) {
        TypeState own = Iterables.find(types, state -> state.type() == type, null);
        if (own == null) {
            return Double.POSITIVE_INFINITY;
        }
        var other = new TypeState(type, new TypeCohorts(own.cohorts().response), own.forecast());
        other.cohorts().curtailed.add(other.cohorts().createCohort(1, 0));
        double stepMillis = (double) Math.max(1, endMillis - beginMillis) / REBOUND_STEP_COUNT;
        for (int step = 0; step < REBOUND_STEP_COUNT; step++) {
            long middleMillis = beginMillis + (long) ((step + 0.5) * stepMillis);
            var _ = other.cohorts().advanceAll(createInterval(other, stepMillis / hourMillis, middleMillis));
        }
        var model = new ReturnModel(List.of(other), endMillis, hourMillis);
        // A falling load gives recovering devices more headroom, so the rebound can rise again.
        long[] boundariesMillis = LongStream.concat(
                        Arrays.stream(model.createBoundaries(returnMillis, startMillis - returnMillis))
                                .filter(timeMillis -> timeMillis < startMillis),
                        LongStream.rangeClosed(0, LOOKAHEAD_STEP_COUNT)
                                .map(step -> startMillis + (long) Math.ceil(step * STEP_HOURS * hourMillis)))
                .toArray();
        var schedule = new Schedule() {
            @Override
            public double getRemainingFraction(DeviceType scheduledType, long timeMillis) {
                return timeMillis < returnMillis ? getRemainingFraction.applyAsDouble(timeMillis) : 0;
            }

            @Override
            public boolean isOldestFirst(DeviceType scheduledType) {
                return false;
            }
        };
        double[] shedWatts = model.simulateSchedule(schedule, boundariesMillis).shedWatts();
        return -Arrays.stream(shedWatts, shedWatts.length - LOOKAHEAD_STEP_COUNT, shedWatts.length)
                .reduce(0, Math::min);
    }

    /** Returns whether at least 1 W of rated power is curtailed. */
    public boolean hasCurtailedDevices() {
        return sumAllCohorts(TypeCohorts::getCurtailedRatedWatts) >= 1;
    }

    /** Returns whether only released devices will rebound, as when all have reached a duration limit. */
    public boolean isFullyReleased() {
        return sumAllCohorts(TypeCohorts::getPaybackWattHours)
                < NEGLIGIBLE_PAYBACK_FRACTION * sumAllCohorts(TypeCohorts::getUnpaidWattHours);
    }

    /** Returns the rated power of the curtailed devices of {@code type} or, if {@link #isFullyReleased}, of the released ones. */
    public double getReturningRatedWatts(DeviceType type) {
        return sumCohorts(
                type, isFullyReleased() ? TypeCohorts::getReleasedRatedWatts : TypeCohorts::getCurtailedRatedWatts);
    }

    /** Returns the share of {@code type} in the energy that the devices of {@link #getReturningRatedWatts} will draw again. */
    public double getDeferredFraction(DeviceType type) {
        ToDoubleFunction<TypeCohorts> getWattHours =
                isFullyReleased() ? TypeCohorts::getUnpaidWattHours : TypeCohorts::getPaybackWattHours;
        return sumCohorts(type, getWattHours) / Math.max(Double.MIN_NORMAL, sumAllCohorts(getWattHours));
    }

    /** Returns the mean of {@code getValue} over the curtailed devices of {@code type}, by when they began. */
    public double averageByBegin(DeviceType type, LongToDoubleFunction getValue) {
        TypeCohorts cohorts =
                Iterables.find(types, state -> state.type() == type).cohorts();
        double sum = 0;
        for (TypeCohorts.Curtailed cohort : cohorts.curtailed) {
            sum += cohort.ratedWatts * getValue.applyAsDouble(startMillis - (long) (cohort.ageHours * hourMillis));
        }
        return sum / Math.max(1, cohorts.getCurtailedRatedWatts());
    }

    /** Returns the boundaries of equal steps up to {@code hardEndMillis}, and then of equal steps through the rebound. */
    public long[] createBoundaries(long hardEndMillis, long reboundMillis) {
        long windowMillis = Math.max(0, hardEndMillis - startMillis);
        long stepCount =
                Math.min(MAXIMUM_WINDOW_STEP_COUNT, (long) Math.ceil(windowMillis / (STEP_HOURS * hourMillis)));
        long tailMillis = Math.max(REBOUND_STEP_COUNT, reboundMillis);
        return LongStream.concat(
                        LongStream.range(0, stepCount).map(step -> startMillis + windowMillis * step / stepCount),
                        LongStream.rangeClosed(0, REBOUND_STEP_COUNT)
                                .map(step -> startMillis + windowMillis + tailMillis * step / REBOUND_STEP_COUNT))
                .toArray();
    }

    /** Returns the shed if no device is released early. */
    public Curve simulateSchedule(Schedule schedule, long[] boundariesMillis) {
        return new Curve(
                boundariesMillis, new Run(schedule, boundariesMillis).runSteps(0, boundariesMillis.length - 1));
    }

    /**
     * Returns the shed if each step releases as many devices early as {@code limitWatts} permits.
     *
     * @param maxSpeed the highest rate of releases, relative to that of the schedule
     */
    public Curve simulateControl(Schedule schedule, long[] boundariesMillis, double limitWatts, double maxSpeed) {
        var run = new Run(schedule, boundariesMillis);
        var shedWatts = new double[boundariesMillis.length - 1];
        long previousMillis = startMillis;
        for (int step = 0; step < shedWatts.length; step++) {
            long middleMillis = run.getMiddleMillis(step);
            run.dueMillis = run.findDueMillis(
                    step, limitWatts, 1, run.dueMillis + (long) (maxSpeed * (middleMillis - previousMillis)));
            shedWatts[step] = run.runStep(step);
            previousMillis = middleMillis;
        }
        return new Curve(boundariesMillis, shedWatts);
    }

    /** Returns the latest due time, within the given range, whose devices the first step can release within {@code limitWatts}. */
    public long findReleasableDueMillis(
            Schedule schedule, long[] boundariesMillis, double limitWatts, long minDueMillis, long maxDueMillis) {
        return new Run(new Run(schedule, boundariesMillis), minDueMillis)
                .findDueMillis(0, limitWatts, EFFECT_MARGIN_RATIO, maxDueMillis);
    }

    /** Returns the simulated shed at this time. */
    public double computeShedWatts() {
        return types.stream()
                .mapToDouble(type -> type.cohorts()
                        .copyState()
                        .advanceAll(createInterval(type, MINUTE_HOURS, startMillis))
                        .getTotalWatts())
                .sum();
    }

    private double sumAllCohorts(ToDoubleFunction<TypeCohorts> getValue) {
        return types.stream().map(TypeState::cohorts).mapToDouble(getValue).sum();
    }

    private double sumCohorts(DeviceType type, ToDoubleFunction<TypeCohorts> getValue) {
        return types.stream()
                .filter(state -> state.type() == type)
                .map(TypeState::cohorts)
                .mapToDouble(getValue)
                .sum();
    }

    private double computeStepWatts(double holdHours) {
        double watts = 0;
        for (TypeState type : types) {
            TypeCohorts held = type.cohorts().copyState();
            var _ = held.advanceAll(createInterval(type, Math.max(MINUTE_HOURS, holdHours), startMillis));
            TypeCohorts released = held.copyState();
            released.releaseFraction(1);
            TypeCohorts.Interval interval = createInterval(type, MINUTE_HOURS, startMillis);
            watts += held.advanceAll(interval).getTotalWatts()
                    - released.advanceAll(interval).getTotalWatts();
        }
        return watts;
    }

    private static TypeCohorts.Interval createInterval(TypeState type, double hours, long timeMillis) {
        return TypeCohorts.Interval.fromHours(
                type.cohorts().response, hours, type.forecast().getLoadRatio(timeMillis));
    }

    /** One simulated return. Not thread-safe. */
    private final class Run {
        private final Schedule schedule;
        private final long[] boundariesMillis;
        private final List<TypeCohorts> cohorts;
        private final double[] remainingFractions;

        /** The devices that are due by this time are released. */
        private long dueMillis;

        Run(Schedule schedule, long[] boundariesMillis) {
            this.schedule = schedule;
            this.boundariesMillis = boundariesMillis;
            cohorts = types.stream().map(type -> type.cohorts().copyState()).toList();
            remainingFractions = types.stream().mapToDouble(_ -> 1).toArray();
            dueMillis = startMillis;
        }

        Run(Run original, long dueMillis) {
            schedule = original.schedule;
            boundariesMillis = original.boundariesMillis;
            cohorts = original.cohorts.stream().map(TypeCohorts::copyState).toList();
            remainingFractions = original.remainingFractions.clone();
            this.dueMillis = dueMillis;
        }

        /** An early release must take no step past the limit, and must not worsen one that the schedule takes past it. */
        long findDueMillis(int step, double limitWatts, double marginRatio, long maxDueMillis) {
            int endStep = Math.min(boundariesMillis.length - 1, step + LOOKAHEAD_STEP_COUNT);
            double[] scheduledWatts = new Run(this, dueMillis).runSteps(step, endStep);
            long lowMillis = dueMillis;
            long highMillis = Math.min(maxDueMillis, boundariesMillis[boundariesMillis.length - 1]);
            long trialMillis = highMillis;
            for (int i = 0; i <= BISECTION_COUNT && lowMillis < highMillis; i++) {
                double[] watts = new Run(this, trialMillis).runSteps(step, endStep);
                if (IntStream.range(0, watts.length)
                        .allMatch(index -> marginRatio * (scheduledWatts[index] - watts[index])
                                <= Math.max(0, limitWatts + scheduledWatts[index]))) {
                    lowMillis = trialMillis;
                } else {
                    highMillis = trialMillis;
                }
                trialMillis = (lowMillis + highMillis) / 2;
            }
            return lowMillis;
        }

        double[] runSteps(int firstStep, int endStep) {
            return IntStream.range(firstStep, endStep)
                    .mapToDouble(this::runStep)
                    .toArray();
        }

        /** Returns the mean shed in {@code step}, which must follow the last one that was run. */
        double runStep(int step) {
            dueMillis = Math.max(dueMillis, getMiddleMillis(step));
            double hours = (double) (boundariesMillis[step + 1] - boundariesMillis[step]) / hourMillis;
            double shedWatts = 0;
            for (int i = 0; i < types.size(); i++) {
                TypeState type = types.get(i);
                TypeCohorts typeCohorts = cohorts.get(i);
                double remainingFraction = schedule.getRemainingFraction(type.type(), dueMillis);
                double releasedFraction = remainingFraction == 0 ? 1 : 1 - remainingFraction / remainingFractions[i];
                remainingFractions[i] = remainingFraction;
                if (schedule.isOldestFirst(type.type())) {
                    var _ = typeCohorts.releaseOldest(releasedFraction * typeCohorts.getCurtailedRatedWatts());
                } else {
                    typeCohorts.releaseFraction(releasedFraction);
                }
                typeCohorts.releaseFraction(-Math.expm1(-typeCohorts.response.optOutsPerHour() * hours));
                shedWatts += typeCohorts
                        .advanceAll(createInterval(type, hours, getMiddleMillis(step)))
                        .getTotalWatts();
            }
            return shedWatts;
        }

        long getMiddleMillis(int step) {
            return (boundariesMillis[step] + boundariesMillis[step + 1] + 1) / 2;
        }
    }
}
