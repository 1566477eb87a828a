package io.gridshed.center.events;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.ApprovalThreshold;
import io.gridshed.centerstate.DeferredIncreases;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.AmendPreview;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.dispatch.CommandedLoad;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.proto.center.Share;
import io.gridshed.server.registry.RegionViews;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides an amend as the state machine would, without committing it, and finds the capacity for its result. */
record AmendPreviewer(CenterReplica replica, EventQuoter quoter, ApprovalSettings approvalSettings) {
    /** What the regions can hold, and the homes that a target needs. */
    record Capacity(double megawatts, @Nullable Long homeCount, boolean isPlanned) {}

    /** @param operation the prepared amend of {@code current}, or its refusal */
    AmendPreview previewAmend(EventRecord current, EventStatus status, OperatorRequest operation) {
        long nowMillis = replica.getEpochMillis();
        AmendEvent amend = operation.getAmendEvent();
        Decision decision = operation.hasRefusal()
                ? Decision.newBuilder().setRefusal(operation.getRefusal()).build()
                : replica.readState(
                        state -> state.getEvents().decideAmend(amend, nowMillis, replica.getEarliestEpochMillis()));
        if (decision.hasRefusal()) {
            Refusal refusal = decision.getRefusal();
            throw refusal.getReason() == Refusal.Reason.REASON_CONFIRMATION_REQUIRED
                    ? ProblemType.CONFIRMATION_REQUIRED.createException(refusal.getDetail())
                    : new InvalidInputException(refusal.getDetail());
        }
        Double approvalTotalMw = quoter.findApprovalTotalMw(decision.getEvents(0), amend.getIsScopeNarrowed());
        EventRecord amended =
                approvalTotalMw == null ? deferIncreases(decision.getEvents(0), amend, status) : decision.getEvents(0);
        long deferredWatts = amended.getSharesMap().values().stream()
                .mapToLong(share -> share.getWatts() - DeferredIncreases.getGrantedWatts(amended, share))
                .sum();
        double peakMw = RegionViews.toMegawatts(EventSteps.findPeakWatts(EventSchedules.listSteps(amended), nowMillis));
        Optional<Capacity> capacity;
        if (!status.unreachableRegions().isEmpty()) {
            capacity = Optional.empty();
        } else if (status.assignedCount() == 0
                || status.event().state() == EventState.PAUSED
                || amend.hasScopeQuote()) {
            capacity = AmendedReturns.createRemainder(amended, nowMillis)
                    .flatMap(remainder ->
                            quoter.quoteCapacity(remainder, AmendedReturns.listRegions(current, amend.toBuilder())));
        } else {
            capacity = findPlannedMw(current, amended, status)
                    .map(megawatts -> createPlannedCapacity(status, megawatts, peakMw));
        }
        return new AmendPreview(
                EventViews.summarizeEvent(clearEarlierHardEnds(amended, status), replica.getCellMap(), nowMillis),
                CommandedLoad.resolveLimitPercent(amended.getCommandLimitPercent()),
                capacity.map(Capacity::megawatts).orElse(null),
                capacity.filter(Capacity::isPlanned).isPresent(),
                capacity.map(known -> Math.max(0, peakMw - known.megawatts()))
                        .orElse(peakMw * deferredWatts / Math.max(1, amended.getTargetWatts())),
                capacity.map(Capacity::homeCount).orElse(null),
                approvalTotalMw);
    }

    /** Defers the increases that would wait for an unreachable region. Other regions confirm their decreases with the amend. */
    private EventRecord deferIncreases(EventRecord amended, AmendEvent amend, EventStatus status) {
        return approvalSettings
                .findThresholdWatts()
                .map(thresholdWatts -> replica.readState(state -> ApprovalThreshold.deferIncreases(
                        state.getEvents(),
                        amended,
                        amend.getIsScopeNarrowed(),
                        thresholdWatts,
                        replica.getEarliestEpochMillis())))
                .filter(deferred -> listUnreachableCells(status).stream()
                        .map(region -> deferred.getSharesOrDefault(region, Share.getDefaultInstance()))
                        .anyMatch(DeferredIncreases::isDecreaseUnconfirmed))
                .orElse(amended);
    }

    /** A region follows the hard end of an earlier revision only until the amend reaches it. */
    private EventRecord clearEarlierHardEnds(EventRecord amended, EventStatus status) {
        return amended.toBuilder()
                .putAllShares(Maps.transformEntries(
                        amended.getSharesMap(),
                        (region, share) -> listUnreachableCells(status).contains(region) || EventTable.isClosed(share)
                                ? share
                                : share.toBuilder().clearHardEndMillis().build()))
                .build();
    }

    /** A quote would lack the load that the event itself sheds. */
    private Optional<Double> findPlannedMw(EventRecord current, EventRecord amended, EventStatus status) {
        Set<String> cells = status.listCellStatuses().stream()
                .filter(cell -> cell.plan() != null)
                .map(RegionEventStatus::getCellName)
                .collect(Collectors.toSet());
        return Optional.ofNullable(status.plan()).flatMap(plan -> {
            if (amended.getEndMillis() == current.getEndMillis()) {
                return Optional.of(plan.capacityMw());
            }
            // A cell of release 0.3.0 would quote the request as a new event.
            return replica.isAtLeastVersion7()
                    ? quoter.previewEndCapacityMw(current.getEventId(), amended.getEndMillis(), cells)
                    : Optional.empty();
        });
    }

    private static Capacity createPlannedCapacity(EventStatus status, double capacityMw, double peakMw) {
        double presentMw = status.event().targetMw();
        long homeCount = status.regions().stream()
                .mapToLong(RegionEventStatus::assignedHomeCount)
                .sum();
        double factor = Math.min(peakMw, capacityMw) / Math.min(presentMw, capacityMw);
        boolean isScalable = status.event().state() == EventState.ACTIVE && Double.isFinite(factor);
        return new Capacity(
                capacityMw, isScalable ? Long.valueOf(Math.round(homeCount * factor)) : null, /* isPlanned= */ true);
    }

    private List<String> listUnreachableCells(EventStatus status) {
        return replica.getCellMap().listNamedCells(status.unreachableRegions(), status.unreachableCells());
    }
}
