package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.DeviceRecord;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class HomeCountsTest {
    /** Devices 0 to 199 are pairs in 100 homes, and devices 200 to 299 have no home identifier. */
    @Test
    void samplesWholeHomesAndDevicesWithoutOne() {
        var table = new DeviceTable();
        table.addNewDevices(
                RecordColumns.copyOf(IntStream.range(0, 100_000)
                        .mapToObj(index -> DeviceRecord.newBuilder()
                                .setDeviceId("d" + index)
                                .setHomeId(index % 4 == 0 ? "" : "h" + index % 25_000)
                                .build())
                        .toList()),
                0);
        table.publishDevices();

        var sizes = new HomeSizes(table, table.sampleHomeDevices(20), 20);

        // 18,750 homes have four devices each, and 25,000 devices have no home.
        assertThat(sizes.estimateHomes(100_000, 100_000)).isCloseTo(43_750, Percentage.withPercentage(5));
    }

    private static DeviceTable createTable() {
        var table = new DeviceTable();
        for (int device = 0; device < 300; device++) {
            String homeId = device < 200 ? "h" + device / 2 : "";
            table.setRecord(device, DeviceRecord.newBuilder().setHomeId(homeId).build());
        }
        return table;
    }

    @Test
    void countsASharedHomeOnceAndEachDeviceWithoutAHome() {
        assertThat(HomeCounts.countHomes(createTable(), RoaringBitmap.bitmapOf(0, 1, 2, 200, 201)))
                .isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "300, 0, 0", "300, 150, 125", "300, 300, 200", "60, 30, 25"})
    void estimatesTheHomesOfAUniformSample(long candidateCount, long sampleCount, long expectedHomeCount) {
        assertThat(new HomeSizes(createTable(), RoaringBitmap.bitmapOfRange(0, 300), 1)
                        .estimateHomes(candidateCount, sampleCount))
                .isEqualTo(expectedHomeCount);
    }
}
