package io.gridshed.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProcessMemoryTest {
    @Test
    void subtractsFreeChunksFromTheTotalsOfAllArenas() throws IOException {
        String statistics = """
                <heap nr="0">
                <total type="fast" count="1" size="1"/><total type="rest" count="1" size="2"/>
                <system type="current" size="3"/>
                </heap>
                <total type="fast" count="2" size="10"/><total type="rest" count="3" size="200"/>
                <total type="mmap" count="4" size="50000"/>
                <system type="current" size="4000"/><system type="max" size="9000"/>
                """;

        assertThat(ProcessMemory.parseMallocBytes(statistics)).isEqualTo(53_790);
    }

    @Test
    void leavesFillerObjectsOutOfTheLiveHeap() throws IOException {
        String histogram = """
                   1:            10           5000  [B (java.base@25)
                   2:             3            300  [Ljdk.internal.vm.FillerElement; (java.base@25)
                   3:             2             16  jdk.internal.vm.FillerObject (java.base@25)
                Total            15           5316
                """;

        assertThat(ProcessMemory.parseLiveBytes(histogram)).isEqualTo(5000);
    }
}
