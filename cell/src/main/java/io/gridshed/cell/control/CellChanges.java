package io.gridshed.cell.control;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.RefusedAction;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.cell.proto.CellChangeRequest;
import io.gridshed.server.cell.proto.CellChangeRequest.Step;
import io.gridshed.server.cell.proto.CellChangeResponse;
import io.gridshed.server.cell.proto.CellChangeResponse.Decision;
import io.gridshed.server.cell.proto.Subjects;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * This cell's side of a request to a region of several cells. It logs its part of the request under the request's identifier. If it
 * later needs another part, as for a device that has arrived since, that gets the identifier with {@code /2}, {@code /3} and so on.
 * Every method blocks.
 */
public final class CellChanges {

    private final LocalOperations operations;
    private final ControlLog control;
    private final CellStateMachine state;

    /**
     * What the log has under a request's identifiers.
     *
     * @param parts the actions that apply the request
     */
    private record Records(Decision decision, String refusalDetail, List<LocalAction> parts, String freeRequestId) {}

    CellChanges(LocalOperations operations, ControlLog control) {

        this.operations = operations;
        this.control = control;
        state = control.getState();
    }

    public CellChangeResponse runStep(CellChangeRequest request) {
        operations.checkNotRestored();
        LocalAction action = request.getAction();
        Records records = readRecords(action);
        Set<LocalAction> awaitedParts = new HashSet<>();
        // Each pass logs a record, or learns that a device has left.
        for (Optional<LocalAction.Builder> next = createNextAction(request, records);
                next.isPresent();
                next = createNextAction(request, records)) {
            LocalAction part = next.get().setRequestId(records.freeRequestId).build();
            ControlResult result = control.applyLocalAction(part).join();
            awaitedParts.add(part.toBuilder().clearTokenId().build());
            switch (result.getRejection()) {
                case REJECTION_NONE, REJECTION_UNKNOWN_DEVICE -> records = readRecords(action);
                case REJECTION_TOKEN_REVOKED -> {
                    return CellChangeResponse.newBuilder()
                            .setDecision(Decision.DECISION_TOKEN_REVOKED)
                            .build();
                }
                default ->
                    throw Status.INVALID_ARGUMENT
                            .withDescription(result.getDetail())
                            .asRuntimeException();
            }
        }
        CellChangeResponse.Builder response = CellChangeResponse.newBuilder()
                .setDecision(records.decision)
                .setRefusalDetail(records.refusalDetail)
                .setKnown(findKnownSubjects(action))
                .setLogged(listLoggedSubjects(records));
        if (request.getStep() != Step.STEP_INSPECT && records.decision == Decision.DECISION_APPLIED) {
            // An earlier attempt may have failed while a node could still send an older command. A repetition waits for
            // that.
            records.parts.stream()
                    .filter(part -> !awaitedParts.contains(part))
                    .forEach(part -> control.applyLocalAction(part).join());
            operations.awaitArchiveBriefly();
            describeEffect(action, response);
        }
        return response.build();
    }

    /** Returns whether this node has applied the event. It takes no barrier. */
    public boolean hasEvent(String eventId) {
        return state.findEvent(eventId).isPresent();
    }

    public long getRegionTimeMillis() {
        return control.getRegionTimeMillis();
    }

    private Records readRecords(LocalAction action) {
        List<LocalAction> records = new ArrayList<>();
        String requestId = action.getRequestId();
        for (Optional<LocalAuditRecord> record = state.findAuditRecord(requestId);
                record.isPresent();
                record = state.findAuditRecord(requestId)) {
            records.add(record.get().getAction());
            requestId = action.getRequestId() + "/" + (records.size() + 1);
        }
        Predicate<LocalAction> isOwn = record -> record.getRegionRequestHash().equals(action.getRegionRequestHash());
        List<LocalAction> parts = records.stream()
                .filter(isOwn)
                .filter(record -> !record.hasRefusedAction())
                .toList();
        if (records.isEmpty() || !parts.isEmpty()) {
            return new Records(
                    parts.isEmpty() ? Decision.DECISION_NONE : Decision.DECISION_APPLIED, "", parts, requestId);
        }
        return isOwn.test(records.getFirst())
                ? new Records(
                        Decision.DECISION_REFUSED,
                        records.getFirst().getRefusedAction().getDetail(),
                        parts,
                        requestId)
                : new Records(Decision.DECISION_KEY_REUSED, "", parts, requestId);
    }

    private Optional<LocalAction.Builder> createNextAction(CellChangeRequest request, Records records) {
        LocalAction action = request.getAction();
        return switch (request.getStep()) {
            case STEP_INSPECT, UNRECOGNIZED -> Optional.empty();
            case STEP_REFUSE ->
                records.decision == Decision.DECISION_NONE
                        ? Optional.of(action.toBuilder()
                                .clearReason()
                                .setRefusedAction(RefusedAction.newBuilder()
                                        .setName(getActionName(action))
                                        .setDetail(request.getRefusalDetail())))
                        : Optional.empty();
            case STEP_APPLY ->
                records.decision == Decision.DECISION_NONE || records.decision == Decision.DECISION_APPLIED
                        ? createMissingPart(request, records)
                        : Optional.empty();
            case STEP_COMPLETE -> createMissingPart(request, records);
        };
    }

    /** A cancel and a removal are logged even if they change nothing here, so that a replay cannot take effect later. */
    private Optional<LocalAction.Builder> createMissingPart(CellChangeRequest request, Records records) {
        LocalAction.Builder part = request.getAction().toBuilder();
        Subjects logged = listLoggedSubjects(records);
        boolean isFirst = records.parts.isEmpty();
        if (part.hasCancel()) {
            // The center may yet deliver an event that so far only other cells have. Its cancel makes this cell ignore
            // it.
            Set<String> eventIds = new LinkedHashSet<>(part.getCancel().getEventIdsList());
            if (isFirst) {
                part.getCancel()
                        .getEventIdsList()
                        .forEach(eventId -> eventIds.addAll(operations.listLaterEventIds(eventId)));
            }
            eventIds.addAll(request.getLoggedInRegion().getEventIdsList());
            logged.getEventIdsList().forEach(eventIds::remove);
            part.getCancelBuilder()
                    .clearEventIds()
                    .addAllEventIds(eventIds)
                    .setIsForAllEvents(isFirst && part.getCancel().getIsForAllEvents());
            return Optional.of(part).filter(_ -> isFirst || !eventIds.isEmpty());
        }
        if (part.hasAddRestriction()) {
            Subjects known = findKnownSubjects(request.getAction());
            List<String> deviceIds = subtractIds(
                    known.getDeviceIdsList(),
                    Iterables.concat(
                            logged.getDeviceIdsList(),
                            request.getLoggedInRegion().getDeviceIdsList()));
            List<String> homeIds = subtractIds(known.getHomeIdsList(), logged.getHomeIdsList());
            part.getAddRestrictionBuilder()
                    .clearDeviceIds()
                    .addAllDeviceIds(deviceIds)
                    .clearHomeIds()
                    .addAllHomeIds(homeIds);
            return Optional.of(part).filter(_ -> !deviceIds.isEmpty() || !homeIds.isEmpty());
        }
        return Optional.of(part).filter(_ -> isFirst);
    }

    /** Includes the other spellings of the devices and homes. */
    private Subjects findKnownSubjects(LocalAction action) {
        Restriction restriction = action.getAddRestriction();
        DeviceRegistry registry = state.getRegistry();
        Subjects.Builder known = Subjects.newBuilder();
        Stream.concat(
                        action.getCancel().getEventIdsList().stream(),
                        Stream.of(restriction.getEventId()).filter(id -> !id.isEmpty()))
                .filter(this::hasEvent)
                .forEach(known::addEventIds);
        for (String deviceId : state.listDeviceSpellings(restriction.getDeviceIdsList())) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            if (deviceIndex != DeviceIdTable.NOT_FOUND && registry.isOwned(deviceIndex)) {
                known.addDeviceIds(deviceId);
            }
        }
        state.findHomeDevices(state.listHomeSpellings(restriction.getHomeIdsList())).stream()
                .mapToObj(registry::getHomeId)
                .distinct()
                .forEach(known::addHomeIds);
        if (action.hasNarrowRestrictionId()
                && state.findRestrictedDevices(action.getNarrowRestrictionId())
                        .filter(devices -> !devices.isEmpty())
                        .isPresent()) {
            known.addExemptionIds(action.getNarrowRestrictionId());
        }
        return known.build();
    }

    private static Subjects listLoggedSubjects(Records records) {
        Subjects.Builder logged = Subjects.newBuilder();
        for (LocalAction part : records.parts) {
            logged.addAllEventIds(part.getCancel().getEventIdsList())
                    .addAllDeviceIds(part.getAddRestriction().getDeviceIdsList())
                    .addAllHomeIds(part.getAddRestriction().getHomeIdsList());
        }
        return logged.build();
    }

    private void describeEffect(LocalAction action, CellChangeResponse.Builder response) {
        if (action.hasAddRestriction()) {
            response.addAllUnreleasedCells(
                    operations.listUnreleasedCells(action.getAddRestriction().getRestrictionId()));
        } else if (action.getCancel().getEventIdsCount() > 0) {
            response.setEventJson(Mappers.JSON
                    .valueToTree(operations.summarizeEvent(
                            state.findEvent(action.getCancel().getEventIds(0)).orElseThrow()))
                    .toString());
        }
    }

    private static List<String> subtractIds(List<String> ids, Iterable<String> removedIds) {
        Set<String> removed = ImmutableSet.copyOf(removedIds);
        return ids.stream().filter(id -> !removed.contains(id)).toList();
    }

    private static String getActionName(LocalAction action) {
        return action.hasCancel() ? "cancel_event" : action.hasAddRestriction() ? "add_exemption" : "remove_exemption";
    }
}
