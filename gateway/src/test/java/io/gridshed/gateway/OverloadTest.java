package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.protocol.session.FromNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules of the overload policy that a small cell shows. All durations are simulated time. */
class OverloadTest {
    @Test
    void spreadsBacklogUploadsOverAShareOfTheLink() {
        var cell = new SimulatedCell(300, AgentSettings.DEFAULTS, Map.of("initial_exchanges_per_s", 100));
        cell.devices.forEach(device -> device.bufferReadings(100, cell.clock.getEpochMillis()));

        cell.runFor(2500);
        // Three nodes with a quarter of 100 per second each.
        assertThat(cell.requests)
                .filteredOn(request -> request.kind() == MessageKind.BACKLOG_UPLOAD)
                .hasSizeBetween(50, 190);

        cell.runFor(10_000);
        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
    }

    @Test
    void sendsASlowLinkFourCopiesBeforeItCanAnswerAndThenWaitsForIt() {
        var cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of("push_mode", "primary_only"));
        cell.addedDelayMillis = 600;
        cell.runFor(20_000);
        cell.transmissions.clear();

        cell.log.curtailAllDevices("E1");
        long startMillis = cell.clock.getElapsedMillis();
        cell.runFor(10_000);

        List<Transmission> pushes = cell.transmissions.stream()
                .filter(transmission -> transmission.message() instanceof FromNode.Push)
                .toList();
        assertThat(pushes).hasSize(4).allMatch(push -> push.timeMillis() - startMillis < 1000);
    }
}
