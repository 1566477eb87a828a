package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.ColumnPage;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.IdPage;
import io.gridshed.proto.cell.SnapshotPart;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceTableSnapshotTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 8, 120_000})
    void restoresTheCapturedDevicesAndContinuesLikeTheOriginal(int deviceCount) {
        var original = new DeviceTable();
        addDevices(original, 0, deviceCount);
        Stream<SnapshotPart> parts = original.captureParts();
        addDevices(original, deviceCount, deviceCount + 5000);

        var restored = new DeviceTable();
        parts.forEachOrdered(part -> {
            if (part.hasIdPage()) {
                restored.restoreIdPage(part.getIdPage());
            } else {
                restored.restoreColumnPage(part.getColumnPage());
            }
        });

        assertThat(restored.getPublishedCount()).isEqualTo(deviceCount);
        assertThat(restored.getDeviceIds().findIndex(createId(deviceCount))).isEqualTo(DeviceIdTable.NOT_FOUND);
        addDevices(restored, deviceCount, deviceCount + 5000);
        assertThat(IntStream.range(0, deviceCount + 5000))
                .allMatch(index -> restored.getDeviceIds().findIndex(createId(index)) == index);
        assertThat(restored.findHomeDevices(List.of("h0")).toArray()).containsExactly(0, 1, 2);
        assertThat(restored.findLabelledDevices(DeviceField.FEEDER, List.of("f0")))
                .isEqualTo(original.findLabelledDevices(DeviceField.FEEDER, List.of("f0")));
        assertThat(restored.captureParts()
                        .toList()
                        .equals(original.captureParts().toList()))
                .isTrue();
    }

    @Test
    void refusesTruncatedImages() {
        ByteString image = ByteString.copyFrom(new byte[] {3, 'a', 'b'});

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new DeviceTable()
                        .restoreIdPage(IdPage.newBuilder().setImage(image).build()));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new DeviceTable()
                        .restoreColumnPage(
                                ColumnPage.newBuilder().setImage(image).build()));
    }

    private static void addDevices(DeviceTable table, int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            table.setRecord(
                    table.getDeviceIds().addId(createId(index)),
                    DeviceRecord.newBuilder()
                            .setHomeId("h" + index / 3)
                            .setFeeder("f" + index % 300)
                            .setRatedWatts(index)
                            .build());
        }
        table.publishDevices();
    }

    private static String createId(int index) {
        return "é".repeat(index % 20) + index;
    }

    @RepeatedTest(3)
    void keepsWritesThatPrecedeOrOverlapTheBuildOfItsIndexes(RepetitionInfo repetition) {
        int deviceCount = DeviceIdTable.MIN_PARALLEL_COUNT;
        var table = new DeviceTable();
        addLabelledDevices(table, 0, deviceCount);
        var restored = new DeviceTable();
        table.captureParts().forEachOrdered(part -> {
            if (part.hasIdPage()) {
                restored.restoreIdPage(part.getIdPage());
            } else {
                restored.restoreColumnPageLazily(part.getColumnPage());
            }
        });
        CompletableFuture<?> build = repetition.getCurrentRepetition() == 1
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(restored::buildIndexes);

        restored.setRecord(
                0, DeviceRecord.newBuilder().setHomeId("h1").setFeeder("f1").build());
        addLabelledDevices(restored, deviceCount - 1, deviceCount + 2);
        build.join();

        assertThat(restored.getDeviceIds().getCount()).isEqualTo(deviceCount + 2);
        assertThat(restored.getDeviceIds().findIndex("d" + (deviceCount + 1))).isEqualTo(deviceCount + 1);
        assertThat(restored.findHomeDevices(List.of("h0")).toArray()).containsExactly(deviceCount / 2, deviceCount);
        assertThat(restored.findLabelledDevices(DeviceField.FEEDER, List.of("f1"))
                        .toArray())
                .containsExactly(0, 1, deviceCount / 2 + 1, deviceCount + 1);
    }

    private static void addLabelledDevices(DeviceTable table, int firstIndex, int endIndex) {
        int labelCount = DeviceIdTable.MIN_PARALLEL_COUNT / 2;
        table.addNewDevices(
                RecordColumns.copyOf(IntStream.range(firstIndex, endIndex)
                        .mapToObj(index -> DeviceRecord.newBuilder()
                                .setDeviceId("d" + index)
                                .setHomeId("h" + index % labelCount)
                                .setFeeder("f" + index % labelCount)
                                .build())
                        .toList()),
                0);
        table.publishDevices();
    }
}
