package io.gridshed.cellstate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.CurtailmentPeriod;
import io.gridshed.proto.cell.Shadow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Derives an event's next {@link EventPeriods} from one log entry. Each transition acts from the entry's time on. */
final class PeriodEditor {
    private final EventPeriods original;
    private final long logIndex;
    private final long timeMillis;
    private final List<PeriodCohort> current;
    private final List<PeriodCohort> superseded;
    private final List<PeriodCohort> closed;
    private final RoaringBitmap interrupted;
    private final RoaringBitmap changedDevices = new RoaringBitmap();
    private final List<PeriodCohort> emptyCohorts = new ArrayList<>();
    private RoaringBitmap devices;
    private boolean hasNewStarts;

    PeriodEditor(EventPeriods original, long logIndex, long timeMillis) {
        this.original = original;
        this.logIndex = logIndex;
        this.timeMillis = timeMillis;
        current = new ArrayList<>(original.current());
        superseded = new ArrayList<>(original.superseded());
        closed = new ArrayList<>(original.closed());
        interrupted = original.interruptedDevices().clone();
        devices = original.devices();
    }

    /** Marks the present periods of {@code commanded} as replaced. That shortens none, since a device may miss its command. */
    void supersedePeriods(RoaringBitmap commanded) {
        List<PeriodCohort> replaced = removeDevices(current, commanded, _ -> true);
        addCohorts(superseded, replaced, period -> period.setSupersededIndex(logIndex));
        changedDevices.or(EventPeriods.uniteDevices(replaced));
        interrupted.andNot(commanded);
    }

    void openPeriod(Shadow curtailment, RoaringBitmap commanded, long occurrenceLogIndex) {
        hasNewStarts = true;
        current.add(new PeriodCohort(
                CurtailmentPeriod.newBuilder()
                        .setEventId(curtailment.getEventId())
                        .setOccurrenceLogIndex(occurrenceLogIndex)
                        .setCommandIndex(logIndex)
                        .setStartMillis(Math.max(timeMillis, Precooling.getNotBeforeMillis(curtailment)))
                        .setStartByMillis(curtailment.getStartByMillis())
                        .setLeaseStartMillis(curtailment.getLeaseStartMillis())
                        .setLeaseStaggerMillis(curtailment.getLeaseStaggerMillis())
                        .setRestoreStartMillis(curtailment.getRestoreStartMillis())
                        .setRestoreWindowMillis(curtailment.getRestoreWindowMillis())
                        .setMaxEndMillis(Precooling.getMaxEndMillis(curtailment))
                        .setIsPrecooling(curtailment.getPrecoolStartMillis() != 0)
                        .build(),
                commanded,
                original.offsets()));
        changedDevices.or(commanded);
        if (!devices.contains(commanded)) {
            devices = RoaringBitmap.or(devices, commanded);
        }
    }

    /** A ramp continues whichever curtailment of its event the device holds. Call it after {@link #supersedePeriods}. */
    void openRamp(Shadow ramp, RoaringBitmap commanded) {
        openRamp(ramp, RoaringBitmap.andNot(commanded, original.interruptedDevices()), 0);
        // A ramp starts no curtailment, so its confirmation does not show that an interrupted device is curtailed.
        openRamp(ramp, RoaringBitmap.and(commanded, original.interruptedDevices()), timeMillis);
    }

    private void openRamp(Shadow ramp, RoaringBitmap commanded, long minStartByMillis) {
        hasNewStarts = true;
        addCohorts(
                current,
                removeDevices(new ArrayList<>(superseded), commanded, _ -> true),
                period -> period.setCommandIndex(logIndex)
                        .clearSupersededIndex()
                        .setStartMillis(Math.max(timeMillis, period.getStartMillis()))
                        .setStartByMillis(Math.max(minStartByMillis, period.getStartByMillis()))
                        .setRampStartMillis(ramp.getRestoreStartMillis())
                        .setRampWindowMillis(ramp.getRestoreWindowMillis()));
    }

    void extendPeriods(Shadow renewal, RoaringBitmap renewed) {
        addCohorts(
                current,
                removeDevices(current, renewed, _ -> true),
                period -> period.setLeaseStartMillis(renewal.getLeaseStartMillis())
                        .setStartByMillis(renewal.getStartByMillis()));
    }

    /** Extends the present periods as far as a lost cell can have renewed them before this entry. A ramp is never renewed. */
    void coverLostRenewals() {
        addCohorts(
                current,
                removeDevices(current, EventPeriods.uniteDevices(current), period -> period.getRampStartMillis() == 0),
                period -> period.setLeaseStartMillis(timeMillis));
    }

    void markInterrupted(RoaringBitmap commanded) {
        interrupted.or(commanded);
    }

    /** Ends the periods that were superseded by {@code observedLogIndex}, for devices that have confirmed their state of that index. */
    void confirmStates(RoaringBitmap confirmed, long observedLogIndex) {
        List<PeriodCohort> ended = new ArrayList<>();
        addCohorts(
                ended,
                removeDevices(superseded, confirmed, period -> period.getSupersededIndex() <= observedLogIndex),
                period -> period.setMaxEndMillis(Math.min(timeMillis, period.getMaxEndMillis())));
        ended.forEach(this::closeCohort);
        interrupted.andNot(RoaringBitmap.andNot(
                confirmed,
                EventPeriods.uniteDevices(
                        Iterables.filter(current, cohort -> cohort.period().getCommandIndex() > observedLogIndex))));
    }

    /** After a reset of region time to the entry's: moves what lies after that time back to it. */
    void clampPeriods() {
        hasNewStarts = true;
        superseded.replaceAll(cohort -> clampCohort(cohort, cohort.period().getMaxEndMillis()));
        closed.replaceAll(cohort -> clampCohort(cohort, timeMillis));
    }

    EventPeriods buildPeriods() {
        Predicate<PeriodCohort> isOver = cohort ->
                cohort.getLatestEndMillis() <= timeMillis || cohort.getLatestEndMillis() < cohort.getStartMillis();
        superseded.stream().filter(isOver).forEach(this::closeCohort);
        superseded.removeIf(isOver);
        if (!emptyCohorts.isEmpty()) {
            devices = EventPeriods.uniteDevices(Iterables.concat(closed, superseded, current));
        }
        return new EventPeriods(
                mergeCohorts(current),
                mergeCohorts(superseded),
                ImmutableList.copyOf(closed),
                devices,
                interrupted,
                original.offsets());
    }

    /** This and the next three describe what {@link #buildPeriods} has changed. */
    RoaringBitmap getChangedDevices() {
        return changedDevices;
    }

    boolean keepsStarts() {
        return !hasNewStarts && emptyCohorts.isEmpty();
    }

    List<PeriodCohort> getClosedCohorts() {
        return closed.subList(original.closed().size(), closed.size());
    }

    /** Returns the periods that ended before their start, and so were removed. */
    List<PeriodCohort> getEmptyCohorts() {
        return emptyCohorts;
    }

    private void closeCohort(PeriodCohort cohort) {
        (cohort.getLatestEndMillis() < cohort.getStartMillis() ? emptyCohorts : closed).add(cohort);
        changedDevices.or(cohort.devices());
    }

    private PeriodCohort clampCohort(PeriodCohort cohort, long maxEndMillis) {
        CurtailmentPeriod period = cohort.period();
        return cohort.withPeriod(period.toBuilder()
                .setStartMillis(Math.min(timeMillis, period.getStartMillis()))
                .setLeaseStartMillis(Math.min(timeMillis, period.getLeaseStartMillis()))
                .setMaxEndMillis(Math.min(maxEndMillis, period.getMaxEndMillis())));
    }

    /** Removes {@code members} from those of {@code cohorts} that pass {@code filter}, and returns the removed parts. */
    private static List<PeriodCohort> removeDevices(
            List<PeriodCohort> cohorts, RoaringBitmap members, Predicate<CurtailmentPeriod> filter) {
        List<PeriodCohort> removed = new ArrayList<>();
        for (ListIterator<PeriodCohort> iterator = cohorts.listIterator(); iterator.hasNext(); ) {
            PeriodCohort cohort = iterator.next();
            if (filter.test(cohort.period()) && RoaringBitmap.intersects(cohort.devices(), members)) {
                removed.add(cohort.withDevices(RoaringBitmap.and(cohort.devices(), members)));
                iterator.set(cohort.withDevices(RoaringBitmap.andNot(cohort.devices(), members)));
            }
        }
        cohorts.removeIf(cohort -> cohort.devices().isEmpty());
        return removed;
    }

    private static void addCohorts(
            List<PeriodCohort> destination,
            List<PeriodCohort> cohorts,
            UnaryOperator<CurtailmentPeriod.Builder> change) {
        cohorts.forEach(cohort -> destination.add(cohort.withPeriod(change.apply(cohort.period().toBuilder()))));
    }

    private static List<PeriodCohort> mergeCohorts(List<PeriodCohort> cohorts) {
        Map<CurtailmentPeriod, PeriodCohort> merged = new LinkedHashMap<>();
        cohorts.forEach(cohort -> merged.merge(
                cohort.period(),
                cohort,
                (first, second) -> first.withDevices(RoaringBitmap.or(first.devices(), second.devices()))));
        return ImmutableList.copyOf(merged.values());
    }
}
