package io.gridshed.cell.dispatch;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TimedWaiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the scheduler's entries to the control log. Each method blocks until the outcome or a timeout. Thread-safe. */
final class DispatchLog {
    private static final Logger LOG = LoggerFactory.getLogger(DispatchLog.class);
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration ROUND_POLL_INTERVAL = Duration.ofMillis(10);

    private final ControlPlane control;
    private final BiFunction<RoundBasis, RoundEntry, RoundEntry> compactor;
    private final Confirmer confirmer;
    private final TimedWaiter waiter;
    private final Counter failedRoundCounter;
    private final Counter roundByteCounter;
    private final Counter presenceByteCounter;

    /** The log indexes of the candidate tables from which the rounds on their way to the log were derived. */
    private final Multiset<Long> usedTableIndexes = ConcurrentHashMultiset.create();

    @FunctionalInterface
    interface Confirmer {
        /** Returns whether a majority of the voters derives the planned sets from {@code compact}. */
        boolean confirmRound(RoundEntry compact) throws InterruptedException;
    }

    DispatchLog(
            ControlPlane control,
            Confirmer confirmer,
            BiFunction<RoundBasis, RoundEntry, RoundEntry> compactor,
            TimedWaiter waiter,
            MeterRegistry metrics) {
        this.compactor = compactor;
        this.control = control;
        this.confirmer = confirmer;
        this.waiter = waiter;
        failedRoundCounter = Counter.builder("gridshed.dispatch.failed.rounds")
                .description("Rounds that were rejected or not committed in time")
                .register(metrics);
        roundByteCounter = createByteCounter(metrics, "round");
        presenceByteCounter = createByteCounter(metrics, "presence");
    }

    /** Commits {@code planned}, which was planned from {@code event}, in its compact form if that is confirmed. */
    void commitRound(CellEvent event, RoundEntry planned) throws InterruptedException {
        Optional<ControlResult> result;
        CandidateTable table = control.getState().getCandidateTable();
        usedTableIndexes.add(table.logIndex());
        try {
            RoundEntry compact = compactAndVerify(event.createRoundBasis(table), planned);
            result = appendRound(compact.hasDerivation() && confirmer.confirmRound(compact) ? compact : planned);
        } finally {
            usedTableIndexes.remove(table.logIndex());
        }
        if (hasRejection(result, Rejection.REJECTION_STALE_CANDIDATE_TABLE)) {
            // Delayed entries, as of a former leader, have replaced the table. The listed form needs none.
            result = appendRound(planned);
        }
        if (!hasRejection(result, Rejection.REJECTION_NONE)) {
            failedRoundCounter.increment();
        }
    }

    void commitRebound(RoundEntry measurement) throws InterruptedException {
        roundByteCounter.increment(measurement.getSerializedSize());
        var _ = awaitResult(
                control.appendRound(measurement), "A rebound measurement of event_id=" + measurement.getEventId());
    }

    /** Returns whether {@code entry} was applied. It waits while it would discard a table that a round still needs. */
    boolean commitPresence(PresenceEntry entry) throws InterruptedException {
        while (usedTableIndexes.stream()
                .anyMatch(
                        index -> index < control.getState().getCandidateTable().logIndex())) {
            waiter.sleepFor(ROUND_POLL_INTERVAL);
        }
        presenceByteCounter.increment(entry.getSerializedSize());
        return hasRejection(awaitResult(control.appendPresence(entry), "A presence entry"), Rejection.REJECTION_NONE);
    }

    void commitConfirmations(ConfirmationsEntry entry) throws InterruptedException {
        awaitResult(control.appendConfirmations(entry), "An entry of confirmations")
                .ifPresent(result -> LOG.debug("stage=confirmations log_index={}", result.getLogIndex()));
    }

    /**
     * A committed entry that does not expand to its checksum stops every node, so the proposer expands it first. After
     * a failure, this commits the listed form and throws, so that the defect is reported.
     */
    private RoundEntry compactAndVerify(RoundBasis basis, RoundEntry planned) throws InterruptedException {
        try {
            RoundEntry compact = compactor.apply(basis, planned);
            if (compact.hasDerivation()) {
                control.announceRound(compact);
                var _ = control.getState().expandRound(basis, compact);
            }
            return compact;
        } catch (RuntimeException exception) {
            var _ = appendRound(planned);
            throw new IllegalStateException(
                    "Cannot compact a round of event_id=" + planned.getEventId() + "; proposed its listed form",
                    exception);
        }
    }

    private Optional<ControlResult> appendRound(RoundEntry round) throws InterruptedException {
        String description = "event_id=" + round.getEventId() + " round=" + (round.getPreviousRoundNumber() + 1);
        LOG.debug("stage=planned {} byte_count={}", description, round.getSerializedSize());
        roundByteCounter.increment(round.getSerializedSize());
        return awaitResult(control.appendRound(round), description);
    }

    /** Returns nothing if the outcome is unknown. */
    private Optional<ControlResult> awaitResult(CompletableFuture<ControlResult> append, String description)
            throws InterruptedException {
        var completion = new Signal(waiter);
        var _ = append.whenComplete((_, _) -> completion.notifyWaiter());
        completion.awaitNotification(APPEND_TIMEOUT);
        try {
            ControlResult result = append.get(0, TimeUnit.NANOSECONDS);
            if (result.getRejection() != Rejection.REJECTION_NONE) {
                LOG.info("{}", result.getDetail());
            }
            return Optional.of(result);
        } catch (ExecutionException | TimeoutException exception) {
            LOG.warn("{} has an unknown outcome: {}", description, exception.toString());
            return Optional.empty();
        }
    }

    private static boolean hasRejection(Optional<ControlResult> result, Rejection rejection) {
        return result.isPresent() && result.get().getRejection() == rejection;
    }

    private static Counter createByteCounter(MeterRegistry metrics, String kind) {
        return Counter.builder("gridshed.dispatch.entry.bytes")
                .description("Size of the control log entries that this node has proposed")
                .tag("kind", kind)
                .register(metrics);
    }
}
