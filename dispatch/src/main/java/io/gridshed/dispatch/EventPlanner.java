package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRound;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.plan.PlanGrid;
import io.gridshed.dispatch.plan.PlanInputs;
import io.gridshed.dispatch.plan.PlanInputs.TypeInputs;
import io.gridshed.dispatch.plan.PlanSolver;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.dispatch.SupplyPoint;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the remainder of an event, for a quote and for a round alike, from the pools that its rounds select from.
 *
 * @param eventId that of {@code spec}, unless that is from {@link PlanSchedule#findLaterSpec}, which clears it
 * @param leadMillis how long before the start the first devices begin
 */
record EventPlanner(
        CellState state,
        FleetModel model,
        DispatchSettings settings,
        String eventId,
        EventSpec spec,
        DevicePools pools,
        SupplyCurve supply,
        long leadMillis,
        long nowMillis) {
    private static final int SUPPLY_POINTS_PER_TIER = 8;
    /** Without a day of readings, the present load counts as a measurement of this many hours. */
    private static final int PRESENT_LOAD_HOURS = 2;
    /** The rotation window of a smaller share of the devices hardly changes the capacity. */
    private static final double MINIMUM_BURST_FRACTION = 0.2;
    /** A plan is repeated at this interval, in appliance hours, unless the event or its shortfall changes. */
    private static final double PLAN_INTERVAL_HOURS = 1.0 / 60;

    /**
     * What a running event has done so far.
     *
     * @param limitWatts the limit on commanded load, before the allowance for {@code rotatedWatts}
     * @param burstFraction the share of the event's devices that begin together with the present additions
     * @param windowFraction the rotation window of the previous plan
     * @param wasSustainable whether the previous plan held the same target
     */
    private record Progress(
            List<ResponseTrace> traces,
            RoaringBitmap assigned,
            IntToLongFunction getRotationMillis,
            double limitWatts,
            double rotatedWatts,
            double burstFraction,
            double windowFraction,
            boolean wasSustainable,
            RoundMeasurement measurement) {
        static final Progress NONE = new Progress(
                List.of(),
                new RoaringBitmap(),
                _ -> RotationSchedule.NO_ROTATION,
                0,
                0,
                1,
                RotationSchedule.DEFAULT_WINDOW_FRACTION,
                false,
                RoundMeasurement.getDefaultInstance());
    }

    EventPlanner withEventId(String otherEventId) {
        return new EventPlanner(state, model, settings, otherEventId, spec, pools, supply, leadMillis, nowMillis);
    }

    /** Quotes an event that has selected no device. Its capacity is the lowest of its plans, and its intervals are the first plan's. */
    CapacityQuote.Builder createQuote() {
        List<PlanGrid> grids = PlanSchedule.listGrids(spec, nowMillis, settings);
        PlanSolver solver = createSolver(grids.getFirst(), Progress.NONE);
        EventPlan.Builder plan = solvePlan(grids.getFirst(), solver, Progress.NONE);
        for (PlanGrid grid : grids.subList(1, grids.size())) {
            PlanMerger.addLaterPlan(plan, solvePlan(grid, createSolver(grid, Progress.NONE), Progress.NONE));
        }
        return quoteSupply()
                .addAllHourlyCapacityWatts(solver.computeHourlyWatts())
                .setPlan(plan);
    }

    /** Returns the plan of an event without steps, as {@link #createQuote} would, but without its return. */
    CapacityQuote.Builder quotePlan() {
        return CapacityQuote.newBuilder()
                .setPlan(createSolver(
                                PlanSchedule.listGrids(spec, nowMillis, settings)
                                        .getFirst(),
                                Progress.NONE)
                        .createPlan(getPeakWatts())
                        .plan());
    }

    /** Returns the part of a quote that describes the start, and needs no plan. */
    CapacityQuote.Builder quoteSupply() {
        List<SupplyPoint> points = supply.samplePoints(SUPPLY_POINTS_PER_TIER);
        return CapacityQuote.newBuilder()
                .setDispatchableCount(points.getLast().getDeviceCount())
                .setCapacityWatts(supply.getCapacityWatts())
                .addAllSupplyCurve(points);
    }

    /**
     * Adds the plan and its alarm to {@code round}, which has its measurement and its traces.
     *
     * @param laterPlan that of {@link PlanSchedule#findLaterSpec}
     */
    void addPlan(CellEvent event, RoundInputs inputs, Optional<EventPlan> laterPlan, RoundEntry.Builder round) {
        RoundMeasurement measurement = round.getMeasurement();
        double burstFraction = computeBurstFraction(event, round);
        EventPlan plan = isPlanCurrent(event, measurement)
                ? event.controllerState().getPlan().toBuilder()
                        .setReturnForecast(event.controllerState().getReturnForecast())
                        .build()
                : planRemainder(createProgress(event, inputs, round, wasSustainable(event)));
        EventPlan.Builder merged = plan.toBuilder();
        laterPlan.ifPresent(later -> PlanMerger.addLaterPlan(merged, later));
        setPlan(round, merged.build());
        round.getMeasurementBuilder().setRotationWindowFraction((float)
                RotationSchedule.scaleWindowFraction(plan.getRotationWindowFraction(), burstFraction));
    }

    /** Returns the plan that the next round of {@code event} would have if {@code spec} were its amendment. */
    EventPlan previewPlan(CellEvent event, RoundInputs inputs) {
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setControllerState(inputs.learnedState())
                .setAddedDevices(Bitmaps.encodeBitmap(new RoaringBitmap()))
                .setMeasurement(event.rounds().getLast().measurement());
        return planRemainder(createProgress(event, inputs, round, /* wasSustainable= */ false));
    }

    private Progress createProgress(
            CellEvent event, RoundInputs inputs, RoundEntry.Builder round, boolean wasSustainable) {
        return new Progress(
                round.getControllerState().getTracesList(),
                event.assignedDevices(),
                inputs.getIndex()::getRotationMillis,
                CommandedLoad.computeLimitWatts(event, nowMillis, settings),
                inputs.sumRotatedWatts(nowMillis),
                computeBurstFraction(event, round),
                Math.max(
                        RotationSchedule.DEFAULT_WINDOW_FRACTION,
                        event.controllerState().getPlan().getRotationWindowFraction()),
                wasSustainable,
                round.getMeasurement());
    }

    /** Returns the share of the devices that {@code round} adds or, if larger, the share of the target that is too new to have settled. */
    private double computeBurstFraction(CellEvent event, RoundEntry.Builder round) {
        long settledMillis = nowMillis - ApplianceTimes.getResponseTimeoutMillis(settings);
        double settledWatts = event.rounds().reversed().stream()
                .takeWhile(earlier ->
                        earlier.change().logIndex() > spec.getPosition().getOccurrenceLogIndex())
                .map(EventRound::measurement)
                .filter(earlier -> earlier.getTimeMillis() <= settledMillis)
                .mapToDouble(RoundMeasurement::getTargetWatts)
                .findFirst()
                .orElse(0);
        double addedCount = Bitmaps.decodeBitmap(round.getAddedDevices()).getCardinality();
        return Math.max(
                1 - settledWatts / Math.max(1, spec.getTargetWatts()),
                addedCount / Math.max(1, addedCount + event.assignedDevices().getCardinality()));
    }

    static void setPlan(RoundEntry.Builder round, EventPlan plan) {
        // The entry has the decay and the feeders once, in the forecast that the ramp budget and the status read.
        round.getControllerStateBuilder()
                .setPlan(plan)
                .setReturnForecast(plan.getReturnForecast())
                .getPlanBuilder()
                .getReturnForecastBuilder()
                .clearFeederExcesses()
                .clearPresentDecayWatts()
                .clearFinalDecayWatts();
        if (plan.getHasShortfall()) {
            round.getMeasurementBuilder().addAlarms(DispatchAlarm.DISPATCH_ALARM_UNSUSTAINABLE);
        }
    }

    private static boolean wasSustainable(CellEvent event) {
        return !RoundQueue.isChanged(event)
                && !event.selectedDevices().isEmpty()
                && !event.controllerState().getPlan().getHasShortfall();
    }

    private boolean isPlanCurrent(CellEvent event, RoundMeasurement measurement) {
        if (RoundQueue.isChanged(event) || event.selectedDevices().isEmpty()) {
            return false;
        }
        return hasPresentShortfall(measurement)
                        == hasPresentShortfall(event.rounds().getLast().measurement())
                && Math.abs(nowMillis - event.controllerState().getPlan().getTimeMillis())
                        < PLAN_INTERVAL_HOURS * settings.previewInterval().toMillis();
    }

    private EventPlan planRemainder(Progress progress) {
        PlanGrid grid = PlanSchedule.listGrids(spec, nowMillis, settings).getFirst();
        EventPlan.Builder plan = solvePlan(grid, createSolver(grid, progress), progress);
        if (hasPresentShortfall(progress.measurement())) {
            // A measured shortfall outranks the model.
            double deliverableWatts = getPeakWatts()
                    * Math.max(0, 1 - progress.measurement().getShortfallWatts() / Math.max(1, spec.getTargetWatts()));
            plan.setHasShortfall(true)
                    .setSustainableUntilMillis(grid.startMillis())
                    .setSustainedCapacityWatts(Math.min(plan.getSustainedCapacityWatts(), deliverableWatts));
        }
        return plan.build();
    }

    private boolean hasPresentShortfall(RoundMeasurement measurement) {
        return measurement.getShortfallWatts() > (1 - PlanSolver.SUSTAINABLE_FRACTION) * spec.getTargetWatts();
    }

    /** The forecast has the loads of the first occurrence in {@code grid}, which the ramp budget needs, and the bounds of all. */
    private EventPlan.Builder solvePlan(PlanGrid grid, PlanSolver solver, Progress progress) {
        EventPlan.Builder plan = planLastReturn(grid, solver, progress);
        return plan.setReturnForecast(Stream.concat(
                        PlanSchedule.listEarlierEnds(spec, grid, settings).stream()
                                .map(part -> planLastReturn(part, createSolver(part, progress), progress)
                                        .getReturnForecast()),
                        Stream.of(plan.getReturnForecast()))
                .reduce(PlanMerger::addLaterReturn)
                .orElseThrow());
    }

    private EventPlan.Builder planLastReturn(PlanGrid grid, PlanSolver solver, Progress progress) {
        PlanSolver.Solution solution = solver.createPlan(getPeakWatts());
        EventSpec planned = spec.toBuilder()
                .setStartMillis(grid.startMillis() > nowMillis ? grid.startMillis() : spec.getStartMillis())
                .setEndMillis(grid.endMillis())
                .setRestoreWindowMillis(EventSteps.computeRestoreWindowMillis(
                        EventSteps.getWholeSpec(spec), grid.endMillis(), nowMillis))
                .build();
        new ReturnPlanner(state, settings, eventId, planned, progress.assigned(), pools, supply)
                .addReturn(solution.plan(), solution.first(), solution.last());
        return solution.plan().setTimeMillis(nowMillis);
    }

    private double getPeakWatts() {
        return (double) EventSteps.getPeakWatts(spec, nowMillis);
    }

    private PlanSolver createSolver(PlanGrid grid, Progress progress) {
        EventSpec planned = spec.toBuilder()
                .setStartMillis(grid.startMillis())
                .setEndMillis(grid.endMillis())
                .build();
        long beginMillis = Math.max(nowMillis, CommandTimes.getPlannedBeginMillis(planned, leadMillis));
        double[] fractions = PlanSchedule.computeTargetFractions(spec, grid, nowMillis);
        IntToDoubleFunction getBurstFraction = step -> step == 0
                ? progress.burstFraction()
                : Math.max(0, 1 - fractions[step - 1] / Math.max(Double.MIN_NORMAL, fractions[step]));
        var sampler = new LimitSampler(state, planned, grid, beginMillis, getBurstFraction, settings);
        boolean hasChoice = IntStream.range(0, grid.eventStepCount())
                        .mapToDouble(getBurstFraction)
                        .anyMatch(fraction -> fraction > MINIMUM_BURST_FRACTION)
                && sampler.hasRotation(pools.unused());
        Strata strata = pools.strata();
        RoaringBitmap resting = state.getCandidateTable()
                .presence()
                .filterMeasurable(state.findDevicesInScope(spec.getScope(), strata.getCandidates()));
        RoaringBitmap restingSample = LimitSampler.sampleDevices(resting);
        List<int[]> segmentCounts = supply.listUnusedSegments(SUPPLY_POINTS_PER_TIER);
        List<TypeInputs> types = new ArrayList<>();
        for (DeviceType type : strata.listDeviceTypes()) {
            List<TracePoint> trace = progress.traces().stream()
                    .filter(candidate -> candidate.getDeviceType().equals(type.name()))
                    .map(ResponseTrace::getPointsList)
                    .findAny()
                    .orElse(List.of());
            double loadRatio = trace.isEmpty()
                    ? strata.getSurveyedLoadRatio(type)
                    : trace.getLast().getLoadRatio();
            types.add(new TypeInputs(
                    type,
                    model.getTypeModel(type),
                    model.getTypeModel(type).createForecast(nowMillis, loadRatio),
                    model.getLoadModel(type).hasHistory(nowMillis)
                            ? Long.MAX_VALUE
                            : nowMillis
                                    + PRESENT_LOAD_HOURS
                                            * settings.previewInterval().toMillis(),
                    trace,
                    strata.streamStrata(type)
                            .map(i -> strata.getMembers(i).getCardinality())
                            .sum(),
                    strata.sumRatedWatts(type, i -> strata.getMembers(i).getCardinality()),
                    StratumResponse.getMinimumDutyFraction(type),
                    hours -> CommandedLoad.getNominalRatio(type, hours),
                    segmentCounts.stream()
                            .mapToDouble(counts -> strata.sumRatedWatts(type, i -> counts[i]))
                            .toArray(),
                    sampler.computeLateWatts(type, restingSample, resting.getCardinality()),
                    sampler.sampleRotation(type, pools, progress.assigned(), progress.getRotationMillis())));
        }
        RoundMeasurement measurement = progress.measurement();
        double limitRatio = CommandedLoad.resolveLimitPercent(spec.getCommandLimitPercent()) / 100.0;
        double allowanceWatts = Math.max(0, progress.limitWatts() - limitRatio * getPeakWatts());
        boolean isMeasured = measurement.hasShedWatts() && !progress.assigned().isEmpty();
        return new PlanSolver(new PlanInputs(
                grid,
                settings.previewInterval().toMillis(),
                fractions,
                types,
                SupplyCurve.getReuseSegmentIndex(SUPPLY_POINTS_PER_TIER),
                Stream.concat(
                                Stream.of(progress.windowFraction()),
                                RotationSchedule.WINDOW_FRACTIONS.stream().filter(_ -> hasChoice))
                        .distinct()
                        .toList(),
                (peakWatts, rotatedWatts, reboundWatts) -> limitRatio * peakWatts
                        + allowanceWatts
                        + CommandedLoad.computeRotationAllowanceWatts(
                                spec, peakWatts, progress.rotatedWatts() + rotatedWatts, reboundWatts),
                measurement.getShedWatts() + measurement.getSilentWatts() + measurement.getSettlingWatts(),
                isMeasured
                        ? measurement.getStandardErrorWatts() + Math.abs(measurement.getSettlingWatts()) / 2
                        : Double.POSITIVE_INFINITY,
                progress.wasSustainable()));
    }
}
