package io.gridshed.cell.results;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.RegionalResultRoutes;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.ResultSettings;
import io.grpc.BindableService;
import java.time.Duration;
import java.util.List;

/** The verifier of one voter. */
public final class CellResults implements AutoCloseable {
    private static final Duration SCHEDULING_INTERVAL = Duration.ofSeconds(1);

    private final ResultService service;
    private final TaskRunner tasks;

    private CellResults(ResultService service, TaskRunner tasks) {
        this.tasks = tasks;

        this.service = service;
    }

    /** @param log the readings log, whose result entries {@code store} applies */
    public static CellResults startResults(
            NodeContext context,
            ControlPlane control,
            ReadingSource source,
            PremisesSource premises,
            ReplicatedLog log,
            ResultStore store) {
        ResultSettings settings = context.config().getSettings("results", ResultSettings.class, ResultSettings.DEFAULT);
        var publisher = new VersionPublisher(
                context,
                settings,
                context.secrets().readResultsKey(context.node().site()),
                control,
                source,
                premises,
                log,
                store);
        var reader =
                new VersionReader(store, source, premises, control.getState().getRegistry());
        var results = new CellResults(
                new ResultService(control, log, reader, publisher, context), context.createTaskRunner());
        var scheduler = new VersionScheduler(settings, control, source, premises, store, publisher, results.tasks);
        results.tasks.repeatTask(VersionScheduler.TASK_NAME, SCHEDULING_INTERVAL, scheduler::publishDueVersions);
        return results;
    }

    public BindableService getService() {
        return service;
    }

    /** Returns the routes for this region's own versions, which work while the center is unreachable. */
    public static List<Route> createRoutes(NodeContext context) {
        return RegionalResultRoutes.createRoutes(
                (_, region, cell) -> {
                    CellMap cellMap = context.config().getCellMap();
                    String ownRegion = cellMap.getRegion(context.node().site());
                    if (!cellMap.getRegion(region).equals(ownRegion)) {
                        throw ProblemType.NOT_FOUND.createException(
                                "This node serves region=%s, not region=%s".formatted(ownRegion, region));
                    }
                    return cellMap.resolveCell(region, cell);
                },
                cell -> CellResultsClient.connectToRegion(context, cell),
                (_, _, _) -> "");
    }

    @Override
    public void close() {
        tasks.close();
    }
}
