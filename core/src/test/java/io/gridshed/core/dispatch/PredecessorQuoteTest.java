package io.gridshed.core.dispatch;

import static io.gridshed.core.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.RegistryChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The predecessor is an emergency that holds 80 of 100 devices for 1,800 s, with a restore window of 180 s. */
class PredecessorQuoteTest {
    private final PlannerFixture region = new PlannerFixture();

    @ParameterizedTest
    @CsvSource({
        "0, 0, 95, 1",
        "0, 0, 96, 0",
        "0, 2130, 95, 0",
        "600, 2130, 95, 1",
        "600, 2400, 95, 1",
        "600, 7200, 95, 0"
    })
    void countsEachDeviceEitherAsQuotedOrAsOmitted(long restS, long startS, int priority, double expectedFraction) {
        dispatchPredecessor(restS);
        long startMillis = region.nowMillis + startS * 1000;

        CapacityQuote quote = region.quoteCapacity(region.createSpec("second", 84, priority)
                .setPredecessorEventId("first")
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + 1_800_000));

        assertThat(quote.hasOmittedPredecessorFraction()).isTrue();
        assertThat(quote.getOmittedPredecessorFraction()).isEqualTo(expectedFraction);
        // The minimum holdout is not quoted.
        assertThat(quote.getCapacityWatts() / RATED_WATTS + 80 * expectedFraction)
                .isBetween(80.0, 100.0);
    }

    @Test
    void countsNoDeviceOutsideTheScopeAsOmitted() {
        dispatchPredecessor(600);
        EventSpec.Builder spec = region.createSpec("second", 84, 95).setPredecessorEventId("first");
        region.getEvent("first")
                .assignedDevices()
                .limit(20)
                .forEach((int deviceIndex) -> spec.getScopeBuilder().addFeeders("f" + deviceIndex));

        assertThat(region.quoteCapacity(spec).getOmittedPredecessorFraction()).isEqualTo(0.25);
        assertThat(region.quoteCapacity(spec.clearPredecessorEventId()).hasOmittedPredecessorFraction())
                .isFalse();
    }

    private void dispatchPredecessor(long restS) {
        region.enrollDevices(
                100, (device, deviceIndex) -> device.setProgram("standard").setFeeder("f" + deviceIndex));
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(restS * 1000)));
        region.advanceRound(100);
        region.dispatchEvent(region.createSpec("first", 80, 95)
                .setEndMillis(region.nowMillis + 1_800_000)
                .setRestoreWindowMillis(180_000));
        for (int round = 0; round < 6; round++) {
            region.advanceRound(100);
            assertThat(region.runRound("first")).isEqualTo(80);
        }
    }
}
