package io.gridshed.center.devices;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.Decisions;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.registry.device.DeviceField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The move of whole feeders or substations. Its first entry accepts or refuses all of it. One entry per range of device indexes
 * follows, under a key of that range, so that a repeated request resumes. A last entry closes the set of devices.
 */
record LabelledMove(CenterReplica replica, Caller caller, MoveRequest request) {
    private static final String ACTION = "move_devices";

    /** Returns the decisions of the parts. Once the move is accepted, a failure is no refusal. */
    List<Decision> commitParts() {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        var runner = new RequestRunner(replica);
        runner.commitRequest(caller, ACTION, request, operation -> decideMove(directory, operation));
        boolean isClosed = findDecision(createCaller("end")).isPresent();
        RoaringBitmap devices = isClosed ? new RoaringBitmap() : findDevices();
        var planner = new MovePlanner(replica, request.destinationRegion(), devices);
        List<Decision> parts = new ArrayList<>();
        for (long startIndex = 0; startIndex < directory.getDeviceCount(); startIndex += Checks.MAX_ID_COUNT) {
            commitPart(
                            directory,
                            planner,
                            startIndex,
                            devices.selectRange(startIndex, startIndex + Checks.MAX_ID_COUNT))
                    .ifPresent(parts::add);
        }
        runner.commitRequest(createCaller("end"), ACTION, request, operation -> operation.setIsRepeatable(true));
        return parts;
    }

    private void decideMove(DeviceDirectory directory, OperatorRequest.Builder operation) {
        checkLabels(DeviceField.FEEDER, "feeders", request.feeders());
        checkLabels(DeviceField.SUBSTATION, "substations", request.substations());
        operation.setIsRepeatable(true);
        findConflict(directory, findDevices())
                .ifPresent(detail ->
                        operation.setRefusal(RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, detail)));
    }

    private Optional<Decision> commitPart(
            DeviceDirectory directory, MovePlanner planner, long startIndex, RoaringBitmap devices) {
        // Up to release 44df8a5a a range had this one key, and its refusal was reported as that of the whole move.
        Caller part = createCaller(Long.toString(startIndex));
        if (findDecision(part).isPresent()) {
            return Optional.of(new RequestRunner(replica).commitRequest(part, ACTION, request, _ -> {}));
        }
        for (int attempt = 0; ; attempt++) {
            part = createCaller(startIndex + " " + attempt);
            if (findDecision(part).filter(Decision::hasRefusal).isEmpty()) {
                break;
            }
        }
        List<String> deviceIds = streamEnrolledDevices(directory, devices)
                .mapToObj(directory::getDeviceId)
                .toList();
        if (deviceIds.isEmpty()) {
            return findDecision(part);
        }
        try {
            return Optional.of(new RequestRunner(replica)
                    .commitRequest(part, ACTION, request, operation -> planner.setMove(operation, deviceIds)));
        } catch (ProblemException e) {
            if (findDecision(part).filter(Decision::hasRefusal).isEmpty()) {
                throw e;
            }
            throw new ProblemException(ProblemType.OUTCOME_UNKNOWN
                    .createProblem(
                            "The move has begun, but another request has changed its devices meanwhile (%s). Repeat the request with the idempotency key '%s'."
                                    .formatted(e.getMessage(), caller.requestId()))
                    .withOutcome("unknown", caller.requestId(), null));
        }
    }

    private static Optional<String> findConflict(DeviceDirectory directory, RoaringBitmap devices) {
        List<String> releasingIds = streamEnrolledDevices(directory, devices)
                .filter(index -> directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING)
                .mapToObj(directory::getDeviceId)
                .toList();
        return releasingIds.isEmpty()
                ? Optional.empty()
                : Optional.of("An earlier move of these devices is pending: " + Decisions.listIds(releasingIds));
    }

    private static IntStream streamEnrolledDevices(DeviceDirectory directory, RoaringBitmap devices) {
        return devices.stream().filter(index -> !directory.getFinalRegion(index).isEmpty());
    }

    private RoaringBitmap findDevices() {
        return replica.readState(state -> RoaringBitmap.or(
                state.getDirectory().findLabelledDevices(DeviceField.FEEDER, request.feeders()),
                state.getDirectory().findLabelledDevices(DeviceField.SUBSTATION, request.substations())));
    }

    private void checkLabels(DeviceField field, String parameter, List<String> names) {
        List<String> unknownNames = replica.readState(
                state -> state.getDirectory().matchLabels(field, names).unknownLabels());
        Checks.checkInput(unknownNames.isEmpty(), "No device has " + parameter + "=" + unknownNames);
    }

    private Optional<Decision> findDecision(Caller part) {
        return replica.readState(state -> state.findDecision(part.requestId()));
    }

    /** No client's key has a space. */
    private Caller createCaller(String suffix) {
        return new Caller(caller.principal(), caller.requestId() + " " + suffix, caller.tokenId());
    }
}
