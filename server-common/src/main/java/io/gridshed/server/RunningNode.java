package io.gridshed.server;

import com.google.common.io.Closer;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.auth.TokenRevocations;
import io.gridshed.server.http.HttpServer;
import io.gridshed.server.http.Route;
import io.gridshed.server.log.LogRoutes;
import io.gridshed.server.log.OfflineActions;
import io.gridshed.server.node.DeviceHandover;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeMetrics;
import io.gridshed.server.task.TaskRunner;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The started subsystems of one node. Closing it stops them in reverse order. */
public final class RunningNode implements Closeable {
    private final Closer closer = Closer.create();
    private final CompletableFuture<ExitReason> exitReason = new CompletableFuture<>();

    /** Why a node asks to be closed. */
    public enum ExitReason {
        RESTART,
        REMOVAL
    }

    /** Starts the subsystems of one kind of node, and registers each with {@code closer}. */
    @FunctionalInterface
    public interface SubsystemStarter {
        OperatorApi startSubsystems(NodeContext context, Closer closer) throws IOException;
    }

    /**
     * What the subsystems contribute to the node's operator API.
     *
     * @param logs by {@link io.gridshed.server.node.LogKind#getLogName}
     */
    public record OperatorApi(
            List<Route> routes,
            Map<String, ReplicatedLog> logs,
            AuditRecorder audit,
            TokenRevocations revocations,
            DeviceHandover devices) {}

    private RunningNode() {}

    /** Returns once the node listens, which may be before it has caught up. A failure stops what has started. */
    public static RunningNode startNode(NodeContext context, SubsystemStarter starter) throws IOException {
        var node = new RunningNode();
        try {
            node.serveOperatorApi(context, starter.startSubsystems(context, node.closer));
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
        return node;
    }

    /** Returns a future that completes once the node has drained and its process should exit. */
    public CompletableFuture<ExitReason> getExitReason() {
        return exitReason;
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private void serveOperatorApi(NodeContext context, OperatorApi api) {
        List<Route> routes = new ArrayList<>(api.routes());
        routes.addAll(new LogRoutes(context, api.logs(), api.audit()).createRoutes());
        var drain = new NodeDrain(context, api, exitReason::complete);
        routes.replaceAll(drain::trackChanges);
        routes.addAll(drain.createRoutes());
        TaskRunner tasks = context.createTaskRunner();
        closer.register(tasks::close);
        tasks.repeatTask("drain", NodeDrain.POLL_INTERVAL, drain::updateState);
        OfflineActions.startRecorder(tasks, context.dataDirectory(), api.audit());
        NodeMetrics.registerMetrics(context, api.logs());
        closer.register(HttpServer.startServer(context, api.logs(), api.revocations(), routes)::close);
    }
}
