package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.api.rpc.SiteCaller;
import io.gridshed.api.rpc.SiteClient;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends a call to one more node of a site after each hedge delay, until one answers. So requests are duplicated. */
public final class SimulatedSiteCaller implements SiteCaller {
    private final SimulatedProcess client;
    private final Supplier<List<RpcEndpoint>> endpoints;
    private int preferredIndex;

    /** @param endpoints returns the newest process of each node, running or not */
    public SimulatedSiteCaller(SimulatedProcess client, Supplier<List<RpcEndpoint>> endpoints) {
        this.client = client;
        this.endpoints = endpoints;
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

        Call(Function<Channel, R> request, long deadlineMicros, long hedgeDelayMicros) {
            this.request = request;
            this.deadlineMicros = deadlineMicros;
            this.hedgeDelayMicros = hedgeDelayMicros;
        }

        void startAttempt(int nodeIndex) {
            if (response.isDone()) {
                return;
            }
            List<RpcEndpoint> nodes = endpoints.get();
            RpcEndpoint node = nodes.get(nodeIndex);
            // An attempt that cannot arrive needs no thread.
            if (!node.process().isKilled()
                    && client.getHost().canReach(node.process().getHost())) {
                client.startThread(() -> runAttempt(node, nodeIndex));
            }
            client.scheduleTask(hedgeDelayMicros, () -> startAttempt((nodeIndex + 1) % nodes.size()));
        }

        private void runAttempt(RpcEndpoint node, int nodeIndex) {
            try {
                if (response.complete(request.apply(new SimulatedChannel(client, node, deadlineMicros)))) {
                    preferredIndex = nodeIndex;
                }
            } catch (StatusRuntimeException e) {
                if (!SiteClient.isRetryable(e.getStatus())) {
                    response.completeExceptionally(e);
                }
            }
        }
    }
}
