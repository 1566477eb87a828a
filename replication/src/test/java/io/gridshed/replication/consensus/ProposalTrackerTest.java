package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProposalTrackerTest {
    private final ProposalTracker tracker = new ProposalTracker("test", Duration.ZERO);
    private final List<Envelope> attempts = new ArrayList<>();
    private final CompletableFuture<AppliedEntry> result = tracker.addProposal(new byte[1]);

    @Test
    void resendsOnlyAfterEntryOfLaterTermIsApplied() {
        sendProposal(1, CompletableFuture.failedFuture(new IllegalStateException("connection reset")));
        sendProposal(1, CompletableFuture.completedFuture(false));
        sendProposal(2, CompletableFuture.completedFuture(false));
        assertThat(attempts).extracting(Envelope::term).containsExactly(1L);

        tracker.advanceAppliedTerm(2);
        sendProposal(2, CompletableFuture.completedFuture(false));
        tracker.completeProposal(attempts.getLast(), new AppliedEntry(7, new byte[0]));

        assertThat(attempts).extracting(Envelope::term).containsExactly(1L, 2L);
        assertThat(result.join().index()).isEqualTo(7);
    }

    @Test
    void reportsRefusedEntryAsUnavailable() {
        sendProposal(1, CompletableFuture.completedFuture(true));

        tracker.failExpired();

        assertThat(result.exceptionNow()).isInstanceOf(LogUnavailableException.class);
    }

    @Test
    void reportsUnansweredEntryAsUnknown() {
        sendProposal(1, new CompletableFuture<>());

        tracker.failExpired();

        assertThat(result.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    }

    private void sendProposal(long term, CompletableFuture<Boolean> isRefused) {
        tracker.sendQueued(term, entry -> {
            attempts.add(Envelope.decodeEnvelope(ByteBuffer.wrap(entry)));
            return isRefused;
        });
    }
}
