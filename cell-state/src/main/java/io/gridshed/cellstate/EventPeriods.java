package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.StoredCohort;
import io.gridshed.proto.cell.StoredPeriods;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The curtailment periods of one event. They contain every instant at which a device was or will be curtailed under a
 * state that the event has issued, whichever states the device has received. Immutable, bitmaps included.
 *
 * @param current those of the devices' present states. A renewal extends them.
 * @param superseded those of replaced states that the devices may still hold. A confirmation shortens them.
 * @param closed those that no entry changes again
 * @param devices those with a period: the selected ones, less those that are known not to have begun
 * @param interruptedDevices those with a rest that may be in a break, because they have not confirmed their present state
 */
public record EventPeriods(
        List<PeriodCohort> current,
        List<PeriodCohort> superseded,
        List<PeriodCohort> closed,
        RoaringBitmap devices,
        RoaringBitmap interruptedDevices,
        DeviceOffsets offsets) {
    public static final EventPeriods NONE = new EventPeriods(
            List.of(), List.of(), List.of(), new RoaringBitmap(), new RoaringBitmap(), DeviceOffsets.UNGROUPED);

    /** Returns these periods with {@code newOffsets}, which must keep the offsets of their devices. */
    EventPeriods withOffsets(DeviceOffsets newOffsets) {
        UnaryOperator<List<PeriodCohort>> replaceOffsets = cohorts -> cohorts.stream()
                .map(cohort -> new PeriodCohort(cohort.period(), cohort.devices(), newOffsets))
                .toList();
        return new EventPeriods(
                replaceOffsets.apply(current),
                replaceOffsets.apply(superseded),
                replaceOffsets.apply(closed),
                devices,
                interruptedDevices,
                newOffsets);
    }

    public Iterable<PeriodCohort> getCohorts() {
        return Iterables.concat(closed, superseded, current);
    }

    public Iterable<PeriodCohort> getOpenCohorts() {
        return Iterables.concat(superseded, current);
    }

    boolean hasOpenCohorts() {
        return !current.isEmpty() || !superseded.isEmpty();
    }

    /** Returns a new bitmap of the devices whose confirmation would change these periods. */
    public RoaringBitmap findUnconfirmedDevices() {
        return RoaringBitmap.or(uniteDevices(superseded), interruptedDevices);
    }

    /** Returns a new bitmap of the displaced devices that are not known to have begun this event's curtailment. */
    RoaringBitmap findDevicesWithStartBy() {
        return uniteDevices(Iterables.filter(current, cohort -> cohort.period().getStartByMillis() != 0));
    }

    /** Returns a new bitmap of the devices that have not confirmed a command with {@code start_by} within its timeout. */
    RoaringBitmap findOverdueDevices(long timeMillis) {
        long maxStartByMillis = timeMillis - ControlTiming.START_CONFIRMATION_TIMEOUT.toMillis();
        return RoaringBitmap.and(
                interruptedDevices,
                uniteDevices(Iterables.filter(
                        current,
                        cohort -> !cohort.isRamp()
                                && cohort.period().getStartByMillis() != 0
                                && cohort.period().getStartByMillis() <= maxStartByMillis
                                && cohort.getStartMillis() <= maxStartByMillis)));
    }

    /** Returns the devices with a period in the event's present occurrence. */
    RoaringBitmap findDevices(long occurrenceLogIndex) {
        return occurrenceLogIndex == 0
                ? devices
                : uniteDevices(groupByOccurrence().getOrDefault(occurrenceLogIndex, List.of()));
    }

    /** Returns the devices of those {@code cohorts} that count for the duration limit of the occurrence of {@code spec}. */
    static RoaringBitmap findLimitedDevices(Iterable<PeriodCohort> cohorts, EventSpec spec) {
        long limitLogIndex = EventSteps.getLimitLogIndex(spec);
        return uniteDevices(Iterables.filter(
                cohorts,
                cohort -> !cohort.period().getIsPrecooling()
                        && cohort.period().getOccurrenceLogIndex() == limitLogIndex));
    }

    /** Groups the cohorts by {@code occurrence_log_index}. For program limits, each occurrence is an event. */
    Map<Long, List<PeriodCohort>> groupByOccurrence() {
        return Streams.stream(getCohorts())
                .collect(groupingBy(cohort -> cohort.period().getOccurrenceLogIndex(), TreeMap::new, toList()));
    }

    static RoaringBitmap uniteDevices(Iterable<PeriodCohort> cohorts) {
        return RoaringBitmap.or(
                Iterables.transform(cohorts, PeriodCohort::devices).iterator());
    }

    StoredPeriods encodePeriods() {
        return StoredPeriods.newBuilder()
                .addAllCurrent(encodeCohorts(current))
                .addAllSuperseded(encodeCohorts(superseded))
                .addAllClosed(encodeCohorts(closed))
                .setInterruptedDevices(Bitmaps.encodeBitmap(interruptedDevices))
                .setGroupCount(offsets.groupCount())
                .addAllGroupPlanes(Lists.transform(offsets.groupPlanes(), Bitmaps::encodeBitmap))
                .build();
    }

    static EventPeriods decodePeriods(StoredPeriods stored) {
        var offsets = new DeviceOffsets(stored.getGroupCount(), Bitmaps.decodeBitmaps(stored.getGroupPlanesList()));
        List<PeriodCohort> current = decodeCohorts(stored.getCurrentList(), offsets);
        List<PeriodCohort> superseded = decodeCohorts(stored.getSupersededList(), offsets);
        List<PeriodCohort> closed = decodeCohorts(stored.getClosedList(), offsets);
        return new EventPeriods(
                current,
                superseded,
                closed,
                uniteDevices(Iterables.concat(closed, superseded, current)),
                Bitmaps.decodeBitmap(stored.getInterruptedDevices()),
                offsets);
    }

    private static List<StoredCohort> encodeCohorts(List<PeriodCohort> cohorts) {
        return Lists.transform(
                cohorts,
                cohort -> StoredCohort.newBuilder()
                        .setPeriod(cohort.period())
                        .setDevices(Bitmaps.encodeBitmap(cohort.devices()))
                        .build());
    }

    private static List<PeriodCohort> decodeCohorts(List<StoredCohort> stored, DeviceOffsets offsets) {
        return stored.stream()
                .map(cohort -> new PeriodCohort(cohort.getPeriod(), Bitmaps.decodeBitmap(cohort.getDevices()), offsets))
                .collect(toImmutableList());
    }
}
