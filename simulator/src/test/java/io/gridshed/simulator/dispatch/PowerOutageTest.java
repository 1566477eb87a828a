package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PowerOutageTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void drawsNothingDuringAnOutageAndRecoversAfterIt() {
        ApplianceModel model = LoopFleet.PHYSICAL
                .withBehavior(Map.of(
                        "time_factor",
                        1,
                        "start_hour",
                        12,
                        "power_outages",
                        List.of(Map.of("start_hour", 13, "duration_h", 3), Map.of("start_hour", -12, "duration_h", 3))))
                .createModel(1, 0);
        List<Appliance> appliances = IntStream.range(0, 200)
                .mapToObj(number -> model.createAppliance(number, DeviceType.THERMOSTAT, "north"))
                .toList();

        assertThat(countRunning(appliances, HOUR_MILLIS / 2)).isBetween(60L, 140L);
        assertThat(countRunning(appliances, 2 * HOUR_MILLIS)).isZero();
        assertThat(appliances)
                .allMatch(appliance -> appliance.getBaselinePowerWatts() == 0
                        && appliance.getHistoryWattHours(-23 * HOUR_MILLIS, 300) == 0);
        assertThat(countRunning(appliances, 41 * HOUR_MILLIS / 10)).isGreaterThan(190);
    }

    private static long countRunning(List<Appliance> appliances, long timeMillis) {
        appliances.forEach(appliance -> appliance.advanceTo(timeMillis));
        return appliances.stream()
                .filter(appliance -> appliance.getPowerWatts() > 0)
                .count();
    }
}
