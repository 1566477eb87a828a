package io.gridshed.center.reconciliation;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.RollbackGuard;
import io.gridshed.centerstate.DecisionCopies;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.server.task.Signal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Gets a decision out of the center's site: into the archive or, while that is slow or unavailable, to the cells. One on a payment run always goes to the cells. */
record DecisionProtector(CenterReplica replica, CellLinks links) {
    /** Together below the delay after which the CLI repeats a request at another node. */
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMillis(150);

    private static final Duration COPY_TIMEOUT = Duration.ofMillis(400);

    /** Outlasts an election in a cell. */
    private static final Duration PAYMENT_COPY_TIMEOUT = Duration.ofSeconds(4);

    /** The result is whether another site has the decision. */
    CompletableFuture<Boolean> protectDecision(DecisionCopy decision, Predicate<String> regionFilter) {
        if (RollbackGuard.isRolledBack(replica)) {
            // The restored center would adopt the events of the copy, which derive from an old state.
            return CompletableFuture.completedFuture(false);
        }
        return CompletableFuture.supplyAsync(() -> awaitProtection(decision, regionFilter), Thread::startVirtualThread);
    }

    private boolean awaitProtection(DecisionCopy decision, Predicate<String> regionFilter) {
        var stored = new Signal(replica.getWaiter());
        boolean isPaymentEvidence = DecisionCopies.isPaymentEvidence(decision.getDecision());
        try {
            if (!isPaymentEvidence) {
                var _ = replica.awaitArchivedAsync(ArchiveScope.APPLIED_ENTRIES).thenRun(stored::notifyWaiter);
                if (stored.awaitNotification(ARCHIVE_TIMEOUT)) {
                    return true;
                }
            }
            for (CellLink link : links.listLinks()) {
                if (!regionFilter.test(link.getRegion())) {
                    continue;
                }
                var _ = link.applyChange(replica.readState(
                                state -> DecisionCopies.createMessage(state, link.getRegion(), decision)))
                        .thenAccept(result -> RejectedChangeException.checkAccepted(link.getRegion(), result))
                        .thenRun(stored::notifyWaiter);
            }
            return stored.awaitNotification(isPaymentEvidence ? PAYMENT_COPY_TIMEOUT : COPY_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
