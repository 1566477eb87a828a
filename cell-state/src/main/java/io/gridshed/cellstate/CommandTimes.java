package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * When an event's commands took effect. A revision changes nothing before the time at which the region applied it, so
 * these times differ from the newest specification if that arrived late. Immutable.
 */
public final class CommandTimes {
    /** From {@code timeMillis} on, devices return within {@code windowMillis} after {@code startMillis}, and none within {@code delayMillis}. */
    private record Restore(long timeMillis, long startMillis, long windowMillis, long delayMillis, boolean isCancel) {}

    private final CellEvent event;
    private final List<EventRevision> revisions;
    private final List<Restore> restores = new ArrayList<>();

    /** Returns times that span all occurrences: the start is that of the first, and the ends are those of the last. */
    public CommandTimes(CellEvent event) {
        this(event, event.revisions());
    }

    private CommandTimes(CellEvent event, List<EventRevision> revisions) {
        this.event = event;
        this.revisions = revisions;
        EventSpec previous = null;
        for (EventRevision revision : revisions) {
            EventSpec spec = revision.spec();
            if (previous == null
                    || spec.getEndMillis() != previous.getEndMillis()
                    || spec.getRestoreWindowMillis() != previous.getRestoreWindowMillis()) {
                restores.add(new Restore(
                        revision.timeMillis(), spec.getEndMillis(), spec.getRestoreWindowMillis(), 0, false));
            }
            previous = spec;
        }
        // A backdated cancel also cuts the occurrences before its own.
        for (EventRevision revision : event.revisions()) {
            if (revision.cancelMillis() != 0) {
                long rampMillis =
                        revision.timeMillis() + revision.spec().getCancelRampMillis() - revision.cancelMillis();
                restores.add(new Restore(
                        revision.timeMillis(),
                        revision.cancelMillis(),
                        rampMillis,
                        Math.min(rampMillis, revision.spec().getCancelDelayMillis()),
                        true));
            }
        }
    }

    /** Returns the times of each occurrence of {@code event}, by the log index at which it resumed the event; the first has 0. */
    public static NavigableMap<Long, CommandTimes> splitByOccurrence(CellEvent event) {
        return event.revisions().stream()
                .collect(Collectors.groupingBy(
                        revision -> revision.spec().getPosition().getOccurrenceLogIndex(),
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.toList(), revisions -> new CommandTimes(event, revisions))));
    }

    /** Returns when the first devices begin under the newest revision of {@code event}. */
    public static long getPlannedBeginMillis(CellEvent event) {
        return getPlannedBeginMillis(event.getSpec(), event.controllerState().getLeadMillis());
    }

    /** Returns when they were to begin under {@code revision}. */
    public static long getPlannedBeginMillis(CellEvent event, EventRevision revision) {
        return getPlannedBeginMillis(revision.spec(), event.getLeadMillis(revision.logIndex()));
    }

    /** Returns when the first devices begin: the start, less the ramp-in or {@code leadMillis}, whichever is longer. */
    public static long getPlannedBeginMillis(EventSpec spec, long leadMillis) {
        return spec.getStartMillis() - Math.max(spec.getRampInMillis(), leadMillis);
    }

    /** Returns when the target began to hold. It is not before {@link #getEndMillis} if the event ended before its start. */
    public long getStartMillis() {
        EventRevision first = revisions.getFirst();
        return followAmends(
                first.logIndex(),
                Math.max(first.timeMillis(), first.spec().getStartMillis()),
                revision -> revision.spec().getStartMillis());
    }

    /** Returns when the first device could return because of the event's end or cancel. */
    public long getEndMillis() {
        return followRestores(Restore::startMillis);
    }

    /** Returns when the last device had to return. */
    public long getHardEndMillis() {
        return followRestores(restore -> restore.startMillis + restore.windowMillis);
    }

    /** Returns when the devices that {@code change} added began their curtailment. */
    public long getBeginMillis(AssignmentChange change) {
        return followAmends(
                change.logIndex(),
                Math.max(change.timeMillis(), change.notBeforeMillis()),
                revision -> getPlannedBeginMillis(event, revision));
    }

    /** Returns when the event's end or cancel ended the curtailment of a device that was not released before. */
    public long getRestoreMillis(int deviceIndex) {
        return followRestores(restore -> event.periods()
                .offsets()
                .getRestoreMillis(
                        event.getEventId(),
                        deviceIndex,
                        restore.startMillis + restore.delayMillis,
                        restore.windowMillis - restore.delayMillis));
    }

    /** Returns when a device that {@code release} names returned. In a restore window or a ramp, that is earlier. */
    public long getReturnMillis(AssignmentChange release, int deviceIndex) {
        return Math.min(release.timeMillis(), getRestoreMillis(deviceIndex));
    }

    /** Applies the amends after {@code logIndex} that moved a time before it was reached. */
    private long followAmends(long logIndex, long plannedMillis, ToLongFunction<EventRevision> getSpecifiedMillis) {
        long millis = plannedMillis;
        long previousMillis = 0;
        for (EventRevision revision : revisions) {
            if (revision.timeMillis() >= millis) {
                break;
            }
            long specifiedMillis = getSpecifiedMillis.applyAsLong(revision);
            if (revision.logIndex() > logIndex && specifiedMillis != previousMillis) {
                millis = Math.max(revision.timeMillis(), specifiedMillis);
            }
            previousMillis = specifiedMillis;
        }
        return millis;
    }

    private long followRestores(ToLongFunction<Restore> getPlannedMillis) {
        long millis = Long.MIN_VALUE;
        for (Restore restore : restores) {
            long effectiveMillis =
                    Math.max(getPlannedMillis.applyAsLong(restore), Math.min(millis, restore.timeMillis));
            millis = restore.isCancel ? Math.min(millis, effectiveMillis) : effectiveMillis;
        }
        return millis;
    }
}
