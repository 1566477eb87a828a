package io.gridshed.core.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.plan.proto.FeederExcess;
import io.gridshed.core.plan.proto.ReturnForecast;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.FeederLimits;
import io.gridshed.core.region.proto.RegistryChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The region has five equal feeders. The limit of {@code f0} is so low that its excess is nearly its rebound. */
class FeederShareTest {
    private static final int DEVICE_COUNT = 5000;

    private final PlannerFixture region = new PlannerFixture();

    @BeforeEach
    void enrollDevices() {
        region.enrollDevices(DEVICE_COUNT, 5);
        region.advanceRound(DEVICE_COUNT);
        putLimit(1);
    }

    @Test
    void plansTheWholeReboundForTheOnlyFeederOfAnAmendedScope() {
        EventSpec.Builder spec = region.createSpec("E1", 200, 50);
        region.dispatchEvent(spec);
        region.advanceRound(DEVICE_COUNT);

        spec.setRevision(2).getScopeBuilder().addFeeders("f0");
        region.dispatchEvent(spec);

        ReturnForecast forecast = region.getEvent("E1").controllerState().getReturnForecast();
        assertThat(getExcessWatts(forecast)).isGreaterThan(forecast.getPeakReboundWatts() * 9 / 10);
    }

    @Test
    void plansMoreOfTheReboundForTheLeastUsedFeeder() {
        long uniformWatts = quoteExcessWatts(region.createSpec("E2", 200, 50));
        EventSpec.Builder earlier = region.createSpec("E1", 3400, 95)
                .setEndMillis(region.nowMillis + 20_000)
                .setRestoreWindowMillis(0);
        earlier.getScopeBuilder()
                .addFeeders("f1")
                .addFeeders("f2")
                .addFeeders("f3")
                .addFeeders("f4");
        region.dispatchEvent(earlier);
        for (int round = 0; round < 30; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.commitConfirmations();
        }

        assertThat(quoteExcessWatts(region.createSpec("E2", 200, 50))).isGreaterThan(2 * uniformWatts);
    }

    @Test
    void comparesTheReboundWithTheRegionsPartOfALimit() {
        EventSpec.Builder spec = region.createSpec("E1", 200, 50);
        putLimit(quoteExcessWatts(spec) * 3 / 2);
        assertThat(quoteExcessWatts(spec)).isZero();

        spec.getFeederFractionsBuilder().putFractions("f0", 0.5);

        assertThat(quoteExcessWatts(spec)).isPositive();
    }

    private long quoteExcessWatts(EventSpec.Builder spec) {
        return getExcessWatts(region.quoteCapacity(spec).getPlan().getReturnForecast());
    }

    private static long getExcessWatts(ReturnForecast forecast) {
        return forecast.getFeederExcessesList().stream()
                .mapToLong(FeederExcess::getExcessWatts)
                .sum();
    }

    private void putLimit(long watts) {
        region.applyChange(RegistryChange.newBuilder()
                .setPutFeederLimits(FeederLimits.newBuilder().putMaxReboundWatts("f0", watts)));
    }
}
