package io.gridshed.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.server.node.ConnectionBudget.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionBudgetTest {
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);

    private final List<String> closed = new ArrayList<>();
    private Limits limits = new Limits(1, 2);
    private long nowNanos;
    private final ConnectionBudget<String> budget =
            new ConnectionBudget<>(() -> limits, LOGIN_TIMEOUT, () -> nowNanos, closed::add);

    @Test
    void evictsTheOldestUnauthenticatedConnectionAndNoAuthenticatedOne() {
        addActiveConnection("operator");

        List.of("idle-1", "idle-2", "idle-3").forEach(budget::addConnection);
        addActiveConnection("device");

        assertThat(closed).containsExactly("idle-1", "idle-2");
    }

    @Test
    void closesOnlyUnauthenticatedConnectionsAtTheLoginTimeout() {
        addActiveConnection("operator");
        budget.markIdle("operator");
        budget.addConnection("silent");
        nowNanos += LOGIN_TIMEOUT.toNanos() + 1;

        budget.closeExcessConnections();

        assertThat(closed).containsExactly("silent");
        assertThat(budget.tryActivate("silent")).isFalse();
    }

    @Test
    void admitsAClientAboveTheLimitOnlyInPlaceOfAnIdleOne() {
        List.of("first", "second").forEach(this::addActiveConnection);
        budget.addConnection("third");
        assertThat(budget.tryActivate("third")).isFalse();

        budget.markIdle("second");
        assertThat(budget.tryActivate("third")).isTrue();
        budget.closeExcessConnections();

        assertThat(closed).containsExactly("second");
    }

    @Test
    void keepsTheReservedPartOfTheBudgetFree() {
        addActiveConnection("reader");
        List.of("second-reader", "dispatcher").forEach(budget::addConnection);

        assertThat(budget.tryActivate("second-reader", 0.5)).isFalse();
        assertThat(budget.tryActivate("dispatcher")).isTrue();
    }

    @Test
    void keepsASlowHandshakeDuringAFloodOfSilentConnections() {
        budget.addConnection("operator");
        budget.markHandshaking("operator");
        List.of("idle-1", "idle-2", "idle-3", "idle-4").forEach(budget::addConnection);

        assertThat(closed).containsExactly("idle-1", "idle-2");
    }

    @Test
    void admitsANewConnectionDuringAFloodOfStalledHandshakes() {
        for (String connection : List.of("stalled-1", "stalled-2", "stalled-3")) {
            budget.addConnection(connection);
            budget.markHandshaking(connection);
        }
        addActiveConnection("operator");

        assertThat(closed).containsExactly("stalled-1");
    }

    @Test
    void followsALoweredLimit() {
        List.of("first", "second").forEach(this::addActiveConnection);
        limits = new Limits(1, 1);

        budget.closeExcessConnections();

        assertThat(closed).containsExactly("second");
    }

    @ParameterizedTest
    @ValueSource(ints = {1024, 2000, 20_000, 1 << 20})
    void leavesDescriptorsForTheLogs(int openFileLimit) {
        Limits https = Limits.computeHttpsLimits(openFileLimit);
        Limits mqtt = Limits.computeMqttLimits(openFileLimit, Integer.MAX_VALUE);

        assertThat(mqtt.authenticatedCount()).isGreaterThan(openFileLimit / 3);
        assertThat(https.pendingCount() + https.authenticatedCount() + mqtt.pendingCount() + mqtt.authenticatedCount())
                .isLessThanOrEqualTo(openFileLimit - 512);
    }

    private void addActiveConnection(String connection) {
        budget.addConnection(connection);
        assertThat(budget.tryActivate(connection)).isTrue();
    }
}
