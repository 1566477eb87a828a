package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.observation.EventCounts;
import io.gridshed.registry.format.Bitmaps;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class EventCountCacheTest {
    /** A scan of this many devices has a lifetime of 100 ms. */
    private static final int DEVICE_COUNT = 10_000;

    private long nowMillis = ManualTimeSource.START_MILLIS;
    private final FakeControlPlane control = new FakeControlPlane() {
        @Override
        public long getRegionTimeMillis() {
            return nowMillis;
        }
    };
    private final DeviceObservations observations = new DeviceObservations();
    private final EventCountCache cache = new EventCountCache(
            control.getState(),
            PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT),
            control::getRegionTimeMillis);
    private final EventSpec spec = ControlMessages.createSpec("peak", nowMillis);

    @BeforeEach
    void scanBeforeConfirmations() {
        control.applyEntry(control.createEntry().setInitializeCellId("cell"));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEpochChange("cell")));
        control.applyEntry(control.createEntry().setRegistryChange(ControlMessages.createEnrollment(2, DEVICE_COUNT)));
        control.applyEntry(control.createEntry().setEventSpec(spec));
        control.applyEntry(control.createEntry()
                .setRound(ControlMessages.createFirstRound(
                        "peak", IntStream.range(0, DEVICE_COUNT).toArray())));
        assertThat(getCounts().getConfirmedCount()).isZero();
        IntStream.range(0, DEVICE_COUNT)
                .forEach(index -> observations.recordConfirmation(
                        index, control.getState().getAppliedIndex()));
    }

    @Test
    void reusesAScanAndRefreshesItBeforeItExpires() {
        nowMillis += 50;
        assertThat(getCounts().getConfirmedCount()).isZero();

        cache.refreshScans();

        assertThat(getCounts().getConfirmedCount()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void scansAgainAfterACancel() {
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder().setRevision(2).setIsCancelled(true)));
        observations.recordConfirmation(0, control.getState().getAppliedIndex());

        assertThat(getCounts().getUnconfirmedReleaseCount()).isEqualTo(DEVICE_COUNT - 1);
    }

    @Test
    void countsNoReleaseWhoseConfirmationIsOnlyInTheLog() {
        control.applyEntry(control.createEntry()
                .setEventSpec(spec.toBuilder().setRevision(2).setIsCancelled(true)));
        control.applyEntry(control.createEntry()
                .setConfirmations(ConfirmationsEntry.newBuilder()
                        .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(3, DEVICE_COUNT)))
                        .setObservedLogIndex(control.getState().getAppliedIndex())));

        assertThat(getCounts().getUnconfirmedReleaseCount()).isEqualTo(3);
    }

    @Test
    void countsAReleaseAfterTheScanAsUnconfirmed() {
        nowMillis += 100;
        assertThat(getCounts().getConfirmedCount()).isEqualTo(DEVICE_COUNT);

        control.applyEntry(control.createEntry()
                .setRound(RoundEntry.newBuilder()
                        .setEventId("peak")
                        .setEventRevision(1)
                        .setPreviousRoundNumber(1)
                        .setReleasedDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(7)))));

        assertThat(getCounts().getConfirmedCount()).isEqualTo(DEVICE_COUNT - 1);
        assertThat(getCounts().getUnconfirmedReleaseCount()).isEqualTo(1);
    }

    @Test
    void separatesTheDevicesWhoseTimeInARampHasPassed() {
        control.applyEntry(control.createEntry()
                .setEventSpec(
                        spec.toBuilder().setRevision(2).setIsCancelled(true).setCancelRampMillis(60_000)));
        nowMillis += 45_000;

        EventCountCache.Figures figures =
                cache.getFigures(control.getState().findEvent("peak").orElseThrow());

        assertThat(figures.returnedCount()).isBetween(DEVICE_COUNT * 7 / 10, DEVICE_COUNT * 8 / 10);
        assertThat(figures.assignedHomeCount()).isBetween(1, DEVICE_COUNT - figures.returnedCount());
        assertThat(figures.counts().getUnconfirmedReleaseCount()).isEqualTo(figures.returnedCount());
    }

    private EventCounts getCounts() {
        return cache.getFigures(control.getState().findEvent("peak").orElseThrow())
                .counts();
    }
}
