package io.gridshed.center.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.feed.FeedPage;
import io.gridshed.client.feed.Webhook;
import io.gridshed.client.feed.WebhookRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.feed.FeedPosition;
import io.gridshed.proto.feed.WebhookRecord;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.task.TaskRunner;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The change feed of one center node: its background tasks, and the routes of the feed and the webhooks. */
public final class FeedService {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_ITEM_COUNT = 100;
    private static final int SECRET_BYTES = 32;

    private final CenterReplica replica;
    private final RandomGenerator random;
    private final RequestRunner runner;

    public FeedService(CenterReplica replica, RandomGenerator random) {
        this.replica = replica;
        this.random = random;
        runner = new RequestRunner(replica);
    }

    public void startTasks(TaskRunner tasks, ResultVersionChains resultChains) {
        var publisher = new ChangePublisher(replica, resultChains);
        var sender = new WebhookSender(replica, tasks);
        tasks.repeatTask("feed-events", POLL_INTERVAL, () -> {
            publisher.publishEventChanges();
            sender.startDeliveries();
        });
        tasks.repeatTask("feed-results", POLL_INTERVAL, publisher::publishResultsAndPayments);
    }

    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute("GET", FeedPage.PATH, Permission.READ_CHANGES, "Read the change feed")
                        .addQueryParameter(
                                "cursor", "The next_cursor of the previous response (default: the feed's start).")
                        .addQueryParameter("limit", "The most items in the response: 1 to 100, by default 100.")
                        .respondWithJson(FeedPage.class, this::readChanges),
                Route.defineRoute("GET", Webhook.LIST_PATH, Permission.ADMINISTER, "List the webhooks")
                        .respondWithPage(
                                Webhook.class,
                                request -> request.getPageRequest()
                                        .readList(
                                                replica.readCurrentState(CenterState::getFeed)
                                                        .listWebhooks(),
                                                webhook -> describeWebhook(webhook, /* secret= */ null))),
                Route.defineRoute("PUT", Webhook.PATH, Permission.ADMINISTER, "Create a webhook, or change its address")
                        .acceptJson(WebhookRequest.class)
                        .respondWithJson(Webhook.class, this::putWebhook),
                Route.defineRoute("DELETE", Webhook.PATH, Permission.ADMINISTER, "Remove a webhook")
                        .respondWithJson(OperationResponse.class, this::removeWebhook));
    }

    private FeedPage readChanges(Request request) {
        FeedPosition position = request.findQueryParameter("cursor")
                .map(FeedReader::parseCursor)
                .orElse(FeedPosition.getDefaultInstance());
        long limit =
                request.findIntegerQueryParameter("limit", 1, MAX_ITEM_COUNT).orElse(MAX_ITEM_COUNT);
        return replica.readCurrentState(state -> new FeedReader(state, position))
                .readPage((int) limit);
    }

    private Webhook putWebhook(Request request) throws IOException {
        String name = getName(request);
        String url = request.readJson(WebhookRequest.class).url();
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        // A URL can contain a credential, and other roles read the audit log.
        List<String> arguments = List.of(
                name,
                URI.create(url).getAuthority(),
                Hashing.sha256().hashString(url, UTF_8).toString());
        var _ = runner.acknowledgeWhenArchived(runner.commitRequest(
                Caller.fromRequest(request),
                "put_webhook",
                arguments,
                operation -> operation.setPutWebhook(
                        WebhookRecord.newBuilder().setName(name).setUrl(url).setSecret(ByteString.copyFrom(secret)))));
        WebhookRecord webhook = replica.readState(CenterState::getFeed)
                .findWebhook(name)
                .orElseThrow(
                        () -> ProblemType.NOT_FOUND.createException("webhook=" + name + " has since been removed"));
        return describeWebhook(
                webhook,
                "whsec_"
                        + Base64.getEncoder().encodeToString(webhook.getSecret().toByteArray()));
    }

    private OperationResponse removeWebhook(Request request) {
        String name = getName(request);
        return runner.acknowledgeWhenArchived(runner.commitRequest(
                Caller.fromRequest(request),
                "remove_webhook",
                name,
                operation -> operation.setPutWebhook(WebhookRecord.newBuilder().setName(name))));
    }

    private Webhook describeWebhook(WebhookRecord webhook, @Nullable String secret) {
        Instant pendingSince = replica.readState(CenterState::getFeed)
                .streamChanges(webhook.getPosition().getSequence())
                .findFirst()
                .map(change -> Instant.ofEpochMilli(change.getTimeMillis()))
                .orElse(null);
        return new Webhook(
                webhook.getName(),
                webhook.getUrl(),
                secret,
                FeedReader.formatCursor(webhook.getPosition()),
                pendingSince,
                Strings.emptyToNull(webhook.getLastError()));
    }

    private static String getName(Request request) {
        String name = request.getPathParameter("name");
        Checks.checkName("name", name);
        return name;
    }
}
