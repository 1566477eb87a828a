package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.dispatch.proto.ControllerState;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.dispatch.proto.ResponseSample;
import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.RoundEntry;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the rounds of a region's events from its committed state and the devices' reports. It keeps only caches, so any
 * node can plan the next round. One thread at a time may call {@link #planRound}; the other methods are thread-safe.
 */
public final class RoundPlanner {
    /** Reachable devices released per unreachable one whose lease ends. Their rebound is imputed to the latter. */
    private static final double PROXY_RELEASE_FRACTION = 0.2;

    private final RegionState state;
    private final DeviceObservations observations;
    private final DispatchSettings settings;
    private final DeviceSelector selector;

    /** The devices that an event could use, and those of them that are reporting. */
    public record SurveyCounts(int eligibleCount, int reportingCount) {}

    /**
     * What a round knows before it decides.
     *
     * @param samples empty while no device is selected
     * @param withdrawn the devices whose lost commands the round replaces. They are released, since the commands would
     *     otherwise add to the shed when the devices return.
     */
    private record Situation(
            DeviceSelector.Selection selection,
            DevicePools pools,
            SupplyCurve supply,
            List<StratumSample> samples,
            List<StratumResponse> responses,
            Optional<ShedEstimate> estimate,
            List<ResponseSample> responseSamples,
            RoaringBitmap withdrawn) {
        EventIndex index() {
            return selection.index();
        }
    }

    public RoundPlanner(RegionState state, DeviceObservations observations, DispatchSettings settings) {

        this.state = state;
        this.observations = observations;
        this.settings = settings;
        selector = new DeviceSelector(state, settings);
    }

    /** Returns what the region could deliver for {@code spec} if it began now. */
    public CapacityQuote quoteCapacity(EventSpec spec, long nowMillis) {
        DeviceReports reports = getReports(nowMillis);
        CandidateSurvey survey = selector.getSurvey(spec, reports);
        Availability availability = selector.findAvailability(spec, survey, nowMillis);
        ResponseCurves curves = createCurves();
        SupplyCurve supply = DevicePools.createInitialPools(survey.strata(), availability.toFinal())
                .createSupplyCurve(createPriors(survey.design(), survey.strata(), curves));
        return CapacityQuotes.createQuote(spec, survey, supply, curves, settings)
                .setCandidateCount(availability.eligible().getCardinality())
                .setUnreportedRatedWatts(selector.getUnreportedRatedWatts(survey, nowMillis))
                .build();
    }

    /**
     * Surveys the whole region ahead of a request, so that its quote and first round need no scan.
     */
    public SurveyCounts refreshSurvey(long nowMillis) {
        CandidateScan scan = selector.refreshSurvey(getReports(nowMillis)).scan();
        return new SurveyCounts(scan.eligibleCount(), scan.candidates().getCardinality());
    }

    /**
     * Returns the next round of a running event.
     *
     * @param orderKey a fresh random value; it becomes the key of the order if no device has been selected yet
     */
    public RoundEntry planRound(RegionEvent event, long nowMillis, long orderKey) {
        EventSpec spec = event.getSpec();
        DeviceReports reports = getReports(nowMillis);
        boolean hasSelection = !event.selectedDevices().isEmpty();
        Situation situation =
                hasSelection ? measureSituation(event, reports) : surveySituation(spec, reports, orderKey);
        long beginMillis = RoundSchedule.getBeginMillis(spec);
        var decision = new RoundDecision(situation.pools(), situation.supply(), situation.responses());
        var controllerState = ControllerState.newBuilder().setTimeMillis(nowMillis);
        RoundMeasurement measurement = controlShed(event, situation, decision, controllerState);

        RoaringBitmap added = decision.takeAdditions(situation.index());
        RoaringBitmap released = RoaringBitmap.or(decision.takeReleases(situation.index()), situation.withdrawn());

        controllerState
                .addAllStratumGains(decision.createGains(released, reports))
                .addAllResponseSamples(situation.responseSamples());
        var round = RoundEntry.newBuilder()
                .setEventId(spec.getEventId())
                .setEventRevision(spec.getRevision())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .setNotBeforeMillis(beginMillis > nowMillis ? beginMillis : 0)
                .setDefaultActions(settings.createDefaultActions())
                .setControllerState(controllerState)
                .setMeasurement(measurement);
        situation.selection().describeSelection(event, added, round);
        return round.build();
    }

    /** Fills {@code decision} and the controller's part of {@code controllerState}. Without an estimate it holds. */
    private RoundMeasurement controlShed(
            RegionEvent event, Situation situation, RoundDecision decision, ControllerState.Builder controllerState) {
        EventSpec spec = event.getSpec();
        long nowMillis = controllerState.getTimeMillis();
        List<StratumSample> samples = situation.samples();
        double targetWatts = RoundSchedule.getAssignmentTargetWatts(spec, nowMillis, settings);
        var measurement = RoundMeasurement.newBuilder()
                .setTimeMillis(nowMillis)
                .setTargetWatts(RoundSchedule.getTargetWatts(spec, nowMillis))
                .setCurtailedCount(samples.stream()
                        .mapToInt(sample -> sample.curtailedCount)
                        .sum())
                .setControlCount((int) samples.stream()
                        .mapToLong(sample -> sample.controlPower.getCount())
                        .sum());
        if (targetWatts == 0) {
            decision.releaseWatts(Double.POSITIVE_INFINITY);
        }
        if (situation.estimate().isEmpty()) {
            RoundMeasurement previous = event.rounds().getLast().measurement();
            return measurement
                    .setCapacityWatts(previous.getCapacityWatts())
                    .setShortfallWatts(previous.getShortfallWatts())
                    .build();
        }
        ShedEstimate estimate = situation.estimate().get();
        var controller = new FeedbackController(settings, event.controllerState(), estimate, targetWatts, nowMillis);
        if (targetWatts > 0) {
            for (int i = 0; i < samples.size(); i++) {
                decision.releaseDevices(i, (int) Math.round(PROXY_RELEASE_FRACTION * samples.get(i).expiringCount));
            }
            double correctionWatts = controller.getCorrectionWatts(targetWatts - decision.getAdjustmentWatts());
            if (correctionWatts > 0) {
                decision.addWatts(correctionWatts);
            } else if (correctionWatts < 0) {
                decision.releaseWatts(-correctionWatts);
            }
        }
        controller.saveState(controllerState, decision.getAdjustmentWatts());
        double capacityWatts =
                Math.max(0, controller.getForecastWatts() + situation.supply().getCapacityWatts());
        return measurement
                .setShedWatts(controller.getPresentShedWatts())
                .setStandardErrorWatts(controller.getStandardErrorWatts())
                .setCapacityWatts(capacityWatts)
                .setShortfallWatts(Math.max(0, spec.getTargetWatts() - capacityWatts))
                .build();
    }

    private Situation surveySituation(EventSpec spec, DeviceReports reports, long orderKey) {
        DeviceSelector.Selection selection = selector.prepareFirstSelection(spec, reports, orderKey);
        EventIndex index = selection.index();
        DevicePools pools = DevicePools.createInitialPools(index.getStrata(), selection.availability());
        List<StratumResponse> priors = createPriors(index.getDesign(), index.getStrata(), createCurves());
        SupplyCurve supply = pools.createSupplyCurve(priors);
        return new Situation(
                selection,
                pools,
                supply,
                List.of(),
                priors,
                Optional.of(ShedEstimate.ZERO),
                List.of(),
                new RoaringBitmap());
    }

    private Situation measureSituation(RegionEvent event, DeviceReports reports) {
        DeviceSelector.Selection selection = selector.prepareLaterSelection(event, reports);
        EventIndex index = selection.index();
        EventDesign design = index.getDesign();
        var sampler = new EventSampler(event, index, reports, settings);
        List<StratumSample> samples =
                sampler.sampleStrata(selection.availability().usedByOthers());
        long elapsedMillis = reports.nowMillis() - sampler.getInitialBeginMillis();
        double elapsedHours =
                (double) Math.max(0, elapsedMillis) / settings.previewInterval().toMillis();
        List<StratumResponse> responses = IntStream.range(0, samples.size())
                .mapToObj(i -> i >= event.controllerState().getStratumGainsCount()
                        ? StratumResponse.createPrior(
                                design.getStrata(i),
                                createCurves().getInitialRatio(index.getStrata().getDeviceType(i)))
                        : StratumResponse.measureResponse(
                                design.getStrata(i),
                                event.controllerState().getStratumGains(i),
                                samples.get(i),
                                elapsedHours))
                .toList();
        RoaringBitmap overdue = RoaringBitmap.or(
                samples.stream().map(sample -> sample.overdueDevices).iterator());
        DevicePools pools = sampler.findPools(selection.availability(), overdue);
        SupplyCurve supply = pools.createSupplyCurve(responses);
        double overdueWatts = sumWatts(overdue, index.getStrata(), responses, StratumResponse::additionWatts);
        double departedWatts =
                sumWatts(sampler.findDepartedDevices(), index.getStrata(), responses, StratumResponse::releaseWatts);
        // A command that cannot be replaced stays, in case its device returns.
        boolean canReplace = overdueWatts <= supply.getCapacityWatts();
        Optional<ShedEstimate> estimate =
                ShedEstimate.combineStrata(samples, responses, departedWatts, canReplace ? overdueWatts : 0);
        return new Situation(
                selection,
                pools,
                supply,
                samples,
                responses,
                estimate,
                ResponseCurves.addReports(
                        event, samples.subList(0, event.design().getStrataCount()), elapsedMillis, settings),
                canReplace && estimate.isPresent() ? overdue : new RoaringBitmap());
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

    /** Events that were too small to measure a response do not count among the recent ones. */
    private ResponseCurves createCurves() {
        return new ResponseCurves(state.getEvents().stream()
                .filter(event -> event.controllerState().getResponseSamplesCount() > 0)
                .toList());
    }

    private static List<StratumResponse> createPriors(EventDesign design, Strata strata, ResponseCurves curves) {
        return IntStream.range(0, design.getStrataCount())
                .mapToObj(i -> StratumResponse.createPrior(
                        design.getStrata(i), curves.getInitialRatio(strata.getDeviceType(i))))
                .toList();
    }

    private DeviceReports getReports(long nowMillis) {
        return new DeviceReports(
                state.getRegistry(),
                observations,
                nowMillis,
                settings.presenceTimeout().toMillis());
    }
}
