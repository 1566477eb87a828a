package io.gridshed.simulator.fleet.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.simulator.fleet.settings.Distribution;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkModelTest {
    private static final int SAMPLE_COUNT = 400_000;
    private static final LinkClass LINK_CLASS =
            new LinkClass("home", 1, 0.05, 0.02, new Distribution.LogNormal(40, 400), 1000);

    @ParameterizedTest
    @CsvSource({"1, 1.053", "4, 4"})
    void losesAndDuplicatesAtTheConfiguredRates(double burstLengthMean, double expectedBurstLength) {
        HomeLink link = createLink(burstLengthMean);
        int[] countByCopies = new int[3];
        int burstCount = 0;
        int previousCopies = 1;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int copies = link.drawDownlinkCopyCount();
            countByCopies[copies]++;
            burstCount += copies == 0 && previousCopies != 0 ? 1 : 0;
            previousCopies = copies;
        }

        assertThat((double) countByCopies[0] / SAMPLE_COUNT).isCloseTo(0.05, within(0.003));
        assertThat((double) countByCopies[2] / SAMPLE_COUNT).isCloseTo(0.019, within(0.001));
        assertThat((double) countByCopies[0] / burstCount).isCloseTo(expectedBurstLength, withinPercentage(4));
    }

    @Test
    void drawsDelaysWithTheConfiguredPercentiles() {
        long[] delayMicros = LongStream.generate(createLink(1)::drawDelayMicros)
                .limit(SAMPLE_COUNT)
                .sorted()
                .toArray();

        assertThat(delayMicros[SAMPLE_COUNT / 2]).isCloseTo(40_000L, withinPercentage(2));
        assertThat(delayMicros[SAMPLE_COUNT / 100 * 99]).isCloseTo(400_000L, withinPercentage(3));
    }

    @Test
    void serializesTheUplinkAndDropsWhenItsBufferIsFull() {
        HomeLink link = createLink(1);

        assertThat(link.enqueueUplink(0, 1222)).isEqualTo(10_000);
        assertThat(link.enqueueUplink(0, 1222)).isEqualTo(20_000);
        assertThat(LongStream.generate(() -> link.enqueueUplink(0, 1222)).limit(300))
                .filteredOn(micros -> micros == HomeLink.DROPPED)
                .hasSize(101);
        assertThat(link.enqueueUplink(5_000_000, 1222)).isEqualTo(5_010_000);
    }

    @Test
    void keepsOneMappingPerDeviceAndEndpoint() {
        var mappings = new RouterMappings(2);
        mappings.refreshMapping(0, 1, 1000);
        mappings.refreshMapping(0, 2, 1000);
        mappings.refreshMapping(0, 1, 5000);

        assertThat(mappings.hasMapping(0, 1, 2000)).isTrue();
        assertThat(mappings.hasMapping(0, 2, 2000)).isFalse();
        assertThat(mappings.hasMapping(0, 3, 0)).isFalse();
        assertThat(mappings.hasMapping(1, 1, 0)).isFalse();
        mappings.clearMappings(0);
        assertThat(mappings.hasMapping(0, 1, 0)).isFalse();
    }

    @Test
    void alternatesOutagesAtTheConfiguredRateAndDuration() {
        var settings = new NetworkSettings.Outages(36, Distribution.ofConstant(2));
        long[] downTicks = new long[1000];
        List<Long> durations = new ArrayList<>();
        long[] tick = {1};
        var outages = new HomeOutages(1, settings, IntStream.range(0, 1000).toArray(), tick[0], (home, isDown) -> {
            assertThat(isDown).isEqualTo(downTicks[home] == 0);
            if (!isDown) {
                durations.add(tick[0] - downTicks[home]);
            }
            downTicks[home] = isDown ? tick[0] : 0;
        });

        for (; tick[0] <= 204_000; tick[0]++) {
            outages.runNextTick();
        }

        // A cycle lasts 100 s up plus 2 s down on average.
        assertThat(durations).hasSizeBetween(1850, 2150).containsOnly(2000L);
    }

    @Test
    void turnsStreamLossIntoRetransmissionDelay() {
        var linkClass = new LinkClass("home", 1, 0.1, 0, Distribution.ofConstant(50), 0);
        var link = new HomeLink(1, 0, NetworkSettings.DEFAULT, linkClass);

        long[] delayMicros = LongStream.generate(link::drawStreamDelayMicros)
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(delayMicros[89_000]).isEqualTo(50_000);
        assertThat(delayMicros[91_000]).isEqualTo(350_000);
        assertThat(delayMicros[99_500]).isEqualTo(950_000);
    }

    private static HomeLink createLink(double burstLengthMean) {
        var settings = new NetworkSettings(List.of(LINK_CLASS), burstLengthMean, null, null, Map.of(), 0);
        return new HomeLink(1, 0, settings, LINK_CLASS);
    }
}
