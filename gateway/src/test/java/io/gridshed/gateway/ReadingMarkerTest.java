package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.ReadingMarkers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads whose applied sequence number has the bits that the store reserves. */
class ReadingMarkerTest {
    private static final long INTERVAL_MILLIS = TestDevice.INTERVAL_SECONDS * 1000L;

    @ParameterizedTest
    @ValueSource(
            longs = {ReadingMarkers.SPLIT_ROW_INDEX, ReadingMarkers.ESTIMATE_INDEX, (1L << 51) + 4095, Long.MAX_VALUE})
    void storesTheValuesOfADeviceWithoutItsMarker(long index) {
        SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());
        long startMillis = (cell.clock.getEpochMillis() / INTERVAL_MILLIS - 20) * INTERVAL_MILLIS;
        var ordinary = new Reading(startMillis, 100, 0, new SequenceNumber(1, ReadingMarkers.SPLIT_ROW_INDEX - 1));
        var marked = new Reading(startMillis + INTERVAL_MILLIS, 200, 7, new SequenceNumber(0, index));
        ReadingChunk chunk = ReadingChunk.encodeAll(TestDevice.INTERVAL_SECONDS, List.of(ordinary, marked))
                .getFirst();

        cell.nodes.getFirst().core.getShards().getOwner(0).handleUpload(0, /* keyGeneration= */ 0, chunk, (_, _) -> {});
        cell.runFor(1000);

        assertThat(cell.readings.committedReadings)
                .contains(ordinary, new Reading(marked.intervalStartMillis(), 200, 7, SequenceNumber.ZERO))
                .doesNotContain(marked);
    }
}
