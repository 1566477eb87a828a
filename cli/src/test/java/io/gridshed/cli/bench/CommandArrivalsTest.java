package io.gridshed.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.population.Population;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommandArrivalsTest {
    private static final List<String> REGIONS = List.of("north", "south");

    private final Population population = new Population(Benchmark.fromName("peak-event")
            .readScenario(Path.of("..", "scenarios"), 5000, Map.of())
            .scenario()
            .getFleetDefinition());
    private final CommandArrivals arrivals = new CommandArrivals(population);

    @Test
    void timesACancelInItsSlowestRegionAndIgnoresEarlierReleases() {
        CommandArrivals.Recording recording = arrivals.startRecording("E1");
        releaseDevices("E1", "north", 7, 10);
        releaseDevices("other", "south", 7, 10);
        assertThat(recording.findFirstCancelNanos(REGIONS)).isEmpty();
        releaseDevices("E1", "south", 8, 2);

        long cancelNanos = System.nanoTime();
        releaseDevices("E1", "south", 9, 10);

        assertThat(recording.findFirstCancelNanos(REGIONS).orElseThrow()).isBetween(cancelNanos, System.nanoTime());
    }

    private void releaseDevices(String eventId, String region, long logIndex, int deviceCount) {
        var state = new DesiredState(
                new SequenceNumber(1, logIndex), eventId, 1, Action.RELEASE, ComfortLimit.APPLIANCE_DEFAULT, 0, 0);
        population.listDeviceIds(device -> population.getRegion(device).equals(region)).stream()
                .limit(deviceCount)
                .forEach(deviceId -> arrivals.recordState(deviceId, state));
    }
}
