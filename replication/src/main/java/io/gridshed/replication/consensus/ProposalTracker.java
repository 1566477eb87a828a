package io.gridshed.replication.consensus;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows this replica's appends until it applies them, and resends them without ever applying one twice.
 *
 * <p>An attempt is valid in one term only (see {@link Envelope}). Terms never decrease along the log, so once an entry
 * of a later term is applied, an attempt that has not appeared never will, and a new one is safe. No table of request
 * identifiers is needed. Thread-safe.
 */
public final class ProposalTracker {
    private static final int MAX_PENDING_COUNT = 10_000;
    private static final long MAX_PENDING_BYTES = 128L << 20;
    private static final long NOT_IN_FLIGHT = -1;

    private final long proposerId = new SecureRandom().nextLong();
    private final String groupName;
    private final Duration timeout;
    private final Map<Long, Proposal> pending = new LinkedHashMap<>();
    private long pendingBytes;
    private long nextSequence;
    private long appliedTerm;
    private boolean isClosed;

    /** Delivers an encoded entry to the leader. */
    @FunctionalInterface
    public interface Sender {
        /** Returns a future of true if the leader certainly did not append {@code entry}. */
        CompletableFuture<Boolean> sendEntry(byte[] entry);
    }

    private static final class Proposal {
        final long sequence;
        final byte @Nullable [] payload;
        final long startNanos = System.nanoTime();
        final CompletableFuture<AppliedEntry> result = new CompletableFuture<>();
        long inFlightTerm = NOT_IN_FLIGHT;

        Proposal(long sequence, byte @Nullable [] payload) {
            this.sequence = sequence;
            this.payload = payload;
        }

        int getSizeBytes() {
            return payload == null ? 0 : payload.length;
        }
    }

    public ProposalTracker(String groupName, Duration timeout) {
        this.groupName = groupName;
        this.timeout = timeout;
    }

    /** Queues {@code payload}, or a no-op if it is null, for the next {@link #sendQueued}. */
    public synchronized CompletableFuture<AppliedEntry> addProposal(byte @Nullable [] payload) {
        if (isClosed || pending.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
            return CompletableFuture.failedFuture(new LogUnavailableException("Log " + groupName
                    + (isClosed
                            ? " is closed"
                            : " is overloaded: pendingCount=" + pending.size() + ", pendingBytes=" + pendingBytes)));
        }
        var proposal = new Proposal(nextSequence++, payload);
        pending.put(proposal.sequence, proposal);
        pendingBytes += proposal.getSizeBytes();
        return proposal.result;
    }

    public synchronized boolean hasQueued() {
        return pending.values().stream().anyMatch(proposal -> proposal.inFlightTerm == NOT_IN_FLIGHT);
    }

    /** Sends every proposal that is not in flight to the leader of {@code term}. */
    @SuppressWarnings("FutureReturnValueIgnored") // After a transport error the attempt stays in flight.
    public void sendQueued(long term, Sender sender) {
        for (Proposal proposal : markInFlight(term)) {
            sender.sendEntry(Envelope.encodeEnvelope(proposerId, proposal.sequence, term, proposal.payload))
                    .thenAccept(isRefused -> {
                        if (isRefused) {
                            requeueProposal(proposal, term);
                        }
                    });
        }
    }

    /** Reports the term of an applied entry. Returns whether it began a term, so that proposals may need sending. */
    public synchronized boolean advanceAppliedTerm(long term) {
        if (term <= appliedTerm) {
            return false;
        }
        appliedTerm = term;
        for (Proposal proposal : pending.values()) {
            if (proposal.inFlightTerm < term) {
                proposal.inFlightTerm = NOT_IN_FLIGHT;
            }
        }
        return true;
    }

    /** Reports an applied entry, which may be another replica's. */
    public void completeProposal(Envelope envelope, AppliedEntry entry) {
        if (envelope.proposerId() == proposerId) {
            Proposal proposal = removeProposal(envelope.sequence());
            if (proposal != null) {
                proposal.result.complete(entry);
            }
        }
    }

    public void failExpired() {
        failMatching(
                proposal -> System.nanoTime() - proposal.startNanos >= timeout.toNanos(),
                "no majority committed it within timeout=" + timeout);
    }

    /** Fails the attempts that a restored snapshot may contain, since this replica will not see them applied. */
    public void failInFlight() {
        failMatching(proposal -> proposal.inFlightTerm != NOT_IN_FLIGHT, "the replica restored a snapshot");
    }

    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        failMatching(_ -> true, "the log is closed");
    }

    private synchronized List<Proposal> markInFlight(long term) {
        // An attempt in a term that has already ended would never be requeued.
        if (term < appliedTerm) {
            return List.of();
        }
        List<Proposal> queued = pending.values().stream()
                .filter(proposal -> proposal.inFlightTerm == NOT_IN_FLIGHT)
                .toList();
        queued.forEach(proposal -> proposal.inFlightTerm = term);
        return queued;
    }

    private synchronized void requeueProposal(Proposal proposal, long refusedTerm) {
        if (proposal.inFlightTerm == refusedTerm) {
            proposal.inFlightTerm = NOT_IN_FLIGHT;
        }
    }

    private synchronized @Nullable Proposal removeProposal(long sequence) {
        Proposal proposal = pending.remove(sequence);
        if (proposal != null) {
            pendingBytes -= proposal.getSizeBytes();
        }
        return proposal;
    }

    private void failMatching(Predicate<Proposal> condition, String reason) {
        List<Runnable> failures = new ArrayList<>();
        synchronized (this) {
            for (Proposal proposal : pending.values().stream().filter(condition).toList()) {
                removeProposal(proposal.sequence);
                RuntimeException error = proposal.inFlightTerm == NOT_IN_FLIGHT
                        ? new LogUnavailableException("An entry was not appended to log " + groupName + ": " + reason)
                        : new OutcomeUnknownException(
                                "An entry may have been appended to log " + groupName + ": " + reason);
                failures.add(() -> proposal.result.completeExceptionally(error));
            }
        }
        // Dependent stages run outside the lock.
        failures.forEach(Runnable::run);
    }
}
