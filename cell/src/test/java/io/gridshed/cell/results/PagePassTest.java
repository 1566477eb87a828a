package io.gridshed.cell.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.gridshed.server.node.BackgroundWorkers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagePassTest {
    @Test
    void repeatsThePagesOfPausedAndFailedPeers() {
        var paused = new CompletableFuture<Void>();
        var failed = new CompletableFuture<Void>();
        var resumed = new CompletableFuture<Void>();
        PageSource local =
                createSource(() -> CompletableFuture.allOf(paused, failed).join());
        PageSource pausedPeer = createSource(() -> {
            paused.complete(null);
            resumed.join();
        });
        PageSource failedPeer = createSource(() -> {
            failed.complete(null);
            throw new IllegalStateException("The peer is down");
        });
        var workers = BackgroundWorkers.createPool(2);
        try (PagePass<Integer> pass = createPass()) {
            pass.startPass(local, workers, List.of(pausedPeer, failedPeer));

            assertThat(IntStream.range(0, 100).map(pass::takeResult).toArray())
                    .isEqualTo(IntStream.range(0, 100).toArray());
        } finally {
            resumed.complete(null);
        }
    }

    @Test
    void throwsALocalFailure() {
        var failure = new IllegalStateException("A segment is corrupt");
        var workers = BackgroundWorkers.createPool(2);
        try (PagePass<Integer> pass = createPass()) {
            pass.startPass(
                    createSource(() -> {
                        throw failure;
                    }),
                    workers,
                    List.of());

            assertThatThrownBy(() -> pass.takeResult(0)).isSameAs(failure);
        }
    }

    @Test
    void closesWhileAnotherThreadHoldsTheMonitor() {
        PagePass<Integer> pass = createPass();
        synchronized (pass) {
            assertThat(CompletableFuture.runAsync(pass::close, Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofSeconds(10));
        }
    }

    @Test
    void startsNoPageAfterClose() {
        var callCount = new AtomicInteger();
        PagePass<Integer> pass = createPass();
        PageSource local = createSource(() -> {
            callCount.incrementAndGet();
            pass.close();
        });
        pass.startPass(local, BackgroundWorkers.DIRECT, List.of());

        assertThat(callCount).hasValue(1);
    }

    private static PagePass<Integer> createPass() {
        return new PagePass<>(100, (source, pageIndex) -> {
            source.sumControls(pageIndex);
            return pageIndex;
        });
    }

    private static PageSource createSource(Runnable handleCall) {
        return Reflection.newProxy(PageSource.class, (_, _, _) -> {
            handleCall.run();
            return List.of();
        });
    }
}
