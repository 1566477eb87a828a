package io.gridshed.region.results;

import io.gridshed.api.http.ProblemType;
import io.gridshed.api.http.Route;
import io.gridshed.api.node.NodeContext;
import io.gridshed.api.results.RegionResultsClient;
import io.gridshed.api.results.RegionalResultRoutes;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.results.ResultSettings;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.ReplicatedLog;
import io.grpc.BindableService;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The verifier of one voter. */
public final class RegionResults implements AutoCloseable {
    private static final long SCHEDULING_PERIOD_MILLIS = 1000;

    private final VersionPublisher publisher;
    private final ResultService service;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("result-scheduler").daemon().factory());

    private RegionResults(VersionPublisher publisher, ResultService service) {
        this.publisher = publisher;
        this.service = service;
    }

    /** @param log the readings log, whose result entries {@code store} applies */
    public static RegionResults startResults(
            NodeContext context, ControlPlane control, ReadingSource source, ReplicatedLog log, ResultStore store) {
        ResultSettings settings = context.config().getSettings("results", ResultSettings.class, ResultSettings.DEFAULT);
        var publisher = new VersionPublisher(
                context.getRegion(), settings, context.secrets().readResultsKey(), control, source, log, store);
        var reader = new VersionReader(store, source, control.getState().getRegistry());
        var results = new RegionResults(publisher, new ResultService(control, log, reader, publisher));
        var scheduler = new VersionScheduler(settings, control, source, store, publisher);
        var _ = results.timer.scheduleWithFixedDelay(
                scheduler::publishDueVersions,
                SCHEDULING_PERIOD_MILLIS,
                SCHEDULING_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
        return results;
    }

    public BindableService getService() {
        return service;
    }

    /** Returns the routes for this region's own versions, which work while the center is unreachable. */
    public static List<Route> createRoutes(NodeContext context) {
        return RegionalResultRoutes.createRoutes(
                region -> {
                    String ownRegion = context.node().site();
                    if (!region.equals(ownRegion)) {
                        throw ProblemType.NOT_FOUND.createException(
                                "This node serves region=%s, not region=%s".formatted(ownRegion, region));
                    }
                    return RegionResultsClient.connectToRegion(context, region);
                },
                (_, _, _) -> "");
    }

    @Override
    public void close() {
        timer.shutdownNow();
        publisher.close();
    }
}
