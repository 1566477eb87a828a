package io.gridshed.center.openadr;

import static java.util.Objects.requireNonNull;

import io.gridshed.center.CenterSettings;
import io.gridshed.center.events.EventQuoter;
import io.gridshed.center.events.TelemetrySampler;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.openadr.OpenAdrSettings.ServerSettings;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.TokenService;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.results.ResultVersion;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The OpenADR subsystem of one center node. Every node serves the routes; the leader polls. */
public final class OpenAdr implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OpenAdr.class);
    private static final String RUNS_METRIC = "gridshed.openadr.runs";
    private static final String REFUSED_EVENTS_METRIC = "gridshed.openadr.refused.events";

    private final NodeContext context;
    private final OpenAdrSettings settings;
    private final CenterReplica replica;
    private final ObjectStore store;
    private final EventDispatcher dispatcher;
    private final ResultReports resultReports;
    private final TelemetryReports telemetryReports;
    private final List<Route> routes = new ArrayList<>();
    private final List<VtnClient> clients = new ArrayList<>();
    private final TaskRunner tasks;

    private OpenAdr(
            NodeContext context,
            CenterReplica replica,
            EventQuoter quoter,
            CellLinks links,
            Function<String, List<ResultVersion>> getVersions) {
        this.context = context;
        this.replica = replica;
        settings = context.config().getSettings("openadr", OpenAdrSettings.class, OpenAdrSettings.DEFAULT);
        store = new ObjectStore(replica);
        dispatcher = new EventDispatcher(settings, replica, store, quoter, links);
        resultReports = new ResultReports(settings.clientName(), getVersions);
        telemetryReports = new TelemetryReports(
                settings.clientName(), new TelemetrySampler(links, replica.getTimeSource()), dispatcher);
        tasks = context.createTaskRunner();
    }

    /** @param getVersions returns the result versions of an event that this node has applied, oldest first */
    public static OpenAdr startOpenAdr(
            NodeContext context,
            CenterSettings centerSettings,
            CenterReplica replica,
            CellLinks links,
            TokenService tokens,
            Function<String, List<ResultVersion>> getVersions) {
        var openAdr = new OpenAdr(
                context, replica, new EventQuoter(context::config, centerSettings, replica, links), links, getVersions);
        try {
            openAdr.startParts(centerSettings.deliveryTimeout(), tokens);
        } catch (RuntimeException e) {
            openAdr.close();
            throw e;
        }
        return openAdr;
    }

    public List<Route> getRoutes() {
        return List.copyOf(routes);
    }

    @Override
    public void close() {
        tasks.close();
        clients.forEach(VtnClient::close);
    }

    private void startParts(Duration deliveryTimeout, TokenService tokens) {
        var events = new ServedEvents(replica, store, dispatcher, deliveryTimeout);
        routes.addAll(
                new OpenAdrRoutes(replica, store, events, new ServedReports(store, resultReports, telemetryReports))
                        .createRoutes());
        routes.addAll(new TokenEndpoint(context, tokens::isTokenRevokedAfterBarrier).createRoutes());

        var schedules = new ServedSchedules(replica, dispatcher, events);
        var refusedCount = requireNonNull(
                context.metrics().gauge(REFUSED_EVENTS_METRIC, Tags.of("server", ""), new AtomicInteger()));
        tasks.repeatTask(
                "openadr-schedules", ServedSchedules.INTERVAL, () -> refusedCount.set(schedules.createNextEvents()));
        if (settings.servers().isEmpty()) {
            // Every center exports the metrics of the alert rules.
            context.metrics().counter(RUNS_METRIC, "task", "poll", "server", "", "result", "failure");
        }
        settings.servers().forEach(this::startClient);
    }

    private void startClient(String name, ServerSettings server) {
        var events = new PolledEvents(name, replica, store, dispatcher);
        var poller = new EventPoller(events, settings, createClient(server));
        var failureCount = requireNonNull(
                context.metrics().gauge(REFUSED_EVENTS_METRIC, Tags.of("server", name), new AtomicInteger()));
        var lastPollNanos = new AtomicLong(context.timeSource().getMonotonicNanos());
        scheduleTask("poll", name, server::pollInterval, () -> {
            try {
                poller.pollEvents(() -> lastPollNanos.set(context.timeSource().getMonotonicNanos()));
            } finally {
                failureCount.set(poller.getFailureCount());
            }
        });
        VtnClient cancelClient = createClient(server);
        scheduleTask("cancels", name, server::pollInterval, () -> {
            // A list that is slow, too long or defective must not hold up a cancel.
            long elapsedNanos = context.timeSource().getMonotonicNanos() - lastPollNanos.get();
            if (elapsedNanos > server.pollInterval().multipliedBy(2).toNanos()) {
                events.pollCancels(cancelClient);
            }
        });
        var sender = new ReportSender(name, createClient(server), store, resultReports, replica.getTimeSource());
        scheduleTask("reports", name, server::pollInterval, sender::sendReports);
        var telemetry = new TelemetrySender(name, createClient(server), store, telemetryReports);
        scheduleTask("telemetry", name, telemetry::getSampleDelay, telemetry::sendReports);
    }

    private VtnClient createClient(ServerSettings server) {
        clients.add(new VtnClient(server, context.secrets().directory()));
        return clients.getLast();
    }

    /** Runs {@code task} while this node leads, and logs a server's failure only when it differs from the last. */
    private void scheduleTask(String name, String serverName, Supplier<Duration> getInterval, TaskRunner.Task task) {
        Tags tags = Tags.of("task", name, "server", serverName);
        Counter successCount = context.metrics().counter(RUNS_METRIC, tags.and("result", "success"));
        Counter failureCount = context.metrics().counter(RUNS_METRIC, tags.and("result", "failure"));
        var lastFailure = new AtomicReference<>("");
        TaskRunner.Task run = () -> {
            if (!replica.isLeader()) {

                return;
            }
            try {
                task.runOnce();
                successCount.increment();
                lastFailure.set("");
            } catch (RuntimeException e) {
                failureCount.increment();
                throw e;
            } catch (IOException e) {
                failureCount.increment();
                if (!lastFailure.getAndSet(e.toString()).equals(e.toString())) {
                    LOG.warn(
                            "The OpenADR task={} for server={} failed and will be repeated: {}",
                            name,
                            serverName,
                            e.toString());
                }
            }
        };
        tasks.repeatTask("openadr-" + name, getInterval, run);
    }
}
