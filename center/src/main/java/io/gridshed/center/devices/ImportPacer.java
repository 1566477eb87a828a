package io.gridshed.center.devices;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CenterState;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps one import only a few batches ahead of the regions and their archives. They apply their outbox in order, so a medical exemption or a
 * token's revocation waits for every batch before it. A region that is cut off or stalled is not waited for.
 */
final class ImportPacer {
    private static final int MAX_LEAD_BATCH_COUNT = 5;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final Duration ARCHIVE_CHECK_INTERVAL = Duration.ofMillis(500);

    private final CenterReplica replica;
    private final CellLinks links;
    private final Duration stallTimeout;
    private final Map<String, Deque<Long>> batchSequencesByRegion = new HashMap<>();
    private final Map<String, Long> stalledSequencesByRegion = new HashMap<>();

    private final Map<String, Long> archiveCheckNanosByRegion = new HashMap<>();

    ImportPacer(CenterReplica replica, CellLinks links, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.replica = replica;
        this.links = links;
    }

    /** Call this after each batch of {@code region} has committed at the center. */
    void recordBatch(String region) {
        Deque<Long> sequences = batchSequencesByRegion.computeIfAbsent(region, _ -> new ArrayDeque<>());
        sequences.addLast(replica.readState(state -> state.getOutbox().getLastSequence()));
        if (sequences.size() > MAX_LEAD_BATCH_COUNT) {
            awaitRegion(links.getLink(region), sequences.removeFirst());
            awaitArchive(links.getLink(region));
        }
    }

    /** The cell cannot delay the batches itself, since an exemption would wait behind them. */
    private void awaitArchive(CellLink link) {
        Long lastCheckNanos = archiveCheckNanosByRegion.get(link.getRegion());
        if (lastCheckNanos != null
                && replica.getTimeSource().getMonotonicNanos() - lastCheckNanos < ARCHIVE_CHECK_INTERVAL.toNanos()) {
            return;
        }
        try {
            while (!link.isCutOff() && link.fetchStatus().getIsArchiveBehind()) {
                replica.awaitCondition(POLL_INTERVAL, _ -> false);
            }
        } catch (StatusRuntimeException _) {
            // The link now counts as cut off, and the import does not wait for such a region.
        }
        archiveCheckNanosByRegion.put(link.getRegion(), replica.getTimeSource().getMonotonicNanos());
    }

    /** Also asks the region, because an item that it has committed stays in the outbox while an earlier one waits for devices. */
    private void awaitRegion(CellLink link, long sequence) {
        Predicate<CenterState> isCommitted = state -> state.getOutbox()
                .findNextItem(link.getRegion(), getCommittedSequence(link))
                .filter(item -> item.getSequence() <= sequence)
                .isEmpty();
        long startNanos = replica.getTimeSource().getMonotonicNanos();
        while (!link.isCutOff()
                && stalledSequencesByRegion.getOrDefault(link.getRegion(), -1L) != getCommittedSequence(link)
                && !replica.awaitCondition(POLL_INTERVAL, isCommitted)) {
            try {
                link.fetchStatus();
            } catch (StatusRuntimeException _) {
                return;
            }
            if (!replica.readState(isCommitted::test)
                    && replica.getTimeSource().getMonotonicNanos() - startNanos > stallTimeout.toNanos()) {
                stalledSequencesByRegion.put(link.getRegion(), getCommittedSequence(link));
            }
        }
    }

    private static long getCommittedSequence(CellLink link) {
        return link.getLastContact()
                .map(contact -> contact.status().getLastCenterSequence())
                .orElse(0L);
    }
}
