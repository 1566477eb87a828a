package io.gridshed.center.events;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CellShares;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.operator.LoadReturn;
import io.gridshed.client.operator.LoadShape;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.ReturnLimits;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.ReturnViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses the restore window that an event's limits need, from the regions' plans for their shares. */
record ReturnQuoter(CellLinks links, DispatchSettings dispatch, boolean isPreview) {
    /** Feeder limits are not the operator's choice for the event, so they lengthen it by no more than this many appliance hours. */
    private static final int MAX_FEEDER_WINDOW_HOURS = 2;

    /** Sets the action and the limits that {@code shape} has. */
    EventRecord.Builder setShape(EventRecord.Builder event, LoadShape shape) {
        Optional.ofNullable(shape.maxReboundMw())
                .ifPresent(limitMw -> event.getReturnLimitsBuilder().setMaxReboundWatts(RegionViews.toWatts(limitMw)));
        Optional.ofNullable(shape.maxRampMwPerMinute())
                .ifPresent(limitMw ->
                        event.getReturnLimitsBuilder().setMaxRampWattsPerMinute(RegionViews.toWatts(limitMw)));
        Optional.ofNullable(shape.precoolS()).ifPresent(seconds -> event.setPrecoolMillis(1000 * seconds));
        ActionSettings.Builder actions = dispatch.createDefaultActions().toBuilder();
        Optional.ofNullable(shape.setpointOffsetCelsius())
                .ifPresent(celsius ->
                        event.setActions(actions.setSetpointOffsetTenthsCelsius((int) Math.round(10 * celsius))));
        Optional.ofNullable(shape.cyclingOffPercent())
                .ifPresent(percent -> event.setActions(actions.setCyclingOffPercent(percent)));
        return event;
    }

    /** Returns whether no limit binds {@code draft}, given {@code quotes} for its whole target in each region. */
    private static boolean isUnconstrained(EventRecord draft, Map<String, CapacityQuote> quotes) {
        return !draft.hasReturnLimits()
                && findMaximum(quotes, ReturnForecast::getRampWindowMillis) <= draft.getRestoreWindowMillis()
                && findMaximum(quotes, ReturnForecast::getReboundWindowMillis) == 0;
    }

    /**
     * Returns {@code draft} with its final restore window, and with a controlled return if a rebound limit needs one.
     *
     * @param defaultWindowMillis the window if no limit binds
     * @param quotes those for the whole target, which stand in for a region that does not answer again
     * @param isWindowFixed whether the operator has chosen the window of {@code draft}
     */
    EventRecord chooseWindow(
            EventRecord draft, long defaultWindowMillis, Map<String, CapacityQuote> quotes, boolean isWindowFixed) {
        boolean hasReboundLimit = draft.getReturnLimits().getMaxReboundWatts() > 0;
        if (isUnconstrained(draft, quotes) || (isWindowFixed && !hasReboundLimit)) {
            return draft;
        }
        EventRecord.Builder event = draft.toBuilder().setRestoreWindowMillis(defaultWindowMillis);
        event.getReturnLimitsBuilder().clearMinWindowMillis().setDefaultWindowMillis(defaultWindowMillis);
        Map<String, CapacityQuote> plans = new TreeMap<>(quotes);
        plans.putAll(Maps.filterValues(fetchPlans(event.build(), splitTarget(draft, quotes)), CapacityQuote::hasPlan));
        long minWindowMillis = Math.max(defaultWindowMillis, findMaximum(plans, ReturnForecast::getRampWindowMillis));
        long reboundWindowMillis = Math.min(
                findMaximum(plans, ReturnForecast::getReboundWindowMillis),
                hasReboundLimit
                        ? Long.MAX_VALUE
                        : MAX_FEEDER_WINDOW_HOURS * dispatch.previewInterval().toMillis());
        if (hasReboundLimit || reboundWindowMillis > minWindowMillis) {
            event.getReturnLimitsBuilder().setMinWindowMillis(minWindowMillis);
        }
        return event.setRestoreWindowMillis(
                        isWindowFixed
                                ? draft.getRestoreWindowMillis()
                                : 1000 * Math.ceilDiv(Math.max(minWindowMillis, reboundWindowMillis), 1000))
                .build();
    }

    /**
     * Does what {@link #chooseWindow} does, for an existing event whose limits have changed.
     *
     * @param isComplete whether every region has quoted. One that has not may need the present windows.
     */
    EventRecord chooseAmendedWindow(
            EventRecord amended, Map<String, CapacityQuote> quotes, boolean isComplete, boolean isWindowFixed) {
        ReturnLimits limits = amended.getReturnLimits();
        long presentMillis =
                limits.hasMinWindowMillis() ? limits.getMinWindowMillis() : amended.getRestoreWindowMillis();
        long defaultMillis = limits.hasDefaultWindowMillis() ? limits.getDefaultWindowMillis() : presentMillis;
        EventRecord.Builder event =
                chooseWindow(amended, isComplete ? defaultMillis : presentMillis, quotes, isWindowFixed).toBuilder();
        event.getReturnLimitsBuilder().setDefaultWindowMillis(defaultMillis);
        if (!isComplete) {
            event.setRestoreWindowMillis(Math.max(event.getRestoreWindowMillis(), amended.getRestoreWindowMillis()));
        }
        return event.build();
    }

    static Map<String, Long> splitTarget(EventRecord draft, Map<String, CapacityQuote> quotes) {
        return quotes.isEmpty()
                ? Map.of()
                : CellShares.splitTarget(
                        draft.getTargetWatts(), CellShares.computeShareWeights(draft.getTargetWatts(), quotes));
    }

    /** Returns the quote of each region that answers, for its share. */
    Map<String, CapacityQuote> fetchPlans(EventRecord event, Map<String, Long> shares) {
        Function<CellLink, CompletableFuture<CapacityQuote>> fetchQuote = link -> link.fetchQuote(EventTable.createSpec(
                event,
                link.getRegion(),
                Share.newBuilder()
                        .setRevision(isPreview ? 0 : 1)
                        .setWatts(shares.getOrDefault(link.getRegion(), 0L))
                        .build()));
        return (isPreview
                        ? links.readRegions(shares.keySet(), fetchQuote)
                        : links.callRegions(shares.keySet(), fetchQuote))
                .byRegion();
    }

    static @Nullable LoadReturn sumReturns(Map<String, CapacityQuote> plans) {
        return ReturnViews.sumReturns(plans.values().stream()
                .map(quote -> ReturnViews.describeReturn(quote.getPlan().getReturnForecast()))
                .toList());
    }

    /** Returns false if {@link #listWarnings} is known to be empty, given {@code quotes} for the whole target in each region. */
    static boolean mayHaveWarnings(EventRecord event, Map<String, CapacityQuote> quotes) {
        return hasGuardedLimits(
                event,
                quotes.values().stream()
                        .anyMatch(quote -> quote.getPlan().getReturnForecast().getFeederExcessesCount() > 0));
    }

    /** Returns whether {@code event} has a limit whose excess needs a confirmation. */
    static boolean hasGuardedLimits(EventRecord event, boolean hasFeederLimits) {
        return event.getReturnLimits().getMaxReboundWatts() > 0
                || event.getReturnLimits().getMaxRampWattsPerMinute() > 0
                || (hasFeederLimits && !isEmergency(event));
    }

    /** Returns one sentence for each of the event's own limits that {@code loadReturn} exceeds. */
    static List<String> listUnmetLimits(EventRecord event, @Nullable LoadReturn loadReturn) {
        List<String> sentences = new ArrayList<>();
        double reboundLimitMw = RegionViews.toMegawatts(event.getReturnLimits().getMaxReboundWatts());
        double rampLimitMw = RegionViews.toMegawatts(event.getReturnLimits().getMaxRampWattsPerMinute());
        if (loadReturn != null && loadReturn.reboundExcessMw() > 0) {
            sentences.add(describeUnmetLimit(event, "max_rebound_mw=" + reboundLimitMw, loadReturn.reboundExcessMw()));
        }
        if (loadReturn != null && rampLimitMw > 0 && loadReturn.rampMwPerMinute() > rampLimitMw) {
            sentences.add(describeUnmetLimit(
                    event, "max_ramp_mw_per_minute=" + rampLimitMw, loadReturn.rampMwPerMinute() - rampLimitMw));
        }
        return sentences;
    }

    /** Adds the feeder limits to {@link #listUnmetLimits}, unless {@code event} is an emergency, which they never delay. */
    static List<String> listWarnings(EventRecord event, @Nullable LoadReturn loadReturn) {
        List<String> sentences = listUnmetLimits(event, loadReturn);
        if (loadReturn != null && !isEmergency(event)) {
            loadReturn.feederExcessMw().entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .ifPresent(excess -> sentences.add(
                            describeUnmetLimit(event, "The limit of feeder=" + excess.getKey(), excess.getValue())));
            if (loadReturn.feederExcessMw().size() > 1) {
                sentences.add("It exceeds the limits of "
                        + loadReturn.feederExcessMw().size() + " feeders in all.");
            }
        }
        return sentences;
    }

    private static String describeUnmetLimit(EventRecord event, String limit, double excessMw) {
        return String.format(
                Locale.ROOT,
                "%s cannot be met: with restore_window_s=%d, the planned return exceeds it by %.3f MW.",
                limit,
                event.getRestoreWindowMillis() / 1000,
                excessMw);
    }

    private static long findMaximum(Map<String, CapacityQuote> quotes, ToLongFunction<ReturnForecast> getMillis) {
        return quotes.values().stream()
                .map(quote -> quote.getPlan().getReturnForecast())
                .mapToLong(getMillis)
                .max()
                .orElse(0);
    }

    private static boolean isEmergency(EventRecord event) {
        return event.getPriority() >= EventPriorities.MINIMUM_EMERGENCY_PRIORITY;
    }
}
