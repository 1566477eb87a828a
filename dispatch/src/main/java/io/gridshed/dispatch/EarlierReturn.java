package io.gridshed.dispatch;

import com.google.common.base.Suppliers;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** The decaying rebound of an event whose devices have all returned by the end of another event. */
final class EarlierReturn {
    /** Covers the error of the model: the true rebound was up to 1.42 times that of the default one. */
    private static final double MARGIN_RATIO = 1.5;

    /**
     * The devices are curtailed from {@code beginMillis}, and return evenly over {@code windowMillis} from {@code endMillis}, but
     * none after {@code returnMillis}. A device that begins later or returns earlier has a lower rebound afterwards.
     */
    record Times(long beginMillis, long endMillis, long windowMillis, long returnMillis) {}

    private final DeviceRegistry registry;
    private final RoaringBitmap selected;
    private final OverlappingReturns.PendingSelection pending;

    /** By device type, per rated watt. They are simulated only if the event has devices on a limited feeder. */
    private final List<Supplier<Double>> residualRatios;

    /** @param model the other event's devices at its end */
    EarlierReturn(
            DeviceRegistry registry,
            RoaringBitmap selected,
            OverlappingReturns.PendingSelection pending,
            Times times,
            ReturnModel model) {
        this.registry = registry;
        this.selected = selected;
        this.pending = pending;
        residualRatios = DeviceType.ALL.stream()
                .<Supplier<Double>>map(type -> Suppliers.memoize(() -> model.computeResidualRatio(
                        type,
                        times.beginMillis(),
                        times.endMillis(),
                        times.returnMillis(),
                        timeMillis ->
                                1 - (double) (timeMillis - times.endMillis()) / Math.max(1, times.windowMillis()))))
                .toList();
    }

    /** Returns a bound of the rebound among {@code members} from the other event's end on. It is infinite if none is known. */
    double estimateResidualWatts(RoaringBitmap members) {
        double pendingWatts =
                pending.probability() == 0 ? 0 : pending.probability() * sumWatts(members, pending.candidates());
        return MARGIN_RATIO * (sumWatts(members, selected) + pendingWatts);
    }

    private double sumWatts(RoaringBitmap members, RoaringBitmap devices) {
        return RoaringBitmap.and(members, devices).stream()
                .mapToDouble(deviceIndex -> registry.getRatedWatts(deviceIndex)
                        * residualRatios
                                .get(registry.getDeviceType(deviceIndex).ordinal())
                                .get())
                .sum();
    }
}
