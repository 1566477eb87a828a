package io.gridshed.center.service;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.RegionLink;
import io.gridshed.core.center.CenterState;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps one import only a few batches ahead of the regions. They apply their outbox in order, so a medical exemption or a
 * token's revocation waits for every batch before it. A region that is cut off or stalled is not waited for.
 */
final class ImportPacer {
    private static final int MAX_LEAD_BATCH_COUNT = 4;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final CenterReplica replica;
    private final List<RegionLink> links;
    private final Duration stallTimeout;
    private final Deque<Long> batchSequences = new ArrayDeque<>();
    private final Map<String, Long> stalledSequencesByRegion = new HashMap<>();

    ImportPacer(CenterReplica replica, List<RegionLink> links, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.replica = replica;
        this.links = links;
    }

    /** Call this after each batch has committed at the center. */
    void awaitRegions() {
        batchSequences.addLast(replica.readState(state -> state.getOutbox().getLastSequence()));
        if (batchSequences.size() > MAX_LEAD_BATCH_COUNT) {
            long sequence = batchSequences.removeFirst();
            links.forEach(link -> awaitRegion(link, sequence));
        }
    }

    /** Asks the region, because an item that it has committed stays in the outbox while an earlier one waits for devices. */
    private void awaitRegion(RegionLink link, long sequence) {
        Predicate<CenterState> isCommitted = state -> state.getOutbox()
                .findNextItem(link.getRegion(), getCommittedSequence(link))
                .filter(item -> item.getSequence() <= sequence)
                .isEmpty();
        long startNanos = replica.getTimeSource().getMonotonicNanos();
        while (!link.isCutOff()
                && stalledSequencesByRegion.getOrDefault(link.getRegion(), -1L) != getCommittedSequence(link)
                && !replica.readState(isCommitted::test)) {
            try {
                link.fetchStatus();
            } catch (StatusRuntimeException _) {
                return;
            }
            if (!replica.awaitCondition(POLL_INTERVAL, isCommitted)
                    && replica.getTimeSource().getMonotonicNanos() - startNanos > stallTimeout.toNanos()) {
                stalledSequencesByRegion.put(link.getRegion(), getCommittedSequence(link));
            }
        }
    }

    private static long getCommittedSequence(RegionLink link) {
        return link.getLastContact()
                .map(contact -> contact.status().getLastCenterSequence())
                .orElse(0L);
    }
}
