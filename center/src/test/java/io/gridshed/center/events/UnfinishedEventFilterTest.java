package io.gridshed.center.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import io.gridshed.server.task.TimedWaiter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnfinishedEventFilterTest {
    private static final long HARD_END_MILLIS = 100_000;
    private static final long LEASE_END_MILLIS = HARD_END_MILLIS + 900_000;
    private static final EventRecord AMENDED_EVENT = EventRecord.newBuilder()
            .setEventId("peak")
            .setRevision(2)
            .setEndMillis(HARD_END_MILLIS)
            .putShares("north", Share.getDefaultInstance())
            .putShares("south", Share.getDefaultInstance())
            .build();

    private CompletableFuture<Boolean> southAnswer = new CompletableFuture<>();
    private final UnfinishedEventFilter filter = new UnfinishedEventFilter(
            TimedWaiter.SYSTEM,
            (region, _) -> region.equals("south") ? southAnswer : CompletableFuture.completedFuture(true));

    @Test
    void listsAnEventUntilEveryRegionHasReportedThatItIsFinished() {
        assertThat(isListed(AMENDED_EVENT, HARD_END_MILLIS)).as("no answer").isTrue();
        southAnswer.completeExceptionally(new IllegalStateException("unreachable"));
        assertThat(isListed(AMENDED_EVENT, HARD_END_MILLIS)).as("failure").isTrue();
        southAnswer = CompletableFuture.completedFuture(false);
        assertThat(isListed(AMENDED_EVENT, HARD_END_MILLIS)).as("lease").isTrue();
        southAnswer = CompletableFuture.completedFuture(true);
        assertThat(isListed(AMENDED_EVENT, HARD_END_MILLIS)).as("finished").isFalse();
        southAnswer = new CompletableFuture<>();
        assertThat(isListed(AMENDED_EVENT, HARD_END_MILLIS)).as("later cut").isFalse();
    }

    @Test
    void needsNoAnswerOnceNoLeaseCanRemain() {
        EventRecord unchanged = AMENDED_EVENT.toBuilder().setRevision(1).build();

        assertThat(isListed(unchanged, HARD_END_MILLIS - 1)).isTrue();
        assertThat(isListed(unchanged, HARD_END_MILLIS)).isFalse();
        assertThat(isListed(AMENDED_EVENT, LEASE_END_MILLIS - 1)).isTrue();
        assertThat(isListed(AMENDED_EVENT, LEASE_END_MILLIS)).isFalse();
    }

    private boolean isListed(EventRecord event, long nowMillis) {
        return filter.filterEvents(List.of(event), nowMillis).contains(event);
    }
}
