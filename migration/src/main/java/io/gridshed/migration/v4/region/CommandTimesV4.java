package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * When an event's commands took effect. A revision changes nothing before the time at which the region applied it, so
 * these times differ from the newest specification if that arrived late. Immutable.
 */
public final class CommandTimesV4 {
    /** From {@code timeMillis} on, devices return within {@code windowMillis} after {@code startMillis}. */
    private record Restore(long timeMillis, long startMillis, long windowMillis, boolean isCancel) {}

    private final RegionEventV4 event;
    private final List<Restore> restores = new ArrayList<>();

    public CommandTimesV4(RegionEventV4 event) {
        this.event = event;
        EventSpec previous = null;
        for (EventRevisionV4 revision : event.revisions()) {
            EventSpec spec = revision.spec();
            if (previous == null
                    || spec.getEndMillis() != previous.getEndMillis()
                    || spec.getRestoreWindowMillis() != previous.getRestoreWindowMillis()) {
                restores.add(
                        new Restore(revision.timeMillis(), spec.getEndMillis(), spec.getRestoreWindowMillis(), false));
            }
            if (revision.cancelMillis() != 0) {
                long rampMillis = revision.timeMillis() + spec.getCancelRampMillis() - revision.cancelMillis();
                restores.add(new Restore(revision.timeMillis(), revision.cancelMillis(), rampMillis, true));
            }
            previous = spec;
        }
    }

    /** Returns when the first devices begin under the newest revision of {@code event}. */
    public static long getPlannedBeginMillis(RegionEventV4 event) {
        return getPlannedBeginMillis(event.getSpec(), event.controllerState().getLeadMillis());
    }

    /** Returns when they were to begin under {@code revision}. */
    public static long getPlannedBeginMillis(RegionEventV4 event, EventRevisionV4 revision) {
        return getPlannedBeginMillis(revision.spec(), event.getLeadMillis(revision.logIndex()));
    }

    /** Returns when the first devices begin: the start, less the ramp-in or {@code leadMillis}, whichever is longer. */
    public static long getPlannedBeginMillis(EventSpec spec, long leadMillis) {
        return spec.getStartMillis() - Math.max(spec.getRampInMillis(), leadMillis);
    }

    /** Returns when the target began to hold. It is not before {@link #getEndMillis} if the event ended before its start. */
    public long getStartMillis() {
        EventRevisionV4 first = event.revisions().getFirst();
        return followAmends(
                first.logIndex(),
                Math.max(first.timeMillis(), first.spec().getStartMillis()),
                revision -> revision.spec().getStartMillis());
    }

    /** Returns when the first device could return because of the event's end or cancel. */
    public long getEndMillis() {
        return followRestores(Restore::startMillis);
    }

    /** Returns when the devices that {@code change} added began their curtailment. */
    public long getBeginMillis(AssignmentChangeV4 change) {
        return followAmends(
                change.logIndex(),
                Math.max(change.timeMillis(), change.notBeforeMillis()),
                revision -> getPlannedBeginMillis(event, revision));
    }

    /** Returns when the event's end or cancel ended the curtailment of a device that was not released before. */
    public long getRestoreMillis(int deviceIndex) {
        return followRestores(restore -> DeviceOffsetsV4.getRestoreMillis(
                event.getEventId(), deviceIndex, restore.startMillis, restore.windowMillis));
    }

    /** Returns when a device that {@code release} names returned. In a restore window or a ramp, that is earlier. */
    public long getReturnMillis(AssignmentChangeV4 release, int deviceIndex) {
        return Math.min(release.timeMillis(), getRestoreMillis(deviceIndex));
    }

    /** Applies the amends after {@code logIndex} that moved a time before it was reached. */
    private long followAmends(long logIndex, long plannedMillis, ToLongFunction<EventRevisionV4> getSpecifiedMillis) {
        long millis = plannedMillis;
        long previousMillis = 0;
        for (EventRevisionV4 revision : event.revisions()) {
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
