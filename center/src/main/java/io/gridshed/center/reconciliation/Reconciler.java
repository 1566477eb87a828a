package io.gridshed.center.reconciliation;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;

/**
 * Runs the loops that reconcile the regions. They keep no state that matters: all that is undelivered is in the log, so
 * a new leader continues where the old one stopped.
 */
public final class Reconciler implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
    private static final String EVENT_DELIVERY_TASK = "event-delivery";

    private final TaskRunner tasks;
    private final TimedWaiter waiter;

    private Reconciler(TaskRunner tasks, TimedWaiter waiter) {
        this.tasks = tasks;
        this.waiter = waiter;
    }

    /** @param tasks is closed with the reconciler */
    public static Reconciler startReconciler(
            NodeContext context, TaskRunner tasks, CenterReplica replica, CellLinks links, Duration rebalanceInterval) {
        var reconciler = new Reconciler(tasks, replica.getWaiter());
        replica.setDecisionProtector(new DecisionProtector(replica, links)::protectDecision);
        var eventDeliverer = new EventDeliverer(replica, links, reconciler::runAttempt);
        tasks.repeatTask(EVENT_DELIVERY_TASK, Duration.ZERO, eventDeliverer::startDeliveries);
        tasks.repeatTask(
                "share-rebalancing",
                rebalanceInterval,
                new ShareRebalancer(context::config, replica, links)::rebalanceEvents);
        tasks.repeatTask(
                "ramp-share-rebalancing",
                rebalanceInterval,
                new RampShareRebalancer(context::config, replica)::rebalanceShares);
        tasks.repeatTask(
                "feeder-fraction-rebalancing",
                rebalanceInterval,
                new FeederFractionRebalancer(replica)::rebalanceFractions);
        tasks.repeatTask("ownership-upgrade", STATUS_INTERVAL, new OwnershipUpgrade(replica, links)::finalizeLists);
        links.forEachLink(link -> {
            var supervisor = new CellSupervisor(replica, link);
            tasks.repeatTask("cell-supervision-" + link.getRegion(), STATUS_INTERVAL, supervisor::inspectCell);
            tasks.repeatTask(
                    "outbox-delivery-" + link.getRegion(),
                    Duration.ZERO,
                    new OutboxDeliverer(replica, link, supervisor, new ForeignKeys(context, link.getRegion()))
                            ::deliverItems);
        });
        return reconciler;
    }

    @Override
    public void close() {
        tasks.close();
    }

    /** Runs {@code delivery} and then {@code completion} on a virtual thread, since every event may have one in flight. */
    private void runAttempt(Runnable delivery, Runnable completion) {
        Thread.startVirtualThread(() -> {
            if (!tasks.runGuarded(EVENT_DELIVERY_TASK, delivery::run)) {
                tasks.runGuarded(EVENT_DELIVERY_TASK, () -> waiter.sleepFor(RETRY_DELAY));
            }
            completion.run();
        });
    }
}
