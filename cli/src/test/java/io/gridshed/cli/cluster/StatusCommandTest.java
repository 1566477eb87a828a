package io.gridshed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.http.NodeInfo;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    @Test
    void reportsTheAnswersThatEndedTheWait() {
        assertThat(isReportedReady(Duration.ofMinutes(1), false, true, false)).isTrue();
    }

    @Test
    void asksOnceWithoutATimeout() {
        assertThat(isReportedReady(Duration.ZERO, false, true)).isFalse();
        assertThat(isReportedReady(Duration.ZERO, true, false)).isTrue();
    }

    private static boolean isReportedReady(Duration timeout, Boolean... readinessValues) {
        Iterator<Map<String, NodeInfo>> answers = Stream.of(readinessValues)
                .map(isReady -> Map.of("north-1", new NodeInfo("north-1", "north", isReady, false, null, Map.of())))
                .iterator();
        return StatusCommand.awaitReadyNodes(answers::next, 1, timeout).values().stream()
                .anyMatch(NodeInfo::isReady);
    }
}
