package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundQueueTest {
    private static final int ROUTINE = 10;
    private static final int EMERGENCY = 100;

    private final PlannerFixture region = new PlannerFixture();
    private final RoundQueue queue = new RoundQueue();

    @Test
    void startsRoundsOfDisjointScopesConcurrentlyUpToTheLimit() {
        for (int feeder = 0; feeder < 6; feeder++) {
            requestRound(createSpec("f" + feeder, ROUTINE, "f" + feeder));
        }

        assertThat(startRounds()).containsExactly("f0", "f1", "f2", "f3");
        queue.finishRound("f2");
        assertThat(startRounds()).containsExactly("f4");
    }

    @Test
    void runsOverlappingScopesInTurnWithoutStarvingTheWiderOne() {
        requestRound(createSpec("first", ROUTINE, "f0", "f1"));
        requestRound(createSpec("overlapping", ROUTINE, "f1"));
        requestRound(createSpec("regional", ROUTINE));
        requestRound(createSpec("disjoint", ROUTINE, "f2"));

        for (String eventId : List.of("first", "overlapping", "regional", "disjoint")) {
            assertThat(startRounds()).containsExactly(eventId);
            queue.finishRound(eventId);
        }
    }

    @Test
    void startsANewOrAmendedEmergencyAtOnceAndPausesTheOtherRounds() {
        for (int feeder = 0; feeder < 5; feeder++) {
            requestRound(createSpec("f" + feeder, ROUTINE, "f" + feeder));
        }
        assertThat(startRounds()).hasSize(RoundQueue.MAX_CONCURRENT_COUNT);

        requestRound(createSpec("emergency", EMERGENCY));
        assertThat(startRounds()).containsExactly("emergency");
        queue.finishRound("f0");
        assertThat(startRounds()).isEmpty();

        requestRound(createSpec("emergency", EMERGENCY).setRevision(2));
        assertThat(startRounds()).as("an event has one round at a time").isEmpty();
        queue.finishRound("emergency");
        assertThat(startRounds()).containsExactly("emergency");
        queue.finishRound("emergency");
        assertThat(startRounds()).containsExactly("f4");
    }

    @Test
    void startsARepeatedRequestOnce() {
        requestRound(createSpec("E1", ROUTINE));
        queue.requestRound(region.getEvent("E1"), region.nowMillis);
        assertThat(startRounds()).containsExactly("E1");

        queue.requestRound(region.getEvent("E1"), region.nowMillis);
        queue.finishRound("E1");
        assertThat(startRounds()).isEmpty();
    }

    private EventSpec.Builder createSpec(String eventId, int priority, String... feeders) {
        return region.createSpec(eventId, 10, priority)
                .setScope(EventScope.newBuilder().addAllFeeders(List.of(feeders)));
    }

    private void requestRound(EventSpec.Builder spec) {
        region.deliverSpec(spec);
        queue.requestRound(region.getEvent(spec.getEventId()), region.nowMillis++);
    }

    private List<String> startRounds() {
        return Stream.generate(queue::startNextRound)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }
}
