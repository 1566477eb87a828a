package io.gridshed.center.reconciliation;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.GatedChanges;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.Outbox;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.registry.format.MessageLists;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.node.Futures;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * Delivers one region's outbox in order, in batches: a message takes the items that were committed during the one before.
 *
 * <p>A region answers an exemption, a release or an import into an exempt home only when it is in effect on the devices, which can take many seconds.
 * The next batch is therefore sent as soon as the previous one is <em>committed</em> there, and the answers are recorded
 * in order as they arrive. Batches with enrollments are sent ahead even of that, so that an import does not pay a round trip for
 * each. Such a message names its predecessor, and the region applies it only after that.
 */
final class OutboxDeliverer {
    private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(50);

    /** At one batch per {@link #COMMIT_POLL_INTERVAL}, this outlasts the longest wait for devices twice. */
    private static final int MAX_IN_FLIGHT_COUNT = 512;

    /** The most messages that the region has yet to commit when one with enrollments is sent, that one included. */
    private static final int ENROLLMENT_WINDOW_SIZE = 6;

    /** Of the transfer records in one message or answer. A device can have any number of restrictions. */
    private static final int MAX_MESSAGE_RECORD_BYTES = 6 << 20;

    /** Of the transfer records in one log entry. A device can have any number of event charges. */
    private static final int MAX_ENTRY_RECORD_BYTES = ReplicatedLog.MAX_ENTRY_BYTES / 2;

    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final CenterReplica replica;
    private final CellLink link;
    private final CellSupervisor supervisor;
    private final ForeignKeys foreignKeys;

    /** The items up to this one need no further early copy. */
    private long earlyCopySequence;

    private CompletableFuture<?> earlyCopy = CompletableFuture.completedFuture(null);

    private record Batch(List<OutboxItem> items, Fence fence) {
        long getLastSequence() {
            return items.getLast().getSequence();
        }

        boolean hasOnlyEnrollments() {
            return items.stream().allMatch(OutboxItem::hasEnrolledDevices);
        }

        boolean hasEnrollment() {
            return items.stream().anyMatch(OutboxItem::hasEnrolledDevices);
        }

        boolean hasChange(Predicate<RegistryChange> filter) {
            return items.stream().map(OutboxItem::getChange).anyMatch(filter);
        }
    }

    /** @param archived completes when the batch may be sent */
    private record Attempt(Batch batch, CompletableFuture<?> archived, CompletableFuture<ControlResult> answer) {}

    OutboxDeliverer(CenterReplica replica, CellLink link, CellSupervisor supervisor, ForeignKeys foreignKeys) {
        this.replica = replica;
        this.link = link;
        this.supervisor = supervisor;
        this.foreignKeys = foreignKeys;
        // During the rolling restart after a rotation, only a restarted node can deliver what it has enrolled.
        replica.addLeaderHealthCheck("device-secret-" + link.getRegion(), () -> !foreignKeys.lacksSecret());
    }

    /** Waits for items and delivers them until the outbox is empty. After a failure, the next call starts at its head. */
    void deliverItems() {
        Deque<Attempt> inFlight = new ArrayDeque<>();
        earlyCopySequence = 0;
        do {
            replica.awaitCondition(IDLE_TIMEOUT, state -> isRecordDue(inFlight) || canSendBatch(state, inFlight));
            if (isRecordDue(inFlight)) {
                recordDeliveries(inFlight);
            }
            sendEarlyCopy(inFlight);
            sendBatches(inFlight);
            sendEarlyCopy(inFlight);
        } while (!inFlight.isEmpty());
    }

    private boolean canSendBatch(CenterState state, Deque<Attempt> inFlight) {
        return inFlight.size() < MAX_IN_FLIGHT_COUNT
                && replica.isLeader()
                && supervisor.canDeliverChanges(state)
                && state.getOutbox()
                        .findNextItem(link.getRegion(), getSentSequence(inFlight))
                        .isPresent();
    }

    private static long getSentSequence(Deque<Attempt> inFlight) {
        return inFlight.isEmpty() ? 0 : inFlight.getLast().batch().getLastSequence();
    }

    private static boolean isRecordDue(Deque<Attempt> inFlight) {
        return !inFlight.isEmpty() && inFlight.getFirst().answer().isDone();
    }

    /** Sends a copy of the restrictions and revocations that wait for the archive or a later batch, and repeats one that has failed. */
    private void sendEarlyCopy(Deque<Attempt> inFlight) {
        if (earlyCopy.isCompletedExceptionally()) {
            earlyCopySequence = 0;
            earlyCopy = CompletableFuture.completedFuture(null);
        }
        if (earlyCopy.isDone()) {
            replica.readState(state -> createEarlyCopy(state, inFlight))
                    .ifPresent(message -> earlyCopy = link.applyChange(message));
        }
    }

    private Optional<RegistryChange> createEarlyCopy(CenterState state, Deque<Attempt> inFlight) {
        Outbox outbox = state.getOutbox();
        Optional<Attempt> waiting = inFlight.stream()
                .filter(attempt -> attempt.archived().state() != Future.State.SUCCESS)
                .findFirst();
        if (earlyCopySequence == outbox.getLastSequence() || (waiting.isEmpty() && !canSendBatch(state, inFlight))) {
            return Optional.empty();
        }
        long batchSequence = getSentSequence(inFlight);
        if (waiting.isPresent()) {
            batchSequence = waiting.get().batch().items().getFirst().getSequence() - 1;
        } else if (!foreignKeys.lacksSecret()) {
            // The next batch leaves at once.
            batchSequence = outbox.listNextBatch(link.getRegion(), batchSequence)
                    .getLast()
                    .getSequence();
        }
        List<OutboxItem> items = outbox.listUrgentItems(link.getRegion(), Math.max(earlyCopySequence, batchSequence));
        earlyCopySequence =
                items.isEmpty() ? outbox.getLastSequence() : items.getLast().getSequence();
        return items.isEmpty()
                ? Optional.empty()
                : Optional.of(state.getMessages()
                        .createEarlyCopy(items, state.getCells().getFence(link.getRegion())));
    }

    /** Sends one batch, or up to a window of batches with enrollments, unless the region has too much to commit. */
    private void sendBatches(Deque<Attempt> inFlight) {
        for (int sentCount = 0;
                sentCount < ENROLLMENT_WINDOW_SIZE && replica.readState(state -> canSendBatch(state, inFlight));
                sentCount++) {
            Batch batch = readNextBatch(inFlight);
            int windowSize = batch.hasEnrollment() ? ENROLLMENT_WINDOW_SIZE : 1;
            if (inFlight.size() >= windowSize && !pollCommit(Iterables.get(inFlight.reversed(), windowSize - 1))) {
                // The region holds every message behind one that has failed.
                inFlight.stream().filter(attempt -> attempt.answer().isDone()).forEach(this::awaitAcceptance);
                return;
            }
            if (!batch.hasEnrollment()) {
                // The message takes the items that have arrived during the wait.
                sendBatch(readNextBatch(inFlight), inFlight);
                return;
            }
            sendBatch(batch, inFlight);
        }
    }

    private Batch readNextBatch(Deque<Attempt> inFlight) {
        return replica.readState(state -> new Batch(
                state.getOutbox().listNextBatch(link.getRegion(), getSentSequence(inFlight)),
                state.getCells().getFence(link.getRegion())));
    }

    private ControlResult awaitAcceptance(Attempt attempt) {
        ControlResult result = Futures.awaitResult(attempt.answer());
        RejectedChangeException.checkAccepted(link.getRegion(), result);
        return result;
    }

    /** Returns whether the cell has committed {@code attempt}, after waiting briefly for its answer. */
    private boolean pollCommit(Attempt attempt) {
        if (replica.awaitCondition(COMMIT_POLL_INTERVAL, _ -> attempt.answer().isDone())) {
            awaitAcceptance(attempt);
            return true;
        }
        Batch batch = attempt.batch();
        if (!batch.hasEnrollment()
                && !batch.hasChange(change -> change.hasAddRestriction() || change.hasReleaseDevices())) {
            return false;
        }
        try {
            RegionStatus status = link.fetchStatus();
            return status.getCellId().equals(batch.fence().getCellId())
                    && status.getLastCenterSequence() >= batch.getLastSequence();
        } catch (StatusRuntimeException _) {
            // A slow cell may still answer the attempt, which has a longer timeout.
            return false;
        }
    }

    private void sendBatch(Batch batch, Deque<Attempt> inFlight) {
        if (batch.items().isEmpty()) {
            return;
        }
        // A rebuilt cell must get the outbox from its head, because it would ignore the lower sequences later.
        if (!inFlight.isEmpty() && !inFlight.getFirst().batch().fence().equals(batch.fence())) {
            throw new OutcomeUnknownException("region=" + link.getRegion() + " was rebuilt during a delivery");
        }
        // Enrollments are built outside the lock, which the entries of an import need.
        RegistryChange message = batch.hasOnlyEnrollments()
                ? replica.readState(CenterState::getMessages).createMessage(batch.items(), batch.fence())
                : replica.readState(state -> state.getMessages().createMessage(batch.items(), batch.fence()));
        // If a record has changed meanwhile, the next iteration builds the message again.
        if (replica.readState(state -> batch.items().stream().allMatch(state.getOutbox()::isCurrent))) {
            RegistryChange.Builder ordered = message.toBuilder()
                    .addAllDeviceKeys(
                            foreignKeys.listKeys(replica.readState(CenterState::getDirectory), batch.items(), message))
                    .setPreviousSequence(getSentSequence(inFlight))
                    .setMaxTransferRecordBytes(MAX_MESSAGE_RECORD_BYTES);
            CompletableFuture<?> archived = batch.hasChange(GatedChanges::isGated)
                    ? replica.awaitArchivedAsync(ArchiveScope.GATED_ENTRIES)
                    : CompletableFuture.completedFuture(null);
            CompletableFuture<ControlResult> answer = archived.thenCompose(_ -> sendInParts(ordered));
            var _ = answer.whenComplete((_, _) -> replica.signalChange());
            inFlight.addLast(new Attempt(batch, archived, answer));
        }
    }

    /** Waits for the leading parts of a large adoption. Only the last part has the effect of the item's sequence. */
    private CompletableFuture<ControlResult> sendInParts(RegistryChange.Builder message) {
        if (message.hasAdoptDevices()) {
            AdoptDevices.Builder part = message.getAdoptDevices().toBuilder();
            List<List<TransferRecord>> parts =
                    MessageLists.partitionBySize(message.getAdoptDevices().getRecordsList(), MAX_MESSAGE_RECORD_BYTES);
            for (List<TransferRecord> records : parts.subList(0, parts.size() - 1)) {
                message.setAdoptionPart(part.clearRecords().addAllRecords(records));
                RejectedChangeException.checkAccepted(
                        link.getRegion(), Futures.awaitResult(link.applyChange(message.build())));
            }
            message.setAdoptDevices(part.clearRecords().addAllRecords(parts.getLast()));
        }
        return link.applyChange(message.build());
    }

    /** Records the answered attempts at the head of {@code inFlight} in one entry, up to and including one with a release. */
    private void recordDeliveries(Deque<Attempt> inFlight) {
        Attempt attempt;
        ControlResult result;
        do {
            attempt = inFlight.removeFirst();
            result = awaitAcceptance(attempt);
        } while (!attempt.batch().hasChange(RegistryChange::hasReleaseDevices)
                && !inFlight.isEmpty()
                && inFlight.getFirst().answer().isDone());
        // The region's own restrictions may cover devices of these items, which the merge finds only in the outbox.
        if (result.getLastLocalActionSequence()
                > replica.readState(
                        state -> state.getCells().getCell(link.getRegion()).getLocalActionSequence())) {
            supervisor.mergeLocalActions(CellLink.CHANGE_TIMEOUT);
        }
        List<TransferRecord> records = result.getTransferRecordsList();
        List<List<TransferRecord>> parts = MessageLists.partitionBySize(
                replica.readState(state -> state.getMessages().reduceTransferRecords(records)), MAX_ENTRY_RECORD_BYTES);
        for (int position = 0; position < parts.size(); position++) {
            replica.appendEntry(CenterEntry.newBuilder()
                    .setItemDelivered(OutboxItemDelivered.newBuilder()
                            .setRegion(link.getRegion())
                            .setCellId(attempt.batch().fence().getCellId())
                            .setLogIndex(result.getLogIndex())
                            .setSequence(attempt.batch().getLastSequence())
                            .setIsPartial(position < parts.size() - 1 || result.getHasMoreTransferRecords())
                            .addAllTransferRecords(parts.get(position))));
        }
        if (result.getHasMoreTransferRecords()) {
            // The release now names only the remaining devices, and its repetition returns their records.
            inFlight.clear();
        }
    }
}
