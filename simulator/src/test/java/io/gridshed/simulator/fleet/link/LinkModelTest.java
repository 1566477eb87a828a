package io.gridshed.simulator.fleet.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.simulator.fleet.FleetFixtures;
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
        var mappings = new RouterMappings(2, 4, 4);
        int firstSocket = mappings.refreshMapping(0, 1, 1, 1000);
        int secondSocket = mappings.refreshMapping(0, 2, 1, 1000);
        assertThat(mappings.refreshMapping(0, 1, 1000, 5000)).isEqualTo(firstSocket);

        assertThat(mappings.hasMapping(0, 1, firstSocket, 2000)).isTrue();
        assertThat(mappings.hasMapping(0, 2, secondSocket, 2000)).isFalse();
        assertThat(mappings.hasMapping(0, 3, firstSocket, 1)).isFalse();
        assertThat(mappings.hasMapping(1, 1, firstSocket, 1)).isFalse();
        mappings.clearMappings(0);
        assertThat(mappings.hasMapping(0, 1, firstSocket, 1)).isFalse();
        assertThat(mappings.refreshMapping(0, 1, 1, 6000)).isNotEqualTo(firstSocket);
    }

    @Test
    void dropsDatagramsToThePortOfAnExpiredMapping() {
        var mappings = new RouterMappings(1, 4, 1);
        int oldSocket = mappings.refreshMapping(0, 1, 1, 1000);
        int newSocket = mappings.refreshMapping(0, 1, 1001, 31_001);

        assertThat(mappings.hasMapping(0, 1, oldSocket, 1001)).isFalse();
        assertThat(mappings.hasMapping(0, 1, newSocket, 1001)).isTrue();
    }

    @Test
    void changesPortsWithoutCauseByDefaultIfMappingsExpire() {
        assertThat(countHomesWithPortChangeInOneHour("{}")).isZero();
        assertThat(countHomesWithPortChangeInOneHour("{idle_mapping_timeout_s: 7200, port_change_rate_per_h: 0}"))
                .isZero();
        // 1 - exp(-0.2) of 10,000 homes is 1,813.
        assertThat(countHomesWithPortChangeInOneHour("{idle_mapping_timeout_s: 7200}"))
                .isBetween(1700L, 1930L);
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
        var settings = new NetworkSettings(List.of(LINK_CLASS), burstLengthMean, null, 0.0, null, Map.of(), 0);
        return new HomeLink(1, 0, settings, LINK_CLASS);
    }

    private static long countHomesWithPortChangeInOneHour(String networkYaml) {
        NetworkSettings settings = FleetFixtures.parseYaml(networkYaml, NetworkSettings.class);
        long startMillis = 1_800_000_000_000L;
        return IntStream.range(0, 10_000)
                .mapToObj(home -> new HomeLink(1, home, settings, LINK_CLASS))
                .filter(link -> link.findEarliestMappingMillis(startMillis) <= startMillis
                        && link.findEarliestMappingMillis(startMillis + 3_600_000) > startMillis)
                .count();
    }
}
