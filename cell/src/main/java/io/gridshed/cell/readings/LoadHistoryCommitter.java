package io.gridshed.cell.readings;

import com.google.common.base.Suppliers;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.dispatch.forecast.LoadModel;
import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Commits the hourly loads of the days whose readings have changed, while this node leads. Not thread-safe. */
final class LoadHistoryCommitter {
    private static final int HOURS_PER_DAY = 24;
    /** An hour is surveyed this share of an hour after its end, once its last readings have been uploaded. */
    private static final double UPLOAD_DELAY_HOURS = 0.2;
    /** The pause after a pass, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 200;

    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
    /** A smaller change of a load ratio, as from a few late readings, is not committed. */
    private static final double TOLERANCE_RATIO = 0.002;

    /** What a day's last survey covered. */
    private record Coverage(long changeIndex, int hourCount) {}

    private final ControlPlane control;
    private final ReadingSource readings;
    private final ZoneId zone;
    private final long hourMillis;
    private final LongSupplier getMonotonicNanos;
    private final NavigableMap<Long, Coverage> coveragesByDay = new TreeMap<>();
    private long dueNanos;

    /** @param hourMillis the length of an appliance hour */
    LoadHistoryCommitter(
            ControlPlane control,
            ReadingSource readings,
            ZoneId zone,
            long hourMillis,
            LongSupplier getMonotonicNanos) {
        this.control = control;
        this.readings = readings;
        this.zone = zone;
        this.hourMillis = hourMillis;
        this.getMonotonicNanos = getMonotonicNanos;
        dueNanos = getMonotonicNanos.getAsLong();
    }

    void commitLoadsIfDue(long readingsIndex) {
        long startNanos = getMonotonicNanos.getAsLong();
        if (!control.isLeader() || !control.isClockConfirmed() || startNanos - dueNanos < 0) {
            return;
        }
        long endHour = (control.getRegionTimeMillis() - (long) (UPLOAD_DELAY_HOURS * hourMillis)) / hourMillis;
        long lastDay = (endHour - 1) / HOURS_PER_DAY;
        coveragesByDay.headMap(lastDay - LoadModel.HISTORY_DAY_COUNT).clear();
        Supplier<LoadSurveyor> surveyor = Suppliers.memoize(() -> new LoadSurveyor(
                control.getState().getRegistry(),
                control.getState().getCandidateTable().presence().disqualifiedDevices()::contains,
                readings,
                hourMillis));
        for (long day = lastDay; day >= lastDay - LoadModel.HISTORY_DAY_COUNT; day--) {
            long startMillis = day * HOURS_PER_DAY * hourMillis;
            int hourCount = (int) Math.min(HOURS_PER_DAY, endHour - day * HOURS_PER_DAY);
            var coverage = new Coverage(
                    Math.min(
                            readingsIndex,
                            readings.getLastChangeIndex(startMillis, startMillis + hourCount * hourMillis)),
                    hourCount);
            if (coverage.changeIndex() > 0 && !coverage.equals(coveragesByDay.get(day))) {
                if (!commitDay(surveyor.get(), readingsIndex, startMillis, hourCount)) {
                    break;
                }
                coveragesByDay.put(day, coverage);
            }
        }
        long endNanos = getMonotonicNanos.getAsLong();
        dueNanos = endNanos + Math.min(MAX_PAUSE.toNanos(), PAUSE_FACTOR * (endNanos - startNanos));
    }

    /** Returns false if an entry may not have been committed. */
    private boolean commitDay(LoadSurveyor surveyor, long readingsIndex, long startMillis, int hourCount) {
        try {
            return surveyor.surveyHours(readingsIndex, startMillis, hourCount, zone).stream()
                    .filter(this::differsFromCommitted)
                    .allMatch(loads -> control.appendLoads(loads)
                            .handle((_, failure) -> failure == null)
                            .join());
        } catch (ReadingsExpiredException _) {
            // The loads that were committed before the expiry remain.
            return true;
        }
    }

    private boolean differsFromCommitted(TimeSeries loads) {
        TimeSeries committed = control.getState().getTimeSeries(loads.getName());
        return IntStream.range(0, loads.getValuesCount()).anyMatch(i -> {
            int index = Collections.binarySearch(committed.getTimeMillisList(), loads.getTimeMillis(i));
            return index < 0 || Math.abs(committed.getValues(index) - loads.getValues(i)) > TOLERANCE_RATIO;
        });
    }
}
