package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Decides which devices one event may hold at one time. Planning and applying a round both use it. */
final class Eligibility {
    private final CellData data;
    private final EventSpec spec;
    private final String eventId;
    private final long timeMillis;
    private final boolean hasOtherEvents;

    private final Int2ObjectMap<Program> programs;
    private final RoaringBitmap countedDevices;
    private final RoaringBitmap exhaustedDevices;
    private final Map<String, Long> hardEndsMillis = new HashMap<>();

    Eligibility(CellData data, EventSpec spec, long timeMillis) {
        this.data = data;
        this.spec = spec;
        this.timeMillis = timeMillis;
        eventId = spec.getEventId();
        hasOtherEvents = data.events.getUnfinishedEvents().stream()
                .anyMatch(other -> !other.event().getEventId().equals(eventId));

        programs = data.programs.indexProgramsByValue();
        Optional<TrackedEvent> ownEvent = data.events.findEvent(eventId);
        countedDevices = ownEvent.map(own -> own.event().periods().findDevices(EventSteps.getLimitLogIndex(spec)))
                .orElseGet(RoaringBitmap::new);
        exhaustedDevices =
                ownEvent.map(own -> own.findExhaustedDevices(timeMillis)).orElseGet(RoaringBitmap::new);
        // A device takes part in an event in one region only, so no duration limit has to follow a move.
        exhaustedDevices.or(data.importedPeriods.findDevices(
                eventId, ownEvent.map(TrackedEvent::getResumeMillis).orElse(0L)));
    }

    /** Returns the units among {@code candidates} whose devices are all eligible. An index need not be in use. */
    RoaringBitmap filterDevices(RoaringBitmap candidates) {
        RoaringBitmap unrestricted = RoaringBitmap.andNot(candidates, findRestrictedDevices(data, eventId, candidates));
        unrestricted.andNot(findAmbiguityExclusions(data, eventId, candidates));
        unrestricted.andNot(exhaustedDevices);
        unrestricted.andNot(Bitmaps.filterBitmap(
                data.devices.getOwnershipTable().filterListedDevices(unrestricted),
                deviceIndex -> data.registry.getOwnershipStartMillis(deviceIndex) > timeMillis));
        // Most devices pass, and adding a device to a bitmap costs more than checking it.
        unrestricted.andNot(ScopeFilter.findDevicesOutside(spec.getScope(), data.devices, unrestricted));
        var rests = new RestRule(data, spec, timeMillis, unrestricted);
        unrestricted.andNot(Bitmaps.filterBitmap(
                findDevicesNearLimits(unrestricted, rests), deviceIndex -> !isWithinProgramLimits(deviceIndex, rests)));
        if (hasOtherEvents) {
            unrestricted.andNot(Bitmaps.filterBitmap(
                    data.shadows.filterAssignedDevices(unrestricted),
                    deviceIndex -> !isObtainable(deviceIndex, rests)));
        }
        return data.registry.getUnits().keepWholeUnits(unrestricted);
    }

    /** Returns those {@code devices} that the strictest limits of all programs would exclude. The others are within their own. */
    private RoaringBitmap findDevicesNearLimits(RoaringBitmap devices, RestRule rests) {
        var near = new RoaringBitmap();
        programs.values().stream()
                .mapToInt(Program::getMaxEventsPerSeason)
                .filter(maxCount -> maxCount > 0)
                .min()
                .ifPresent(maxCount ->
                        near.or(data.devices.filterByMinimum(DeviceField.SEASON_EVENT_COUNT, devices, maxCount)));
        programs.values().stream()
                .mapToLong(Program::getMinRestMillis)
                .filter(restMillis -> restMillis != 0)
                .max()
                .ifPresent(restMillis -> near.or(rests.findRecentlyCurtailed(devices, restMillis)));
        return near;
    }

    /** Returns a new bitmap of those {@code devices} that are exempt or opted out of {@code eventId}, or have left the region. */
    static RoaringBitmap findRestrictedDevices(CellData data, String eventId, RoaringBitmap devices) {
        return RoaringBitmap.or(
                RoaringBitmap.and(devices, data.restrictions.getExemptDevices()),
                data.restrictions.findOptedOutDevices(eventId, devices),
                data.devices.filterByFlag(DeviceField.IS_OWNED, devices, /* isSet= */ false),
                data.devices.filterByFlag(DeviceField.IS_OPTED_OUT_LOCALLY, devices, /* isSet= */ true));
    }

    /**
     * Returns a new bitmap of those {@code devices} that have the group name of a restricted device with an ambiguous group. One that the
     * region does not own counts as restricted, since the region is not told of all its restrictions. From version 7 on, returns the members of suspended groups instead.
     */
    static RoaringBitmap findAmbiguityExclusions(CellData data, String eventId, RoaringBitmap devices) {
        VendorGroups groups = data.registry.getVendorGroups();
        if (data.version.isAtLeastVersion7()) {
            return groups.filterSuspendedDevices(devices);
        }
        RoaringBitmap ambiguous = groups.filterAmbiguousDevices(groups.findDevicesWithSameGroupName(devices));
        return RoaringBitmap.and(
                devices, groups.findDevicesWithSameGroupName(findRestrictedDevices(data, eventId, ambiguous)));
    }

    /** Returns whether a device with {@code shadow} is among the assigned devices of the shadow's event. */
    static boolean isAssigned(Shadow shadow) {
        return shadow.getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE
                || shadow.getKindValue() == ShadowKind.SHADOW_KIND_RAMP_VALUE;
    }

    /** Returns whether another event is unfinished, and so may hold devices. */
    boolean hasOtherEvents() {
        return hasOtherEvents;
    }

    boolean hasDurationLimits() {
        return programs.values().stream().anyMatch(program -> program.getMaxEventDurationMillis() > 0);
    }

    Program getProgram(int deviceIndex) {
        return programs.get(data.devices.getValue(DeviceField.PROGRAM, deviceIndex));
    }

    /** Returns whether no other event holds the device, or this one may take it from that event. */
    private boolean isObtainable(int deviceIndex, RestRule rests) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        if (!isAssigned(shadow) || shadow.getEventId().equals(eventId)) {
            return true;
        }
        CellEvent holder =
                data.events.findEvent(shadow.getEventId()).orElseThrow().event();
        boolean hasHigherPriority = spec.getPriority() > holder.getSpec().getPriority();
        long restMillis = getProgram(deviceIndex).getMinRestMillis();
        if (restMillis == 0 || rests.hasRested(deviceIndex, restMillis)) {
            boolean isRestoring =
                    !holder.isRunning() || timeMillis >= holder.getSpec().getEndMillis();
            return hasHigherPriority
                    || (isRestoring && EventPriorities.isEmergency(spec))
                    // The holder will have finished, and the rest counts from then.
                    || hardEndsMillis.computeIfAbsent(holder.getEventId(), _ -> holder.getHardEndMillis()) + restMillis
                            < timeMillis;
        }
        long sendMillis = Math.max(
                CommandTimes.getPlannedBeginMillis(spec, ControlTiming.PREEMPTION_LEAD_TIME.toMillis()), timeMillis);
        return hasHigherPriority && rests.canContinue(deviceIndex, restMillis, sendMillis);
    }

    /**
     * Returns those of {@code candidates} that another event than {@code eventId} curtails between {@code timeMillis} and
     * {@code beginMillis}. A device holds one command, so one that begins then would end that curtailment at once.
     */
    static RoaringBitmap findBusyDevices(
            CellData data, String eventId, RoaringBitmap candidates, long timeMillis, long beginMillis) {
        if (beginMillis <= timeMillis) {
            return new RoaringBitmap();
        }
        var busy = new RoaringBitmap();
        for (TrackedEvent other : data.events.getUnfinishedEvents()) {
            if (!other.event().getEventId().equals(eventId)) {
                busy.or(RoaringBitmap.and(candidates, other.event().assignedDevices()));
            }
        }
        return Bitmaps.filterBitmap(
                busy,
                deviceIndex -> data.shadows.getShadow(deviceIndex).getNotBeforeMillis() < beginMillis
                        && getHeldUntilMillis(data, deviceIndex) > timeMillis);
    }

    /** Returns when the device's curtailment ends, if it keeps its lease, or 0 if it is assigned to no event. */
    static long getHeldUntilMillis(CellData data, int deviceIndex) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        if (!isAssigned(shadow)) {
            return 0;
        }
        long endMillis = Math.min(ShadowView.getRestoreMillis(data, shadow, deviceIndex), getLimitEndMillis(shadow));
        if (shadow.getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE) {
            return endMillis;
        }
        // A ramp does not extend the restore time that the device already had.
        EventSpec holder =
                data.events.findEvent(shadow.getEventId()).orElseThrow().event().getSpec();
        return Math.min(
                endMillis,
                data.events
                        .getOffsets(shadow.getEventId())
                        .getRestoreMillis(
                                holder.getEventId(),
                                deviceIndex,
                                holder.getEndMillis(),
                                holder.getRestoreWindowMillis()));
    }

    /** Returns when a device with {@code shadow} reaches its duration limit. */
    static long getLimitEndMillis(Shadow shadow) {
        return shadow.getLimitEndMillis() == 0 ? RoundApplier.NO_LIMIT : shadow.getLimitEndMillis();
    }

    /** Returns whether a season starts between the log's time and that of a forecast. It never does for an entry. */
    private boolean isNewSeason(Program program) {
        return program.getSeasonStartMillis() > data.getHeader().getLoggedTimeMillis()
                && program.getSeasonStartMillis() <= timeMillis;
    }

    private boolean isWithinProgramLimits(int deviceIndex, RestRule rests) {
        Program program = getProgram(deviceIndex);
        boolean isSeasonLimitReached = program.getMaxEventsPerSeason() > 0
                && data.registry.getSeasonEventCount(deviceIndex) >= program.getMaxEventsPerSeason()
                && !countedDevices.contains(deviceIndex)
                && !isNewSeason(program);
        return !isSeasonLimitReached
                && (program.getMinRestMillis() == 0 || !rests.isResting(deviceIndex, program.getMinRestMillis()));
    }
}
