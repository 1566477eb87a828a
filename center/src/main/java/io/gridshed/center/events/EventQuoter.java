package io.gridshed.center.events;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.RampShareRebalancer;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CellShares;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventAmendment;
import io.gridshed.centerstate.EventGuards;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.EventPreview;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.LoadReturn;
import io.gridshed.client.operator.Plan;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SupplyCurve;
import io.gridshed.dispatch.plan.PlanSolver;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.EventRecordOrBuilder;
import io.gridshed.proto.center.GuardLimits;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.proto.center.Share;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.server.log.LoggedTopology;
import io.gridshed.server.registry.PlanViews;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.StepViews;
import io.grpc.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a request into an event record, and asks the regions in its scope for their capacity. */
public final class EventQuoter {
    private static final double MAX_UNMEASURED_FRACTION = 0.1;

    /** A start up to this long ago means now. An older one is more likely in the wrong time zone. */
    private static final Duration MAX_START_AGE = Duration.ofMinutes(5);

    private final Supplier<ClusterConfig> getConfig;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final CellLinks links;
    private final HomeSizeCache homeSizes;
    private final ReturnQuoter returns;
    private final FeederLimitSplitter feederLimits;
    private final ScopeResolver scopes;

    public EventQuoter(
            Supplier<ClusterConfig> getConfig, CenterSettings settings, CenterReplica replica, CellLinks links) {
        this.getConfig = getConfig;
        this.settings = settings;
        this.replica = replica;
        this.links = links;
        feederLimits = new FeederLimitSplitter(replica);
        scopes = new ScopeResolver(replica);
        returns = new ReturnQuoter(
                links,
                getConfig.get().getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT),
                /* isPreview= */ false);
        homeSizes = new HomeSizeCache(
                replica.getTimeSource()::getMonotonicNanos,
                (region, scope) -> replica.readState(CenterState::getDirectory).measureHomeSizes(region, scope));
    }

    /** Sets {@code operation} to the creation of the event or, if its scope or times are wrong, to a refusal. */
    public void prepareCreation(EventRequest request, OperatorRequest.Builder operation) {
        boolean wasClockUnchecked = replica.getTimeSource().isUnchecked();
        quoteCreation(request, operation);
        Set<String> quotedRegions =
                operation.getCreateEvent().getCapacityWattsMap().keySet();
        if (wasClockUnchecked && !quotedRegions.isEmpty()) {
            // A region that has quoted is reachable, so its status checks the clock that dates the event.
            var _ = links.getLink(quotedRegions.iterator().next()).fetchStatus();
            quoteCreation(request, operation.clearCreateEvent());
        }
    }

    /** Makes {@code operation} fail above the approval threshold, unless a grid operator's system has requested it. */
    public void limitUnlessGridOperator(OperatorRequest.Builder operation) {
        // The center polls a grid operator's server without a token.
        boolean isGridOperator = operation.getTokenId().isEmpty()
                || replica.readState(state -> state.getPolicies().findToken(operation.getTokenId()))
                        .filter(token -> token.getRole().equals(Role.OPENADR.name()))
                        .isPresent();
        if (!isGridOperator) {
            ApprovalSettings.readSettings(getConfig.get()).createRule().ifPresent(operation::setApprovalRule);
        }
    }

    /** Adds the quotes for {@code scope} to the amend in {@code operation}, unless the event has that scope. A wrong scope makes it a refusal. */
    public void prepareScopeChange(EventRecord current, Scope scope, OperatorRequest.Builder operation) {
        if (scopes.setScope(current.toBuilder(), scope).build().equals(current)) {
            return;
        }
        long nowMillis = replica.getEpochMillis();
        EventRecord.Builder draft = scopes.setScope(
                EventAmendment.previewAmend(current, operation.getAmendEvent(), nowMillis).toBuilder(), scope);
        draft.setStartMillis(Math.max(nowMillis, draft.getStartMillis()))
                .setEndMillis(Math.max(draft.getStartMillis() + 1, draft.getEndMillis()))
                .clearLeftOutRegions()
                .clearAmendedValues();
        if (draft.getStepsCount() > 0) {
            EventSchedules.setSteps(draft, draft.getStepsList(), /* hasBegun= */ false, nowMillis);
        }
        quoteDraft(draft.build(), null, operation)
                .map(quotes -> createCreation(draft.build(), quotes))
                .ifPresent(quote -> {
                    quote.getEventBuilder().clearSteps();
                    Set<String> regions = Sets.union(
                            quote.getCapacityWattsMap().keySet(), Set.copyOf(quote.getUnreachableRegionsList()));
                    operation
                            .getAmendEventBuilder()
                            .setScopeQuote(quote)
                            .setIsScopeNarrowed(replica.readState(CenterState::getDirectory)
                                    .isWithinScope(quote.getEvent(), current, regions));
                });
    }

    private void quoteCreation(EventRequest request, OperatorRequest.Builder operation) {
        EventRecord draft = createDraft(request, operation.getRequestId());
        Optional<String> error = EventTable.findTimeError(draft, replica.getEpochMillis());
        if (error.isPresent()) {
            operation.setRefusal(RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, error.get()));
        } else if (!refuseUnconfirmedStart(findRequestedStart(request), request.confirm(), operation)) {
            quoteDraft(draft, request.expectedRegions(), operation).ifPresent(quotes -> {
                EventRecord event = returns.chooseWindow(
                        draft, computeDefaultWindowMillis(draft), quotes.byRegion(), request.restoreWindowS() != null);
                operation.setCreateEvent(createCreation(event, quotes));
                if (!Boolean.TRUE.equals(request.confirm())) {
                    operation.getCreateEventBuilder().setGuardLimits(getGuardLimits());
                    refuseUnmetLimits(event, quotes.byRegion(), operation);
                }
            });
        }
    }

    /**
     * Adds the action and the limits of {@code request} to the amend in {@code operation}, with the restore window that new limits
     * need. It becomes a refusal if it is unconfirmed, and makes the return exceed a limit.
     */
    void prepareShapeChange(EventRecord current, AmendRequest request, OperatorRequest.Builder operation) {
        AmendEvent.Builder amend = operation.getAmendEventBuilder();
        EventRecord.Builder shape = returns.setShape(EventRecord.newBuilder(), request.getLoadShape());
        if (shape.hasActions()) {
            amend.setActions(shape.getActions());
        }
        if (shape.hasReturnLimits()) {
            amend.setReturnLimits(shape.getReturnLimits());
        }
        long nowMillis = replica.getEpochMillis();
        EventRecord amended = AmendedReturns.previewAmend(current, amend, nowMillis);
        boolean isGuarded = !Boolean.TRUE.equals(request.confirm());
        boolean hasFeederLimits = replica.readState(
                state -> !state.getPolicies().getFeederLimits().isEmpty());
        if (!shape.hasReturnLimits()
                && !(isGuarded
                        && ReturnQuoter.hasGuardedLimits(amended, hasFeederLimits)
                        && AmendedReturns.mayRaiseReturn(current, amended, amend, nowMillis))) {
            return;
        }
        Set<String> regions = AmendedReturns.listRegions(current, amend);
        Optional<EventRecord> remainder = AmendedReturns.createRemainder(amended, nowMillis);
        Map<String, CapacityQuote> quotes =
                remainder.isPresent() ? fetchQuotes(remainder.get(), regions).byRegion() : Map.of();
        EventRecord event = remainder.orElse(amended);
        if (shape.hasReturnLimits()) {
            event = returns.chooseAmendedWindow(
                    event, quotes, quotes.size() == regions.size(), amend.hasRestoreWindowMillis());
            amend.setReturnLimits(event.getReturnLimits()).setRestoreWindowMillis(event.getRestoreWindowMillis());
        }
        if (isGuarded) {
            refuseUnmetLimits(event, quotes, operation);
        }
    }

    private void refuseUnmetLimits(
            EventRecord event, Map<String, CapacityQuote> quotes, OperatorRequest.Builder operation) {
        if (ReturnQuoter.mayHaveWarnings(event, quotes)) {
            refuseWarnings(
                    ReturnQuoter.listWarnings(
                            event,
                            ReturnQuoter.sumReturns(
                                    returns.fetchPlans(event, ReturnQuoter.splitTarget(event, quotes)))),
                    operation);
        }
    }

    private void refuseWarnings(List<String> warnings, OperatorRequest.Builder operation) {
        if (!warnings.isEmpty()) {
            operation.setRefusal(
                    EventGuards.requireConfirmation(warnings, getGuardLimits()).getRefusal());
        }
    }

    /** Returns the quotes of the regions in the scope of {@code draft}, or makes {@code operation} a refusal. */
    private Optional<CellLinks.Answers<CapacityQuote>> quoteDraft(
            EventRecord draft, @Nullable List<String> expectedRegions, OperatorRequest.Builder operation) {
        ScopeResolver.Resolution scope = scopes.resolveScope(draft);
        if (scope.error().isPresent()) {
            operation.setRefusal(RequestRunner.createRefusal(
                    Refusal.Reason.REASON_CONFLICT, scope.error().get()));
            return Optional.empty();
        }
        CellLinks.Answers<CapacityQuote> quotes = scopes.omitUnconcernedCells(draft, fetchQuotes(draft, scope.cells()));
        CellMap cellMap = replica.getCellMap();
        // Overload never causes a refusal, which would be final for the key.
        boolean requiresEveryRegion = quotes.byRegion().isEmpty() || ScopeResolver.requiresEveryCell(draft);
        if (quotes.overloadedRegions().stream()
                .anyMatch(cell -> requiresEveryRegion
                        || (expectedRegions != null && expectedRegions.contains(cellMap.getRegion(cell))))) {
            throw ProblemType.UNAVAILABLE.createException(cellMap.describeCells(quotes.overloadedRegions())
                    + " are reachable, but too busy to quote. Repeat the request.");
        }
        List<String> wholeRegions = cellMap.listRegionsExcept(quotes.byRegion().keySet(), quotes.unreachableRegions());
        if (expectedRegions != null && !Set.copyOf(expectedRegions).equals(Set.copyOf(wholeRegions))) {
            operation.setRefusal(RequestRunner.createRefusal(
                    Refusal.Reason.REASON_CONFLICT,
                    "The event would run in regions=%s, not in expected_regions=%s.%s"
                            .formatted(
                                    quotes.byRegion().keySet(),
                                    expectedRegions,
                                    quotes.unreachableRegions().isEmpty()
                                            ? ""
                                            : " It would leave out regions=" + quotes.unreachableRegions() + ".")));
            return Optional.empty();
        }
        return Optional.of(quotes);
    }

    private static CreateEvent.Builder createCreation(EventRecord draft, CellLinks.Answers<CapacityQuote> quotes) {
        return CreateEvent.newBuilder()
                .setEvent(addQuotes(draft, quotes))
                .putAllCapacityWatts(CellShares.computeShareWeights(draft.getTargetWatts(), quotes.byRegion()))
                .addAllUnreachableRegions(quotes.unreachableRegions())
                .setRequiresEveryRegion(ScopeResolver.hasLabels(draft.getScope()));
    }

    /** Returns when {@code request} asks for the first shed, or null for now. */
    private static @Nullable Instant findRequestedStart(EventRequest request) {
        List<TargetStep> steps = request.steps();
        return steps == null
                ? request.start()
                : Iterables.find(steps, step -> step.targetMw() > 0).start();
    }

    EventSpec createPreviewSpec(EventRequest request) {
        return EventTable.createSpec(createDraft(request, "preview"), /* region= */ "", Share.getDefaultInstance());
    }

    EventPreview previewEvent(EventRequest request) {
        EventRecord draft = createDraft(request, "preview");
        ScopeResolver.Resolution scope = scopes.resolveScope(draft);
        scope.error()
                .or(() -> EventTable.findTimeError(draft, replica.getEpochMillis()))
                .ifPresent(error -> {
                    throw new InvalidInputException(error);
                });
        CellLinks.Answers<CapacityQuote> quotes =
                scopes.omitUnconcernedCells(draft, fetchPreviewQuotes(draft, scope.cells()));
        Map<String, Long> shares = ReturnQuoter.splitTarget(draft, quotes.byRegion());
        var previews = new ReturnQuoter(links, returns.dispatch(), /* isPreview= */ true);
        EventRecord event = previews.chooseWindow(
                draft, computeDefaultWindowMillis(draft), quotes.byRegion(), request.restoreWindowS() != null);
        // Each region is asked again, because its plan depends on its share.
        Map<String, CapacityQuote> plans = previews.fetchPlans(event, shares);
        boolean isComplete = !plans.isEmpty() && plans.size() == shares.size();
        LoadReturn loadReturn = isComplete ? ReturnQuoter.sumReturns(plans) : null;
        List<String> unmetLimits = ReturnQuoter.listUnmetLimits(event, loadReturn);
        if (!unmetLimits.isEmpty() && !Boolean.TRUE.equals(request.confirm())) {
            throw ProblemType.CONFIRMATION_REQUIRED.createException(
                    EventGuards.requireConfirmation(unmetLimits, getGuardLimits())
                            .getRefusal()
                            .getDetail());
        }
        CellMap cellMap = replica.getCellMap();
        List<EventPreview.Region> regions = List.copyOf(cellMap.sumByRegion(
                        Maps.transformEntries(
                                quotes.byRegion(),
                                (cell, quote) ->
                                        describeQuote(cell, draft.getScope(), quote, shares.getOrDefault(cell, 0L))),
                        EventPreview.Region::addQuote)
                .values());
        EventRecord quoted = addQuotes(draft, quotes);
        double sustainedWatts = quoted.getSustainedCapacityWatts();
        Plan plan = isComplete ? sumPlans(plans) : null;
        EventRecord proposed = event.toBuilder()
                .setEventId(Strings.nullToEmpty(request.eventId()))
                .setRevision(1)
                .addAllLeftOutRegions(quotes.unreachableRegions())
                .putAllShares(Maps.transformValues(
                        shares,
                        watts -> Share.newBuilder()
                                .setWatts(watts)
                                .setRevision(1)
                                .build()))
                .build();
        return new EventPreview(
                RegionViews.toMegawatts(draft.getTargetWatts()),
                Instant.ofEpochMilli(draft.getStartMillis()),
                Instant.ofEpochMilli(draft.getEndMillis()),
                Instant.ofEpochMilli(EventTable.getHardEndMillis(event)),
                draft.getRampInMillis() / 1000,
                draft.getPriority(),
                RegionViews.toMegawatts(sustainedWatts),
                findCapacityCaveat(
                        quoted,
                        quotes.byRegion().values().stream()
                                .map(CapacityQuote::getPlan)
                                .toList()),
                RegionViews.toMegawatts(Math.max(0, draft.getTargetWatts() - sustainedWatts)),
                plan == null ? null : plan.sustainableUntil(),
                plan,
                loadReturn,
                regions.stream().mapToLong(EventPreview.Region::deviceCount).sum(),
                regions.stream().mapToLong(EventPreview.Region::homeCount).sum(),
                regions,
                cellMap.listRegions(quotes.unreachableRegions()),
                Streams.concat(
                                findStartWarning(findRequestedStart(request)).stream(),
                                ReturnQuoter.listWarnings(event, loadReturn).stream(),
                                EventGuards.findWarnings(quoted, getGuardLimits()).stream())
                        .toList(),
                EventViews.summarizeEvent(proposed, cellMap, replica.getEpochMillis()),
                event.getReturnLimits().hasMinWindowMillis()
                        && event.getReturnLimits().getMaxReboundWatts() == 0,
                findApprovalTotalMw(proposed, /* isScopeNarrowed= */ false),
                cellMap.listVisibleNames(quotes.unreachableRegions()));
    }

    private CellLinks.Answers<CapacityQuote> fetchPreviewQuotes(EventRecord draft, Set<String> regions) {
        Share share = Share.newBuilder().setWatts(draft.getTargetWatts()).build();
        return links.readRegions(
                regions, link -> link.fetchQuote(EventTable.createSpec(draft, link.getRegion(), share)));
    }

    /** Returns nothing unless each of {@code regions} answers. */
    Optional<AmendPreviewer.Capacity> quoteCapacity(EventRecord draft, Set<String> regions) {
        CellLinks.Answers<CapacityQuote> quotes = fetchPreviewQuotes(draft, regions);
        if (!quotes.byRegion().keySet().equals(regions)) {
            return Optional.empty();
        }
        Map<String, Long> shares = ReturnQuoter.splitTarget(draft, quotes.byRegion());
        long homeCount = quotes.byRegion().entrySet().stream()
                .map(entry -> describeQuote(
                        entry.getKey(), draft.getScope(), entry.getValue(), shares.getOrDefault(entry.getKey(), 0L)))
                .mapToLong(EventPreview.Region::homeCount)
                .sum();
        return Optional.of(new AmendPreviewer.Capacity(
                RegionViews.toMegawatts(addQuotes(draft, quotes).getSustainedCapacityWatts()),
                homeCount,
                /* isPlanned= */ false));
    }

    /** Returns what the running event could hold until {@code endMillis}, or nothing unless each of {@code cells} can plan that. */
    Optional<Double> previewEndCapacityMw(String eventId, long endMillis, Set<String> cells) {
        EventSpec request = EventSpec.newBuilder()
                .setEventId(eventId)
                .setEndMillis(endMillis)
                .setIsEndPreview(true)
                .build();
        Collection<CapacityQuote> quotes = links.readRegions(cells, link -> link.fetchQuote(request))
                .byRegion()
                .values();
        return quotes.size() == cells.size() && quotes.stream().allMatch(CapacityQuote::getIsEndPreview)
                ? Optional.of(RegionViews.toMegawatts(quotes.stream()
                        .mapToDouble(quote -> quote.getPlan().getSustainedCapacityWatts())
                        .sum()))
                : Optional.empty();
    }

    /** Returns the sum of all events' targets if {@code proposed} would await a second person. */
    @Nullable
    Double findApprovalTotalMw(EventRecord proposed, boolean isScopeNarrowed) {
        HeldRequest held = HeldRequest.newBuilder()
                .setProposedEvent(proposed)
                .setIsScopeNarrowed(isScopeNarrowed)
                .build();
        return ApprovalSettings.readSettings(getConfig.get())
                .createRule()
                .flatMap(rule -> Optional.of(replica.readState(state ->
                                state.getApprovals().computeTotalWatts(held, replica.getEarliestEpochMillis())))
                        .filter(totalWatts -> totalWatts > rule.getThresholdWatts()))
                .map(watts -> RegionViews.toMegawatts(watts))
                .orElse(null);
    }

    private static Plan sumPlans(Map<String, CapacityQuote> plans) {
        return PlanViews.sumPlans(plans.values().stream()
                .map(CapacityQuote::getPlan)
                .map(plan -> PlanViews.describePlan(plan, plan.getTimeMillis()))
                .toList());
    }

    /** Makes {@code operation} a refusal, and returns true, if {@code start} is in the past and is not confirmed. */
    boolean refuseUnconfirmedStart(
            @Nullable Instant start, @Nullable Boolean confirm, OperatorRequest.Builder operation) {
        findStartWarning(start)
                .filter(_ -> !Boolean.TRUE.equals(confirm))
                .ifPresent(warning -> refuseWarnings(List.of(warning), operation));
        return operation.hasRefusal();
    }

    private Optional<String> findStartWarning(@Nullable Instant start) {
        Duration age =
                start == null ? Duration.ZERO : Duration.between(start, Instant.ofEpochMilli(replica.getEpochMillis()));
        return age.compareTo(MAX_START_AGE) <= 0
                ? Optional.empty()
                : Optional.of("start=%s is %d minutes in the past, so the event would start at once."
                        .formatted(start, age.toMinutes()));
    }

    private static EventRecord addQuotes(EventRecord draft, CellLinks.Answers<CapacityQuote> quotes) {
        Collection<CapacityQuote> answers = quotes.byRegion().values();
        return draft.toBuilder()
                .addAllLeftOutRegions(quotes.unreachableRegions())
                .setQuotedCapacityWatts(answers.stream()
                        .mapToDouble(CapacityQuote::getCapacityWatts)
                        .sum())
                .setSustainedCapacityWatts(answers.stream()
                        .mapToDouble(CellShares::getSustainedWatts)
                        .sum())
                .setUnreportedRatedWatts(answers.stream()
                        .mapToDouble(CapacityQuote::getUnreportedRatedWatts)
                        .sum())
                .build();
    }

    private static @Nullable String findCapacityCaveat(EventRecord quoted, List<EventPlan> plans) {
        List<String> caveats = new ArrayList<>();
        if (quoted.getUnreportedRatedWatts() > MAX_UNMEASURED_FRACTION * quoted.getQuotedCapacityWatts()) {
            caveats.add(String.format(
                    Locale.ROOT,
                    "The capacity omits devices rated at %.3f MW that have not reported since their region started. They join the event when they do.",
                    RegionViews.toMegawatts(quoted.getUnreportedRatedWatts())));
        }
        if (quoted.hasActions() || quoted.getPrecoolMillis() > 0) {
            caveats.add("The capacity and the rebound are those of the default action, without pre-cooling.");
        }
        if (plans.stream().anyMatch(EventPlan::getIsCommandLimited)) {
            caveats.add("The limit on commanded load bounds this capacity. An amend can raise that limit.");
        }
        if (plans.stream().anyMatch(plan -> plan.getUnmeasuredFraction() > MAX_UNMEASURED_FRACTION)) {
            caveats.add("No earlier event has measured part of this forecast, so the capacity may be off by half.");
        }
        double variance = plans.stream()
                .mapToDouble(plan -> Math.pow(plan.getStandardErrorWatts(), 2))
                .sum();
        double marginFraction = 1.96
                * Math.sqrt(variance)
                / Math.max(
                        1,
                        plans.stream()
                                .mapToDouble(EventPlan::getSustainedCapacityWatts)
                                .sum());
        if (marginFraction > 1 - PlanSolver.SUSTAINABLE_FRACTION) {
            caveats.add("With so few devices, sampling error can take the shed up to %d%% from this capacity."
                    .formatted(Math.round(100 * marginFraction)));
        }
        return Strings.emptyToNull(String.join(" ", caveats));
    }

    public GuardLimits getGuardLimits() {
        return GuardLimits.newBuilder()
                .setMaxCapacityFactor(settings.guardCapacityFactor())
                .setMaxDurationMillis(settings.guardDuration().toMillis())
                .build();
    }

    /**
     * A start in the past becomes now, so that no result is computed for a time before the request. The duration counts
     * from the requested start, so that a mistaken date is refused instead of dispatched at once.
     */
    private EventRecord createDraft(EventRequest request, String requestId) {
        long nowMillis = replica.getEpochMillis();
        List<TargetStep> steps = request.steps();
        Instant start = steps == null
                ? requireNonNullElse(request.start(), Instant.ofEpochMilli(nowMillis))
                : steps.getFirst().start();
        Instant end = Optional.ofNullable(request.end())
                .or(() -> Optional.ofNullable(request.durationS()).map(start::plusSeconds))
                .or(() -> TargetStep.findEnd(steps))
                .orElseThrow();
        EventRecord.Builder draft = scopes.setScope(
                        EventRecord.newBuilder(), requireNonNullElse(request.scope(), Scope.ALL))
                .setEventId(requireNonNullElse(request.eventId(), RegionViews.deriveId("e-", requestId)))
                .setName(Strings.nullToEmpty(request.name()))
                .setStartMillis(Math.max(nowMillis, start.toEpochMilli()))
                .setEndMillis(end.toEpochMilli())
                .setRampInMillis(requireNonNullElse(request.rampInS(), 0L) * 1000)
                .setPriority(requireNonNullElse(request.priority(), EventRequest.DEFAULT_PRIORITY));
        if (steps == null) {
            draft.setTargetWatts(RegionViews.toWatts(requireNonNull(request.targetMw())));
        } else {
            EventSchedules.setSteps(draft, StepViews.parseSteps(steps), /* hasBegun= */ false, nowMillis);
        }
        Long restoreWindowS = request.restoreWindowS();
        return returns.setShape(draft, request.getLoadShape())
                .putAllFeederFractions(feederLimits.getFractions())
                .putAllRampShareWattsPerMinute(new RampShareRebalancer(getConfig, replica).proposeShares(settings))
                .setRestoreWindowMillis(
                        restoreWindowS == null ? computeDefaultWindowMillis(draft) : restoreWindowS * 1000)
                .build();
    }

    /** Whole seconds, as {@code restore_window_s} shows it. */
    private long computeDefaultWindowMillis(EventRecordOrBuilder event) {
        return Math.min(
                EventSchedules.computeLongestShedMillis(event) / 10 / 1000 * 1000,
                settings.maxDefaultRestoreWindow().toMillis());
    }

    /** Gives an overloaded region a second timeout. */
    private CellLinks.Answers<CapacityQuote> fetchQuotes(EventRecord draft, Set<String> regions) {
        Share share = Share.newBuilder()
                .setRevision(1)
                .setWatts(draft.getTargetWatts())
                .build();
        CellLinks.Answers<CapacityQuote> quotes = links.callRegions(
                regions,
                link -> link.fetchQuote(EventTable.createSpec(draft, link.getRegion(), share))
                        .exceptionallyCompose(
                                failure -> Status.fromThrowable(failure).getCode() == Status.Code.RESOURCE_EXHAUSTED
                                        ? link.fetchQuote(EventTable.createSpec(draft, link.getRegion(), share))
                                        : CompletableFuture.failedFuture(failure)));
        if (!quotes.unreachableRegions().isEmpty()) {
            requireListedNode();
        }
        return quotes;
    }

    /**
     * The regions refuse the calls of a replaced node, which must not commit that as a partition. They get the topology from the center's
     * log, so a barrier after their refusal shows the replacement.
     */
    private void requireListedNode() {
        TopologyRecord topology =
                replica.readCurrentState(state -> state.getPolicies().getTopology());
        if (topology.getVersion() > 0
                && LoggedTopology.parseRecord(topology).removedNodeIds().contains(links.getLocalNodeId())) {
            throw ProblemType.UNAVAILABLE.createException(
                    "node=" + links.getLocalNodeId() + " has been replaced; try another");
        }
    }

    private EventPreview.Region describeQuote(String cell, EventScope scope, CapacityQuote quote, long shareWatts) {
        int deviceCount = SupplyCurve.countDevicesNeeded(quote, (double) shareWatts);
        RegionConfig region = getConfig.get().getRegionOfCell(cell);
        return new EventPreview.Region(
                region.name(),
                region.timeZone(),
                RegionViews.toMegawatts(shareWatts),
                RegionViews.toMegawatts(quote.getCapacityWatts()),
                quote.getHourlyCapacityWattsList().stream()
                        .map(RegionViews::toMegawatts)
                        .toList(),
                quote.getPlan().getUnmeasuredFraction(),
                quote.getCandidateCount(),
                deviceCount,
                homeSizes.getSizes(cell, scope).estimateHomes(quote.getCandidateCount(), deviceCount));
    }
}
