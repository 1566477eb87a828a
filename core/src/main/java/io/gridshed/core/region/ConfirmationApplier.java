package io.gridshed.core.region;

import com.google.common.collect.Iterables;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.Shadow;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Applies logged confirmations: it shortens superseded periods, and relaxes the commands that had to allow for them. */
final class ConfirmationApplier {
    private final RegionData data;
    private final EntryContext context;

    ConfirmationApplier(RegionData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /**
     * Publishes its changes, so the rest of the entry reads the shortened periods.
     *
     * @param confirmed the devices that have applied the command which they had at {@code observedLogIndex}, or a later one
     */
    void confirmDevices(RoaringBitmap confirmed, long observedLogIndex) {
        var displaced = new RoaringBitmap();
        Map<String, List<PeriodCohort>> emptyCohorts = new LinkedHashMap<>();
        for (TrackedEvent tracked : data.events.getEventsWithOpenPeriods()) {
            EventPeriods periods = tracked.event().periods();
            if (RoaringBitmap.intersects(periods.findUnconfirmedDevices(), confirmed)
                    || PeriodStore.hasExpiredPeriods(tracked, context.timeMillis())) {
                displaced.or(RoaringBitmap.and(periods.findDevicesWithStartBy(), confirmed));
                emptyCohorts.put(
                        tracked.event().getEventId(),
                        data.periods.editPeriods(
                                tracked.event().getEventId(),
                                context.logIndex(),
                                context.timeMillis(),
                                editor -> editor.confirmStates(confirmed, observedLogIndex)));
            }
        }
        RoaringBitmap confirmedInTime =
                Bitmaps.filterBitmap(displaced, deviceIndex -> keepsRest(deviceIndex, observedLogIndex));
        emptyCohorts.forEach((eventId, cohorts) -> postponeLimits(eventId, cohorts, confirmedInTime));
        // Without start_by, the device resumes after a reboot or an outage.
        data.shadows.renewShadows(
                confirmedInTime,
                shadow -> context.numberAsRenewal(shadow.toBuilder())
                        .clearStartByMillis()
                        .build());
        data.events.publishEvents();
    }

    /** Returns whether a displaced device that has confirmed by now begins without a break, or after its rest. */
    private boolean keepsRest(int deviceIndex, long observedLogIndex) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        return shadow.getCommandIndex() <= observedLogIndex
                && context.timeMillis() < shadow.getStartByMillis()
                && (shadow.getNotBeforeMillis() <= context.timeMillis()
                        || shadow.getNotBeforeMillis() - data.devices.getLastCurtailmentEndMillis(deviceIndex)
                                >= data.programs
                                        .getProgram(data.registry.getProgram(deviceIndex))
                                        .getMinRestMillis());
    }

    /**
     * A duration limit counts from the first start, which moves if the periods before a postponed one have become empty.
     *
     * @param confirmedInTime the devices whose {@code start_by} is to be cleared. Those that get a command here are removed.
     */
    private void postponeLimits(String eventId, List<PeriodCohort> emptyCohorts, RoaringBitmap confirmedInTime) {
        TrackedEvent tracked = data.events.getStagedEvent(eventId);
        EventPeriods periods = tracked.event().periods();
        for (PeriodCohort cohort : periods.current()) {
            RoaringBitmap postponed = EventPeriods.uniteDevices(
                    Iterables.filter(emptyCohorts, empty -> empty.getStartMillis() < cohort.getStartMillis()));
            postponed.and(cohort.devices());
            if (postponed.isEmpty() || cohort.isRamp()) {
                continue;
            }
            postponed.and(tracked.findExhaustedDevices(RoundApplier.NO_LIMIT));
            postponed.andNot(EventPeriods.uniteDevices(Iterables.concat(periods.closed(), periods.superseded())));
            Map<Long, RoaringBitmap> limits = data.programs.groupByLimitEnd(postponed, cohort.getStartMillis());
            limits.remove(RoundApplier.NO_LIMIT);
            limits.forEach((limitEndMillis, devices) -> {
                reissueLimit(RoaringBitmap.and(devices, confirmedInTime), limitEndMillis, 0);
                reissueLimit(
                        RoaringBitmap.andNot(devices, confirmedInTime),
                        limitEndMillis,
                        cohort.period().getStartByMillis());
                confirmedInTime.andNot(devices);
            });
            data.events.updateEvent(eventId, staged -> staged.withReplacedLimits(limits));
        }
    }

    private void reissueLimit(RoaringBitmap devices, long limitEndMillis, long startByMillis) {
        data.shadows.reissueCommands(
                devices,
                shadow -> context.numberAsCommand(shadow.toBuilder())
                        .setLimitEndMillis(limitEndMillis)
                        .setStartByMillis(startByMillis)
                        .build());
    }
}
