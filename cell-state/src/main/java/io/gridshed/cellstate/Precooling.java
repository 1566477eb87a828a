package io.gridshed.cellstate;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowOrBuilder;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import java.time.Duration;
import org.roaringbitmap.RoaringBitmap;

/**
 * Thermostats that are assigned before an event's first begin pre-cool or pre-heat until then. That is a form of their
 * curtailment command, so it has the same eligibility, lease and period, and any release ends it.
 */
public final class Precooling {
    public static final Duration MAX_DURATION = Duration.ofHours(2);

    static final Action.Precondition ACTION = new Action.Precondition(15);

    private Precooling() {}

    /** Returns for how long the present occurrence of {@code spec} pre-cools. */
    public static long getDurationMillis(EventSpec spec) {
        return EventSteps.hasFirstStart(spec) ? spec.getPrecoolMillis() : 0;
    }

    /** Returns a time before which no device of {@code event} pre-cooled, or {@code Long.MAX_VALUE}. */
    public static long getFirstStartMillis(CellEvent event) {
        long selectionMillis = event.changes().stream()
                .filter(change -> !change.addedDevices().isEmpty())
                .mapToLong(AssignmentChange::timeMillis)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return event.revisions().stream()
                .filter(revision -> getDurationMillis(revision.spec()) > 0)
                .mapToLong(revision -> Longs.max(
                        selectionMillis,
                        revision.timeMillis(),
                        CommandTimes.getPlannedBeginMillis(event, revision) - getDurationMillis(revision.spec())))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether a device was commanded to pre-cool at a time before the end or cancel of {@code event}. */
    public static boolean hasStarted(CellEvent event) {
        long endMillis = new CommandTimes(event).getEndMillis();
        return Iterables.any(
                event.periods().getCohorts(),
                cohort -> cohort.period().getIsPrecooling()
                        && cohort.getStartMillis() < Math.min(endMillis, cohort.getLatestEndMillis()));
    }

    /** Returns the {@code precool_start_millis} of a thermostat's command that is issued at {@code nowMillis}. */
    static long computeStartMillis(EventSpec spec, ShadowOrBuilder command, long nowMillis) {
        return getDurationMillis(spec) > 0
                        && command.getStartByMillis() == 0
                        && !isOver(Math.min(command.getNotBeforeMillis(), command.getLimitEndMillis()), nowMillis)
                ? command.getNotBeforeMillis() - getDurationMillis(spec)
                : 0;
    }

    /** Returns the devices that pre-cool, and are due at {@code nowMillis} for the command with which they begin by their own clocks. */
    static RoaringBitmap findDueDevices(CellEvent event, long nowMillis) {
        return EventPeriods.uniteDevices(Iterables.filter(
                event.periods().current(),
                cohort -> cohort.period().getIsPrecooling()
                        && !cohort.isRamp()
                        && isOver(cohort.period().getMaxEndMillis(), nowMillis)));
    }

    /** Returns those of {@code devices} that {@code spec} may pre-cool. */
    static RoaringBitmap filterDevices(CellData data, EventSpec spec, RoaringBitmap devices) {
        return getDurationMillis(spec) == 0
                ? new RoaringBitmap()
                : Bitmaps.filterBitmap(
                        devices, deviceIndex -> data.registry.getDeviceType(deviceIndex) == DeviceType.THERMOSTAT);
    }

    /** Returns when the command of {@code shadow} ends, apart from its lease and its restore time. */
    static long getMaxEndMillis(Shadow shadow) {
        return shadow.getPrecoolStartMillis() == 0
                ? shadow.getLimitEndMillis()
                : Math.min(shadow.getNotBeforeMillis(), shadow.getLimitEndMillis());
    }

    static long getNotBeforeMillis(Shadow shadow) {
        return shadow.getPrecoolStartMillis() == 0 ? shadow.getNotBeforeMillis() : shadow.getPrecoolStartMillis();
    }

    private static boolean isOver(long beginMillis, long nowMillis) {
        return nowMillis >= beginMillis - ControlTiming.PREEMPTION_LEAD_TIME.toMillis();
    }
}
