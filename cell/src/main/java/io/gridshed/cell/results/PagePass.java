package io.gridshed.cell.results;

import com.google.common.base.Throwables;
import io.gridshed.server.node.BackgroundWorkers;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One pass over all pages. The local workers and the peers each take the next page when they are free. At the end, the
 * workers repeat every page that a peer has not returned, so a slow or lost peer costs no timeout.
 */
final class PagePass<T> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PagePass.class);

    private final int pageCount;
    private final BiFunction<PageSource, Integer, T> computePage;
    private final Map<Integer, CompletableFuture<T>> resultsByPage = new ConcurrentHashMap<>();
    private volatile boolean isClosed;
    // Guarded by this.
    private final NavigableSet<Integer> pagesAtPeers = new TreeSet<>();
    private int nextPageIndex;

    PagePass(int pageCount, BiFunction<PageSource, Integer, T> computePage) {
        this.pageCount = pageCount;
        this.computePage = computePage;
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            resultsByPage.put(pageIndex, new CompletableFuture<>());
        }
    }

    /** Each peer gets as many concurrent calls as there are workers, since a region's voters should have equal cores. */
    void startPass(PageSource local, BackgroundWorkers workers, List<? extends PageSource> peers) {
        for (int lane = 0; lane < Math.min(pageCount, workers.getThreadCount()); lane++) {
            for (PageSource peer : peers) {
                Integer firstPageIndex = claimRemotePage();
                Thread.startVirtualThread(() -> callPeer(peer, firstPageIndex));
            }
            startLocalPage(local, workers);
        }
    }

    /** Waits for one page's result, and forgets it. */
    T takeResult(int pageIndex) {
        try {
            return Objects.requireNonNull(resultsByPage.get(pageIndex)).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        } finally {
            resultsByPage.remove(pageIndex);
        }
    }

    /**
     * Starts no further page. Acquires no lock: workers still enter the monitor after the last result, and a simulated
     * caller must not block on a thread outside the simulation.
     */
    @Override
    public void close() {
        isClosed = true;
    }

    /** Each page is a task of its own, so that reads of earlier versions do not wait for the whole pass. */
    private void startLocalPage(PageSource local, BackgroundWorkers workers) {
        workers.execute(() -> {
            Integer pageIndex = claimLocalPage();
            if (pageIndex != null) {
                var _ = getResult(pageIndex).completeAsync(() -> computePage.apply(local, pageIndex), Runnable::run);
                startLocalPage(local, workers);
            }
        });
    }

    private void callPeer(PageSource peer, @Nullable Integer firstPageIndex) {
        try {
            for (Integer pageIndex = firstPageIndex; pageIndex != null; pageIndex = claimRemotePage()) {
                getResult(pageIndex).complete(computePage.apply(peer, pageIndex));
                synchronized (this) {
                    pagesAtPeers.remove(pageIndex);
                }
            }
        } catch (RuntimeException e) {
            LOG.atLevel(e instanceof StatusRuntimeException ? Level.DEBUG : Level.WARN)
                    .setCause(e)
                    .log("A peer failed to compute a page, so this node computes it");
        }
    }

    /** The result of a page that was taken already is discarded. */
    private CompletableFuture<T> getResult(int pageIndex) {
        return resultsByPage.getOrDefault(pageIndex, new CompletableFuture<>());
    }

    private synchronized @Nullable Integer claimLocalPage() {
        if (isClosed) {
            return null;
        }
        if (nextPageIndex == pageCount) {
            return pagesAtPeers.pollFirst();
        }
        return nextPageIndex++;
    }

    private synchronized @Nullable Integer claimRemotePage() {
        if (isClosed || nextPageIndex == pageCount) {
            return null;
        }
        pagesAtPeers.add(nextPageIndex);
        return nextPageIndex++;
    }
}
