package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.server.rpc.SiteCaller;
import io.gridshed.server.rpc.SiteClient;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Sends a call to one more node of a site after each hedge delay, until one answers. So requests are duplicated. */
final class SimulatedSiteCaller implements SiteCaller {
    /** Longer than that of {@link SiteClient}, which would make an outage expensive to simulate. */
    private static final long RETRY_DELAY_MICROS = EventQueue.SECOND;

    private final SimulatedProcess client;
    private final RpcNetwork network;
    private final List<String> nodeIds;
    private int preferredIndex;

    SimulatedSiteCaller(SimulatedProcess client, RpcNetwork network, String site) {
        this.client = client;
        this.network = network;
        nodeIds = network.listNodeIds(site);
    }

    @Override
    public <R> CompletableFuture<R> callSiteAsync(Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
        long timeoutMicros = TimeUnit.MICROSECONDS.convert(timeout);
        var call =
                new Call<>(request, client.getTrueMicros() + timeoutMicros, TimeUnit.MICROSECONDS.convert(hedgeDelay));
        client.scheduleTask(timeoutMicros, () -> {
            if (!call.response.isDone()) {
                call.response.completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
            }
        });
        call.startAttempt(preferredIndex);
        return call.response;
    }

    private final class Call<R> {
        final CompletableFuture<R> response = new CompletableFuture<>();
        private final Function<Channel, R> request;
        private final long deadlineMicros;
        private final long hedgeDelayMicros;
        private int attemptCount;

        Call(Function<Channel, R> request, long deadlineMicros, long hedgeDelayMicros) {
            this.request = request;
            this.deadlineMicros = deadlineMicros;
            this.hedgeDelayMicros = hedgeDelayMicros;
        }

        void startAttempt(int nodeIndex) {
            if (response.isDone()) {
                return;
            }
            int attemptNumber = ++attemptCount;
            RpcEndpoint node = network.getEndpoint(nodeIds.get(nodeIndex));
            // An attempt that cannot arrive needs no thread.
            if (!node.process().isKilled()
                    && client.getHost().canReach(node.process().getHost())) {
                client.startThread(() -> runAttempt(nodeIndex, attemptNumber));
            }
            scheduleNextAttempt(hedgeDelayMicros, nodeIndex, attemptNumber);
        }

        private void scheduleNextAttempt(long delayMicros, int nodeIndex, int attemptNumber) {
            client.scheduleTask(delayMicros, () -> {
                if (attemptCount == attemptNumber) {
                    startAttempt((nodeIndex + 1) % nodeIds.size());
                }
            });
        }

        private void runAttempt(int nodeIndex, int attemptNumber) {
            try {
                if (response.complete(
                        request.apply(new SimulatedChannel(client, network, nodeIds.get(nodeIndex), deadlineMicros)))) {
                    preferredIndex = nodeIndex;
                }
            } catch (StatusRuntimeException e) {
                if (!SiteClient.isRetryable(e.getStatus())) {
                    response.completeExceptionally(e);
                }
                scheduleNextAttempt(RETRY_DELAY_MICROS, nodeIndex, attemptNumber);
            }
        }
    }
}
