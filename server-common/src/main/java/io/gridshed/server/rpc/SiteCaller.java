package io.gridshed.server.rpc;

import io.gridshed.server.node.Futures;
import io.grpc.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls whichever node of a site answers, over the real network or a simulated one. */
public interface SiteCaller {
    /** Completes with the result or the exception of {@link SiteClient#callSite}, whose contract applies. */
    <R> CompletableFuture<R> callSiteAsync(Duration timeout, Duration hedgeDelay, Function<Channel, R> request);

    /** See {@link SiteClient#callSite}. */
    default <R> R callSite(Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
        return Futures.awaitResult(callSiteAsync(timeout, hedgeDelay, request));
    }
}
