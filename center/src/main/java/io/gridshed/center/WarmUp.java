package io.gridshed.center;

import io.gridshed.center.events.EventService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.AmendRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one event through the request path after a start, so that an operator's first request does not wait for class
 * loading. The event lives in a private in-memory log that no reconciler reads; the regions see only its quote.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String EVENT_ID = "warm-up";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private WarmUp() {}

    /** Waits until a region has an epoch, which a quote needs. */
    static void warmUpEventPath(NodeContext context, CellLinks links) {
        try {
            while (links.listLinks().stream()
                    .flatMap(link -> link.getLastContact().stream())
                    .noneMatch(contact -> contact.status().getEpoch() > 0)) {
                Thread.sleep(POLL_INTERVAL);
            }
            runRequests(context, links);
        } catch (InterruptedException | IOException | RuntimeException e) {
            LOG.debug("The warm-up ended early", e);
        }
    }

    private static EventService createPrivateService(NodeContext context, CellLinks links) {
        var stateMachine = new CenterStateMachine(new ResultVersionChains());
        var replica = CenterReplica.createReplica(
                stateMachine,
                new InMemoryLog(stateMachine),
                context.timeSource(),
                context.config().getCellNames());
        replica.raiseClusterVersion(links.listContacts().stream()
                .mapToInt(contact -> contact.status().getClusterVersion())
                .min()
                .orElse(ClusterVersion.PREVIOUS));

        return CenterServices.createServices(
                        context, CenterSettings.DEFAULT.withDeliveryTimeout(Duration.ofMillis(1)), replica, links)
                .events();
    }

    static void runRequests(NodeContext context, CellLinks links) throws IOException {
        EventService events = createPrivateService(context, links);
        Instant end = Instant.parse("2098-01-01T01:00:00Z");
        var creation = new EventRequest(
                EVENT_ID, null, Scope.ALL, 1.0, end.minusSeconds(3600), end, null, null, null, null, true);
        copyThroughJson(
                events.createEvent(new Caller(EVENT_ID, "create"), copyThroughJson(creation, EventRequest.class)),
                OperationResponse.class);
        events.amendEvent(
                new Caller(EVENT_ID, "amend"),
                EVENT_ID,
                copyThroughJson(new AmendRequest(2.0, null, null, true), AmendRequest.class));
        events.cancelEvent(
                new Caller(EVENT_ID, "cancel"), EVENT_ID, copyThroughJson(CancelRequest.DEFAULT, CancelRequest.class));
    }

    private static <T> T copyThroughJson(T value, Class<T> type) throws IOException {
        return Mappers.JSON.readValue(Mappers.JSON.writeValueAsBytes(value), type);
    }
}
