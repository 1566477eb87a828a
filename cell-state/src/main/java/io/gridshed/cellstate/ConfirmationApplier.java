package io.gridshed.cellstate;

import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Applies logged confirmations: it shortens superseded periods, and relaxes the commands that had to allow for them. */
final class ConfirmationApplier {
    private final CellData data;
    private final EntryContext context;

    ConfirmationApplier(CellData data, EntryContext context) {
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
        for (TrackedEvent tracked : data.events.getEventsWithOpenPeriods()) {
            EventPeriods periods = tracked.event().periods();
            if (RoaringBitmap.intersects(periods.findUnconfirmedDevices(), confirmed)
                    || PeriodStore.hasExpiredPeriods(tracked, context.timeMillis())) {
                displaced.or(RoaringBitmap.and(periods.findDevicesWithStartBy(), confirmed));
                postponeLimits(
                        tracked.event().getEventId(),
                        data.periods.editPeriods(
                                tracked.event().getEventId(),
                                context.logIndex(),
                                context.timeMillis(),
                                editor -> editor.confirmStates(
                                        data.version.isVersion5()
                                                ? confirmed
                                                : data.periods.omitDevicesInOtherRamps(
                                                        RoaringBitmap.and(confirmed, periods.findUnconfirmedDevices()),
                                                        tracked.event().getEventId(),
                                                        observedLogIndex),
                                        observedLogIndex)));
            }
        }
        RoaringBitmap confirmedInTime =
                Bitmaps.filterBitmap(displaced, deviceIndex -> isConfirmedInTime(deviceIndex, observedLogIndex));
        // Without start_by, the device resumes after a reboot or an outage.
        data.shadows.renewShadows(
                confirmedInTime,
                shadow -> context.numberAsRenewal(shadow.toBuilder())
                        .clearStartByMillis()
                        .build());
        data.events.publishEvents();
    }

    private boolean isConfirmedInTime(int deviceIndex, long observedLogIndex) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        return shadow.getCommandIndex() <= observedLogIndex && context.timeMillis() < shadow.getStartByMillis();
    }

    /** A duration limit counts from the first start, which moves if the periods before a postponed one have become empty. */
    private void postponeLimits(String eventId, List<PeriodCohort> emptyCohorts) {
        TrackedEvent tracked = data.events.getStagedEvent(eventId);
        EventPeriods periods = tracked.event().periods();
        for (PeriodCohort cohort : periods.current()) {
            RoaringBitmap postponed = EventPeriods.uniteDevices(Iterables.filter(
                    emptyCohorts,
                    empty -> empty.getStartMillis() < cohort.getStartMillis()
                            || (cohort.period().getIsPrecooling() && !data.version.isVersion5())));
            postponed.and(cohort.devices());
            if (postponed.isEmpty() || cohort.isRamp() || cohort.period().getStartByMillis() != 0) {
                continue;
            }
            postponed.and(tracked.findExhaustedDevices(RoundApplier.NO_LIMIT));
            Iterable<PeriodCohort> earlier = Iterables.concat(periods.closed(), periods.superseded());
            boolean isVersion5 = data.version.isVersion5();
            postponed.andNot(
                    isVersion5
                            ? EventPeriods.uniteDevices(earlier)
                            : EventPeriods.findLimitedDevices(
                                    earlier, tracked.event().getSpec()));
            Map<Long, RoaringBitmap> limits = data.programs.groupByLimitEnd(
                    postponed,
                    cohort.period().getIsPrecooling() && !isVersion5
                            ? CommandTimes.getPlannedBeginMillis(tracked.event())
                            : cohort.getStartMillis());
            limits.remove(RoundApplier.NO_LIMIT);
            limits.forEach((limitEndMillis, devices) -> data.shadows.reissueCommands(
                    devices,
                    shadow -> context.numberAsCommand(shadow.toBuilder())
                            .setLimitEndMillis(limitEndMillis)
                            .build()));
            data.events.updateEvent(eventId, staged -> staged.withReplacedLimits(limits));
        }
    }
}
