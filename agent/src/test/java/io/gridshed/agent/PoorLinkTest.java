package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.UploadCredit;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The slowest of many devices on a poor link, in simulated time. {@code -Dgridshed.deviceCount=30000} runs as many as a
 * storm at full scale has.
 */
class PoorLinkTest extends AgentTestBase {
    private static final int DEVICE_COUNT = Integer.getInteger("gridshed.deviceCount", 500);
    private static final int TIMEOUT_MILLIS = 1_800_000;

    @ParameterizedTest
    @ValueSource(strings = {"boot", "link up", "link up, failed primary", "link up, restarted nodes", "storm"})
    void connectsWithinOneMinuteAndStoresBacklogWithinTwo(String condition) {
        var connectMillis = new long[DEVICE_COUNT];
        var backlogMillis = new long[DEVICE_COUNT];
        var datagramCounts = new long[DEVICE_COUNT];
        for (int seed = 0; seed < DEVICE_COUNT; seed++) {
            createWorld(seed, AgentSettings.DEFAULTS);
            region.requestIntervalMillis = 20_000;
            if (!condition.equals("boot")) {
                connectHome();
            }
            network.usePoorLink();
            network.runFor(200_000);
            home.isOnline = false;
            network.runFor(140_000);
            home.bufferBacklog();
            region.getNode(0).isUp = !condition.endsWith("failed primary");
            if (condition.endsWith("restarted nodes")) {
                region.getNodes().forEach(TestNode::restartProcess);
            }
            if (condition.equals("storm")) {
                startStorm(region.getNode(seed % 3));
            }
            home.completedSyncCount = 0;
            home.sentDatagramCount = 0;
            home.isOnline = true;
            if (condition.equals("boot")) {
                home.bootDevice();
            } else {
                home.setLinkUp(true);
            }

            connectMillis[seed] = network.runUntil(() -> home.completedSyncCount > 0, TIMEOUT_MILLIS);
            backlogMillis[seed] =
                    connectMillis[seed] + network.runUntil(() -> home.getBufferedReadingCount() == 0, TIMEOUT_MILLIS);
            datagramCounts[seed] = home.sentDatagramCount;
        }

        System.out.printf(
                "%s (p50, p95, p99, maximum): connect_ms=%s backlog_ms=%s sent_datagrams=%s%n",
                condition,
                formatPercentiles(connectMillis),
                formatPercentiles(backlogMillis),
                formatPercentiles(datagramCounts));
        assertThat(Arrays.stream(connectMillis).filter(millis -> millis > 60_000))
                .isEmpty();
        assertThat(Arrays.stream(backlogMillis).filter(millis -> millis > 120_000))
                .isEmpty();
    }

    /** Such a device has only its keepalives, so a few need more than a minute. */
    @Test
    void reachesANodeWithItsNextKeepalivesAfterAnUnnoticedOutage() {
        var contactMillis = new long[DEVICE_COUNT];
        for (int seed = 0; seed < DEVICE_COUNT; seed++) {
            createWorld(seed, AgentSettings.DEFAULTS);
            connectHome();
            network.usePoorLink();
            network.runFor(100_000 + network.random.nextInt(200_000));
            home.isOnline = false;
            network.runFor(30_000);
            home.isOnline = true;
            region.lastStatus = null;

            contactMillis[seed] = network.runUntil(() -> region.lastStatus != null, TIMEOUT_MILLIS);
        }

        System.out.println("unnoticed (p50, p95, p99, maximum): contact_ms=" + formatPercentiles(contactMillis));
        assertThat(Arrays.stream(contactMillis).filter(millis -> millis > 60_000))
                .hasSizeLessThan(DEVICE_COUNT / 100);
    }

    /** Uploads are scheduled for 30 s from now, and {@code leader} fails meanwhile. */
    private void startStorm(TestNode leader) {
        for (int elapsedMillis = 0; elapsedMillis <= 30_000; elapsedMillis += 1000) {
            var credit = new UploadCredit(1000, 30_000 - elapsedMillis);
            network.scheduleTask(network.nowMillis + elapsedMillis, () -> region.credit = credit);
        }
        network.scheduleTask(network.nowMillis + network.random.nextInt(6000), () -> leader.isUp = false);
    }

    private static String formatPercentiles(long[] values) {
        long[] sorted = Arrays.stream(values).sorted().toArray();
        int lastIndex = sorted.length - 1;
        return "%d/%d/%d/%d"
                .formatted(
                        sorted[lastIndex / 2],
                        sorted[lastIndex * 95 / 100],
                        sorted[lastIndex * 99 / 100],
                        sorted[lastIndex]);
    }
}
