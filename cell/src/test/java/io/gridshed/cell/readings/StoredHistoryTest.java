package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createBatch;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static io.gridshed.cell.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.cell.control.ControlMessages;
import io.gridshed.cell.control.FakeControlPlane;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.settlement.readings.ReadingQuery;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When meters are surveyed, and how late readings can be corrected. */
class StoredHistoryTest {
    private static final int NOW_INTERVAL = 288;
    private static final int PINNED_INTERVAL = -200 * 288;

    private final FakeControlPlane control = new FakeControlPlane() {
        @Override
        public long getRegionTimeMillis() {
            return toMillis(NOW_INTERVAL);
        }
    };

    /** Advances by a second at each call, so a survey takes one second and so does each poll. */
    private final TimeSource timeSource = new TimeSource() {
        private long nanos;

        @Override
        public long getEpochMillis() {
            return toMillis(NOW_INTERVAL);
        }

        @Override
        public long getMonotonicNanos() {
            nanos += 1_000_000_000;
            return nanos;
        }
    };

    private final ReadingValidator validator = new ReadingValidator(
            GRID, ReadingSettings.DEFAULT, _ -> new MeterRange(0, 2400), control::getRegionTimeMillis);
    private SegmentStore store;
    private ReadingsStateMachine readings;
    private InMemoryLog log;
    private LogReadingSink sink;

    @BeforeEach
    void startLog(@TempDir Path directory) throws IOException {
        control.applyEntry(control.createEntry().setInitializeCellId("cell"));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEpochChange("cell")));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEnrollment(2, 1)));
        store = new SegmentStore(directory.resolve("store"), GRID, 1 << 20, Throwable::printStackTrace);
        readings = new ReadingsStateMachine(
                GRID, store, new LastEntryStateMachine(), (start, _) -> start == toMillis(PINNED_INTERVAL));
        log = new InMemoryLog(readings);
        sink = new LogReadingSink(log::appendEntry, validator, timeSource, new SimpleMeterRegistry());
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void surveysMetersOnceHistoryHasStoppedArriving() {
        var observations = new DeviceObservations();
        var monitor = new MeterMonitor(
                control,
                readings,
                PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT),
                timeSource);
        monitor.surveyMetersIfDue(0);

        for (int interval = 0; interval < 240; interval += 5) {
            sink.submitWithoutDelay(createBatch(0, createChunk(interval, 1992, 1992, 1992, 1992, 1992)))
                    .join();
            monitor.surveyMetersIfDue(log.readBarrier().join());
        }
        assertThat(observations.isDisqualified(0)).isFalse();
        monitor.surveyMetersIfDue(log.readBarrier().join());

        assertThat(observations.isDisqualified(0)).isTrue();
    }

    @Test
    void correctsBeyondRetentionOnlyWhatAResultKeeps() {
        assertThatThrownBy(() -> correctReading(PINNED_INTERVAL - 1)).hasMessageContaining("older than retention_days");
        assertThat(correctReading(PINNED_INTERVAL).getCountedCount()).isOne();

        var query = new ReadingQuery(
                log.readBarrier().join(), 0, 1, toMillis(PINNED_INTERVAL), toMillis(PINNED_INTERVAL + 1));
        assertThat(readings.readBlock(query).getEnergyWattHours(0, 0)).isEqualTo(77);
    }

    @Test
    void doesNotCountAnImportedRowThatLosesToAConcurrentUpload() {
        var delayedSink = new LogReadingSink(
                entry -> {
                    sink.submitWithoutDelay(createBatch(0, createChunk(0, 50))).join();
                    return log.appendEntry(entry);
                },
                validator,
                timeSource,
                new SimpleMeterRegistry());
        var request = ReadingFileBatch.newBuilder();
        request.addRunsBuilder()
                .setDeviceId("d0")
                .setChunk(ByteString.copyFrom(createChunk(0, 77).getEncoded()));

        ReadingFileReply reply = createFileService(delayedSink).storeBatch(request.build());

        var query = new ReadingQuery(log.readBarrier().join(), 0, 1, toMillis(0), toMillis(1));
        checkState(readings.readBlock(query).getEnergyWattHours(0, 0) == 50, "The upload did not commit first");
        assertThat(reply.getCountedCount()).isZero();
        assertThat(reply.getConflictCount()).isOne();
        assertThat(reply.getProblemsList()).singleElement().asString().contains("77 Wh", "50 Wh");
    }

    private ReadingFileReply correctReading(int interval) {
        var request = ReadingFileBatch.newBuilder()
                .setCorrection(CorrectionRecord.newBuilder().setRequestId("r" + interval));
        request.addRunsBuilder()
                .setDeviceId("d0")
                .setChunk(ByteString.copyFrom(createChunk(interval, 77).getEncoded()));
        return createFileService(sink).storeBatch(request.build());
    }

    private ReadingFileService createFileService(LogReadingSink localSink) {
        return new ReadingFileService(control, validator, localSink, log, readings);
    }
}
