package io.gridshed.center;

import com.google.common.io.Closer;
import io.gridshed.archive.ObjectStore;
import io.gridshed.center.devices.CustomerService;
import io.gridshed.center.events.ApprovalService;
import io.gridshed.center.events.TelemetrySampler;
import io.gridshed.center.exemptions.SpellingIndexer;
import io.gridshed.center.feed.FeedService;
import io.gridshed.center.log.CenterPacing;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.markets.MarketService;
import io.gridshed.center.meters.MeterService;
import io.gridshed.center.openadr.OpenAdr;
import io.gridshed.center.payments.PaymentRoutes;
import io.gridshed.center.payments.PaymentService;
import io.gridshed.center.payments.PaymentWorker;
import io.gridshed.center.payments.PublishedResults;
import io.gridshed.center.payments.RunResources;
import io.gridshed.center.readings.CenterReadings;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.reconciliation.CenterClock;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.results.CenterResults;
import io.gridshed.center.routes.CenterRoutes;
import io.gridshed.center.routes.TelemetryRoutes;
import io.gridshed.center.signon.SignOnService;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.center.topology.RegionService;
import io.gridshed.center.topology.TopologyService;
import io.gridshed.center.upgrade.UpgradeService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.RunningNode;
import io.gridshed.server.archive.ArchivedLog;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.http.Route;
import io.gridshed.server.log.TopologyFollower;
import io.gridshed.server.node.DeviceHandover;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeMetrics;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.server.upgrade.NodeVersionService;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** One node of the center: its replica of the log, the loops that reconcile the regions, and the operator API. */
public final class CenterNode {
    private CenterNode() {}

    public static RunningNode startNode(NodeContext context) throws IOException {
        return RunningNode.startNode(context, (_, closer) -> {
            var tokenChecks = new TokenCheckService();
            closer.register(
                    RpcServer.startServer(
                            context,
                            List.of(
                                    new WallClockService(context.timeSource()),
                                    tokenChecks,
                                    new NodeVersionService(Map::of)))::close);
            return tokenChecks.attachApi(startSubsystems(context, closer));
        });
    }

    /** Starts all but the HTTPS server, and registers each subsystem with {@code closer}. */
    public static RunningNode.OperatorApi startSubsystems(NodeContext context, Closer closer) throws IOException {

        CenterSettings settings = context.config().getSettings("center", CenterSettings.class, CenterSettings.DEFAULT);
        var resultChains = new ResultVersionChains();
        RecordStorage storage =
                context.runtime().createRecordStorage(context.dataDirectory().resolve("records"));
        closer.register(storage::close);
        var stateMachine =
                new CenterStateMachine(resultChains, context.runtime().getWaiter(), storage);
        ReplicatedLog log = ArchivedLog.startLog(
                context,
                LogKind.CENTER,
                stateMachine,
                new ArchivedLog.Rules(
                        _ -> stateMachine.readState(CenterState::wasLastEntryGated), CenterPacing::getPacing, null),
                recorder -> context.startLog(LogKind.CENTER, recorder));
        closer.register(log::close);
        var links = new CellLinks(context, settings.quoteTimeout());
        links.forEachLink(link -> {
            // Only the leader delivers, and it may be unable to call even its relays.
            log.addLeaderHealthCheck(
                    "route-" + link.getRegion(), () -> link.getLastContact().isPresent() && !link.isCutOff());
        });
        var clock = new CenterClock(context.timeSource(), links::listContacts);
        var replica = CenterReplica.createReplica(
                stateMachine, log, clock, context.config().getCellNames());
        context.liveConfig().addListener(config -> replica.setCellMap(config.getCellMap()));
        closer.register(Reconciler.startReconciler(
                context, context.createTaskRunner(), replica, links, settings.rebalanceInterval())::close);
        var services = CenterServices.createServices(context, settings, replica, links);
        if (context.runtime().shouldWarmUp()) {
            TaskRunner tasks = context.createTaskRunner();
            closer.register(tasks::close);
            tasks.startTask("warm-up", () -> WarmUp.warmUpEventPath(context, links));
            tasks.repeatTask("spelling-index", SpellingIndexer.INTERVAL, new SpellingIndexer(replica)::updateIndex);
        }
        registerMetrics(context, services.regions());
        CenterResults results = CenterResults.startResults(
                context, new ReplicaVersionLog(replica), resultChains, services.audit()::recordRequest);
        closer.register(results::close);
        List<Route> routes = new ArrayList<>(CenterRoutes.createRoutes(services));
        routes.add(CenterRoutes.createRebuildRoute(services.regions(), results::listRegionalVersions));
        routes.addAll(results.getRoutes());
        TaskRunner backgroundTasks = context.createTaskRunner();
        closer.register(backgroundTasks::close);
        backgroundTasks.repeatTask(
                "payment-runs",
                PaymentWorker.POLL_INTERVAL,
                new PaymentWorker(
                                replica,
                                new PublishedResults(context, replica, results),
                                RunResources.fromContext(context))::processRuns);
        routes.addAll(PaymentRoutes.createRoutes(new PaymentService(replica)));
        routes.addAll(new MarketService(context, replica, results).createRoutes());
        var feed = new FeedService(replica, context.runtime().getRandom());
        feed.startTasks(backgroundTasks, resultChains);
        routes.addAll(feed.createRoutes());
        ObjectStore archiveStore = context.runtime().openArchiveStore(context);
        closer.register(archiveStore::close);
        routes.add(ClusterArchive.createStatusRoute(archiveStore, context, clock));
        OpenAdr openAdr =
                OpenAdr.startOpenAdr(context, settings, replica, links, services.tokens(), results::getVersions);
        closer.register(openAdr::close);
        routes.addAll(openAdr.getRoutes());
        routes.addAll(new CustomerService(replica, services.registry(), services.exemptions()).createRoutes());
        var approvals = new ApprovalService(replica, services.events());
        approvals.registerMetrics(context.metrics());
        backgroundTasks.repeatTask("approval-expiry", ApprovalService.EXPIRY_INTERVAL, approvals::expireRequests);
        routes.addAll(approvals.createRoutes());
        routes.addAll(SignOnService.createRoutes(context, replica, services.audit()));
        routes.addAll(
                new TelemetryRoutes(context, new TelemetrySampler(links, clock), services.tokens()::isTokenRevoked)
                        .createRoutes());
        routes.addAll(new MeterService(context, replica, links).createRoutes(services.mappings()));
        routes.addAll(new CenterReadings(
                        context,
                        () -> replica.readCurrentState(state -> state),
                        services.mappings(),
                        services.audit()::recordRequest)
                .getRoutes());
        Map<String, ReplicatedLog> logs = Map.of(LogKind.CENTER.getLogName(), log);
        routes.add(new ConnectorService(context, replica, links).createRoute());
        routes.addAll(new TopologyService(context, settings, replica).createRoutes());
        routes.addAll(new UpgradeService(context, replica, links, services.audit()::recordAction).createRoutes());
        NodeMetrics.registerClusterVersion(context, LogKind.CENTER, replica::getClusterVersion);
        Supplier<TopologyRecord> getTopology =
                () -> replica.readState(state -> state.getPolicies().getTopology());
        closer.register(TopologyFollower.startFollower(context, getTopology, logs)::close);
        // Requests take their regions from the configuration, which therefore must not lag behind the state.
        Runnable adoptTopology = () -> TopologyFollower.adoptTopology(context, getTopology.get());
        stateMachine.setTopologyListener(adoptTopology);
        adoptTopology.run();
        return new RunningNode.OperatorApi(
                routes, logs, services.audit()::recordAction, services.tokens()::isTokenRevoked, DeviceHandover.NONE);
    }

    private static void registerMetrics(NodeContext context, RegionService regions) {
        Map<String, ToDoubleFunction<ClusterHealth.Region>> gauges = Map.of(
                "gridshed.center.region.ready", health -> health.state() == ClusterHealth.CellState.READY ? 1 : 0,
                "gridshed.center.region.pending.changes", ClusterHealth.Region::pendingChangeCount,
                "gridshed.center.region.pending.events",
                        health -> health.pendingEventIds().size());
        context.liveConfig()
                .forEachRegion(region -> gauges.forEach((name, getValue) -> Gauge.builder(
                                name, () -> getValue.applyAsDouble(regions.getCellHealth(region)))
                        .tag("region", region)
                        .register(context.metrics())));
        context.liveConfig()
                .forEachRegion(
                        cell -> Gauge.builder("gridshed.center.cell.devices", () -> regions.countPlacedDevices(cell))
                                .tag("cell", cell)
                                .register(context.metrics()));
    }
}
