package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.http.StatusCodeProvider;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a change. A replay under the same idempotency key gives the same decision with the current delivery
 * state.
 *
 * @param requestId the idempotency key
 * @param detail why the request was refused or its outcome is unknown, or a warning
 * @param event the event as this request left it
 * @param effectiveRegions regions in which every cell that the request concerns has the change
 * @param refusedRegions regions that were cut off, and therefore take no part in the event, or only without {@code refusedCells}
 * @param effectiveCells like the other two lists of cells, only those of regions that have several
 * @param stoppedEventState present if the event that this request created or amended has since ended or been cancelled
 * @param effectiveAt of an acknowledged move: from this time on, the destination owns the readings of all its devices, and can select them
 * @param approvalId present while the request is pending because a second person must approve it
 */
public record OperationResponse(
        Outcome outcome,
        String requestId,
        @Nullable String detail,
        @Nullable EventSummary event,
        @Nullable String exemptionId,
        List<String> effectiveRegions,
        List<String> pendingRegions,
        List<String> refusedRegions,
        @Nullable EventState stoppedEventState,
        @Nullable Instant effectiveAt,
        @Nullable String approvalId,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> effectiveCells,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> pendingCells,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> refusedCells)
        implements StatusCodeProvider {

    public OperationResponse(
            Outcome outcome,
            String requestId,
            @Nullable String detail,
            @Nullable EventSummary event,
            @Nullable String exemptionId,
            List<String> effectiveRegions,
            List<String> pendingRegions,
            List<String> refusedRegions) {
        this(
                outcome,
                requestId,
                detail,
                event,
                exemptionId,
                effectiveRegions,
                pendingRegions,
                refusedRegions,
                null,
                null,
                null,
                List.of(),
                List.of(),
                List.of());
    }

    /** Returns this response with the warning that its event is now in {@code state}, in which it no longer runs. */
    public OperationResponse withStoppedEvent(EventState state) {
        String warning =
                state == EventState.CANCELLED ? "The event has since been cancelled." : "The event has since ended.";
        return new OperationResponse(
                outcome,
                requestId,
                detail == null ? warning : warning + " " + detail,
                event,
                exemptionId,
                effectiveRegions,
                pendingRegions,
                refusedRegions,
                state,
                effectiveAt,
                approvalId,
                effectiveCells,
                pendingCells,
                refusedCells);
    }

    /** Returns this response, whose lists name cells, with the regions that operators name. It leaves {@link #event} as it is. */
    public OperationResponse groupByRegion(CellMap cellMap) {
        List<String> unchangedCells = Stream.concat(
                        pendingRegions.stream(), cellMap.listVisibleNames(refusedRegions).stream())
                .toList();
        return new OperationResponse(
                outcome,
                requestId,
                detail,
                event,
                exemptionId,
                cellMap.listRegionsExcept(effectiveRegions, unchangedCells),
                cellMap.listRegions(pendingRegions),
                cellMap.listRegions(refusedRegions),
                stoppedEventState,
                effectiveAt,
                approvalId,
                cellMap.listVisibleNames(effectiveRegions),
                cellMap.listVisibleNames(pendingRegions),
                cellMap.listVisibleNames(refusedRegions));
    }

    public List<String> listEffectiveCells(CellMap cellMap) {
        return cellMap.listNamedCells(effectiveRegions, effectiveCells);
    }

    public List<String> listPendingCells(CellMap cellMap) {
        return cellMap.listNamedCells(pendingRegions, pendingCells);
    }

    public List<String> listRefusedCells(CellMap cellMap) {
        return cellMap.listNamedCells(refusedRegions, refusedCells);
    }

    /** Returns this response with {@code cells} pending, because their equipment has yet to confirm a release. */
    public OperationResponse withUnreleasedEquipment(List<String> cells, CellMap cellMap) {
        if (cells.isEmpty()) {
            return this;
        }
        return new OperationResponse(
                        Outcome.PENDING,
                        requestId,
                        describeUnreleasedEquipment(cells, cellMap) + (detail == null ? "" : " " + detail),
                        event,
                        exemptionId,
                        listEffectiveCells(cellMap).stream()
                                .filter(cell -> !cells.contains(cell))
                                .toList(),
                        Stream.concat(listPendingCells(cellMap).stream(), cells.stream())
                                .toList(),
                        listRefusedCells(cellMap))
                .groupByRegion(cellMap);
    }

    public static String describeUnreleasedEquipment(List<String> cells, CellMap cellMap) {
        return "Committed, but " + cellMap.describeCells(cells)
                + " do not answer, or have a charger or a vendor that has yet to confirm a release before its lease expires. Repeat the request to check.";
    }

    public OperationResponse withAddedDetail(String sentences) {
        return createCopy(detail == null ? sentences : detail + " " + sentences, effectiveRegions);
    }

    /** Keeps {@code effectiveCells}. */
    public OperationResponse withoutEffectiveRegions() {
        return createCopy(detail, List.of());
    }

    private OperationResponse createCopy(@Nullable String newDetail, List<String> newEffectiveRegions) {
        return new OperationResponse(
                outcome,
                requestId,
                newDetail,
                event,
                exemptionId,
                newEffectiveRegions,
                pendingRegions,
                refusedRegions,
                stoppedEventState,
                effectiveAt,
                approvalId,
                effectiveCells,
                pendingCells,
                refusedCells);
    }

    public OperationResponse withEffectiveAt(Instant time) {
        return new OperationResponse(
                outcome,
                requestId,
                detail,
                event,
                exemptionId,
                effectiveRegions,
                pendingRegions,
                refusedRegions,
                stoppedEventState,
                time,
                approvalId,
                effectiveCells,
                pendingCells,
                refusedCells);
    }

    /** Returns a response for a request that took no known effect. */
    public static OperationResponse createFailure(
            Outcome outcome, String requestId, String detail, List<String> refusedRegions) {
        return new OperationResponse(outcome, requestId, detail, null, null, List.of(), List.of(), refusedRegions);
    }

    /** Returns the outcome that {@code problem} reports, or nothing if it rejects the request as invalid. */
    public static Optional<OperationResponse> fromProblem(String requestId, Problem problem) {
        // After a 5xx status the request may have been committed, by this attempt or by an earlier one.
        if (problem.status() < 500 && problem.outcome() == null && !problem.hasType(ProblemType.REFUSED)) {
            return Optional.empty();
        }
        return Optional.of(createFailure(
                problem.status() < 500 ? Outcome.REFUSED : Outcome.UNKNOWN,
                requestId,
                problem.detail(),
                requireNonNullElse(problem.refusedRegions(), List.of())));
    }

    /** Servers report the other two outcomes as problems. */
    @Override
    public int getStatusCode() {
        return outcome == Outcome.ACKNOWLEDGED ? 200 : 202;
    }

    /** Returns the answer to a dry run, which concerns no region. */
    public static OperationResponse createDryRun(String requestId, String detail) {
        return new OperationResponse(
                Outcome.ACKNOWLEDGED, requestId, detail, null, null, List.of(), List.of(), List.of());
    }
}
