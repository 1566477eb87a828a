package io.gridshed.server.results;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.server.results.proto.ManifestList;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.rpc.SiteCaller;
import io.gridshed.server.task.TimedWaiter;
import io.grpc.Channel;
import io.grpc.Status;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CellResultsClientTest {
    /** Every timeout expires at once. */
    private static final class ImmediateWaiter implements TimedWaiter {
        @Override
        public void sleepFor(Duration duration) {}

        @Override
        public long awaitSignal(Lock lock, Condition condition, long timeoutNanos) {
            return 0;
        }
    }

    /** Answers successive calls with the given responses. */
    private record ScriptedSite(Iterator<CompletableFuture<?>> responses) implements SiteCaller {
        @Override
        @SuppressWarnings("unchecked") // The test lists responses of the right types.
        public <R> CompletableFuture<R> callSiteAsync(
                Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
            return (CompletableFuture<R>) responses.next();
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void abandonsAComputationWhoseRegionStopsAnswering() {
        CompletableFuture<?> versions = CompletableFuture.completedFuture(ManifestList.getDefaultInstance());
        CompletableFuture<?> computation = new CompletableFuture<>();
        CompletableFuture<?> failure = CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
        var site = new ScriptedSite(
                List.of(versions, computation, versions, failure).iterator());
        var client = new CellResultsClient(site, new ImmediateWaiter());

        assertThatThrownBy(() -> client.requestVersion(VersionRequest.getDefaultInstance()))
                .hasMessageContaining("UNAVAILABLE");
    }
}
