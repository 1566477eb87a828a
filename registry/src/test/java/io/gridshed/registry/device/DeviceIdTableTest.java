package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeviceIdTableTest {
    private final DeviceIdTable table = new DeviceIdTable();

    @Test
    void returnsExistingIndexForRepeatedId() {
        assertThat(table.addId("meter-1")).isZero();
        assertThat(table.addId("zähler-2")).isEqualTo(1);
        assertThat(table.addId("meter-1")).isZero();

        assertThat(table.getCount()).isEqualTo(2);
        assertThat(table.getId(1)).isEqualTo("zähler-2");
        assertThat(table.findIndex("meter-")).isEqualTo(DeviceIdTable.NOT_FOUND);
    }

    @Test
    void limitsIdLengthInBytes() {
        assertThat(table.addId("a".repeat(64))).isZero();
        assertThatIllegalArgumentException().isThrownBy(() -> table.addId("ä".repeat(33)));
        assertThatIllegalArgumentException().isThrownBy(() -> table.addId(""));
        assertThat(table.getCount()).isEqualTo(1);
    }

    /** A real span has 4 GiB. */
    @Test
    void findsAndRestoresIdsBeyondTheRangeOfAnAddress() {
        var original = new DeviceIdTable(/* pagesPerSpan= */ 2);
        var restored = new DeviceIdTable(/* pagesPerSpan= */ 2);
        IntStream.range(0, 20_000).forEach(index -> original.addId(createId(index)));
        original.encodePages(15_000).forEach(restored::restorePage);

        IntStream.range(15_000, 20_000).forEach(index -> restored.addId(createId(index)));

        assertThat(restored.encodePages(20_000))
                .hasSizeGreaterThan(4)
                .isEqualTo(original.encodePages(20_000).toList());
        for (int index = 0; index < 20_000; index++) {
            assertThat(original.getId(index)).isEqualTo(createId(index));
            assertThat(restored.findIndex(createId(index))).isEqualTo(index);
        }
    }

    @Test
    void keepsEarlierIdsReadableWhileGrowing() {
        int idCount = 60_000;
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    for (int index = 0; index < idCount; index++) {
                        table.addId(createId(index));
                    }
                },
                task -> Thread.ofPlatform().start(task));

        int checkedCount = 0;
        while (checkedCount < idCount - 1 && !writer.isCompletedExceptionally()) {
            // The newest identifier may be counted before it can be found.
            if (checkedCount < table.getCount() - 1) {
                assertThat(table.findIndex(createId(checkedCount))).isEqualTo(checkedCount);
                assertThat(table.getId(checkedCount)).isEqualTo(createId(checkedCount));
                checkedCount++;
            }
        }
        writer.join();
    }

    private static String createId(int index) {
        return index + "-".repeat(index % 59);
    }
}
