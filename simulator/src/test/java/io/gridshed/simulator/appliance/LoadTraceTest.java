package io.gridshed.simulator.appliance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadTraceTest {
    private static final String HEADER = "device_id,interval_start,interval_seconds,energy_wh\n";
    private static final String ROWS = """
            a,2026-08-14T15:00:00-05:00,1800,200
            a,2026-08-14T17:00:00-05:00,1800,300
            a,2026-08-14T16:00:00-05:00,1800,1500
            """;

    @TempDir
    Path directory;

    @Test
    void replaysSeriesFromStartAndShedsAtMostItsLoad() throws IOException {
        LoadTrace trace = LoadTrace.readFile(writeFile(HEADER + ROWS), Instant.parse("2026-08-14T21:10:00Z"));
        var settings = Map.of(DeviceType.THERMOSTAT, new DeviceTypeSettings(1.0, 0, 1, 0, 1.0));
        Appliance appliance = new ApplianceModel(LoadModel.TRACE, settings, BehaviorSettings.DEFAULT, trace, 1, 0)
                .createAppliance(0, DeviceType.THERMOSTAT);
        appliance.startCurtailment(new Action.SetpointOffset(20), ComfortLimit.APPLIANCE_DEFAULT);

        assertThat(appliance.getHistoryWattHours(-3_600_000, 900)).isEqualTo(100);
        assertThat(appliance.getBaselinePowerWatts()).isEqualTo(3000);
        assertThat(appliance.getPowerWatts()).isEqualTo(2000);
        appliance.advanceTo(3_600_000);
        assertThat(appliance.getBaselinePowerWatts()).isEqualTo(600);
        assertThat(appliance.getPowerWatts()).isZero();
    }

    @Test
    void refusesEmptyFileBadRowAndStartOutsideReadings() {
        assertThatThrownBy(() -> LoadTrace.readFile(writeFile(HEADER), null))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("no readings");
        assertThatThrownBy(() -> LoadTrace.readFile(writeFile(HEADER + "a,2026-08-14T15:00:00Z,0,1\n"), null))
                .hasMessageContaining("line 2")
                .hasMessageContaining("interval_seconds");
        assertThatThrownBy(() -> LoadTrace.readFile(writeFile(HEADER + ROWS), Instant.EPOCH))
                .hasMessageContaining("trace_start=1970");
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("readings.csv"), content);
    }
}
