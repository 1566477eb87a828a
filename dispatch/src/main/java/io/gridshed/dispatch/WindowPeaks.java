package io.gridshed.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** The peak rebound of an event for each length of its restore window, if no device is released early. Not thread-safe. */
final class WindowPeaks {
    /** A window is chosen for this share of a limit. The rest covers the model's error. */
    private static final double LIMIT_FRACTION = 0.7;

    private static final double WINDOW_RATIO = 1.2;
    private static final double MINIMUM_WINDOW_HOURS = 1.0 / 12;
    private static final int MAXIMUM_WINDOW_HOURS = 8;

    /** A longer window is chosen only if it lowers the peak by more than this factor. */
    private static final double TOLERATED_PEAK_RATIO = 1.03;

    private final ReturnModel model;
    private final DueTimes dueTimes;
    private final long minWindowMillis;
    private final long reboundMillis;

    /** A sample of the duration limits of each type. 0 is no limit. */
    private final Map<DeviceType, Multiset<Long>> limitsMillis = new EnumMap<>(DeviceType.class);

    private final List<Long> windowsMillis = new ArrayList<>();
    private final Map<Long, Double> peakWattsByWindow = new HashMap<>();

    /** @param model the devices at the end of {@code spec} */
    WindowPeaks(CellState state, DispatchSettings settings, EventSpec spec, RoaringBitmap devices, ReturnModel model) {
        this.model = model;
        dueTimes = DueTimes.fromSpec(spec, settings);
        minWindowMillis = ReturnLimitShares.getMinWindowMillis(spec);
        reboundMillis = ApplianceTimes.getReboundMillis(spec.getEndMillis() - spec.getStartMillis(), settings);
        DeviceRegistry registry = state.getRegistry();
        DeviceType.ALL.forEach(type -> limitsMillis.put(type, LinkedHashMultiset.create()));
        LimitSampler.sampleDevices(devices)
                .forEach((int deviceIndex) -> getLimitsMillis(registry.getDeviceType(deviceIndex))
                        .add(state.getProgram(registry.getProgram(deviceIndex)).getMaxEventDurationMillis()));
        long hourMillis = settings.previewInterval().toMillis();
        for (double hours = MAXIMUM_WINDOW_HOURS;
                hours >= MINIMUM_WINDOW_HOURS && hours * hourMillis > minWindowMillis;
                hours /= WINDOW_RATIO) {
            windowsMillis.addFirst((long) (hours * hourMillis));
        }
        windowsMillis.addFirst(minWindowMillis);
    }

    /** Returns the shortest window that keeps {@code limitWatts} with a margin, or else the one with the lowest peak. */
    long findWindowMillis(double limitWatts) {
        if (!model.hasCurtailedDevices()) {
            // No window changes the rebound. A longer one has longer steps, whose means only appear to have a lower
            // peak.
            return minWindowMillis;
        }
        return findFirstWindow(LIMIT_FRACTION * limitWatts)
                .or(() -> findFirstWindow(TOLERATED_PEAK_RATIO
                        * windowsMillis.stream()
                                .mapToDouble(this::getPeakWatts)
                                .min()
                                .orElseThrow()))
                .orElseThrow();
    }

    double getPeakWatts(long windowMillis) {
        return peakWattsByWindow.computeIfAbsent(
                windowMillis, _ -> simulateWindow(windowMillis).getPeakReboundWatts());
    }

    ReturnModel.Curve simulateWindow(long windowMillis) {
        return model.simulateSchedule(createSchedule(windowMillis), createBoundaries(windowMillis));
    }

    long[] createBoundaries(long windowMillis) {
        return model.createBoundaries(dueTimes.endMillis() + windowMillis, reboundMillis);
    }

    ReturnModel.Schedule createSchedule(long windowMillis) {
        DueTimes times = dueTimes.withWindow(windowMillis);
        // Rounds have replaced the devices whose limits precede the end of the shortest window.
        long earliestLimitMillis = times.endMillis() + minWindowMillis;
        return new ReturnModel.Schedule() {
            @Override
            public double getRemainingFraction(DeviceType type, long timeMillis) {
                if (!isOldestFirst(type)) {
                    return times.getRemainingFraction(Long.MAX_VALUE, timeMillis);
                }
                double sum = 0;
                for (Multiset.Entry<Long> limit : getLimitsMillis(type).entrySet()) {
                    sum += limit.getCount()
                            * model.averageByBegin(
                                    type,
                                    beginMillis -> times.getRemainingFraction(
                                            limit.getElement() == 0
                                                    ? Long.MAX_VALUE
                                                    : Math.max(earliestLimitMillis, beginMillis + limit.getElement()),
                                            timeMillis));
                }
                return sum / getLimitsMillis(type).size();
            }

            @Override
            public boolean isOldestFirst(DeviceType type) {
                return windowMillis > minWindowMillis
                        && getLimitsMillis(type).count(0L)
                                < getLimitsMillis(type).size();
            }
        };
    }

    private Optional<Long> findFirstWindow(double maxPeakWatts) {
        return windowsMillis.stream()
                .filter(windowMillis -> getPeakWatts(windowMillis) <= maxPeakWatts)
                .findFirst();
    }

    private Multiset<Long> getLimitsMillis(DeviceType type) {
        return requireNonNull(limitsMillis.get(type));
    }
}
