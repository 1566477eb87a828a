package io.gridshed.simulator.appliance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated readings must not be cheaper to store than real ones. */
class ReadingEntropyTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final int DEVICE_COUNT = 1000;
    private static final int READING_COUNT = 576;

    @ParameterizedTest
    @CsvSource({"300,true", "300,false", "60,true", "60,false"})
    void storedReadingsHaveTheSizeOfRealOnes(int intervalSeconds, boolean isHistory, @TempDir Path directory)
            throws IOException {
        var population = new Population(ScenarioFiles.readScenario(
                        Path.of("..", "scenarios", "peak-event.yaml"),
                        new ScenarioFiles.Overrides(null, 10_000, Map.of()))
                .scenario()
                .getFleetDefinition());
        ApplianceModel model = population.createApplianceModel(ORIGIN_MILLIS);
        var batch = new ReadingBatch();
        var chunk = new ReadingChunk.Builder(intervalSeconds);
        for (int device = 0; device < DEVICE_COUNT; device++) {
            Appliance appliance = model.createAppliance(device, population.getType(device));
            int[] wattHours =
                    isHistory ? computeHistory(appliance, intervalSeconds) : meterIntervals(appliance, intervalSeconds);
            chunk.tryAdd(ORIGIN_MILLIS, wattHours[0], 0, 0, 0);
            chunk.extendRun(wattHours, 1, READING_COUNT);
            batch.addChunk(device, chunk.build());
        }

        try (var store = new SegmentStore(
                directory.resolve("store"),
                new ReadingGrid(intervalSeconds),
                SegmentStore.DEFAULT_MEMTABLE_BYTES,
                _ -> {})) {
            store.addBatch(new LoggedBatch(1, false, batch.toByteArray(), Map.of()));
            store.captureSnapshot().writeTo(Files.createDirectory(directory.resolve("snapshot")));
            assertThat((double) store.getDiskBytes() / DEVICE_COUNT / READING_COUNT)
                    .isBetween(0.2, 0.4);
        }
    }

    private static int[] computeHistory(Appliance appliance, int intervalSeconds) {
        long startMillis = ORIGIN_MILLIS - 1000L * intervalSeconds * READING_COUNT;
        int[] wattHours = new int[READING_COUNT];
        appliance.fillHistory(startMillis, intervalSeconds, wattHours, READING_COUNT);
        assertThat(wattHours)
                .isEqualTo(IntStream.range(0, READING_COUNT)
                        .map(index -> appliance.getHistoryWattHours(
                                startMillis + 1000L * intervalSeconds * index, intervalSeconds))
                        .toArray());
        return wattHours;
    }

    private static int[] meterIntervals(Appliance appliance, int intervalSeconds) {
        int[] wattHours = new int[READING_COUNT];
        for (int index = 0; index < READING_COUNT; index++) {
            long startWattHours = Math.round(appliance.getReportedWattHours());
            appliance.advanceTo(ORIGIN_MILLIS + 1000L * intervalSeconds * (index + 1));
            wattHours[index] = (int) (Math.round(appliance.getReportedWattHours()) - startWattHours);
        }
        return wattHours;
    }
}
