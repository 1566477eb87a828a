package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random commands and faults on a bad link. The safety rules hold throughout, and the device converges at the end. */
class RandomFaultsTest extends AgentTestBase {
    @Property(seed = "1", tries = 150)
    void staysSafeAndConverges(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        createWorld(
                seed,
                SETTINGS.withSessionCount(random.nextInt(1, 4))
                        .withKeepaliveMillis(25_000, random.nextBoolean() ? 25_000 : 75_000));
        home.driftPpm = random.nextInt(-1000, 1001);
        network.duplicationProbability = 0.2;
        bootWithFallback();
        for (int step = 0; step < 60; step++) {
            injectFault(random);
            network.runUntil(
                    () -> {
                        checkSafety();
                        return false;
                    },
                    random.nextInt(60_000));
        }

        network.lossProbability = 0;
        network.maxDelayMillis = 40;
        home.blocksUdp = false;
        for (TestNode node : region.getNodes()) {
            node.isUp = true;
            node.isAvailable = true;
        }
        home.setLinkUp(true);
        home.callAgent(now -> home.agent.setOptedOut(false, now));
        region.setCurtailment();
        network.runFor(120_000);

        assertThat(home.agent.isCurtailing()).isTrue();
        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(home.appliedStates)
                .extracting(DesiredState::sequenceNumber)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(home.getBufferedReadingCount()).isLessThanOrEqualTo(2);

        // After a first sync, a reading needs up to two intervals and a keepalive to arrive.
        network.runFor(60_000);
        assertThat(region.storedReadings.stream().distinct().map(Reading::intervalStartMillis))
                .doesNotHaveDuplicates()
                .anyMatch(startMillis -> startMillis > network.nowMillis - 150_000);
    }

    private void checkSafety() {
        if (home.curtailment != null) {
            DesiredState newest = home.appliedStates.reversed().stream()
                    .filter(DesiredState::isCurtailment)
                    .findFirst()
                    .orElseThrow();
            assertThat(network.nowMillis).isBetween(newest.notBeforeMillis(), newest.expiresAtMillis());
            assertThat(home.loadState().isOptedOut()).isFalse();
        }
    }

    private void injectFault(SplittableRandom random) {
        TestNode node = region.getNode(random.nextInt(3));
        long nowMillis = network.nowMillis;
        switch (random.nextInt(12)) {
            case 0, 1 ->
                region.setDesired(
                        new Action.WaterHeaterShed(),
                        nowMillis + random.nextInt(-30_000, 30_000),
                        nowMillis + random.nextInt(200_000));
            case 2 -> region.setRelease(nowMillis + random.nextInt(-100_000, 100_000));
            case 3 -> node.isUp = false;
            case 4 -> node.restartProcess();
            case 5 -> node.isAvailable = random.nextBoolean();
            case 6 -> bootWithFallback();
            case 7 -> home.setLinkUp(random.nextInt(4) > 0);
            case 8 -> home.callAgent(now -> home.agent.setOptedOut(random.nextInt(4) == 0, now));
            case 9 -> region.clockOffsetMillis = random.nextInt(-999, 1000);
            case 10 -> home.blocksUdp = random.nextInt(3) == 0;
            default -> {
                network.lossProbability = random.nextDouble(0.5);
                network.maxDelayMillis = 40 << random.nextInt(10);
            }
        }
        region.getNodes().forEach(TestNode::pushDesired);
    }

    private void bootWithFallback() {
        home.closeConnection();
        home.bootDevice();
        home.enableMqtt(false);
    }
}
