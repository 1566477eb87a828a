package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.Precooling;
import io.gridshed.cellstate.RampBudget;
import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.cellstate.selection.RoundExpander;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the rounds of a region's events from its committed state and the devices' reports. It keeps only caches, so any
 * node can plan the next round. For each event, one thread at a time may call {@link #planRound};
 * the other methods are thread-safe.
 */
public final class RoundPlanner {
    private static final long MODEL_LIFETIME_MILLIS = 30_000;

    private final CellState state;
    private final CellObservations observations;
    private final DispatchSettings settings;
    private final DeviceSelector selector;
    private final DeferredAdditions deferrals;
    private final QuoteCache quotes = new QuoteCache();
    private volatile CapacityQuote standingQuote = CapacityQuote.getDefaultInstance();
    private volatile double availableWatts;
    private volatile @Nullable FleetModel newestModel;
    private volatile long refreshMillis;
    private @Nullable CandidateSurvey quotedSurvey;

    public RoundPlanner(CellObservations observations, DispatchSettings settings) {

        state = observations.state();
        this.observations = observations;
        this.settings = settings;
        selector = new DeviceSelector(state, settings);
        deferrals = new DeferredAdditions(state);
    }

    /** Returns what the region could deliver for {@code spec}, from the forecast load of the devices that will be eligible. */
    public CapacityQuote quoteCapacity(EventSpec spec, long nowMillis) {
        return spec.getIsEndPreview() ? previewEnd(spec, nowMillis) : quoteCapacity(spec, spec.getEventId(), nowMillis);
    }

    /** Plans a running event to another end. A quote would lack the load that the event sheds. Has no plan for an event with steps. */
    private CapacityQuote previewEnd(EventSpec request, long nowMillis) {
        CellEvent event = state.findEvent(request.getEventId())
                .filter(found -> found.isRunning()
                        && !found.selectedDevices().isEmpty()
                        && found.getSpec().getStepsCount() == 0)
                .orElse(null);
        if (event == null || request.getEndMillis() <= nowMillis) {
            return CapacityQuote.getDefaultInstance();
        }
        // A round of the event may be using this planner's index of it.
        var separate = new RoundPlanner(observations, settings);
        separate.newestModel = getModel(nowMillis);
        separate.refreshMillis = nowMillis;
        RoundInputs inputs = separate.measureInputs(event, nowMillis);
        EventSpec spec =
                event.getSpec().toBuilder().setEndMillis(request.getEndMillis()).build();
        EventPlan plan = new EventPlanner(
                        state,
                        getModel(nowMillis),
                        settings,
                        spec.getEventId(),
                        spec,
                        inputs.pools(),
                        inputs.supply(),
                        inputs.learnedState().getLeadMillis(),
                        nowMillis)
                .previewPlan(event, inputs);
        return CapacityQuote.newBuilder().setIsEndPreview(true).setPlan(plan).build();
    }

    /** @param eventId the event that {@code spec} describes, or whose later plans it describes */
    private CapacityQuote quoteCapacity(EventSpec spec, String eventId, long nowMillis) {
        long selectionMillis = RoundSchedule.getSelectionMillis(spec);
        if (selectionMillis > nowMillis) {
            CandidateSurvey survey = selector.forecastSurvey(spec, selectionMillis, nowMillis);
            return quoteSurvey(
                    spec,
                    survey,
                    selector.forecastAvailability(spec, survey, selectionMillis),
                    getModel(nowMillis),
                    nowMillis,
                    planner -> planner.withEventId(eventId).createQuote());
        }
        CandidateSurvey survey = selector.getSurvey(spec, nowMillis);
        return quoteSurvey(
                spec,
                survey,
                selector.findAvailability(spec, survey, nowMillis),
                getModel(nowMillis),
                nowMillis,
                planner -> planner.withEventId(eventId).createQuote());
    }

    /** Returns the capacity of an event like {@code template} from each of the next whole hours. */
    public CapacityForecast forecastCapacity(EventSpec template, long nowMillis) {
        return new CapacityForecaster(
                        selector,
                        getModel(nowMillis),
                        (spec, candidates, model) -> quoteSurvey(
                                        spec,
                                        candidates.survey(),
                                        candidates.availability(),
                                        model,
                                        nowMillis,
                                        EventPlanner::quotePlan)
                                .getPlan(),
                        template,
                        settings.previewInterval().toMillis(),
                        nowMillis)
                .forecastCapacity();
    }

    private CapacityQuote quoteSurvey(
            EventSpec spec,
            CandidateSurvey survey,
            Availability availability,
            FleetModel model,
            long nowMillis,
            Function<EventPlanner, CapacityQuote.Builder> createQuote) {
        EventDesign design = RoundSchedule.getSelectionMillis(spec) > nowMillis
                ? model.forecastDesign(survey, nowMillis, spec.getStartMillis())
                : survey.design();
        DevicePools pools = DevicePools.createInitialPools(
                survey.strata(), state.getRegistry().getUnits(), availability.toFinal());
        SupplyCurve supply =
                pools.createSupplyCurve(StratumResponse.createPriors(design, survey.strata(), model::getInitialRatio));
        long leadMillis = RoundSchedule.computeLeadMillis(survey.strata(), model, settings);
        CapacityQuote.Builder quote = createQuote
                .apply(new EventPlanner(
                        state, model, settings, spec.getEventId(), spec, pools, supply, leadMillis, nowMillis))
                .setCandidateCount(availability.eligible().getCardinality())
                .setUnreportedRatedWatts(selector.getUnreportedRatedWatts(survey, nowMillis));

        return quote.build();
    }

    /**
     * Surveys the whole region ahead of a request, so that its quote and first round need no scan. One thread at a time may
     * call this.
     *
     * @return the number of eligible devices, reporting or not
     */
    @SuppressWarnings("ReferenceEquality") // A survey is immutable, so identity shows that it was not repeated.
    public int refreshSurvey(long nowMillis) {
        var _ = fitModel();
        refreshMillis = nowMillis;
        CandidateSurvey survey = selector.refreshSurvey(nowMillis);
        if (survey != quotedSurvey) {
            EventSpec spec = createEmergency(nowMillis).build();
            Availability availability = selector.findAvailability(spec, survey, nowMillis);
            Function<Availability, CapacityQuote> quoteDevices = devices ->
                    quoteSurvey(spec, survey, devices, getModel(nowMillis), nowMillis, EventPlanner::quoteSupply);
            CapacityQuote quote = quoteDevices.apply(availability);
            RoaringBitmap curtailed =
                    state.findBusyDevices(spec.getEventId(), availability.eligible(), nowMillis, nowMillis + 1);
            availableWatts = (curtailed.isEmpty() ? quote : quoteDevices.apply(availability.withoutDevices(curtailed)))
                    .getCapacityWatts();
            standingQuote = quote;
            quotedSurvey = survey;
        }
        return survey.scan().eligibleCount();
    }

    /** Returns the capacity of {@link #getStandingQuote} without the devices whose curtailment has begun and not ended. */
    public double getAvailableWatts() {
        return availableWatts;
    }

    /** Returns the quote for an emergency of the whole region, as of the last survey that {@link #refreshSurvey} saw. */
    public CapacityQuote getStandingQuote() {
        return standingQuote;
    }

    /**
     * Plans, compacts and expands the first round of an emergency that does not exist, so that the JIT compiler sees the
     * region's own data before a real one. It changes no state.
     */
    public void runDryRound(long nowMillis) {
        EventSpec spec = createEmergency(nowMillis)
                .setTargetWatts((long) standingQuote.getCapacityWatts() / 3)
                .build();
        var revision = new EventRevision(0, nowMillis, spec, EventPhase.EVENT_PHASE_RUNNING, 0, false);
        CellEvent event = CellEvent.createEvent(revision);
        RoundBasis basis = event.createRoundBasis(state.getCandidateTable());
        RoundEntry round = RoundCompactor.compactRound(basis, planRound(event, nowMillis, 1));
        if (round.hasDerivation()) {
            var _ = RoundExpander.expandRound(basis, round);
        }
    }

    private static EventSpec.Builder createEmergency(long nowMillis) {
        return EventSpec.newBuilder()
                .setRevision(1)
                .setPriority(EventPriorities.MINIMUM_EMERGENCY_PRIORITY)
                .setStartMillis(nowMillis)
                .setEndMillis(nowMillis + 3_600_000);
    }

    /**
     * Returns the next round of a running event. Once the event has selected a device, this waits for the other nodes.
     *
     * @param orderKey a fresh random value; it becomes the key of the order if no device has been selected yet
     */
    public RoundEntry planRound(CellEvent event, long nowMillis, long orderKey) {
        EventSpec spec = event.getSpec();

        boolean hasSelection = !event.selectedDevices().isEmpty();
        RoundInputs inputs = hasSelection ? measureInputs(event, nowMillis) : surveyInputs(event, nowMillis, orderKey);
        long beginMillis =
                CommandTimes.getPlannedBeginMillis(spec, inputs.learnedState().getLeadMillis());
        RoaringBitmap busy = state.findBusyDevices(
                spec.getEventId(), inputs.selection().availability().eligible(), nowMillis, beginMillis);
        var control = new RoundControl(event, inputs, busy, settings, nowMillis);
        RoaringBitmap planned = control.takeAdditions();
        deferrals.recordRound(event, RoaringBitmap.and(planned, busy));
        RoaringBitmap added = RoaringBitmap.andNot(planned, busy);
        RoaringBitmap released = control.takeReleases();
        var round = RoundEntry.newBuilder()
                .setEventId(spec.getEventId())
                .setEventRevision(spec.getRevision())
                .setStepLogIndex(spec.getPosition().getStepLogIndex())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .setNotBeforeMillis(beginMillis > nowMillis ? beginMillis : 0)
                .setDefaultActions(settings.createDefaultActions())
                .setControllerState(control.getControllerState())
                .setMeasurement(control.getMeasurement());
        if (control.isLimitedByAmends() && state.isAtLeastVersion7()) {
            round.getMeasurementBuilder().addAlarms(DispatchAlarm.DISPATCH_ALARM_TARGET_NOT_FOLLOWED);
        }
        // A selection that precedes this time by more than the appliances' lead has been postponed.
        boolean isPostponed =
                RoundSchedule.getSelectionMillis(spec) - inputs.learnedState().getLeadMillis() > nowMillis;
        if ((!hasSelection || isPostponed) && added.isEmpty() && RoundSchedule.getSelectionMillis(spec) > nowMillis) {
            // The center moves shares by this capacity, so it must be that of the start too.
            CapacityQuote quote = quotes.getQuote(spec, nowMillis, () -> quoteCapacity(spec, nowMillis));
            round.getMeasurementBuilder()
                    .setCapacityWatts(quote.getCapacityWatts())
                    .setShortfallWatts(Math.max(0, spec.getTargetWatts() - quote.getCapacityWatts()));
            EventPlanner.setPlan(round, quote.getPlan());
        } else {
            long leadMillis = inputs.learnedState().getLeadMillis();
            new EventPlanner(
                            state,
                            getModel(nowMillis),
                            settings,
                            spec.getEventId(),
                            spec,
                            inputs.pools(),
                            inputs.supply(),
                            leadMillis,
                            nowMillis)
                    .addPlan(event, inputs, findLaterPlan(event, nowMillis), round);
        }
        ReturnForecast forecast = round.getControllerState().getReturnForecast();
        // The stagger never falls, because each change commands every assigned device again.
        round.getControllerStateBuilder()
                .setHasOwnAction(spec.getPrecoolMillis() > 0
                        || (spec.hasActions() && !spec.getActions().equals(round.getDefaultActions())))
                .setLeaseStaggerMillis(Math.max(
                        event.controllerState().getLeaseStaggerMillis(),
                        new RampBudget(state, spec).computeLeaseStaggerMillis(forecast)));
        int unshownCount = added.getCardinality()
                + released.getCardinality()
                + inputs.samples().stream()
                        .mapToInt(sample -> sample.pendingAdditionCount + sample.pendingReleaseCount)
                        .sum();
        round.getMeasurementBuilder()
                .setExpiryMillis(Measurements.computeExpiryMillis(
                        unshownCount,
                        RoaringBitmap.orCardinality(event.assignedDevices(), added),
                        Measurements.hasAffectedLoad(event, nowMillis)
                                        || (Precooling.getDurationMillis(spec) > 0 && !added.isEmpty())
                                ? 0
                                : beginMillis,
                        nowMillis,
                        settings));
        inputs.selection().describeSelection(event, added, round);
        inputs.openLoop().describePredictions(round);
        return round.build();
    }

    /** The round that answers a change does not wait for the scan, unless it commands a later start. */
    private Optional<EventPlan> findLaterPlan(CellEvent event, long nowMillis) {
        return RoundQueue.isChanged(event) && CommandTimes.getPlannedBeginMillis(event) <= nowMillis
                ? Optional.empty()
                : PlanSchedule.findLaterSpec(event.getSpec(), nowMillis, settings)
                        .map(later -> quotes.getQuote(
                                        later, nowMillis, () -> quoteCapacity(later, event.getEventId(), nowMillis))
                                .getPlan());
    }

    /** Returns the next measurement of an event that has stopped running, with the releases of a controlled return. */
    public RoundEntry measureRebound(CellEvent event, long nowMillis) {
        RoundEntry.Builder entry =
                ReboundMeter.measureRebound(observations, event, getModel(nowMillis), nowMillis, settings).toBuilder();
        new ReturnController(
                        state,
                        getModel(nowMillis),
                        settings,
                        event,
                        entry.getControllerState().getTracesList(),
                        nowMillis)
                .controlReturn(entry);
        return entry.build();
    }

    private RoundInputs surveyInputs(CellEvent event, long nowMillis, long orderKey) {
        EventSpec spec = event.getSpec();
        DeviceSelector.Selection selection = selector.prepareFirstSelection(spec, nowMillis, orderKey)
                .withoutDevices(deferrals.findReservedDevices(event, nowMillis));
        EventIndex index = selection.index();
        DevicePools pools = DevicePools.createInitialPools(
                index.getStrata(), state.getRegistry().getUnits(), selection.availability());
        FleetModel model = getModel(nowMillis);
        List<StratumResponse> priors =
                StratumResponse.createPriors(index.getDesign(), index.getStrata(), model::getInitialRatio);
        SupplyCurve supply = pools.createSupplyCurve(priors);
        return new RoundInputs(
                selection,
                pools,
                supply,
                List.of(),
                priors,
                Optional.of(ShedEstimate.ZERO),
                SettlingModel.Forecast.SETTLED,
                0,
                ControllerState.newBuilder()
                        .setLeadMillis(Math.max(
                                RoundSchedule.computeLeadMillis(index.getStrata(), model, settings),
                                RoundSchedule.computePreemptionLeadMillis(
                                        state, spec, selection.availability(), nowMillis)))
                        .build(),
                new RoaringBitmap(),
                /* hasDeadMeters= */ false,
                /* hiddenRatio= */ 0,
                new OpenLoopStrata(Map.of()));
    }

    private RoundInputs measureInputs(CellEvent event, long nowMillis) {
        List<EventAggregate> partitions = observations.sampleEvent(event, nowMillis);
        DeviceSelector.Selection selection = selector.prepareLaterSelection(event, nowMillis)
                .withoutDevices(deferrals.findReservedDevices(event, nowMillis));
        EventIndex index = selection.index();
        var history = new AssignmentHistory(event, index, settings);
        EventSample eventSample = EventSample.combinePartitions(event, index.getStrata(), partitions, settings);
        List<StratumSample> samples = eventSample.strata();
        var openLoop = OpenLoopStrata.imputeReports(event, index, samples, getModel(nowMillis), nowMillis, settings);
        long elapsedMillis = nowMillis - history.getInitialBeginMillis();
        double elapsedHours =
                (double) Math.max(0, elapsedMillis) / settings.previewInterval().toMillis();
        var settling = new SettlingModel(
                index, samples, event.controllerState(), getModel(nowMillis)::getInitialRatio, elapsedHours, settings);
        List<StratumResponse> responses = settling.getResponses();
        RandomizationUnits units = state.getRegistry().getUnits();
        RoaringBitmap overdue = units.roundToUnits(RoaringBitmap.or(
                samples.stream().map(sample -> sample.overdueDevices).iterator()));
        DevicePools pools = history.findPools(
                selection.availability(),
                units,
                units.roundToUnits(state.getCandidateTable().presence().reportingDevices()),
                overdue,
                RoaringBitmap.or(partitions.stream()
                        .map(partition -> Bitmaps.decodeBitmap(partition.getExcludedDevices()))
                        .iterator()),
                state.findAmbiguityExclusions(event.getEventId(), event.assignedDevices()),
                nowMillis);
        SupplyCurve supply = pools.createSupplyCurve(responses);
        double overdueWatts = sumWatts(overdue, index.getStrata(), responses, StratumResponse::additionWatts);
        double departedWatts =
                sumWatts(history.findDepartedDevices(), index.getStrata(), responses, StratumResponse::releaseWatts);
        // A command that cannot be replaced stays, in case its device returns.
        boolean canReplace = overdueWatts <= supply.getCapacityWatts();
        Optional<ShedEstimate> estimate = ShedEstimate.combineStrata(
                index.getStrata(),
                samples,
                responses,
                index.getHomePairs(state.getRegistry()).estimateVariance(partitions),
                departedWatts,
                canReplace ? overdueWatts : 0);
        return new RoundInputs(
                selection,
                pools,
                supply,
                samples,
                responses,
                estimate,
                settling.getForecast(),
                elapsedHours,
                ControllerState.newBuilder()
                        .setLeadMillis(
                                RoundSchedule.updateLeadMillis(state, event, selection.availability(), nowMillis))
                        .addAllSettling(settling.getStates())
                        .addAllTraces(new TraceRecorder(
                                        event, index, samples, event.assignedDevices(), estimate.isPresent(), settings)
                                .recordTraces(nowMillis))
                        .build(),
                canReplace && estimate.isPresent() ? overdue : new RoaringBitmap(),
                eventSample.hasDeadMeters(),
                ThermostatActivity.computeHiddenRatio(
                        partitions, index.getStrata(), observations.local().getDevicesWithHistory()),
                openLoop);
    }

    private static double sumWatts(
            RoaringBitmap devices,
            Strata strata,
            List<StratumResponse> responses,
            ToDoubleFunction<StratumResponse> getDeviceWatts) {
        return IntStream.range(0, responses.size())
                .mapToDouble(i -> RoaringBitmap.andCardinality(devices, strata.getMembers(i))
                        * getDeviceWatts.applyAsDouble(responses.get(i)))
                .sum();
    }

    /** Fits the model only if {@link #refreshSurvey} has not done so recently or since an import of weather, so that a request seldom waits for a fit. */
    private FleetModel getModel(long nowMillis) {
        FleetModel known = newestModel;
        return known != null
                        && Math.abs(nowMillis - refreshMillis) < MODEL_LIFETIME_MILLIS
                        && known.getTemperatures().equals(state.getTimeSeries(TimeSeriesStore.TEMPERATURE))
                ? known
                : fitModel();
    }

    private FleetModel fitModel() {
        var model = new FleetModel(state, settings, newestModel);
        newestModel = model;
        return model;
    }
}
