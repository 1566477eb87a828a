package io.gridshed.center.reconciliation;

import io.gridshed.core.region.proto.Fence;
import java.util.List;
import static com.google.common.base.Preconditions.checkState;

import io.gridshed.api.node.Futures;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.OutboxItem;
import io.gridshed.core.center.proto.OutboxItemDelivered;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.TransferRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one region's outbox in order.
 *
 * <p>A region answers an exemption or a release only when it is in effect on the devices, which can take many seconds.
 * The next item is therefore sent as soon as the previous one is <em>committed</em> there, and the answers are recorded
 * in order as they arrive.
 */
final class OutboxDeliverer {
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final int ENROLLMENT_GROUP_SIZE = 8;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(20);

    private final CenterReplica replica;
    private final RegionLink link;
    private final CellSupervisor supervisor;

    private record Attempt(OutboxItem item, String cellId, CompletableFuture<ControlResult> answer) {}

    OutboxDeliverer(CenterReplica replica, RegionLink link, CellSupervisor supervisor) {
        this.replica = replica;
        this.link = link;
        this.supervisor = supervisor;
    }

    /** Waits for items and delivers them until the outbox is empty. After a failure, the next call starts at its head. */
    void deliverItems() {
        Deque<Attempt> inFlight = new ArrayDeque<>();
        do {
            Attempt oldest = inFlight.peekFirst();
            Attempt newest = inFlight.peekLast();
            long sentSequence = newest == null ? 0 : newest.item().getSequence();
            Optional<OutboxItem> next = replica.readState(state -> findNextItem(state, sentSequence));
            if (next.isPresent() && inFlight.size() < MAX_IN_FLIGHT_COUNT && (newest == null || isCommitted(newest))) {
                inFlight.addLast(sendItem(next.get(), oldest));
            } else if (isRecordDue(inFlight, next.isPresent())) {
                recordDeliveries(inFlight);
            } else {
                replica.awaitCondition(
                        next.isPresent() ? COMMIT_POLL_INTERVAL : IDLE_TIMEOUT,
                        state -> isRecordDue(inFlight, next.isPresent())
                                || (next.isPresent()
                                        && newest != null
                                        && newest.answer().isDone()
                                        && inFlight.size() < MAX_IN_FLIGHT_COUNT)
                                || (next.isEmpty()
                                        && findNextItem(state, sentSequence).isPresent()));
            }
        } while (!inFlight.isEmpty());
    }

    /** While more items wait, enrollments are recorded in groups, so that the region does not wait for each record. */
    private static boolean isRecordDue(Deque<Attempt> inFlight, boolean hasNextItem) {
        Attempt oldest = inFlight.peekFirst();
        return oldest != null
                && oldest.answer().isDone()
                && (!hasNextItem
                        || inFlight.size() >= ENROLLMENT_GROUP_SIZE
                        || !inFlight.stream().allMatch(attempt -> attempt.item().hasEnrolledDevices()));
    }

    private Optional<OutboxItem> findNextItem(CenterState state, long afterSequence) {
        return replica.isLeader() && supervisor.canDeliverChanges(state)
                ? state.getOutbox().findNextItem(link.getRegion(), afterSequence)
                : Optional.empty();
    }

    private boolean isCommitted(Attempt attempt) {
        if (attempt.answer().isDone()) {
            RejectedChangeException.checkAccepted(link.getRegion(), Futures.awaitResult(attempt.answer()));
            return true;
        }
        RegistryChange change = attempt.item().getChange();
        return (change.hasAddRestriction() || change.hasReleaseDevices())
                && link.fetchStatus().getLastCenterSequence() >= attempt.item().getSequence();
    }

    private Attempt sendItem(OutboxItem item, @Nullable Attempt oldest) {
        Fence fence = replica.readState(state -> state.getCells().getFence(link.getRegion()));
String cellId = fence.getCellId();
        // A rebuilt cell must get the outbox from its head, because it would ignore the lower sequences later.
        checkState(
                oldest == null || oldest.cellId().equals(cellId),
                "region=%s was rebuilt during a delivery",
                link.getRegion());
        RegistryChange change = replica.readState(state -> state.getMessages().createMessage(List.of(state.getOutbox().findNextItem(link.getRegion(), item.getSequence() - 1).orElse(item)), fence));
        CompletableFuture<ControlResult> answer = link.applyChange(change);
        var _ = answer.whenComplete((_, _) -> replica.signalChange());
        return new Attempt(item, cellId, answer);
    }

    /** Records the answered attempts at the head of {@code inFlight} in one entry, up to and including a release. */
    private void recordDeliveries(Deque<Attempt> inFlight) {
        Attempt attempt;
        ControlResult result;
        do {
            attempt = inFlight.removeFirst();
            result = Futures.awaitResult(attempt.answer());
            RejectedChangeException.checkAccepted(link.getRegion(), result);
        } while (!attempt.item().getChange().hasReleaseDevices()
                && !inFlight.isEmpty()
                && inFlight.getFirst().answer().isDone());
        OutboxItemDelivered.Builder delivery = OutboxItemDelivered.newBuilder()
                .setRegion(link.getRegion())
                .setCellId(attempt.cellId())
                .setLogIndex(result.getLogIndex())
                .setSequence(attempt.item().getSequence());
        if (result.getLastLocalActionSequence() > 0) { supervisor.mergeLocalActions(); }
List<TransferRecord> records = result.getTransferRecordsList();
delivery.addAllTransferRecords(replica.readState(state -> state.getMessages().reduceTransferRecords(records)));
replica.appendEntry(CenterEntry.newBuilder().setItemDelivered(delivery));
    }
}
