package io.gridshed.connector.ocpp;

import com.google.common.primitives.Ints;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.MeterRegister;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a charger's registers into interval readings. Each reading starts from the register that the cell has stored, so
 * that the readings of all processes add up to the meter's difference.
 */
final class ReadingRecorder {
    private static final long ALIGNED_SAMPLE_TIMEOUT_MILLIS = 30_000;
    private static final long RETRY_DELAY_MILLIS = 2000;

    private final AttachedDevice device;
    private final SessionRuntime runtime;
    private final CurtailmentLog curtailments;
    private final Runnable progressListener;
    private final long intervalMillis;
    private final RegisterSeries series;
    private @Nullable MeterRegister stored;
    private boolean isStoredRegisterKnown;
    private boolean isRequestOutstanding;
    private long retryMillis;
    private long newestAlignedMillis;

    /** The region time of the connection, or of the last queued sample's arrival. */
    private long backlogMillis;

    ReadingRecorder(
            OcppContext context,
            AttachedDevice device,
            SessionRuntime runtime,
            CurtailmentLog curtailments,
            Runnable progressListener) {
        this.progressListener = progressListener;
        this.device = device;
        this.runtime = runtime;
        this.curtailments = curtailments;
        intervalMillis = context.readingIntervalSeconds() * 1000L;
        series = new RegisterSeries(intervalMillis);
        backlogMillis = context.getRegionMillis();
        retryMillis = runtime.getMonotonicMillis();
    }

    /** Returns whether the sample is a boundary's register, whose call may be answered only once {@link #isDurable}. */
    boolean addSample(MeterSample sample, boolean isQueued, long nowMillis) {
        if (isQueued) {
            backlogMillis = nowMillis;
        }
        long boundaryMillis = sample.timeMillis() / intervalMillis * intervalMillis;
        // A triggered sample can fall on a boundary and overtake a backlog, which storing it at once would discard.
        boolean isInOrder = (isQueued && !sample.contexts().contains("Trigger"))
                || sample.contexts().contains("Sample.Clock")
                || boundaryMillis <= getStoredBoundaryMillis() + intervalMillis;
        boolean isNextBoundary = series.addSample(sample.timeMillis(), sample.energyWattHours()) && isInOrder;
        if (isNextBoundary) {
            newestAlignedMillis = Math.max(newestAlignedMillis, boundaryMillis);
        }
        return isNextBoundary;
    }

    /** Returns whether the cell has stored every boundary that the charger has reported. */
    boolean isDurable() {
        return newestAlignedMillis <= getStoredBoundaryMillis();
    }

    /** Starts the next request to the cell, if one is due. */
    void storeNextReadings(long nowMillis) {
        if (isRequestOutstanding || runtime.getMonotonicMillis() < retryMillis) {
            return;
        }
        if (!isStoredRegisterKnown) {
            awaitResponse(device.loadRegister(), register -> setStoredRegister(register.orElse(null)));
            return;
        }
        // Aligned samples arrive in order, so none is expected before the newest one.
        long overdueMillis = nowMillis - ALIGNED_SAMPLE_TIMEOUT_MILLIS;
        List<MeterRegister> registers = series.listRegisters(
                getStoredBoundaryMillis(),
                Math.max(newestAlignedMillis, overdueMillis >= backlogMillis ? overdueMillis : 0));
        if (!registers.isEmpty()) {
            isStoredRegisterKnown = false;
            awaitResponse(device.storeReadings(createReadings(registers), registers.getLast()), _ -> {
                // Another process may have stored another interpolated value first, so that one is loaded again.
                if (!registers.getLast().isInterpolated()) {
                    setStoredRegister(registers.getLast());
                }
            });
        }
    }

    private void setStoredRegister(@Nullable MeterRegister register) {
        isStoredRegisterKnown = true;
        stored = register;
        if (register != null) {
            series.continueFrom(register);
        }
    }

    private long getStoredBoundaryMillis() {
        return stored == null ? 0 : stored.boundaryMillis();
    }

    /** Leaves out an interval in which the register falls, as after a reset or a replacement of the meter. */
    private List<Reading> createReadings(List<MeterRegister> registers) {
        List<Reading> readings = new ArrayList<>();
        MeterRegister start = stored;
        for (MeterRegister end : registers) {
            if (start != null
                    && end.boundaryMillis() == start.boundaryMillis() + intervalMillis
                    && end.energyWattHours() >= start.energyWattHours()) {
                readings.add(new Reading(
                        start.boundaryMillis(),
                        Ints.saturatedCast(end.energyWattHours() - start.energyWattHours()),
                        curtailments.countCurtailedSeconds(start.boundaryMillis(), end.boundaryMillis()),
                        start.isInterpolated() || end.isInterpolated()
                                ? new SequenceNumber(0, ReadingMarkers.ESTIMATE_INDEX)
                                : curtailments.findSequenceNumber(end.boundaryMillis())));
            }
            start = end;
        }
        return readings;
    }

    private <T> void awaitResponse(CompletableFuture<T> response, Consumer<T> responseHandler) {
        isRequestOutstanding = true;
        var _ = response.whenCompleteAsync(
                (value, failure) -> {
                    isRequestOutstanding = false;
                    if (failure == null) {
                        responseHandler.accept(value);
                    } else {
                        retryMillis = runtime.getMonotonicMillis() + RETRY_DELAY_MILLIS;
                    }
                    progressListener.run();
                },
                runtime);
    }
}
