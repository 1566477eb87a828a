package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceReportsTest {
    private static final long REPORT_MILLIS = 1_800_000_000_000L;
    private static final long TIMEOUT_MILLIS = 60_000;

    @ParameterizedTest
    @CsvSource({
        "WATER_HEATER, 0, 0, 2147483647, 8000",
        "WATER_HEATER, 0, 0, -4000, 0",
        "BATTERY, 0, 0, -2147483647, -8000",
        "THERMOSTAT, 6000, 24000, -5000, -5000",
        "THERMOSTAT, 6000, 24000, 30000, 24000"
    })
    void clampsPowerToTheEnrolledRange(DeviceType type, int exportLimit, int importLimit, int reported, int expected) {
        var device = DeviceRecord.newBuilder()
                .setDeviceType(type.ordinal())
                .setIsMeterRangeKnown(true)
                .setMeterExportLimitWatts(exportLimit)
                .setMeterImportLimitWatts(importLimit);

        assertThat(createReports(device, reported, 0).getMeasurement(0))
                .isEqualTo(PowerMeasurement.packMeasurement(REPORT_MILLIS, expected, true));
    }

    @Test
    void extendsTheTimeoutByTheRefreshInterval() {
        assertThat(createReports(DeviceRecord.newBuilder(), 1000, 61).isReporting(0))
                .isFalse();
        assertThat(createReports(DeviceRecord.newBuilder().setConnector("cloud").setRefreshSeconds(300), 1000, 360)
                        .isReporting(0))
                .isTrue();
        assertThat(createReports(DeviceRecord.newBuilder().setConnector("cloud").setRefreshSeconds(300), 1000, 361)
                        .isReporting(0))
                .isFalse();
    }

    @Test
    void requiresKeepalivesOfASlowMeterWithoutAConnector() {
        DeviceReports reports = createReports(DeviceRecord.newBuilder().setRefreshSeconds(300), 1000, 200);

        assertThat(reports.isReporting(0)).isFalse();
        assertThat(reports.isSilent(0)).isTrue();

        reports.observations().recordContact(0, REPORT_MILLIS + 190_000);

        assertThat(reports.isReporting(0)).isTrue();
        assertThat(reports.isSilent(0)).isFalse();
    }

    @Test
    void requiresKeepalivesOfALateDeviceThatStatesTheAgeOfItsPower() {
        DeviceReports reports =
                createReports(DeviceRecord.newBuilder().setConnector("cloud").setRefreshSeconds(900), 1000, 61);
        assertThat(reports.isReporting(0)).isTrue();
        assertThat(reports.getPowerAgeMillis(0)).isEqualTo(450_000);

        reports.observations().recordPowerTime(0, REPORT_MILLIS - 600_000);

        assertThat(reports.isReporting(0)).isFalse();
        assertThat(reports.getPowerAgeMillis(0)).isEqualTo(661_000);
    }

    private static DeviceReports createReports(DeviceRecord.Builder device, int powerWatts, int ageSeconds) {
        var table = new DeviceTable();
        table.setRecord(0, device.setRatedWatts(4000).build());
        var observations = new DeviceObservations();
        observations.recordMeasurement(0, PowerMeasurement.packMeasurement(REPORT_MILLIS, powerWatts, true), 0);
        return new DeviceReports(
                new DeviceTableView(() -> table),
                observations,
                _ -> true,
                REPORT_MILLIS + ageSeconds * 1000L,
                TIMEOUT_MILLIS);
    }
}
