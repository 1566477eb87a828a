package io.gridshed.cell.control;

import static io.gridshed.cell.control.ManualTimeSource.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CellClockTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private final List<Node> nodes = List.of(new Node(), new Node(), new Node());
    private long loggedTimeMillis;

    private static final class Node {
        final ManualTimeSource time = new ManualTimeSource();
        CellClock clock = time.createConfirmedClock(3);
    }

    @Test
    void startsFromMedianOfWallClocks() {
        nodes.get(0).time.stepWallClock(HOUR);
        nodes.get(1).time.stepWallClock(HOUR.negated());

        exchangeSamples(nodes, 2);

        assertAllValidNear(START_MILLIS);
        assertThat(nodes).noneMatch(node -> node.clock.isElapsedTimeInDoubt());
    }

    @Test
    void waitsForThirdVoterWhenTwoWallClocksDisagree() {
        nodes.getFirst().time.stepWallClock(HOUR);

        exchangeSamples(nodes.subList(0, 2), 3);
        assertThat(nodes).noneMatch(node -> node.clock.isValid(0));
        exchangeSamples(nodes, 2);

        assertAllValidNear(START_MILLIS);
    }

    @Test
    void startsWithTwoVotersWhoseWallClocksAgree() {
        nodes.getLast().time.stepWallClock(HOUR);

        exchangeSamples(nodes.subList(0, 2), 2);

        assertThat(nodes.getFirst().clock.isValid(0)).isTrue();
        assertThat(nodes.getFirst().clock.getTimeMillis()).isCloseTo(START_MILLIS, within(10L));
    }

    /** A hypervisor can stop a guest's clocks without its kernel noticing. The guest sees only a step of the wall clock. */
    @Test
    @ExpectedToFail("A resumed machine serves its earlier time until its next clock sample")
    void isInvalidAfterItsMachineWasSuspended() {
        exchangeSamples(nodes, 2);
        nodes.subList(1, 3).forEach(node -> node.time.advanceTime(HOUR));

        nodes.getFirst().time.stepWallClock(HOUR);

        assertThat(nodes.getFirst().clock.isValid(0)).isFalse();
    }

    @Test
    void staysInvalidWithoutMajority() {
        exchangeSamples(nodes.subList(0, 1), 3);

        assertThat(nodes.getFirst().clock.isValid(0)).isFalse();
    }

    @Test
    void startsAtLoggedTimeAndDoubtsItWhenWallClocksAreBehind() {
        loggedTimeMillis = START_MILLIS + HOUR.toMillis();

        exchangeSamples(nodes, 2);

        assertAllValidNear(loggedTimeMillis);
        assertThat(nodes.getFirst().clock.isElapsedTimeInDoubt()).isTrue();
    }

    @Test
    void takesTimeFromServingPeersAfterRestart() {
        exchangeSamples(nodes, 2);
        nodes.forEach(node -> node.time.stepWallClock(HOUR));
        nodes.getFirst().clock = nodes.getFirst().time.createConfirmedClock(3);

        exchangeSamples(nodes, 2);

        assertAllValidNear(START_MILLIS);
    }

    @Test
    void slewsTogetherAfterAllWallClocksStep() {
        exchangeSamples(nodes, 2);
        nodes.forEach(node -> node.time.stepWallClock(HOUR.negated()));

        for (int second = 0; second < 10_000; second++) {
            long previousMillis = nodes.getFirst().clock.getTimeMillis();
            nodes.forEach(node -> node.time.advanceTime(Duration.ofSeconds(1)));
            // 150 ppm of oscillator error would put this node 1.5 s ahead by the end.
            nodes.getFirst().time.advanceTime(Duration.ofNanos(150_000));
            exchangeSamples(nodes, 1);
            assertThat(nodes.getFirst().clock.getTimeMillis() - previousMillis).isBetween(999L, 1001L);
        }

        long timeMillis = nodes.getLast().clock.getTimeMillis();
        assertThat(timeMillis).isBetween(START_MILLIS + 9_995_000, START_MILLIS + 9_999_000);
        assertAllValidNear(timeMillis);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void stopsServingAfterSuspensionThenRejoins(int runningCount) {
        exchangeSamples(nodes, 2);
        Node suspended = nodes.getFirst();
        nodes.subList(1, 3).forEach(node -> node.time.advanceTime(Duration.ofSeconds(30)));
        assertThat(suspended.clock.isValid(START_MILLIS + 30_000)).isFalse();

        // The peer samples first, so that with two nodes it also sees the disagreement.
        exchangeSamples(nodes.subList(0, runningCount).reversed(), 1);
        assertThat(suspended.clock.isValid(0)).isFalse();
        exchangeSamples(nodes, 1);

        assertAllValidNear(START_MILLIS + 30_000);
    }

    @Test
    void becomesInvalidAfterOneMinuteWithoutPeers() {
        exchangeSamples(nodes, 2);
        Node isolated = nodes.getFirst();

        isolated.time.advanceTime(Duration.ofSeconds(59));
        exchangeSamples(List.of(isolated), 1);
        assertThat(isolated.clock.isValid(0)).isTrue();
        isolated.time.advanceTime(Duration.ofSeconds(1));
        assertThat(isolated.clock.isValid(0)).isFalse();
    }

    private void exchangeSamples(List<Node> connected, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            for (Node node : connected) {
                node.clock.applySamples(
                        connected.stream()
                                .filter(peer -> !peer.equals(node))
                                .map(peer -> new CellClock.Sample(
                                        peer.clock.readClock(loggedTimeMillis), node.time.getMonotonicNanos()))
                                .toList(),
                        loggedTimeMillis);
            }
        }
    }

    private void assertAllValidNear(long expectedMillis) {
        assertThat(nodes).allSatisfy(node -> {
            assertThat(node.clock.isValid(loggedTimeMillis)).isTrue();
            assertThat(node.clock.getTimeMillis()).isCloseTo(expectedMillis, within(10L));
        });
    }
}
