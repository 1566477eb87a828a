package io.gridshed.center.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.FeedTable;
import io.gridshed.client.feed.FeedPage;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.feed.FeedEntry;
import io.gridshed.proto.feed.WebhookRecord;
import io.gridshed.server.task.TaskRunner;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Posts the feed to each webhook, in order, from a task of its own. A position is logged only after the receiver has accepted all before it. */
final class WebhookSender {
    private static final int MAX_ITEM_COUNT = 10;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(30);

    private final CenterReplica replica;
    private final TaskRunner tasks;
    private final Set<String> activeNames = ConcurrentHashMap.newKeySet();

    WebhookSender(CenterReplica replica, TaskRunner tasks) {
        this.replica = replica;
        this.tasks = tasks;
    }

    /** Starts a task for each webhook that is behind and has none. */
    void startDeliveries() {
        if (!replica.isLeader()) {
            return;
        }
        FeedTable feed = replica.readState(CenterState::getFeed);
        for (WebhookRecord webhook : feed.listWebhooks()) {
            if (!webhook.getPosition().equals(feed.getEndPosition()) && activeNames.add(webhook.getName())) {
                tasks.startTask("webhook-delivery", () -> {
                    try {
                        deliverChanges(webhook.getName());
                    } finally {
                        activeNames.remove(webhook.getName());
                    }
                });
            }
        }
    }

    private void deliverChanges(String name) throws IOException, InterruptedException {
        Duration retryDelay = MIN_RETRY_DELAY;
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(REQUEST_TIMEOUT)
                .build()) {
            while (replica.isLeader()) {
                FeedTable feed = replica.readCurrentState(CenterState::getFeed);
                WebhookRecord webhook = feed.findWebhook(name).orElse(null);
                if (webhook == null || webhook.getPosition().equals(feed.getEndPosition())) {
                    return;
                }
                FeedReader reader = replica.readState(state -> new FeedReader(state, webhook.getPosition()));
                FeedPage page = reader.readPage(MAX_ITEM_COUNT);
                String error = page.items().isEmpty() ? "" : postPage(client, webhook, page);
                if (error.isEmpty() || !error.equals(webhook.getLastError())) {
                    replica.appendEntry(CenterEntry.newBuilder()
                            .setFeedEntry(FeedEntry.newBuilder()
                                    .setDelivery(WebhookRecord.newBuilder()
                                            .setName(name)
                                            .setPosition(error.isEmpty() ? reader.getPosition() : webhook.getPosition())
                                            .setLastError(error))));
                }
                if (error.isEmpty()) {
                    retryDelay = MIN_RETRY_DELAY;
                } else {
                    replica.getWaiter().sleepFor(retryDelay);
                    retryDelay = Comparators.min(retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
                }
            }
        }
    }

    /** Returns the empty string if the receiver has accepted {@code page}, and otherwise the cause. */
    private String postPage(HttpClient client, WebhookRecord webhook, FeedPage page)
            throws IOException, InterruptedException {
        String body = Mappers.JSON.writeValueAsString(page);
        String messageId = Hashing.sha256().hashString(body, UTF_8).toString();
        long timeSeconds = replica.getEpochMillis() / 1000;
        byte[] signature = Hashing.hmacSha256(webhook.getSecret().toByteArray())
                .hashString(messageId + "." + timeSeconds + "." + body, UTF_8)
                .asBytes();
        HttpRequest request = HttpRequest.newBuilder(URI.create(webhook.getUrl()))
                .header("Content-Type", MediaTypes.JSON)
                .header("webhook-id", messageId)
                .header("webhook-timestamp", Long.toString(timeSeconds))
                .header("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        // The request's own timeout would not cover a response body that never ends.
        CompletableFuture<HttpResponse<Void>> response =
                client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            int statusCode =
                    response.get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS).statusCode();
            return statusCode / 100 == 2 ? "" : "The receiver answered with status=" + statusCode;
        } catch (ExecutionException e) {
            return "The request failed: "
                    + requireNonNull(e.getCause()).getClass().getSimpleName();
        } catch (TimeoutException _) {
            return "The receiver did not answer within timeout_s=" + REQUEST_TIMEOUT.toSeconds();
        } finally {
            response.cancel(/* mayInterruptIfRunning= */ true);
        }
    }
}
