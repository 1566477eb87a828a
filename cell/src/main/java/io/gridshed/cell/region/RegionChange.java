package io.gridshed.cell.region;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.cell.control.CellChanges;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.server.auth.Authenticator;
import io.gridshed.server.cell.proto.CellChangeRequest;
import io.gridshed.server.cell.proto.CellChangeRequest.Step;
import io.gridshed.server.cell.proto.CellChangeResponse;
import io.gridshed.server.cell.proto.CellChangeResponse.Decision;
import io.gridshed.server.cell.proto.Subjects;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One attempt to apply an operator's request in every cell of the region. The cells' logs hold all of its state, so any node of any
 * cell can make the next attempt.
 *
 * <p>A request is refused only once every cell has logged the refusal. Once any cell has logged a part, the others follow it. Nothing
 * delivers a part to a cell that did not answer, so the outcome is then unknown rather than pending, and the client repeats the request.
 */
final class RegionChange {
    /** Outlasts an election. A silent cell delays an exemption in the others by this time. */
    private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(3);

    /** Also covers the wait for the cell's other nodes, and the question about equipment. */
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(7);

    private final RegionCells cells;
    private final CellChanges ownCell;
    private final LocalAction action;

    /** The newest response of each cell that has answered every step so far. */
    private final Map<String, CellChangeResponse> responses = new TreeMap<>();

    /** @param request the whole request. An exemption gets its identifier here. */
    RegionChange(RegionCells cells, CellChanges ownCell, LocalAction.Builder request) {
        this.cells = cells;
        this.ownCell = ownCell;
        if (request.hasAddRestriction()) {
            request.getAddRestrictionBuilder().clearRestrictionId();
        }
        HashCode hash = Hashing.sha256()
                .hashBytes(request.clone().clearTokenId().build().toByteArray());
        if (request.hasAddRestriction()) {
            // A rebuilt cell has forgotten the idempotency keys, but not the identifiers that were removed. Only a
            // replay has the same hash.
            request.getAddRestrictionBuilder()
                    .setRestrictionId(RegionViews.deriveId("x-", cells.getRegion() + " " + hash));
        }
        action = request.setRegionRequestHash(ByteString.copyFrom(hash.asBytes()))
                .build();
    }

    OperationResponse applyChange() {
        // A cancel must not wait for a silent cell, and needs no other cell's word for an event that this one has.
        if (action.hasCancel() && action.getCancel().getEventIdsList().stream().allMatch(ownCell::hasEvent)) {
            runStep(Step.STEP_APPLY, cells.listCells(), "");
        } else {
            runStep(Step.STEP_INSPECT, cells.listCells(), "");
            if (!hasDecision(Decision.DECISION_APPLIED)) {
                decideRequest();
            } else {
                runStep(Step.STEP_COMPLETE, responses.keySet(), "");
            }
        }
        if (hasDecision(Decision.DECISION_APPLIED)) {
            List<String> laggingCells =
                    List.copyOf(Maps.filterValues(responses, this::lacksPart).keySet());
            runStep(Step.STEP_COMPLETE, laggingCells, "");
        }
        return createResponse();
    }

    private void decideRequest() {
        if (hasDecision(Decision.DECISION_KEY_REUSED)) {
            return;
        }
        boolean haveAllAnswered = cells.listSilentCells(responses).isEmpty();
        Subjects known = mergeSubjects(CellChangeResponse::getKnown);
        Optional<String> refusal = findLoggedRefusal()
                .or(() -> findUnknownEventOrExemption(known))
                // A silent cell may have the others, and the known ones need their protection now.
                .or(() -> haveAllAnswered ? findUnknownDeviceOrHome(known) : Optional.empty());
        if (refusal.isEmpty()) {
            long endMillis = action.getAddRestriction().getEndMillis();
            Checks.checkInput(
                    endMillis == 0 || endMillis > ownCell.getRegionTimeMillis(),
                    "until=" + Instant.ofEpochMilli(endMillis) + " is in the past");
            runStep(Step.STEP_APPLY, responses.keySet(), "");
        } else if (haveAllAnswered) {
            runStep(Step.STEP_REFUSE, responses.keySet(), refusal.get());
        }
    }

    private void runStep(Step step, Collection<String> calledCells, String refusalDetail) {
        CellChangeRequest request = CellChangeRequest.newBuilder()
                .setStep(step)
                .setAction(action)
                .setLoggedInRegion(mergeSubjects(CellChangeResponse::getLogged))
                .setRefusalDetail(refusalDetail)
                .build();
        List<String> called = List.copyOf(calledCells);
        called.forEach(responses::remove);
        responses.putAll(cells.callCells(
                called,
                step == Step.STEP_INSPECT ? INSPECTION_TIMEOUT : COMMIT_TIMEOUT,
                stub -> stub.changeCell(request)));
        if (hasDecision(Decision.DECISION_TOKEN_REVOKED)) {
            throw Authenticator.createRefusal();
        }
    }

    /** A cell without any device or home of an exemption logs nothing. */
    private boolean lacksPart(CellChangeResponse response) {
        if (action.hasAddRestriction()) {
            Set<String> loggedIds =
                    Set.copyOf(mergeSubjects(CellChangeResponse::getLogged).getDeviceIdsList());
            return !loggedIds.containsAll(response.getKnown().getDeviceIdsList())
                    || !Set.copyOf(response.getLogged().getHomeIdsList())
                            .containsAll(response.getKnown().getHomeIdsList());
        }
        return response.getDecision() != Decision.DECISION_APPLIED
                || !Set.copyOf(response.getLogged().getEventIdsList())
                        .containsAll(
                                mergeSubjects(CellChangeResponse::getLogged).getEventIdsList());
    }

    private OperationResponse createResponse() {
        List<String> silentCells = cells.listSilentCells(responses);
        if (!hasDecision(Decision.DECISION_APPLIED)) {
            throw describeFailure(silentCells);
        }
        Optional<String> unloggedSubject = findUnknownDeviceOrHome(mergeSubjects(CellChangeResponse::getLogged));
        // A device has one cell, whereas a home or an event can concern any.
        boolean needsAllCells = !action.hasAddRestriction()
                || action.getAddRestriction().getHomeIdsCount() > 0
                || unloggedSubject.isPresent();
        List<String> laggingCells = Stream.concat(
                        needsAllCells ? silentCells.stream() : Stream.empty(),
                        Maps.filterValues(responses, this::lacksPart).keySet().stream())
                .sorted()
                .toList();
        if (!laggingCells.isEmpty()) {
            throw createUnknownOutcome(
                    "The change is in effect in cells=%s, but cells=%s have not confirmed it, and get it only from a repetition of this request."
                            .formatted(
                                    responses.keySet().stream()
                                            .filter(cell -> !laggingCells.contains(cell))
                                            .toList(),
                                    laggingCells));
        }
        String exemptionId = action.hasAddRestriction()
                ? action.getAddRestriction().getRestrictionId()
                : action.getNarrowRestrictionId();
        if (unloggedSubject.isPresent()) {
            throw ProblemType.NOT_FOUND.createException(unloggedSubject.get()
                    + ". An earlier attempt has added exemption_id=" + exemptionId + " for the other subjects.");
        }
        List<EventSummary> events = responses.values().stream()
                .filter(response -> !response.getEventJson().isEmpty())
                .map(response -> RegionCells.parseJson(response.getEventJson(), EventSummary.class))
                .toList();
        return new OperationResponse(
                        Outcome.ACKNOWLEDGED,
                        action.getRequestId(),
                        action.getCancel().getIsForAllEvents()
                                ? "Cancelled event_ids="
                                        + ImmutableSet.copyOf(mergeSubjects(CellChangeResponse::getLogged)
                                                .getEventIdsList())
                                : null,
                        events.isEmpty() ? null : RegionEvents.sumSummaries(events, cells.getCellMap()),
                        Strings.emptyToNull(exemptionId),
                        cells.listCells(),
                        List.of(),
                        List.of())
                .groupByRegion(cells.getCellMap())
                .withUnreleasedEquipment(
                        responses.values().stream()
                                .flatMap(response -> response.getUnreleasedCellsList().stream())
                                .distinct()
                                .sorted()
                                .toList(),
                        cells.getCellMap());
    }

    /** Returns the error for a request that no answering cell has applied. */
    private ProblemException describeFailure(List<String> silentCells) {
        if (!silentCells.isEmpty()) {
            return createUnknownOutcome(
                    "cells=%s of region=%s do not answer, and no other cell has applied the request."
                            .formatted(silentCells, cells.getRegion()));
        }
        if (hasDecision(Decision.DECISION_KEY_REUSED)) {
            return ProblemType.IDEMPOTENCY_KEY_REUSED.createException(
                    "The idempotency key " + action.getRequestId() + " was used for a different request");
        }
        return responses.values().stream().allMatch(response -> response.getDecision() == Decision.DECISION_REFUSED)
                ? ProblemType.NOT_FOUND.createException(findLoggedRefusal().orElseThrow())
                : createUnknownOutcome("The cells' devices changed during the request.");
    }

    private ProblemException createUnknownOutcome(String detail) {
        return new ProblemException(ProblemType.OUTCOME_UNKNOWN
                .createProblem(detail)
                .withOutcome("unknown", action.getRequestId(), /* refusedRegions= */ null));
    }

    private Optional<String> findLoggedRefusal() {
        return responses.values().stream()
                .filter(response -> response.getDecision() == Decision.DECISION_REFUSED)
                .map(CellChangeResponse::getRefusalDetail)
                .findFirst();
    }

    private Optional<String> findUnknownEventOrExemption(Subjects known) {
        return findUnknownId("event_id", action.getCancel().getEventIdsList(), known.getEventIdsList())
                .or(() -> findUnknownId(
                        "event_id", listIfPresent(action.getAddRestriction().getEventId()), known.getEventIdsList()))
                .or(() -> findUnknownId(
                        "exemption_id", listIfPresent(action.getNarrowRestrictionId()), known.getExemptionIdsList()));
    }

    private Optional<String> findUnknownDeviceOrHome(Subjects known) {
        return findUnknownId("device_id", action.getAddRestriction().getDeviceIdsList(), known.getDeviceIdsList())
                .or(() ->
                        findUnknownId("home_id", action.getAddRestriction().getHomeIdsList(), known.getHomeIdsList()));
    }

    private Optional<String> findUnknownId(String name, List<String> ids, List<String> knownIds) {
        Set<String> known = Set.copyOf(knownIds);
        return ids.stream()
                .filter(id -> !known.contains(id))
                .findFirst()
                .map(id -> "region=%s has no %s=%s".formatted(cells.getRegion(), name, id));
    }

    private static List<String> listIfPresent(String id) {
        return id.isEmpty() ? List.of() : List.of(id);
    }

    private boolean hasDecision(Decision decision) {
        return responses.values().stream().anyMatch(response -> response.getDecision() == decision);
    }

    private Subjects mergeSubjects(Function<CellChangeResponse, Subjects> getSubjects) {
        Subjects.Builder merged = Subjects.newBuilder();
        responses.values().forEach(response -> merged.mergeFrom(getSubjects.apply(response)));
        return merged.build();
    }
}
