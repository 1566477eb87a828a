package io.gridshed.center.openadr;

import com.google.common.base.Ascii;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.server.registry.RegionViews;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads and changes the OpenADR objects in the center's log. Thread-safe. */
final class ObjectStore {
    private final CenterReplica replica;
    private final RequestRunner runner;

    ObjectStore(CenterReplica replica) {
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    /** Returns an object that is not stored yet, as the base of its first change. */
    OpenAdrObject createBase(OpenAdrObject.Type type, String id, String principal) {
        return OpenAdrObject.newBuilder()
                .setId(id)
                .setType(type)
                .setClientId(principal)
                .setCreatedMillis(replica.getEpochMillis())
                .build();
    }

    /** Returns the base for a new served object, whose identifier follows from the caller's idempotency key. */
    OpenAdrObject createBase(OpenAdrObject.Type type, Caller caller) {
        String prefix = "o" + Ascii.toLowerCase(Documents.getTypeName(type).charAt(0)) + "-";
        return createBase(type, RegionViews.deriveId(prefix, caller.requestId()), caller.principal());
    }

    /** Returns the successor of {@code base}, with a later modification time even if the nodes' clocks differ. */
    OpenAdrObject.Builder reviseObject(OpenAdrObject base) {
        return createSuccessor(base)
                .setModifiedMillis(Math.max(replica.getEpochMillis(), base.getModifiedMillis() + 1));
    }

    /** Returns the successor of {@code base} for a change that clients do not see. */
    static OpenAdrObject.Builder createSuccessor(OpenAdrObject base) {
        return base.toBuilder().setChangeCount(base.getChangeCount() + 1);
    }

    /** Reads after a barrier. */
    List<OpenAdrObject> listObjects(OpenAdrObject.Type type) {
        return replica.readCurrentState(state -> state.getOpenAdr().listObjects(type));
    }

    /** Includes the sealed events, which {@link #listObjects} lacks. */
    Stream<OpenAdrObject> streamEvents() {
        return replica.readCurrentState(state -> state.getOpenAdr().streamEvents());
    }

    /** Reads after a barrier. Finds tombstones, but no polled events. */
    Optional<OpenAdrObject> findServedObject(OpenAdrObject.Type type, String id) {
        return replica.readCurrentState(state -> state.getOpenAdr().findObject(type, id))
                .filter(object -> !object.hasOrigin());
    }

    OpenAdrObject getServedObject(OpenAdrObject.Type type, String id) {
        return findServedObject(type, id).orElseThrow(() -> createNotFound(type, id));
    }

    static ProblemException createNotFound(OpenAdrObject.Type type, String id) {
        return ProblemType.NOT_FOUND.createException("%sID=%s does not exist"
                .formatted(Ascii.toLowerCase(Documents.getTypeName(type)), Ascii.truncate(id, 128, "...")));
    }

    /**
     * Commits one request, which the audit log records as {@code openadr_ACTION}.
     *
     * @param arguments a JSON-serializable value that identifies the request
     * @throws ProblemException if the request was refused or its outcome is unknown
     */
    void commitRequest(Caller caller, String action, Object arguments, Consumer<OperatorRequest.Builder> setOperation) {
        DecisionCopy.Builder copy = DecisionCopy.newBuilder();
        Decision decision =
                runner.commitRequest(caller, "openadr_" + action, arguments, setOperation.andThen(operation -> {
                    OpenAdrObject object = operation.getOpenadrChange().getObject();
                    if (operation.hasOpenadrChange() && object.getType() != OpenAdrObject.Type.TYPE_REPORT) {
                        copy.addOpenadrObjects(object);
                    }
                }));
        // The copy of a decision with events has their documents. The center writes its reports again.
        if (decision.getEventsCount() == 0 && copy.getOpenadrObjectsCount() > 0) {
            replica.protectDocuments(copy.setDecision(decision).build()).join();
        }
    }

    /** Commits {@code object}, which concerns no dispatch event. */
    OpenAdrObject commitObject(Caller caller, String action, OpenAdrObject.Builder object) {
        commitRequest(
                caller,
                action,
                List.of(object.getId(), object.getDocument()),
                operation -> operation.getOpenadrChangeBuilder().setObject(object));
        return object.build();
    }

    static Caller createCaller(String principal) {
        return new Caller(principal, UUID.randomUUID().toString());
    }
}
