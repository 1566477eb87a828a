package io.gridshed.server.archive;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import io.gridshed.archive.AppendPacer;
import io.gridshed.archive.Archiver;
import io.gridshed.archive.ArchiverState;
import io.gridshed.archive.Pacing;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.CorruptFileException;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.server.task.TimedWaiter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks and metrics of one replica's {@link Archiver}, and the requests that wait for it. Thread-safe. */
final class ArchiveService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveService.class);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(30);
    private static final Duration PACING_INTERVAL = Duration.ofMillis(250);

    /** A wait fails once the archive has confirmed no entry for this long. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

    private final String name;
    private final Archiver archiver;
    private final TaskRunner tasks;
    private final TimedWaiter waiter;
    private final Consumer<Throwable> haltNode;
    private final Signal writeSignal;
    private final Signal snapshotSignal;
    private final Signal pacingSignal;
    private final Lock lock = new ReentrantLock();
    private final Condition progressed = lock.newCondition();
    private final List<Demand> demands = new CopyOnWriteArrayList<>();

    /** The calls of {@link Archiver#archiveEntries} are numbered from 1. */
    private final AtomicLong startedAttempt = new AtomicLong();

    private volatile long lastWritingAttempt;
    private volatile long lastFailedAttempt;
    private volatile boolean hasSnapshotFailed;
    private Duration snapshotRetryDelay = RETRY_DELAY;

    /** @param firstAttempt the first attempt whose write counts, or 0 if none is needed */
    private record Demand(long index, long firstAttempt) {}

    ArchiveService(NodeContext context, String name, Archiver archiver) {
        this.name = name;
        this.archiver = archiver;
        tasks = context.createTaskRunner();
        waiter = context.runtime().getWaiter();
        haltNode = context.runtime()::haltNode;
        writeSignal = new Signal(waiter);
        snapshotSignal = new Signal(waiter);
        pacingSignal = new Signal(waiter);
    }

    void startTasks(NodeContext context, LogKind kind) {
        Map<String, Supplier<Number>> gauges = Map.of(
                "gridshed.archive.lag.seconds", () -> archiver.measureLag().toMillis() / 1e3,
                "gridshed.archive.healthy",
                        () -> archiver.getFinding().state() == ArchiverState.CURRENT && !hasSnapshotFailed ? 1 : 0,
                "gridshed.archive.conflict", () -> hasConflict() ? 1 : 0);
        gauges.forEach((gaugeName, value) -> Gauge.builder(gaugeName, value)
                .tags("site", context.node().site(), "log", kind.getLogName())
                .register(context.metrics()));
        tasks.repeatTask("archive-entries-" + kind.getLogName(), Duration.ZERO, this::archiveEntries);
        tasks.repeatTask("archive-snapshots-" + kind.getLogName(), Duration.ZERO, this::archiveSnapshot);
        if (kind != LogKind.CONTROL) {
            tasks.repeatTask("archive-pacing-" + kind.getLogName(), Duration.ZERO, this::paceEntries);
        }
    }

    CompletableFuture<AppliedEntry> appendEntry(byte[] entry, Pacing pacing) {
        CompletableFuture<AppliedEntry> result = archiver.getPacer().appendEntry(entry, pacing);
        if (pacing != Pacing.NONE && archiver.getPacer().hasWaitingEntries()) {
            pacingSignal.notifyWaiter();
        }
        return result;
    }

    boolean isArchiveBehind() {
        boolean isBehind = archiver.getPacer().isArchiveBehind();
        if (isBehind) {
            archiver.requestListing();
            writeSignal.notifyWaiter();
        }
        return isBehind;
    }

    boolean hasConflict() {
        return archiver.getFinding().state().isConflict();
    }

    CompletableFuture<Void> awaitArchived(long index, boolean needsNewWrite) {
        var demand = new Demand(index, needsNewWrite ? startedAttempt.get() + 1 : 0);
        return isSatisfied(demand)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> awaitDemand(demand), Thread::startVirtualThread);
    }

    @Override
    public void close() {
        archiver.getPacer().releaseEntries();
        tasks.closeAndWait();
    }

    private boolean isSatisfied(Demand demand) {
        return archiver.getArchivedIndex() >= demand.index() && lastWritingAttempt >= demand.firstAttempt();
    }

    private void awaitDemand(Demand demand) {
        demands.add(demand);
        writeSignal.notifyWaiter();
        lock.lock();
        try {
            long archivedIndex = archiver.getArchivedIndex();
            for (long remainingNanos = WAIT_TIMEOUT.toNanos(); !isSatisfied(demand); ) {
                if (archivedIndex < Math.min(demand.index(), archiver.getArchivedIndex())) {
                    archivedIndex = archiver.getArchivedIndex();
                    remainingNanos = WAIT_TIMEOUT.toNanos();
                }
                if (remainingNanos <= 0
                        || hasConflict()
                        || (demand.firstAttempt() > 0 && lastFailedAttempt >= demand.firstAttempt())) {
                    Archiver.Finding finding = archiver.getFinding();
                    throw new LogUnavailableException("archive=%s has not confirmed a write: state=%s %s"
                            .formatted(name, Ascii.toLowerCase(finding.state().name()), finding.detail())
                            .strip());
                }
                remainingNanos = waiter.awaitSignal(lock, progressed, remainingNanos);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new LogUnavailableException("The node is stopping");
        } finally {
            lock.unlock();
            demands.remove(demand);
        }
    }

    private void archiveEntries() throws InterruptedException {
        long attempt = startedAttempt.incrementAndGet();
        boolean hasWritten = false;
        try {
            hasWritten = archiver.archiveEntries(
                    demands.stream().mapToLong(Demand::index).max().orElse(0),
                    demands.stream().anyMatch(demand -> demand.firstAttempt() > lastWritingAttempt));
            if (hasWritten) {
                lastWritingAttempt = attempt;
            }
        } catch (IOException _) {
            // The archiver's finding has the cause.
            lastFailedAttempt = attempt;
        }
        signalProgress();
        archiver.getPacer().admitEntries();
        if (archiver.isSnapshotDue()) {
            snapshotSignal.notifyWaiter();
        }
        if (lastFailedAttempt == attempt) {
            waiter.sleepFor(RETRY_DELAY);
        } else if (!hasWritten || (!archiver.hasBacklog() && demands.stream().allMatch(this::isSatisfied))) {
            writeSignal.awaitNotification(WRITE_INTERVAL);
        }
    }

    /** Has the archive's rate decide how long entries wait, and notices a stall while a write hangs. */
    private void paceEntries() throws InterruptedException {
        AppendPacer pacer = archiver.getPacer();
        pacingSignal.awaitNotification(pacer.hasWaitingEntries() ? PACING_INTERVAL : Duration.ofHours(1));
        pacer.admitEntries();
        if (pacer.hasWaitingEntries()) {
            writeSignal.notifyWaiter();
        }
    }

    private void archiveSnapshot() throws InterruptedException {
        if (!snapshotSignal.awaitNotification(Duration.ofHours(1)) || !archiver.isSnapshotDue()) {
            return;
        }
        try {
            archiver.archiveSnapshot();
            hasSnapshotFailed = false;
            snapshotRetryDelay = RETRY_DELAY;
            writeSignal.notifyWaiter();
        } catch (CorruptFileException e) {
            // Only a node with intact files can upload the snapshot.
            haltNode.accept(e);
        } catch (IOException e) {
            LOG.warn("Cannot upload a snapshot to archive={}: {}", name, e.toString());
            hasSnapshotFailed = true;
            waiter.sleepFor(snapshotRetryDelay);
            snapshotRetryDelay = Comparators.min(snapshotRetryDelay.multipliedBy(2), MAX_SNAPSHOT_RETRY_DELAY);
        }
    }

    private void signalProgress() {
        lock.lock();
        try {
            progressed.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
