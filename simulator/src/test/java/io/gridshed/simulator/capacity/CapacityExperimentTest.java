package io.gridshed.simulator.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All durations and rates are those of simulated time. */
class CapacityExperimentTest {
    @Test
    void keepsGoodputUnderOverloadAndRecoversWithinTenSeconds() {
        Map<String, Double> figures = runExperiment(
                CapacityExperiment.OVERLOAD,
                Map.of("node_count", 3, "device_count", 210_000, "shard_cores", 0.3, "scale", 45));

        double peakGoodput = CapacityExperiment.DEMAND_FACTORS.stream()
                .mapToDouble(factor -> figures.get("demand_" + factor + "_syncs_per_s"))
                .max()
                .orElseThrow();
        assertThat(peakGoodput).isGreaterThan(0.85 * figures.get("capacity_exchanges_per_s"));
        for (int factor : CapacityExperiment.DEMAND_FACTORS) {
            String name = "demand_" + factor;
            assertThat(figures.get(name + "_syncs_per_s")).as(name).isGreaterThan(0.9 * peakGoodput);
            assertThat(figures.get(name + "_recovered_datagrams_per_s"))
                    .as(name)
                    .isLessThan(1.1 * figures.get("idle_datagrams_per_s"));
            assertThat(figures.get(name + "_end_to_state_p99_s")).as(name).isLessThan(10);
        }
    }

    @Test
    void deliversCommandsAndBacklogInAStormWithALeaderFailure() {
        Map<String, Double> figures = runExperiment(CapacityExperiment.STORM_BURST, Map.of("scale", 200));

        assertThat(figures.get("event_p95_s")).isLessThan(3);
        assertThat(figures.get("event_p99_s")).isLessThan(4);
        assertThat(figures.get("cancel_p99_s")).isLessThan(3);
        assertThat(figures.get("return_to_state_p95_s")).isLessThan(2.5);
        assertThat(figures.get("backlog_durable_max_s")).isLessThan(40);
    }

    @Test
    void reachesDevicesThatLoseBothOfTheirNodes() {
        Map<String, Integer> overrides = Map.of("device_count", 240_000, "scale", 100);
        Map<String, Double> dispatch = runExperiment(CapacityExperiment.DISPATCH_AFTER_LOSS, overrides);
        Map<String, Double> cancel = runExperiment(CapacityExperiment.CANCEL_AFTER_LOSS, overrides);

        assertThat(dispatch.get("event_p95_s")).isLessThan(30);
        assertThat(dispatch.get("event_max_s")).isLessThan(60);
        assertThat(cancel.get("cancel_p95_s")).isLessThan(15);
        assertThat(cancel.get("cancel_max_s")).isLessThan(60);
        double datagramsPerSecond = dispatch.get("idle_datagrams_per_s") + dispatch.get("idle_node_datagrams_per_s");
        assertThat(60 * datagramsPerSecond / 240_000)
                .as("datagrams per device and minute")
                .isLessThan(6.2);
    }

    @Test
    void pushesToEveryDeviceAfterTheLossOfAZone() {
        Map<String, Double> figures = runExperiment(
                CapacityExperiment.DISPATCH_AFTER_LOSS,
                Map.of("device_count", 240_000, "scale", 100, "node_count", 6, "zone_count", 3));

        assertThat(figures.get("event_p99_s")).isLessThan(5);
    }

    /** Each node has the devices of one of 30 in a region of 12M, on a slower link. */
    @Test
    void cancelsAndRecoversAfterTheLossOfAZoneWhileNoReadingsAreStored() {
        Map<String, Double> figures = runExperiment(
                CapacityExperiment.ZONE_LOSS_WITHOUT_READINGS,
                Map.of(
                        "device_count",
                        3_420_000,
                        "scale",
                        400,
                        "node_count",
                        9,
                        "zone_count",
                        3,
                        "link_packets_per_s",
                        80_000));

        assertThat(figures.get("cancel_p95_s")).isLessThan(5);
        assertThat(figures.get("returned_datagrams_per_s")).isLessThan(1.3 * figures.get("idle_datagrams_per_s"));
    }

    @Test
    @ExpectedToFail(value = "Barriers share a full link with devices", withExceptions = AssertionError.class)
    void releasesEveryDeviceAfterTheLossOfAZoneOnSlowLinks() {
        Map<String, Double> figures = runExperiment(
                CapacityExperiment.ZONE_LOSS,
                Map.of(
                        "device_count",
                        3_420_000,
                        "scale",
                        800,
                        "node_count",
                        9,
                        "zone_count",
                        3,
                        "link_packets_per_s",
                        60_000));

        assertThat(figures.get("cancel_max_s")).isLessThan(60);
    }

    @Test
    void releasesReturningDevicesWhileTheLeaderIsLost() {
        assertThat(runCancelInStorm(1).get("curtailed_return_to_state_max_s")).isLessThan(60);
    }

    @Test
    @ExpectedToFail(
            value = "The returning devices send more than the nodes can read",
            withExceptions = AssertionError.class)
    void releasesReturningDevicesOnStarvedNodes() {
        assertThat(runCancelInStorm(0.4).get("curtailed_return_to_state_max_s")).isLessThan(60);
    }

    @Test
    void releasesReturningDevicesAheadOfALargeEventsPushes() {
        Map<String, Double> figures = runExperiment(
                CapacityExperiment.RETURN_IN_EVENT,
                Map.of(
                        "device_count",
                        4_750_000,
                        "scale",
                        500,
                        "node_count",
                        6,
                        "shard_cores",
                        1,
                        "link_packets_per_s",
                        600_000));

        assertThat(figures.get("return_to_release_p95_s")).isLessThan(0.8 * figures.get("cancel_p95_s"));
        assertThat(figures.get("return_to_release_max_s")).isLessThan(60);
        assertThat(figures.get("cancel_to_release_max_s")).isLessThan(60);
    }

    @Test
    void repeatsExactly() {
        Map<String, Integer> overrides = Map.of("device_count", 10_000, "node_count", 3);

        assertThat(runExperiment(CapacityExperiment.FEEDER_OUTAGE, overrides))
                .containsKey("cancel_p95_s")
                .isEqualTo(runExperiment(CapacityExperiment.FEEDER_OUTAGE, overrides));
    }

    @Test
    void namesAnUnknownParameter() {
        assertThatThrownBy(() -> CapacityParameters.parseOverrides(Map.of("nodes", 3)))
                .hasMessageContainingAll("key=nodes", "node_count");
    }

    private static Map<String, Double> runCancelInStorm(double shardCores) {
        return runExperiment(
                CapacityExperiment.CANCEL_IN_STORM,
                Map.of("device_count", 1_425_000, "scale", 500, "node_count", 3, "shard_cores", shardCores));
    }

    private static Map<String, Double> runExperiment(CapacityExperiment experiment, Map<String, ?> overrides) {
        return experiment.runExperiment(CapacityParameters.parseOverrides(overrides), _ -> {});
    }
}
