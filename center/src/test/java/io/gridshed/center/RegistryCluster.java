package io.gridshed.center;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The center's services and reconciler on an in-memory log, connected by RPC to the state machines of two regions. */
final class RegistryCluster implements Closeable {
    static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);
    static final String DEVICE_HEADER = "device_id,region,device_type,rated_kw,home_id\n";

    private static final List<String> REGIONS = List.of("north", "south");

    final StateMachineCell north = new StateMachineCell();
    final StateMachineCell south = new StateMachineCell();
    final List<BooleanSupplier> leaderHealthChecks = new CopyOnWriteArrayList<>();
    final CenterReplica replica;
    final CenterServices services;
    /** The same state, with timeouts for requests that are expected to stay pending. */
    final CenterServices shortTimeoutServices;

    private final Closer closer = Closer.create();
    private final CenterStateMachine stateMachine = new CenterStateMachine(new ResultVersionChains());
    private final InMemoryLog log = new InMemoryLog(stateMachine);
    private final NodeContext context;

    RegistryCluster(Path dataDirectory) throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig config = new ClusterLayout(REGIONS, ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(directory, config);
        closer.register(
                RpcServer.startServer(config.getNode("north-1"), directory.getSecrets(), List.of(north))::close);
        closer.register(
                RpcServer.startServer(config.getNode("south-1"), directory.getSecrets(), List.of(south))::close);
        context = NodeContext.openContext(directory, "center-1");
        closer.register(context::close);
        ReplicatedLog observedLog = Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
            if (method.getName().equals("addLeaderHealthCheck")) {
                leaderHealthChecks.add((BooleanSupplier) arguments[1]);
            }
            return method.invoke(log, arguments);
        });
        replica = CenterReplica.createReplica(stateMachine, observedLog, context.timeSource(), REGIONS);
        closer.register(Reconciler.startReconciler(
                context,
                new TaskRunner(NodeRuntime.SYSTEM, new SimpleMeterRegistry()),
                replica,
                new CellLinks(context, Duration.ofSeconds(10)),
                LONG_TIMEOUT)::close);
        services = createServices(replica, LONG_TIMEOUT);
        shortTimeoutServices = createServices(replica, Duration.ofMillis(100));
    }

    /** Returns the services of a second node, whose first append is delayed until {@code concurrentRequest} has run. */
    CenterServices createDelayedNode(Callable<?> concurrentRequest) {
        var isFirstAppend = new AtomicBoolean(true);
        ReplicatedLog delayedLog = Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
            if (method.getName().equals("appendEntry") && isFirstAppend.getAndSet(false)) {
                concurrentRequest.call();
            }
            return method.invoke(log, arguments);
        });
        return createServices(
                CenterReplica.createReplica(stateMachine, delayedLog, context.timeSource(), REGIONS), LONG_TIMEOUT);
    }

    private CenterServices createServices(CenterReplica node, Duration timeout) {
        return CenterServices.createServices(
                context,
                new CenterSettings(
                        timeout, timeout, timeout, timeout, Duration.ofMinutes(20), 2, Duration.ofHours(8), 1000),
                node,
                new CellLinks(context, timeout));
    }

    static ImportReport importDevices(CenterServices center, String file) throws IOException {
        return importDevices(center, createCaller(), file);
    }

    static ImportReport importDevices(CenterServices center, Caller caller, String file) throws IOException {
        return importDevices(center, createUpload(caller, "devices.csv", file, ColumnMapping.EMPTY));
    }

    static ImportReport importDevices(CenterServices center, InputStream file) throws IOException {
        return importDevices(
                center,
                new FileUpload(
                        new FileUpload.Options(
                                createCaller(), "devices.csv", false, ColumnMapping.EMPTY, null, List.of()),
                        file));
    }

    static ImportReport importDevices(CenterServices center, FileUpload upload) throws IOException {
        var output = new ByteArrayOutputStream();
        center.importer().importDevices(upload, output);
        return Mappers.JSON.readValue(output.toString(UTF_8).lines().toList().getLast(), ImportReport.class);
    }

    static ExemptionImportReport importExemptions(CenterServices center, String file) throws IOException {
        return importExemptions(center, createUpload(createCaller(), "medical.csv", file, ColumnMapping.EMPTY));
    }

    static ExemptionImportReport importExemptions(CenterServices center, FileUpload upload) throws IOException {
        var output = new ByteArrayOutputStream();
        center.exemptionImporter().importExemptions(upload, output);
        return Mappers.JSON.readValue(output.toString(UTF_8).lines().toList().getLast(), ExemptionImportReport.class);
    }

    static FileUpload createUpload(Caller caller, String fileName, String file, ColumnMapping mapping) {
        return new FileUpload(
                new FileUpload.Options(caller, fileName, false, mapping, null, List.of()),
                new ByteArrayInputStream(file.getBytes(UTF_8)));
    }

    static Caller createCaller() {
        return new Caller("admin", UUID.randomUUID().toString());
    }

    /** Waits until the center has merged every local action, and the regions have confirmed every change. */
    void awaitConvergence() {
        await().atMost(LONG_TIMEOUT)
                .until(() -> replica.readState(state ->
                        state.getCells().getCell("north").getLocalActionSequence() == north.state.getLastAuditSequence()
                                && state.getOutbox().countChanges(REGIONS, Long.MAX_VALUE) == 0));
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
