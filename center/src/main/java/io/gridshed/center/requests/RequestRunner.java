package io.gridshed.center.requests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.center.events.EventViews;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.RollbackGuard;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeliveryProgress;
import io.gridshed.centerstate.GatedEntries;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.auth.Authenticator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits operator requests under their idempotency keys, and waits for their delivery. */
public final class RequestRunner {
    private static final Logger LOG = LoggerFactory.getLogger(RequestRunner.class);
    private static final int MAX_DETAIL_LENGTH = 2000;

    /** How the state machine, which knows only cells, lists them in a refusal. */
    private static final Pattern CELL_LIST = Pattern.compile("\\bregions=\\[([a-z0-9, -]+)]");

    private final CenterReplica replica;
    private final Function<OperatorRequest, Decision> commitToLog;

    public RequestRunner(CenterReplica replica) {
        this(
                replica,
                request -> CenterReplica.parseDecision(
                        replica.appendEntry(CenterEntry.newBuilder().setRequest(request))));
    }

    public RequestRunner(CenterReplica replica, Function<OperatorRequest, Decision> commitToLog) {
        this.replica = replica;
        this.commitToLog = commitToLog;
    }

    /**
     * Returns the decision on the caller's request, which is that of the first entry with its key.
     *
     * @param arguments everything that identifies the request besides {@code action}, as a JSON-serializable value
     * @param setOperation adds the operation; it is not called if this node already knows the decision
     * @throws ProblemException if the request was refused, its key belongs to another request or its outcome is unknown
     */
    public Decision commitRequest(
            Caller caller, String action, Object arguments, Consumer<OperatorRequest.Builder> setOperation) {
        if (!RollbackGuard.isRolledBack(replica)) {
            return decideRequest(caller, action, arguments, setOperation);
        }
        if (RollbackGuard.isAttempted(action)) {
            attemptRequest(caller, action, arguments, setOperation);
        }
        throw RollbackGuard.createException();
    }

    /** As {@link #commitRequest}, for a record that depends on no state, and that a rolled-back center therefore accepts. */
    public void commitRepeatableRecord(Caller caller, String action, Object arguments) {
        decideRequest(caller, action, arguments, operation -> operation.setIsRepeatable(true));
    }

    /** Leaves the caller's key undecided, or the restored center would answer its replay with a decision on the old state. */
    private void attemptRequest(
            Caller caller, String action, Object arguments, Consumer<OperatorRequest.Builder> setOperation) {
        var attempt = new Caller(caller.principal(), "attempt of " + caller.requestId(), caller.tokenId());
        try {
            decideRequest(attempt, action, arguments, setOperation.andThen(operation -> {
                // An OpenADR revision can create an event.
                if (operation.hasCreateEvent()) {
                    throw RollbackGuard.createException();
                }
            }));
        } catch (ProblemException | InvalidInputException e) {
            LOG.info(
                    "action={} with request_id={} failed on a rolled-back center: {}",
                    action,
                    caller.requestId(),
                    e.getMessage());
        }
    }

    private Decision decideRequest(
            Caller caller, String action, Object arguments, Consumer<OperatorRequest.Builder> setOperation) {
        String detail = Mappers.JSON.valueToTree(arguments).toString();
        ByteString fingerprint = ByteString.copyFrom(
                Hashing.sha256().hashString(action + " " + detail, UTF_8).asBytes());
        Decision decision = findDecision(caller.requestId()).orElseGet(() -> {
            OperatorRequest.Builder request = OperatorRequest.newBuilder()
                    .setRequestId(caller.requestId())
                    .setFingerprint(fingerprint)
                    .setPrincipal(caller.principal())
                    .setTokenId(caller.tokenId())
                    .setAction(action)
                    .setDetail(Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."));
            return appendRequest(request, setOperation);
        });
        if (decision.getIsTokenRevoked()) {
            throw Authenticator.createRefusal();
        }
        // The principal comes first, so that another one cannot tell a right guess of the arguments from a wrong one.
        if (!belongsToCaller(decision, caller) || !decision.getFingerprint().equals(fingerprint)) {
            throw ProblemType.IDEMPOTENCY_KEY_REUSED.createException(
                    "The idempotency key '%s' was used for a different request".formatted(caller.requestId()));
        }
        if (decision.hasRefusal()) {
            replica.protectDecision(decision).join();
            throw createRefusal(decision, decision.getRefusal(), decision.getRefusedRegionsList());
        }
        return decision;
    }

    /** Returns once {@code decision}, which is of a gated request, is archived. */
    void awaitArchived(Decision decision) {
        try {
            replica.awaitArchived(ArchiveScope.GATED_ENTRIES);
        } catch (LogUnavailableException e) {
            throw createUnknownOutcome(decision.getRequestId(), e);
        }
    }

    /** Answers a gated request that concerns no region. */
    public OperationResponse acknowledgeWhenArchived(Decision decision) {
        awaitArchived(decision);
        return awaitDelivery(decision, Duration.ZERO);
    }

    /** The center's own keys belong to no principal. */
    private static boolean belongsToCaller(Decision decision, Caller caller) {
        return caller.tokenId().isEmpty() || decision.getPrincipal().equals(caller.principal());
    }

    /** Records an action that changes no state in the audit log, under a key of its own. */
    String recordAction(String principal, String action, Object arguments) {
        return decideRequest(new Caller(principal, UUID.randomUUID().toString()), action, arguments, _ -> {})
                .getRequestId();
    }

    /** Waits until {@code decision} is in effect in every region that it concerns, or for {@code timeout}. */
    public OperationResponse awaitDelivery(Decision decision, Duration timeout) {
        Predicate<CenterState> isDelivered = state -> DeliveryProgress.computeProgress(decision, state)
                .pendingRegions()
                .isEmpty();
        if (decision.getEventsCount() == 0) {
            replica.awaitOutboxCondition(decision.getRequestId(), timeout, isDelivered);
        } else {
            replica.awaitCondition(timeout, isDelivered);
        }
        // The rollback may have been detected since the commit.
        RollbackGuard.checkNotRolledBack(replica);
        DeliveryProgress progress = replica.readState(state -> DeliveryProgress.computeProgress(decision, state));
        List<String> pendingRegions = progress.pendingRegions();
        if (pendingRegions.isEmpty()
                && progress.effectiveRegions().isEmpty()
                && !progress.refusedRegions().isEmpty()) {
            Refusal refusal = Refusal.newBuilder()
                    .setDetail("The event had already ended or been cancelled in regions=" + progress.refusedRegions())
                    .build();
            // A cell can hold a copy of the decision, which a restored center would otherwise deliver again.
            replica.protectDecision(decision.toBuilder()
                            .clearEvents()
                            .setRefusal(refusal)
                            .clearRefusedRegions()
                            .addAllRefusedRegions(progress.refusedRegions())
                            .build())
                    .join();
            throw createRefusal(decision, refusal, progress.refusedRegions());
        }
        if (pendingRegions.isEmpty() && !progress.effectiveRegions().isEmpty()) {
            // A restored center recovers the change from these regions, and must then recognize a replay. A copy
            // elsewhere,
            // or before the delivery, could acknowledge an exemption that no region has.
            replica.protectDecision(decision, progress.effectiveRegions()::contains)
                    .join();
        }
        CellMap cellMap = replica.getCellMap();
        return new OperationResponse(
                        pendingRegions.isEmpty() ? Outcome.ACKNOWLEDGED : Outcome.PENDING,
                        decision.getRequestId(),
                        pendingRegions.isEmpty()
                                ? null
                                : "Not yet in effect in " + cellMap.describeCells(pendingRegions)
                                        + ". Delivery continues; repeat the request to check.",
                        decision.getEventsCount() == 1
                                ? EventViews.summarizeEvent(
                                        readDeliveredEvent(decision.getEvents(0)),
                                        cellMap,
                                        replica.getEarliestEpochMillis())
                                : null,
                        Strings.emptyToNull(decision.getRestrictionId()),
                        progress.effectiveRegions(),
                        pendingRegions,
                        progress.refusedRegions())
                .groupByRegion(cellMap);
    }

    public static Refusal createRefusal(Refusal.Reason reason, String detail) {
        return Refusal.newBuilder().setReason(reason).setDetail(detail).build();
    }

    /** Returns {@code decided} with what the regions have confirmed since, unless a later request has revised it. */
    private EventRecord readDeliveredEvent(EventRecord decided) {
        return replica.readState(state -> state.getEvents().findEvent(decided.getEventId()))
                .filter(current -> current.getRevision() == decided.getRevision() || decided.getIsCancelled())
                .orElse(decided);
    }

    /** A final outcome never changes. A pending one may be long over, if this node is cut off from the others. */
    private Optional<Decision> findDecision(String requestId) {
        Optional<Decision> decision = replica.readState(state -> state.findDecision(requestId));
        if (decision.isPresent()
                && !replica.readState(state -> DeliveryProgress.computeProgress(decision.get(), state))
                        .pendingRegions()
                        .isEmpty()) {
            try {
                replica.awaitBarrier();
            } catch (LogUnavailableException e) {
                throw createUnknownOutcome(requestId, e);
            }
        }
        return decision;
    }

    private Decision appendRequest(OperatorRequest.Builder request, Consumer<OperatorRequest.Builder> setOperation) {
        try {
            logStage(request, "received");
            setOperation.accept(request);
            if (GatedEntries.isGatedRequest(request)) {
                // An entry that cannot be archived would hold up the later exemptions in the outbox.
                replica.awaitArchived(ArchiveScope.NEW_WRITE);
            }
            logStage(request, "prepared");
            Decision decision = commitToLog.apply(request.build());
            logStage(request, "committed");
            if (decision.getEventsCount() > 0 || request.hasCancelEvents()) {
                var _ = replica.protectDecision(decision);
            }
            return decision;
        } catch (LogUnavailableException | OutcomeUnknownException e) {
            // Even if this entry never commits, an earlier or later attempt with the same key may. So it is no refusal.
            throw createUnknownOutcome(request.getRequestId(), e);
        }
    }

    private static void logStage(OperatorRequest.Builder request, String stage) {
        LOG.debug("stage={} action={} request_id={}", stage, request.getAction(), request.getRequestId());
    }

    private static ProblemException createUnknownOutcome(String requestId, RuntimeException cause) {
        return new ProblemException(ProblemType.OUTCOME_UNKNOWN
                .createProblem(
                        "The center could not confirm a commit (%s). Repeat the request with the idempotency key '%s'."
                                .formatted(cause.getMessage(), requestId))
                .withOutcome("unknown", requestId, null));
    }

    public ProblemException createRefusal(Decision decision, Refusal refusal, List<String> refusedCells) {
        ProblemType type = switch (refusal.getReason()) {
            case REASON_NOT_FOUND -> ProblemType.NOT_FOUND;
            case REASON_CONFIRMATION_REQUIRED -> ProblemType.CONFIRMATION_REQUIRED;
            case REASON_CONFLICT, UNRECOGNIZED -> ProblemType.REFUSED;
        };
        CellMap cellMap = replica.getCellMap();
        String detail = CELL_LIST
                .matcher(refusal.getDetail())
                .replaceAll(list -> cellMap.describeCells(Splitter.on(", ").splitToList(list.group(1))));
        return new ProblemException(type.createProblem(detail)
                .withOutcome(
                        "refused",
                        decision.getRequestId(),
                        refusedCells.isEmpty() ? null : cellMap.listRegions(refusedCells)));
    }
}
