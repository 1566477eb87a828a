package io.gridshed.cellstate;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.format.StateVersion;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The only writer of the events' {@link EventPeriods}. It derives them from the states that {@link ShadowStore} has issued,
 * so no curtailment exists without its period. The apply thread writes; any thread reads.
 *
 * <p>{@link DeviceField#LAST_CURTAILMENT_END_SECONDS} is the latest end of a device's closed and imported periods.
 */
final class PeriodStore {
    private final DeviceTable devices;
    private final ShadowStore shadows;
    private final EventStore events;
    private final ProgramStore programs;
    private final StateVersion version;

    PeriodStore(
            DeviceTable devices, ShadowStore shadows, EventStore events, ProgramStore programs, StateVersion version) {
        this.version = version;
        this.devices = devices;
        this.shadows = shadows;
        this.events = events;
        this.programs = programs;
    }

    /** Returns the end of the last period of each of {@code members}, or 0 if it has had none. */
    Int2LongMap getLastEndsMillis(RoaringBitmap members) {
        Int2LongMap endsMillis = PeriodCohort.findLastEndsMillis(
                Iterables.concat(Iterables.transform(
                        events.getEventsWithOpenPeriods(),
                        tracked -> tracked.event().periods().getOpenCohorts())),
                members);
        members.forEach((int deviceIndex) ->
                endsMillis.mergeLong(deviceIndex, devices.getLastCurtailmentEndMillis(deviceIndex), Math::max));
        return endsMillis;
    }

    /** Returns a new bitmap of the devices whose confirmation would change a period. */
    RoaringBitmap findUnconfirmedDevices() {
        return RoaringBitmap.or(events.getEventsWithOpenPeriods().stream()
                .map(tracked -> omitDevicesInOtherRamps(
                        tracked.event().periods().findUnconfirmedDevices(),
                        tracked.event().getEventId(),
                        Long.MAX_VALUE))
                .iterator());
    }

    /**
     * Returns a new bitmap of {@code members}, without those that have had a ramp of another event than {@code eventId} since
     * {@code logIndex} or earlier. A ramp continues whichever curtailment the device holds, so its confirmation does not end one of {@code eventId}.
     */
    RoaringBitmap omitDevicesInOtherRamps(RoaringBitmap members, String eventId, long logIndex) {
        RoaringBitmap remaining = members.clone();
        for (TrackedEvent other :
                members.isEmpty() ? List.<TrackedEvent>of() : events.findEventsWithOpenPeriods(members)) {
            for (PeriodCohort cohort : other.event().periods().current()) {
                if (cohort.isRamp()
                        && cohort.period().getCommandIndex() <= logIndex
                        && !other.event().getEventId().equals(eventId)) {
                    remaining.andNot(cohort.devices());
                }
            }
        }
        return remaining;
    }

    boolean hasExpiredPeriods(long timeMillis) {
        return events.getEventsWithOpenPeriods().stream().anyMatch(tracked -> hasExpiredPeriods(tracked, timeMillis));
    }

    static boolean hasExpiredPeriods(TrackedEvent tracked, long timeMillis) {
        return tracked.event().periods().superseded().stream()
                .anyMatch(cohort -> cohort.getLatestEndMillis() <= timeMillis);
    }

    /** Records the states that the entry at {@code logIndex} has issued since the last call. */
    void recordIssuedStates(long logIndex, long timeMillis) {
        List<ShadowStore.IssuedState> issued = shadows.drainIssuedStates();
        if (issued.isEmpty()) {
            return;
        }
        var commanded = new RoaringBitmap();
        Map<String, Map<Shadow, RoaringBitmap>> statesByEventId = new LinkedHashMap<>();
        for (ShadowStore.IssuedState state : issued) {
            if (state.shadow().getCommandIndex() == logIndex) {
                commanded.or(state.devices());
            }
            if (Eligibility.isAssigned(state.shadow())) {
                statesByEventId
                        .computeIfAbsent(state.shadow().getEventId(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(selectPeriodFields(state.shadow(), logIndex), _ -> new RoaringBitmap())
                        .or(state.devices());
            }
        }
        for (TrackedEvent tracked : events.findEventsWithOpenPeriods(commanded)) {
            if (tracked.event().periods().current().stream()
                    .anyMatch(cohort -> RoaringBitmap.intersects(cohort.devices(), commanded))) {
                statesByEventId.putIfAbsent(tracked.event().getEventId(), Map.of());
            }
        }
        statesByEventId.forEach((eventId, states) -> recordStates(eventId, states, commanded, logIndex, timeMillis));
    }

    /** Moves the periods after {@code resetMillis} back to it, so that no rest counts from a wrong time. */
    void clampPeriods(long logIndex, long resetMillis) {
        for (CellEvent event : events.getHistory().listEvents(resetMillis, Long.MAX_VALUE)) {
            if (Iterables.any(event.periods().getCohorts(), cohort -> cohort.getLatestEndMillis() > resetMillis)) {
                editPeriods(event.getEventId(), logIndex, resetMillis, PeriodEditor::clampPeriods);
            }
        }
        devices.clampCurtailmentEnds(resetMillis);
    }

    /** Stages a change of an event's periods, and updates what is derived from them. Returns the periods that became empty. */
    @CanIgnoreReturnValue
    List<PeriodCohort> editPeriods(String eventId, long logIndex, long timeMillis, Consumer<PeriodEditor> edit) {
        EventPeriods before = events.getStagedEvent(eventId).event().periods();
        var editor = new PeriodEditor(before, logIndex, timeMillis);
        edit.accept(editor);
        EventPeriods after = editor.buildPeriods();
        for (PeriodCohort cohort : editor.getClosedCohorts()) {
            cohort.devices()
                    .forEach((int deviceIndex) ->
                            devices.recordCurtailmentEnd(deviceIndex, cohort.getEndMillis(deviceIndex)));
        }
        programs.updateSeasonCounts(before, after, editor.getChangedDevices(), editor.keepsStarts());
        events.updateEvent(eventId, tracked -> tracked.withPeriods(after));
        RoaringBitmap unstarted =
                findUnstartedDevices(events.getStagedEvent(eventId).event(), before, editor);
        if (!unstarted.isEmpty()) {
            events.updateEvent(eventId, tracked -> tracked.withoutLimits(unstarted));
        }
        return editor.getEmptyCohorts();
    }

    /** Returns the released devices that {@code editor} shows not to have begun. Their duration limit counts from their next selection. */
    private RoaringBitmap findUnstartedDevices(CellEvent event, EventPeriods before, PeriodEditor editor) {
        EventPeriods after = event.periods();
        if (version.isVersion5()) {
            return editor.getEmptyCohorts().isEmpty()
                    ? new RoaringBitmap()
                    : RoaringBitmap.andNot(before.devices(), after.devices());
        }
        RoaringBitmap unstarted = EventPeriods.uniteDevices(Iterables.concat(
                editor.getEmptyCohorts(),
                Iterables.filter(after.superseded(), cohort -> cohort.period().getIsPrecooling()),
                Iterables.filter(
                        editor.getClosedCohorts(), cohort -> cohort.period().getIsPrecooling())));
        if (!unstarted.isEmpty()) {
            unstarted.andNot(EventPeriods.uniteDevices(after.current()));
            unstarted.andNot(EventPeriods.findLimitedDevices(after.getCohorts(), event.getSpec()));
        }
        return unstarted;
    }

    private void recordStates(
            String eventId,
            Map<Shadow, RoaringBitmap> states,
            RoaringBitmap commanded,
            long logIndex,
            long timeMillis) {
        CellEvent event = events.getStagedEvent(eventId).event();
        EventPeriods before = event.periods();
        // A device that leaves before it has confirmed its displacement may not have begun, so it must not return
        // without a rest.
        RoaringBitmap exhausted = RoaringBitmap.and(before.findDevicesWithStartBy(), commanded);
        states.values().forEach(staying -> exhausted.andNot(staying));
        if (!exhausted.isEmpty()) {
            events.updateEvent(eventId, tracked -> tracked.withReplacedLimits(Map.of(timeMillis, exhausted)));
        }
        editPeriods(eventId, logIndex, timeMillis, editor -> {
            editor.supersedePeriods(commanded);
            states.forEach((shadow, members) -> {
                if (shadow.getCommandIndex() != logIndex) {
                    editor.extendPeriods(shadow, members);
                    return;
                }
                if (shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP) {
                    editor.openRamp(shadow, members);
                } else {
                    editor.openPeriod(shadow, members, EventSteps.getLimitLogIndex(event.getSpec()));
                }
                editor.markInterrupted(
                        shadow.getStartByMillis() != 0
                                ? members
                                : programs.filterDevicesWithRest(RoaringBitmap.and(members, before.devices())));
            });
        });
    }

    /** Drops the fields that a renewal or a ramp does not pass on to a period, so that an event's shadows form one group. */
    private static Shadow selectPeriodFields(Shadow shadow, long logIndex) {
        if (shadow.getCommandIndex() != logIndex) {
            return Shadow.newBuilder()
                    .setLeaseStartMillis(shadow.getLeaseStartMillis())
                    .setStartByMillis(shadow.getStartByMillis())
                    .build();
        }
        return shadow.getKind() == ShadowKind.SHADOW_KIND_RAMP
                ? shadow.toBuilder().clearLimitEndMillis().build()
                : shadow;
    }
}
