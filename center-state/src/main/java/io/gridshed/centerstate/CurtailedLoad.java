package io.gridshed.centerstate;

import com.google.common.collect.Lists;
import com.google.common.collect.TreeMultiset;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.AmendedValues;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * An upper bound of the targets for which events hold devices, as a function of time.
 *
 * <p>Cancels and reductions never wait for an approval, so the bound must hold whichever of them follows. A target therefore counts
 * after its step too, for the longest ramp of a cancel and for the restore window, up to the hard end. A region counts with the
 * highest of the revisions that it may follow.
 */
public final class CurtailedLoad {
    /** The longest ramp of a cancel. The rounds get as long to release devices after a decrease. */
    private static final long RELEASE_MILLIS =
            ControlTiming.MAX_LEASE.minus(ControlTiming.RENEWAL_INTERVAL).toMillis();

    private final NavigableMap<Long, Double> wattsByStart = new TreeMap<>();

    /** A region's part of one step. */
    private record Target(long startMillis, long endMillis, double watts) {}

    /** The times of one revision that decide when devices return. */
    private record Return(long endMillis, long windowMillis) {
        long computeHardEnd(long targetEndMillis) {
            return Math.min(targetEndMillis + RELEASE_MILLIS, endMillis) + windowMillis;
        }
    }

    private CurtailedLoad(Map<Long, Double> changes) {
        double watts = 0;
        for (Map.Entry<Long, Double> change : changes.entrySet()) {
            watts += change.getValue();
            wattsByStart.put(change.getKey(), watts);
        }
    }

    public static CurtailedLoad sumEvents(Collection<EventRecord> events) {
        Map<Long, Double> changes = new TreeMap<>();
        for (EventRecord event : events) {
            new TreeMap<>(event.getSharesMap()).forEach((region, share) -> {
                if (!share.getIsFinished()) {
                    addMaximum(listHeldTargets(event, region), changes);
                }
            });
        }
        return new CurtailedLoad(changes);
    }

    public long getWatts(long timeMillis) {
        Map.Entry<Long, Double> entry = wattsByStart.floorEntry(timeMillis);
        return entry == null ? 0 : Math.round(entry.getValue());
    }

    /** Streams {@code fromMillis}, and each later time at which the load changes. */
    Stream<Long> streamTimes(long fromMillis) {
        return Stream.concat(Stream.of(fromMillis), wattsByStart.tailMap(fromMillis, false).keySet().stream());
    }

    /**
     * Returns the replaced targets of {@code region} once it has answered {@code revision}. An amend can rewrite past steps, so
     * the event's own no longer show what the region has curtailed.
     */
    static List<EventStep> listReplacedTargets(EventRecord event, String region, int revision, long nowMillis) {
        Share share = event.getSharesOrThrow(region);
        List<Target> targets = new ArrayList<>(listStoredTargets(share));
        listUnconfirmedValues(event, share).stream()
                .filter(values -> values.getAmendRevision() <= revision)
                .forEach(values ->
                        targets.addAll(listTargets(restoreValues(values), values.getShareWattsOrDefault(region, 0))));
        List<Return> returns = listReturns(event, listUnconfirmedValues(event, share));
        List<EventStep> kept = new ArrayList<>();
        targets.stream()
                .filter(target -> target.startMillis <= nowMillis)
                .map(target -> EventSteps.createStep(0, Math.min(target.endMillis, nowMillis), (long) target.watts))
                .filter(step -> step.getWatts() > 0 && nowMillis < computeHardEnd(returns, step.getEndMillis()))
                .sorted(Comparator.comparingLong(EventStep::getEndMillis)
                        .thenComparingLong(EventStep::getWatts)
                        .reversed())
                .forEachOrdered(step -> {
                    if (kept.isEmpty() || kept.getLast().getWatts() < step.getWatts()) {
                        kept.add(step);
                    }
                });
        return kept;
    }

    /** Returns each target of the region, until its devices have returned. */
    private static List<Target> listHeldTargets(EventRecord event, String region) {
        Share share = event.getSharesOrThrow(region);
        long hardEndMillis = EventTable.getHardEndMillis(event, share);
        List<Target> targets = new ArrayList<>();
        if (EventTable.isClosed(share) && !EventTable.isUndelivered(share)) {
            // Later amends have passed this share by, so the event's times and steps are not the region's.
            listStoredTargets(share).forEach(target -> targets.add(new Target(0, hardEndMillis, target.watts)));
            listTargets(event, share.getWatts()).stream()
                    .filter(_ -> share.getRevision() == event.getRevision())
                    .forEach(target -> targets.add(new Target(target.startMillis, hardEndMillis, target.watts)));
            targets.add(new Target(0, hardEndMillis, (double) share.getWatts()));
            return targets;
        }
        List<AmendedValues> unconfirmed = listUnconfirmedValues(event, share);
        for (int index = 0; index <= unconfirmed.size(); index++) {
            List<Return> returns = listReturns(event, unconfirmed.subList(index, unconfirmed.size()));
            List<Target> own = index == unconfirmed.size()
                    ? listTargets(event, share.getWatts())
                    : listTargets(
                            restoreValues(unconfirmed.get(index)),
                            unconfirmed.get(index).getShareWattsOrDefault(region, 0));
            // A region that leaves the scope releases its devices at once.
            boolean hasStored = index == 0 && (!share.getIsOutOfScope() || !unconfirmed.isEmpty());
            Stream.concat(own.stream(), hasStored ? listStoredTargets(share).stream() : Stream.empty())
                    .forEach(target -> targets.add(new Target(
                            target.startMillis,
                            Math.min(hardEndMillis, computeHardEnd(returns, target.endMillis)),
                            target.watts)));
        }
        return targets;
    }

    private static List<AmendedValues> listUnconfirmedValues(EventRecord event, Share share) {
        return event.getAmendedValuesList().stream()
                .filter(values -> share.getDeliveredRevision() < values.getAmendRevision()
                        && values.getAmendRevision() <= share.getRevision())
                .toList();
    }

    /** Any later revision can arrive while a target is in force, and then decides when its devices return. */
    private static List<Return> listReturns(EventRecord event, List<AmendedValues> unconfirmed) {
        return Stream.concat(
                        unconfirmed.stream()
                                .map(values -> new Return(values.getEndMillis(), values.getRestoreWindowMillis())),
                        Stream.of(new Return(event.getEndMillis(), event.getRestoreWindowMillis())))
                .distinct()
                .toList();
    }

    private static long computeHardEnd(List<Return> returns, long targetEndMillis) {
        return returns.stream()
                .mapToLong(revision -> revision.computeHardEnd(targetEndMillis))
                .max()
                .orElseThrow();
    }

    private static EventRecord restoreValues(AmendedValues values) {
        return EventRecord.newBuilder()
                .setStartMillis(values.getStartMillis())
                .setRampInMillis(values.getRampInMillis())
                .setEndMillis(values.getEndMillis())
                .setTargetWatts(values.getTargetWatts())
                .addAllSteps(values.getStepsList())
                .build();
    }

    private static List<Target> listStoredTargets(Share share) {
        return Lists.transform(
                share.getReplacedTargetsList(), step -> new Target(0, step.getEndMillis(), (double) step.getWatts()));
    }

    /** The step at the event's start includes the ramp-in. */
    private static List<Target> listTargets(EventRecord revision, long shareWatts) {
        long startMillis = revision.getStartMillis();
        return EventSchedules.listSteps(revision).stream()
                .filter(step -> step.getWatts() > 0 && startMillis < step.getEndMillis())
                .map(step -> new Target(
                        step.getStartMillis() <= startMillis
                                ? startMillis - revision.getRampInMillis()
                                : step.getStartMillis(),
                        step.getEndMillis(),
                        (double) step.getWatts() / Math.max(1, revision.getTargetWatts()) * shareWatts))
                .toList();
    }

    /** Adds the changes of the highest of {@code targets} to {@code changes}, by time. */
    private static void addMaximum(List<Target> targets, Map<Long, Double> changes) {
        Map<Long, List<Target>> byBoundary = new TreeMap<>();
        targets.stream()
                .filter(target -> target.startMillis < target.endMillis)
                .forEach(target -> Stream.of(target.startMillis, target.endMillis)
                        .forEach(timeMillis -> byBoundary
                                .computeIfAbsent(timeMillis, _ -> new ArrayList<>())
                                .add(target)));
        TreeMultiset<Double> active = TreeMultiset.create(List.of(0.0));
        byBoundary.forEach((timeMillis, changed) -> {
            double previousWatts = active.elementSet().last();
            for (Target target : changed) {
                if (target.startMillis == timeMillis) {
                    active.add(target.watts);
                } else {
                    active.remove(target.watts);
                }
            }
            changes.merge(timeMillis, active.elementSet().last() - previousWatts, Double::sum);
        });
    }
}
