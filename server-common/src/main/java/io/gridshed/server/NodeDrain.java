package io.gridshed.server;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.DrainStatus;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a node's leadership and devices to the other nodes of its site, and then has it exit. A draining node still serves
 * every request. A drain is a lease, so one whose operator has gone ends by itself. A removed node drains unasked.
 */
final class NodeDrain {
    static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(NodeDrain.class);
    private static final Duration LEASE_DURATION = Duration.ofSeconds(30);

    /** Outlasts the default {@code exemption_timeout}, the longest wait of a change for its regions. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    private final NodeContext context;
    private final RunningNode.OperatorApi api;
    private final Queue<Long> changeStartNanos = new ConcurrentLinkedQueue<>();
    private final Consumer<RunningNode.ExitReason> exitListener;
    private long leaseEndNanos;
    private long drainStartNanos;
    private long restartNanos;
    private volatile boolean isRestarting;

    NodeDrain(NodeContext context, RunningNode.OperatorApi api, Consumer<RunningNode.ExitReason> exitListener) {
        this.exitListener = exitListener;
        this.context = context;
        this.api = api;
        leaseEndNanos = getNanos();
        api.logs().values().forEach(log -> log.addLeaderHealthCheck("drain", () -> !isDraining()));
    }

    List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "PUT",
                                DrainStatus.PATH,
                                Permission.ADMINISTER,
                                "Hand this node's leadership and devices to the others, for the next 30 s")
                        .respondWithJson(DrainStatus.class, this::renewDrain),
                Route.defineRoute("DELETE", DrainStatus.PATH, Permission.ADMINISTER, "End this node's drain")
                        .respondWithJson(DrainStatus.class, _ -> setLease(Duration.ZERO)),
                trackChanges(Route.defineRoute(
                                "POST",
                                DrainStatus.RESTART_PATH,
                                Permission.ADMINISTER,
                                "Make this drained node exit, so that its supervisor restarts it")
                        .respondWithJson(DrainStatus.class, this::startRestart)));
    }

    /** Returns {@code route} with a handler for which the exit waits, if it changes anything. */
    Route trackChanges(Route route) {
        if (route.method().equals("GET")) {
            return route;
        }
        return route.withHandler((request, output) -> {
            Long startNanos = getNanos();
            changeStartNanos.add(startNanos);
            try {
                if (isRestarting) {
                    throw ProblemType.UNAVAILABLE.createException(
                            "node=" + context.node().id() + " is restarting; try another");
                }
                route.handler().handleRequest(request, output);
            } finally {
                changeStartNanos.remove(startNanos);
            }
        });
    }

    /** Starts or ends the handover, and decides on the exit. */
    synchronized void updateState() {
        long nowNanos = getNanos();
        boolean isRetired = context.liveConfig().isRetired();
        boolean shouldDrain = isRestarting || isRetired || nowNanos - leaseEndNanos < 0;
        if (shouldDrain != isDraining()) {
            LOG.info(shouldDrain ? "Draining" : "The drain has ended");
            drainStartNanos = nowNanos;
            context.liveConfig().setDraining(shouldDrain);
            api.devices().setDraining(shouldDrain);
        }
        long waitedNanos = nowNanos - restartNanos;
        // The first interval lets the response to the restart request leave.
        if (isRestarting && waitedNanos >= (changeStartNanos.isEmpty() ? POLL_INTERVAL : REQUEST_TIMEOUT).toNanos()) {
            exitListener.accept(RunningNode.ExitReason.RESTART);
        }
        // A voter exits when its logs have removed it. No log tells a non-voter.
        if (isRetired && !context.node().isVoter() && api.devices().isDrained()) {
            exitListener.accept(RunningNode.ExitReason.REMOVAL);
        }
    }

    private DrainStatus renewDrain(Request request) {
        if (!isDraining()) {
            recordAction(request, "drain_node");
        }
        return setLease(LEASE_DURATION);
    }

    private synchronized DrainStatus setLease(Duration duration) {
        leaseEndNanos = getNanos() + duration.toNanos();
        updateState();
        return getStatus();
    }

    /** A repeated request reaches a process that is not draining, and so restarts nothing twice. */
    private DrainStatus startRestart(Request request) {
        DrainStatus status = getStatus();
        if (!isDraining() || !status.pendingWork().isEmpty()) {
            throw ProblemType.REFUSED.createException(
                    "node=%s has not drained. Repeat PUT %s until pending_work is empty."
                            .formatted(context.node().id(), DrainStatus.PATH));
        }
        recordAction(request, "restart_node");
        synchronized (this) {
            restartNanos = getNanos();
            isRestarting = true;
        }
        return status;
    }

    private synchronized DrainStatus getStatus() {
        List<DrainStatus.Work> pendingWork = new ArrayList<>();
        if (api.logs().values().stream().map(ReplicatedLog::getStatus).anyMatch(NodeDrain::canHandOverLeadership)) {
            pendingWork.add(DrainStatus.Work.LEADERSHIP);
        }
        if (!api.devices().isDrained()) {
            pendingWork.add(DrainStatus.Work.DEVICES);
        }
        if (changeStartNanos.stream().anyMatch(startNanos -> startNanos - drainStartNanos < 0)) {
            pendingWork.add(DrainStatus.Work.REQUESTS);
        }
        return new DrainStatus(pendingWork);
    }

    private static boolean canHandOverLeadership(LogStatus status) {
        return status.isLeader()
                && status.members().stream().filter(LogPeer::isVoter).count() > 1;
    }

    private void recordAction(Request request, String action) {
        api.audit()
                .recordAction(
                        request.getPrincipal().name(),
                        action,
                        Map.of("node_id", context.node().id()));
    }

    private boolean isDraining() {
        return context.liveConfig().isDraining();
    }

    private long getNanos() {
        return context.timeSource().getMonotonicNanos();
    }
}
