package io.gridshed.center.results;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestAuditor;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.center.Refusal;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.server.http.Problems;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.RegionalResultRoutes;
import io.gridshed.server.results.VersionRequests;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/** The result subsystem of one center node. */
public final class CenterResults implements AutoCloseable {

    private static final String REQUEST_ACTION = "request_results";
    private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(2);

    private final EventVersions versions;
    private final Function<String, CellResultsClient> regionClients;
    private final VersionCollector collector;
    private final RequestAuditor audit;
    private final TaskRunner tasks;

    private CenterResults(NodeContext context, VersionLog log, ResultVersionChains chains, RequestAuditor audit) {
        versions = new EventVersions(
                log,
                chains,
                () -> context.config().getCellMap(),
                context.secrets().readResultsKey(context.node().site()),
                context.timeSource());
        this.audit = audit;
        tasks = context.createTaskRunner();
        regionClients = region -> CellResultsClient.connectToRegion(context, region);
        collector = new VersionCollector(versions, () -> context.config().getCellNames(), regionClients);
    }

    /** @param chains the state that applies the entries of {@code log} */
    public static CenterResults startResults(
            NodeContext context, VersionLog log, ResultVersionChains chains, RequestAuditor audit) {
        CenterResults results = new CenterResults(context, log, chains, audit);
        results.tasks.repeatTask("result-collection", COLLECTION_INTERVAL, results::collectVersions);
        return results;
    }

    public List<Route> getRoutes() {
        List<Route> routes = new ArrayList<>(RegionalResultRoutes.createRoutes(
                versions::resolveCell, regionClients, versions::findListedHash, this::auditRegionalRequest));
        routes.add(Route.defineRoute(
                        "GET",
                        ResultsClient.NEWEST_VERSIONS_PATH,
                        Permission.READ_EVENTS,
                        "List each event's newest result")
                .respondWithPage(ResultVersion.class, this::listNewestVersions));
        routes.add(Route.defineRoute(
                        "GET",
                        ResultsClient.EVENT_VERSIONS_PATH,
                        Permission.READ_EVENTS,
                        "List an event's result versions")
                .respondWithJson(ResultResponses.Versions.class, this::listVersions));
        routes.add(Route.defineRoute(
                        "POST",
                        ResultsClient.EVENT_VERSIONS_PATH,
                        Permission.REQUEST_RESULTS,
                        "Bring an event's result up to date")
                .acceptJson(ResultRequest.class)
                .respondWithJson(ResultVersion.class, this::requestVersion));
        routes.add(Route.defineRoute(
                        "GET",
                        ResultsClient.VIEW_PATH,
                        Permission.REQUEST_RESULTS,
                        "Compute an event's figures under a method, without changing its settlement")
                .respondWithJson(ResultResponses.View.class, this::computeView));
        routes.add(Route.defineRoute(
                        "POST",
                        ResultsClient.METHOD_PATH,
                        Permission.WRITE_READINGS,
                        "Change the method of an event's settlement")
                .acceptJson(MethodChangeRequest.class)
                .respondWithJson(ResultVersion.class, this::changeMethod));
        return routes;
    }

    /** Returns, for each event, the newest version of {@code region} that the center lists. */
    public List<RegionalManifest> listRegionalVersions(String region) {
        versions.log().awaitBarrier();
        return versions.streamNewestVersions("")
                .flatMap(version -> version.regions().stream().map(PublishedManifest::manifest))
                .filter(manifest -> manifest.resolveCell().equals(region))
                .toList();
    }

    /** Returns the versions of the result of {@code eventId} that this node has applied, oldest first. */
    public List<ResultVersion> getVersions(String eventId) {
        return versions.listVersions(eventId);
    }

    @Override
    public void close() {
        tasks.close();
    }

    private Page<ResultVersion> listNewestVersions(Request request) {
        PageRequest page = request.getPageRequest();
        versions.log().awaitBarrier();
        return Page.collectPage(
                versions.streamNewestVersions(requireNonNullElse(page.cursor(), "")),
                page.limit(),
                version -> version.event().manifest().eventId(),
                version -> version);
    }

    private ResultResponses.Versions listVersions(Request request) {
        String eventId = request.getPathParameter("event_id");
        versions.log().awaitBarrier();
        // An unknown event is an error, and a known one without a result is an empty list.
        versions.getRegions(eventId);
        return new ResultResponses.Versions(versions.listVersions(eventId));
    }

    private ResultVersion requestVersion(Request request) throws IOException {
        String eventId = request.getPathParameter("event_id");
        ResultRequest body = request.readJson(ResultRequest.class);
        return runAuditedRequest(
                request,
                List.of(eventId, body),
                () -> collector.requestVersion(VersionRequests.createRequest(body, request)));
    }

    private void auditRegionalRequest(Request request, String cell, ResultRequest body, Supplier<?> requestVersion) {
        var _ = runAuditedRequest(request, List.of(request.getPathParameter("event_id"), body, cell), requestVersion);
    }

    /**
     * Only the regions know whether a request is refused, so its one audit entry follows their answers. A version that they publish
     * names the principal in its signed reason, also if this node fails before that entry.
     */
    private <T> T runAuditedRequest(Request request, Object arguments, Supplier<T> requestVersion) {
        var attempt = new FutureTask<>(requestVersion::get);
        var _ = audit.recordRequest(Caller.fromRequest(request), REQUEST_ACTION, arguments, () -> {
            versions.log().awaitBarrier();
            attempt.run();
            return attempt.state() == Future.State.FAILED ? findRefusal(attempt.exceptionNow()) : Optional.empty();
        });
        // A repetition has not run it yet.
        attempt.run();
        if (attempt.state() == Future.State.FAILED) {
            Throwables.throwIfUnchecked(attempt.exceptionNow());
        }
        return attempt.resultNow();
    }

    private static Optional<Refusal> findRefusal(Throwable failure) {
        Problem problem = Problems.fromException(failure);
        return problem.hasType(ProblemType.REFUSED) || problem.hasType(ProblemType.NOT_FOUND)
                ? Optional.of(RequestRunner.createRefusal(
                        problem.hasType(ProblemType.REFUSED)
                                ? Refusal.Reason.REASON_CONFLICT
                                : Refusal.Reason.REASON_NOT_FOUND,
                        problem.detail()))
                : Optional.empty();
    }

    private ResultResponses.View computeView(Request request) {
        SettlementMethod method;
        try {
            method = SettlementMethod.parseName(request.getPathParameter("method"));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(String.valueOf(e.getMessage()), e);
        }
        return collector.computeView(request.getPathParameter("event_id"), method.toString());
    }

    private ResultVersion changeMethod(Request request) throws IOException {
        String eventId = request.getPathParameter("event_id");
        MethodChangeRequest body = request.readJson(MethodChangeRequest.class);
        if (!Boolean.TRUE.equals(body.confirm())) {
            throw ProblemType.CONFIRMATION_REQUIRED.createException(
                    ("method=%s would replace the settlement of event_id=%s, and the next statement"
                                    + " would adjust its payments. Compare the method's view with the settlement, then confirm the change (--confirm, or confirm=true).")
                            .formatted(body.method(), eventId));
        }
        VersionRequest change = VersionRequests.createMethodChange(body, request);
        boolean isAccepted = audit.recordRequest(
                Caller.fromRequest(request),
                VersionLog.METHOD_CHANGE_ACTION,
                List.of(eventId, body),
                () -> collector.findMethodRefusal(change));
        return isAccepted ? collector.changeMethod(change) : collector.findEarlierOutcome(change);
    }

    private void collectVersions() {
        if (versions.log().isLeader()) {
            collector.collectVersions();
        }
    }
}
