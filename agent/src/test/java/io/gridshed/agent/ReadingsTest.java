package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.UploadCredit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingsTest extends AgentTestBase {
    private static final long GRID_MILLIS = TestNetwork.START_MILLIS - 10_000;
    private static final int INTERVAL_WATT_HOURS = TestHome.POWER_WATTS / 60;

    @Test
    void reportsOnlyWholeIntervalsWithTheirCurtailedTime() {
        connectHome();
        network.runFor(79_000);
        region.setCurtailment();
        pushFromPrimary();
        network.runFor(120_000);

        SequenceNumber applied = region.desired.sequenceNumber();
        assertThat(region.storedReadings)
                .containsExactly(
                        new Reading(GRID_MILLIS + 60_000, INTERVAL_WATT_HOURS, 30, applied),
                        new Reading(GRID_MILLIS + 120_000, INTERVAL_WATT_HOURS, 60, applied));
        // The reply to the next keepalive acknowledges the last one.
        network.runFor(25_000);
        assertThat(home.getBufferedReadingCount()).isZero();
        assertThat(countReceived(MessageKind.UPLOAD)).isZero();
        assertThat(countReceived(MessageKind.BACKLOG_UPLOAD)).isZero();
    }

    @Test
    void completesTheIntervalThatWasOpenAtBoot() {
        home.bootDevice();
        home.agent.resumeInterval(GRID_MILLIS, -10L * TestHome.POWER_WATTS);
        network.runFor(80_000);
        assertThat(region.storedReadings).extracting(Reading::energyWattHours).containsExactly(INTERVAL_WATT_HOURS);
    }

    @Test
    void keepsReadingsUntilTheyAreAcknowledged() {
        region.acceptsReadings = false;
        connectHome();
        network.runFor(300_000);
        assertThat(home.getBufferedReadingCount()).isEqualTo(4);

        region.acceptsReadings = true;
        connectHome();
        assertThat(region.storedReadings).hasSize(4);
    }

    @Test
    void uploadsTheLastTwoDaysOnlyAgainstCredit() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(50 * 3_600_000L);
        region.credit = UploadCredit.NONE;
        home.setLinkUp(true);
        network.runFor(30_000);
        assertThat(region.storedReadings).isEmpty();

        region.credit = new UploadCredit(720, 5000);
        home.setLinkUp(true);
        assertThat(network.runUntil(() -> !region.storedReadings.isEmpty(), 10_000))
                .isEqualTo(5120);
        assertThat(region.storedReadings).hasSize(720);
        region.credit = new UploadCredit(720, 0);
        network.runFor(6000);
        assertThat(region.storedReadings)
                .hasSize(48 * 60)
                .allMatch(reading -> reading.energyWattHours() == INTERVAL_WATT_HOURS);
        assertThat(countReceived(MessageKind.BACKLOG_UPLOAD)).isEqualTo(4);
    }

    @Test
    void keepsItsCreditAfterThreeLostUploads() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(3_600_000);
        region.getNode(0).lostBacklogCount = 3;
        home.setLinkUp(true);

        assertThat(network.runUntil(() -> !region.storedReadings.isEmpty(), 60_000))
                .isEqualTo(80 + 3 * 1500 + 40);
    }

    @Test
    void retriesLastReadingsOfBacklogWithoutWaitingForKeepalive() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(3_600_000);
        region.credit = new UploadCredit(55, 0);
        region.getNode(0).lostUploadCount = 3;
        home.setLinkUp(true);

        assertThat(network.runUntil(() -> home.getBufferedReadingCount() == 0, 60_000))
                .isBetween(3 * 1500L, 4 * 1500L);
    }

    @Test
    void movesBacklogToStandbyAfterOneUnansweredSync() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(3_600_000);
        region.credit = new UploadCredit(0, 2000);
        home.setLinkUp(true);
        network.runFor(1000);
        region.credit = new UploadCredit(1000, 0);
        region.getNode(0).isUp = false;

        // The rest of the delay, one timeout of at most 375 ms, a sync and an upload. A second timeout takes 450 ms or
        // more.
        assertThat(network.runUntil(() -> !region.storedReadings.isEmpty(), 60_000))
                .isLessThan(1080 + 375 + 450);
    }

    @Test
    void asksForCreditAgainAfterTheGivenDelay() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(3_600_000);
        region.credit = new UploadCredit(0, 2000);
        home.setLinkUp(true);
        network.runFor(100);
        region.credit = new UploadCredit(1000, 0);

        assertThat(network.runUntil(() -> !region.storedReadings.isEmpty(), 10_000))
                .isLessThanOrEqualTo(2100);
    }

    @ParameterizedTest
    @ValueSource(ints = {-600_000, -20_000, 20_000, 600_000})
    void neitherReusesNorInventsIntervalsWhenRegionTimeSteps(int offsetMillis) {
        connectHome();
        network.runFor(900_000);
        region.clockOffsetMillis = offsetMillis;
        network.runFor(900_000);

        assertThat(region.storedReadings)
                .hasSizeGreaterThan(15)
                .allMatch(reading -> reading.energyWattHours() == INTERVAL_WATT_HOURS);
        assertThat(region.storedReadings)
                .extracting(Reading::intervalStartMillis)
                .doesNotHaveDuplicates();
    }

    @Test
    void recordsReadingsAfterRegionTimeReturnsFromTheNextDay() {
        region.clockOffsetMillis = 86_400_000;
        connectHome();
        network.runFor(900_000);
        region.clockOffsetMillis = 0;
        network.runFor(900_000);

        assertThat(region.storedReadings).anyMatch(reading -> reading.intervalStartMillis() < GRID_MILLIS + 3_600_000);
        assertThat(region.storedReadings).allMatch(reading -> reading.energyWattHours() == INTERVAL_WATT_HOURS);
    }

    @Test
    void reusesNoIntervalAfterBriefRepliesWithTheTimeOfThePreviousDay() {
        connectHome();
        network.runFor(900_000);
        region.clockOffsetMillis = -86_400_000;
        network.runFor(200_000);
        region.clockOffsetMillis = 0;
        network.runFor(900_000);

        assertThat(region.storedReadings).allMatch(reading -> reading.intervalStartMillis() >= GRID_MILLIS);
    }
}
