package io.gridshed.center.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.Channel;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellLinkTest {
    private final Deque<CompletableFuture<Object>> answers = new ArrayDeque<>();
    private long nowSeconds;
    private final CellLink link = new CellLink(
            "north",
            new SiteCaller() {
                @Override
                @SuppressWarnings("unchecked") // Each test queues an answer of the type that its next call returns.
                public <R> CompletableFuture<R> callSiteAsync(
                        Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
                    return (CompletableFuture<R>) answers.remove();
                }
            },
            new TimeSource() {
                @Override
                public long getEpochMillis() {
                    return nowSeconds * 1000;
                }

                @Override
                public long getMonotonicNanos() {
                    return nowSeconds * 1_000_000_000;
                }
            },
            Duration.ofSeconds(4));

    @ParameterizedTest
    @CsvSource({"2345, RESOURCE_EXHAUSTED", "'', UNAVAILABLE", "2, UNAVAILABLE", "5, UNAVAILABLE"})
    void takesATimeoutForOverloadOnlyIfStatusCallsWereAnsweredThroughout(
            String contactSeconds, Status.Code expectedCode) {
        answerStatusCall();
        nowSeconds = 1;
        var answer = new CompletableFuture<Object>();
        answers.add(answer);
        CompletableFuture<?> quote = link.fetchQuote(EventSpec.getDefaultInstance());
        while (nowSeconds < 5) {
            if (contactSeconds.contains(Long.toString(++nowSeconds))) {
                answerStatusCall();
            }
        }

        answer.completeExceptionally(Status.UNAVAILABLE.asRuntimeException());

        assertThat(Status.fromThrowable(quote.exceptionNow()).getCode()).isEqualTo(expectedCode);
    }

    private void answerStatusCall() {
        answers.add(CompletableFuture.completedFuture(RegionStatus.getDefaultInstance()));
        link.fetchStatus();
    }
}
