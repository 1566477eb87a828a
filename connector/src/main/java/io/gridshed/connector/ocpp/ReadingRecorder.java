package io.gridshed.connector.ocpp;

import static java.util.Comparator.comparingLong;

import com.google.common.primitives.Ints;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a charger's samples into interval readings, in three steps: it stores registers, then the differences of adjacent
 * stored registers, and then marks their period as complete. The cell decides each boundary's register, so every
 * process derives the same readings, and finishes the steps of one that has crashed, or of a period whose estimates were replaced.
 */
final class ReadingRecorder {
    private static final long MAX_ALIGNMENT_ERROR_MILLIS = 3000;
    private static final long ALIGNED_SAMPLE_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_REGISTERS_PER_REQUEST = RegisterSet.MAX_REGISTER_COUNT / 2;
    private static final long RETRY_DELAY_MILLIS = 2000;

    private final AttachedDevice device;
    private final SessionRuntime runtime;
    private final CurtailmentLog curtailments;
    private final Runnable progressListener;
    private final long intervalMillis;
    private final RegisterSeries series;
    private final StationSamples stationSamples;

    /** The aligned samples that are not stored yet, by boundary. */
    private final NavigableMap<Long, MeterRegister> pendingRegisters = new TreeMap<>();

    /** The oldest stored registers of consecutive boundaries whose period is not complete: none, or at least two. */
    private List<MeterRegister> incompleteRun = List.of();

    private boolean areRegistersLoaded;
    private boolean isRequestOutstanding;
    private long retryMillis;

    /** The region time of the connection, or of the last queued sample's arrival. */
    private long backlogMillis;

    /** The boundaries up to this time are estimated without waiting, so that a backlog is never only in memory. */
    private long estimateUntilMillis;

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
        stationSamples = new StationSamples(device.getProfile().ratedWatts());
        backlogMillis = context.getRegionMillis();
        retryMillis = runtime.getMonotonicMillis();
    }

    /**
     * Returns whether the sample's call may be answered only once {@link #isDurable}.
     *
     * @param isOutlet false for a register of the whole charger
     */
    boolean addSample(MeterSample sample, boolean isOutlet, boolean isQueued, long nowMillis) {
        boolean isClockSample = sample.contexts().contains("Sample.Clock");
        if (isQueued) {
            backlogMillis = nowMillis;
        }
        long boundaryMillis = findNearestBoundary(sample);
        if (isClockSample && Math.abs(sample.timeMillis() - boundaryMillis) > MAX_ALIGNMENT_ERROR_MILLIS) {
            estimateUntilMillis = sample.timeMillis();
        } else if (isQueued) {
            estimateUntilMillis = sample.timeMillis() - ALIGNED_SAMPLE_TIMEOUT_MILLIS;
        }
        boolean isBoundarySample =
                isClockSample || (sample.contexts().isEmpty() && sample.timeMillis() == boundaryMillis);
        if (isOutlet) {
            addOutletSample(sample);
        } else {
            stationSamples.addSample(sample, isBoundarySample);
        }
        resolveStationSamples();
        return isBoundarySample
                || (isQueued
                        && (!areRegistersLoaded
                                || !series.interpolateRegisters(estimateUntilMillis)
                                        .isEmpty()));
    }

    /** Returns whether the cell has stored every aligned sample and due estimate, and the readings between adjacent ones. */
    boolean isDurable() {
        return areRegistersLoaded
                && pendingRegisters.isEmpty()
                && stationSamples.getUnstoredSamples().isEmpty()
                && incompleteRun.isEmpty()
                && series.interpolateRegisters(estimateUntilMillis).isEmpty();
    }

    int getPendingRegisterCount() {
        return pendingRegisters.size();
    }

    /** Starts the next request to the cell, if one is due. */
    void storeNextReadings(long nowMillis) {
        if (isRequestOutstanding || runtime.getMonotonicMillis() < retryMillis) {
            return;
        }
        if (!incompleteRun.isEmpty()) {
            var period = RegisterSet.fromCompletePeriod(incompleteRun);
            awaitResponse(
                    device.storeReadings(createReadings(incompleteRun)).thenCompose(_ -> device.mergeRegisters(period)),
                    stored -> setStoredRegisters(stored, List.of()));
            return;
        }
        List<MeterRegister> additions = listNewRegisters(nowMillis).stream()
                .limit(MAX_REGISTERS_PER_REQUEST)
                .toList();
        // The stored registers decide most samples of the whole charger.
        Map<Long, Long> unverified = areRegistersLoaded ? stationSamples.getUnstoredSamples() : Map.of();
        if (!additions.isEmpty() || !unverified.isEmpty() || !areRegistersLoaded) {
            awaitResponse(
                    device.mergeRegisters(RegisterSet.fromRegisters(additions)
                            .mergeWith(RegisterSet.fromUnverifiedSamples(unverified))),
                    stored -> {
                        stationSamples.markSamplesStored(unverified);
                        additions.forEach(register -> pendingRegisters.remove(register.boundaryMillis(), register));
                        setStoredRegisters(stored, additions);
                    });
        }
    }

    /** A clock sample may have the time of the last meter read, which precedes its boundary. */
    private void addOutletSample(MeterSample sample) {
        long boundaryMillis = findNearestBoundary(sample);
        long offsetMillis = sample.timeMillis() - boundaryMillis;
        boolean isClockSample = sample.contexts().contains("Sample.Clock");
        boolean isAligned = isClockSample
                ? Math.abs(offsetMillis) <= Math.min(MAX_ALIGNMENT_ERROR_MILLIS, intervalMillis / 100)
                : offsetMillis == 0 && sample.contexts().isEmpty();
        boolean isEstimate = isClockSample
                && Math.abs(offsetMillis) <= intervalMillis / 10
                && offsetMillis >= -ChargerClock.TOLERANCE_MILLIS;
        if (boundaryMillis <= 0) {
            return;
        }
        if (isAligned || isEstimate) {
            pendingRegisters.merge(
                    boundaryMillis,
                    new MeterRegister(boundaryMillis, sample.energyWattHours(), !isAligned),
                    (first, second) -> first.isInterpolated() && isAligned ? second : first);
        } else {
            series.addSample(sample.timeMillis(), sample.energyWattHours());
        }
    }

    private long findNearestBoundary(MeterSample sample) {
        return Math.floorDiv(sample.timeMillis() + intervalMillis / 2, intervalMillis) * intervalMillis;
    }

    private void resolveStationSamples() {
        stationSamples.resolveSamples(this::findNearestRegister, this::addOutletSample);
    }

    private Map.@Nullable Entry<Long, Long> findNearestRegister(long timeMillis) {
        return Stream.concat(
                        Stream.ofNullable(series.findNearestRegister(timeMillis)),
                        Stream.of(pendingRegisters.floorEntry(timeMillis), pendingRegisters.ceilingEntry(timeMillis))
                                .filter(Objects::nonNull)
                                .map(entry -> Map.entry(
                                        entry.getKey(), entry.getValue().energyWattHours())))
                .min(comparingLong(entry -> Math.abs(entry.getKey() - timeMillis)))
                .orElse(null);
    }

    /** A boundary is estimated only when its aligned sample is overdue. Within a backlog, the samples' own times tell that. */
    private Collection<MeterRegister> listNewRegisters(long nowMillis) {
        if (!areRegistersLoaded || !pendingRegisters.isEmpty()) {
            return pendingRegisters.headMap(nowMillis, true).values();
        }
        long overdueMillis = nowMillis - ALIGNED_SAMPLE_TIMEOUT_MILLIS;
        return series.interpolateRegisters(
                Math.max(Math.min(estimateUntilMillis, nowMillis), overdueMillis >= backlogMillis ? overdueMillis : 0));
    }

    private void setStoredRegisters(RegisterSet stored, List<MeterRegister> additions) {
        areRegistersLoaded = true;
        series.setStoredRegisters(stored, additions);
        stationSamples.addStoredSamples(stored);
        resolveStationSamples();
        List<MeterRegister> run = new ArrayList<>();
        for (MeterRegister register : stored.listRegisters()) {
            long startMillis = register.boundaryMillis() - intervalMillis;
            if (run.isEmpty() || run.getLast().boundaryMillis() != startMillis || stored.isCompleteAt(startMillis)) {
                if (run.size() > 1) {
                    break;
                }
                run.clear();
            }
            run.add(register);
        }
        incompleteRun = run.size() > 1 ? run : List.of();
    }

    /** Leaves out an interval in which the register falls, as after a reset or a replacement of the meter. */
    private List<Reading> createReadings(List<MeterRegister> registers) {
        List<Reading> readings = new ArrayList<>();
        MeterRegister start = registers.getFirst();
        for (MeterRegister end : registers.subList(1, registers.size())) {
            if (end.energyWattHours() >= start.energyWattHours()) {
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
