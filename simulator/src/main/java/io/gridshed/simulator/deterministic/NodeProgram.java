package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.gridshed.archive.ArchiveLimits;
import io.gridshed.archive.ObjectStore;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.UpgradeStatus;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.http.Problems;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.server.node.CommandBursts;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TimedWaiter;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.log.SimulatedLog;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.RpcEndpoint;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One server process: the production subsystems of a node, on simulated threads, time, logs and channels. */
abstract sealed class NodeProgram implements NodeRuntime permits CellProgram, CenterProgram {

    final SimulatedProcess process;
    final RpcEndpoint endpoint;
    final SimulatedCluster cluster;

    private final Map<LogKind, LogGroup> groups;
    private final Map<LogKind, SimulatedLog> logs = new EnumMap<>(LogKind.class);

    NodeProgram(SimulatedProcess process, SimulatedCluster cluster, Map<LogKind, LogGroup> groups) {
        this.cluster = cluster;
        this.process = process;
        this.groups = groups;
        endpoint = new RpcEndpoint(process, new HashMap<>());
    }

    abstract List<Route> getRoutes();

    /** Returns the node's control log or center log. */
    abstract SimulatedLog getMainLog();

    final SimulatedProcess getProcess() {
        return process;
    }

    final SimulatedLog getLog(LogKind kind) {
        return requireNonNull(logs.get(kind));
    }

    /** Completes when all logs of the node have caught up. */
    final CompletableFuture<Void> awaitReady() {
        return CompletableFuture.allOf(
                logs.values().stream().map(SimulatedLog::awaitReady).toArray(CompletableFuture<?>[]::new));
    }

    /** Runs the route's handler. Call this on a thread of the process. An internal error fails the seed. */
    final ApiResponse handleCall(ApiCall call, String idempotencyKey) {
        if (!getMainLog().awaitReady().isDone()) {
            return ApiResponse.NOT_CAUGHT_UP;
        }
        if (process.isPreviousRelease() && call.path().startsWith(UpgradeStatus.PATH)) {
            return new ApiResponse("", ProblemType.NOT_FOUND.createProblem("The previous release lacks the route"));
        }
        Route route = getRoutes().stream()
                .filter(candidate -> candidate.method().equals(call.method())
                        && candidate.path().equals(call.path()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("No route serves call=" + call));
        var principal = new Principal("token-" + call.principal(), call.principal(), Role.ADMINISTRATOR, null);
        var output = new ByteArrayOutputStream();
        try {
            route.handler()
                    .handleRequest(new Request(new SimulatedExchange(call, idempotencyKey), route, principal), output);
            return new ApiResponse(output.toString(StandardCharsets.UTF_8), null);
        } catch (IOException | RuntimeException e) {
            Problem problem = Problems.fromException(e);
            if (problem.hasType(ProblemType.INTERNAL_ERROR)) {
                observeFailure(e);
            }
            return new ApiResponse("", problem);
        }
    }

    @Override
    public final ThreadFactory getThreadFactory() {
        return process.getThreadFactory();
    }

    @Override
    public final TimedWaiter getWaiter() {
        return process;
    }

    @Override
    public final void observeFailure(Exception failure) {
        process.reportFailure(failure);
    }

    @Override
    public final RandomGenerator getRandom() {
        return process.getRandom();
    }

    @Override
    public final ReplicatedLog startLog(NodeContext context, LogKind kind, StateMachine stateMachine) {
        int initialVersion = context.config().getInitialClusterVersion();
        if (initialVersion > ClusterVersion.PREVIOUS && kind != LogKind.READINGS) {
            // A simulated log has no checkpoint, and its first entry has no content.
            stateMachine.applyEntry(1, ClusterVersion.createEntry(initialVersion));
        }
        logs.put(kind, requireNonNull(groups.get(kind)).startReplica(process, stateMachine));
        return getLog(kind);
    }

    @Override
    public final ObjectStore openArchiveStore(NodeContext context) {
        return cluster.getArchive().connectProcess(process);
    }

    @Override
    public final RecordStorage createRecordStorage(Path directory) {
        return SimulatedDatabase.createStorage(directory);
    }

    @Override
    public final BackgroundWorkers getBackgroundWorkers() {
        return BackgroundWorkers.DIRECT;
    }

    /** No work waits for these, so the result of a seed does not depend on the real time. */
    @Override
    public final CommandBursts getCommandBursts() {
        return new CommandBursts(Ticker.systemTicker());
    }

    @Override
    public final ArchiveLimits getArchiveLimits() {
        return cluster.getArchiveLimits();
    }

    @Override
    public final void haltNode(Throwable cause) {
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(cause);
    }

    @Override
    public final boolean shouldWarmUp() {
        return false;
    }

    /** Computes on the simulation's own thread, so that simulated time stands still while real threads work. */
    @Override
    public final <T> T runComputation(Supplier<T> computation) {
        long durationMicros = process.getRandom().drawLogUniform(EventQueue.MILLISECOND, 3 * EventQueue.SECOND);
        return Futures.awaitResult(
                CompletableFuture.supplyAsync(computation, task -> process.scheduleTask(durationMicros, task)));
    }
}
