package io.gridshed.simulator.fleet.readings;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.appliance.LoadModel;
import io.gridshed.simulator.fleet.step.DeviceStep.ReadingFault;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeviceReadingsTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;

    private final List<AcknowledgedReadingsRow> rows = new ArrayList<>();
    private final ReadingContext context = new ReadingContext(ORIGIN_MILLIS, 300, true);
    private final DeviceReadings readings = new DeviceReadings(
            context,
            (time, _, start, interval, count, energy) ->
                    rows.add(new AcknowledgedReadingsRow(time, "d1", start, interval, count, energy)),
            1,
            new ApplianceModel(LoadModel.PHYSICAL, Map.of(), BehaviorSettings.DEFAULT, null, 1, ORIGIN_MILLIS)
                    .createAppliance(1, DeviceType.THERMOSTAT));

    @Test
    void uploadsEachIntervalOnceAndLogsRunsWithTheirEnergy() {
        readings.addHistory(12);
        appendReading(0, -5, 0);
        appendReading(1, 20, 300);
        List<Reading> uploaded = uploadAll(7);
        readings.addHistory(576);
        appendReading(3, 30, 300);
        uploaded.addAll(uploadAll(500));
        readings.logAcknowledgedReadings();

        assertThat(uploaded)
                .extracting(Reading::intervalStartMillis)
                .hasSize(591)
                .doesNotHaveDuplicates();
        assertThat(uploaded).contains(new Reading(ORIGIN_MILLIS + 300_000, 20, 300, new SequenceNumber(2, 9)));
        assertThat(rows).extracting(AcknowledgedReadingsRow::readingCount).containsExactly(13, 1, 576, 1);
        assertThat(rows.stream()
                        .mapToLong(AcknowledgedReadingsRow::energyWattHours)
                        .sum())
                .isEqualTo(uploaded.stream().mapToLong(Reading::energyWattHours).sum());
    }

    @Test
    void ignoresARepeatedAcknowledgement() {
        readings.addHistory(10);

        assertThat(readings.removeReadings(context.toStartMillis(-10), 4, 1)).isEqualTo(4);
        assertThat(readings.removeReadings(context.toStartMillis(-10), 4, 2)).isZero();
        assertThat(readings.getUploadCount()).isEqualTo(6);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESEND_ACKNOWLEDGED_HISTORY", "RESEND_WITH_DIFFERENT_BATCH_BOUNDARIES"})
    void resendsEqualReadingsAcrossGapsWithoutLoggingThem(ReadingFault fault) {
        readings.addHistory(13);
        List.of(0, 1, 4).forEach(interval -> appendReading(interval, 10 + interval, 60));
        List<Reading> original = uploadAll(100);
        readings.logAcknowledgedReadings();
        rows.clear();

        readings.injectFault(fault, 0);

        assertThat(uploadAll(100)).isEqualTo(original);
        readings.logAcknowledgedReadings();
        assertThat(rows).isEmpty();
    }

    @Test
    void changesValuesForConflictsAndImplausibleReadings() {
        appendReading(0, 10, 0);
        uploadAll(100);

        readings.injectFault(ReadingFault.SAME_IDENTITY_DIFFERENT_VALUE, 0);
        readings.injectFault(ReadingFault.IMPLAUSIBLE_VALUE, 0);
        appendReading(1, 10, 0);
        appendReading(2, 10, 0);

        assertThat(uploadAll(100)).extracting(Reading::energyWattHours).containsExactly(10_000_000, 10, 17);
        readings.logAcknowledgedReadings();
        assertThat(rows).extracting(AcknowledgedReadingsRow::energyWattHours).containsExactly(10L, 10L);
    }

    @Test
    void resendsContinuouslyUntilTheEndTime() {
        appendReading(0, 10, 0);
        uploadAll(100);

        readings.injectFault(ReadingFault.RESEND_CONTINUOUSLY, 5);

        assertThat(uploadAll(100)).hasSize(5);
    }

    private void appendReading(int interval, int wattHours, int curtailedSeconds) {
        readings.appendReading(
                new Reading(context.toStartMillis(interval), wattHours, curtailedSeconds, new SequenceNumber(2, 9)));
    }

    /** Acknowledges one chunk per microsecond, from time 1. */
    private List<Reading> uploadAll(int maxChunkLength) {
        List<Reading> uploaded = new ArrayList<>();
        for (long nowMicros = 1; readings.getUploadCount() > 0; nowMicros++) {
            ReadingChunk chunk = readings.peekReadings(maxChunkLength);
            uploaded.addAll(chunk.toReadings());
            readings.removeReadings(chunk.getFirstIntervalStartMillis(), chunk.getReadingCount(), nowMicros);
        }
        return uploaded;
    }
}
