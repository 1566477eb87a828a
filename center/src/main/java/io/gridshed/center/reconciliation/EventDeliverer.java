package io.gridshed.center.reconciliation;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.RollbackGuard;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.EventReconciliation;
import io.gridshed.centerstate.EventTable;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Sends each undelivered event state to its region as soon as it commits. Deliveries do not wait for each other, so a
 * cancel overtakes an amend that is still in flight; the region keeps the highest revision.
 */
final class EventDeliverer {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private final CenterReplica replica;
    private final CellLinks links;
    private final BiConsumer<Runnable, Runnable> runAttempt;
    private final Set<EventTable.Delivery> inFlight = ConcurrentHashMap.newKeySet();

    /** @param runAttempt runs its first argument in the background, and the second when that has returned or failed */
    EventDeliverer(CenterReplica replica, CellLinks links, BiConsumer<Runnable, Runnable> runAttempt) {
        this.replica = replica;
        this.links = links;
        this.runAttempt = runAttempt;
    }

    /** Waits for undelivered states, and starts one attempt for each. */
    void startDeliveries() {
        replica.awaitCondition(
                IDLE_TIMEOUT, state -> !listStartableDeliveries(state).isEmpty());
        for (EventTable.Delivery delivery : replica.readState(this::listStartableDeliveries)) {
            inFlight.add(delivery);
            runAttempt.accept(() -> deliverEvent(delivery), () -> {
                inFlight.remove(delivery);
                replica.signalChange();
            });
        }
    }

    private List<EventTable.Delivery> listStartableDeliveries(CenterState state) {
        if (!replica.isLeader()) {
            return List.of();
        }
        boolean isRolledBack = RollbackGuard.isRolledBack(replica, state);
        return EventReconciliation.listDeliveries(state).stream()
                .filter(delivery -> !inFlight.contains(delivery))
                .filter(delivery -> !isRolledBack || isSafeAfterRollback(delivery, state))
                .toList();
    }

    /** A revision that derives from an old one would be ignored by the cell or, once its number is higher, undo the lost amends. */
    private boolean isSafeAfterRollback(EventTable.Delivery delivery, CenterState state) {
        String eventId = delivery.spec().getEventId();
        int confirmedRevision = state.getEvents()
                .findEvent(eventId)
                .orElseThrow()
                .getSharesOrThrow(delivery.region())
                .getAppliedRevision();
        return delivery.spec().getIsCancelled()
                || links.listLinks().stream()
                        .filter(link -> link.getRegion().equals(delivery.region()))
                        .flatMap(link -> link.findRecentContact().stream())
                        .anyMatch(contact ->
                                contact.status().getRunningEventRevisionsOrDefault(eventId, 0) == confirmedRevision);
    }

    private void deliverEvent(EventTable.Delivery delivery) {

        DeliverEventResponse response =
                links.getLink(delivery.region()).deliverEvent(delivery.spec(), CellLink.CHANGE_TIMEOUT);
        RejectedChangeException.checkAccepted(delivery.region(), response.getResult());
        EventDelivered.Builder delivered =
                EventDelivered.newBuilder().setCancelHardEndMillis(response.getCancelHardEndMillis());
        if (delivery.spec().getIsCancelled()) {
            delivered.setCancelRampMillis(delivery.spec().getCancelRampMillis());
        }
        replica.appendEntry(CenterEntry.newBuilder()
                .setEventDelivered(delivered
                        .setEventId(delivery.spec().getEventId())
                        .setRegion(delivery.region())
                        .setCellId(delivery.spec().getFence().getCellId())
                        .setLogIndex(response.getResult().getLogIndex())
                        .setDeliveredRevision(delivery.spec().getRevision())
                        .setAppliedRevision(response.getAppliedRevision())
                        .setIsCancelledLocally(response.getIsCancelledLocally())));
    }
}
