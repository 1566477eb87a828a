package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.Shadow;
import io.gridshed.core.region.proto.ShadowKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Decides which devices one event may hold at one time. Planning and applying a round both use it. */
final class Eligibility {
    private final RegionData data;
    private final EventSpec spec;
    private final String eventId;
    private final long timeMillis;
    private final boolean hasRestoreRules;
    private final boolean hasOtherEvents;
    private final IntPredicate scopeFilter;
    private final Int2ObjectMap<Program> programs;
    private final RoaringBitmap chargedDevices;
    private final RoaringBitmap exhaustedDevices;

    /** @param hasRestoreRules as in {@code RoundEntry} */
    Eligibility(RegionData data, EventSpec spec, long timeMillis, boolean hasRestoreRules) {
        this.data = data;
        this.spec = spec;
        this.timeMillis = timeMillis;
        this.hasRestoreRules = hasRestoreRules;
        eventId = spec.getEventId();
        hasOtherEvents = data.events.getUnfinishedEvents().stream()
                .anyMatch(other -> !other.event().getEventId().equals(eventId));
        scopeFilter = ScopeFilter.createFilter(spec.getScope(), data.devices);
        programs = data.programs.indexProgramsByValue();
        Optional<TrackedEvent> ownEvent = data.events.findEvent(eventId);
        chargedDevices = ownEvent.map(TrackedEvent::findChargedDevices).orElseGet(RoaringBitmap::new);
        exhaustedDevices =
                ownEvent.map(own -> own.findExhaustedDevices(timeMillis)).orElseGet(RoaringBitmap::new);
    }

    /** Returns the eligible devices among {@code candidates}, which may hold indexes that are not in use. */
    RoaringBitmap filterDevices(RoaringBitmap candidates) {
        RoaringBitmap unrestricted = RoaringBitmap.andNot(candidates, data.restrictions.getExemptDevices());
        unrestricted.andNot(data.restrictions.findOptedOutDevices(eventId, unrestricted));
        unrestricted.andNot(exhaustedDevices);
        // Most devices pass, and adding a device to a bitmap costs more than checking it.
        unrestricted.andNot(Bitmaps.filterBitmap(unrestricted, deviceIndex -> !isEligible(deviceIndex)));
        return unrestricted;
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

    private boolean isEligible(int deviceIndex) {
        return data.registry.isOwned(deviceIndex)
                && data.devices.getValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex) == 0
                && scopeFilter.test(deviceIndex)
                && (programs.isEmpty() || isWithinProgramLimits(deviceIndex))
                && (!hasOtherEvents || isObtainable(deviceIndex));
    }

    /** Returns whether no other event holds the device, or this one may take it from that event. */
    private boolean isObtainable(int deviceIndex) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        if (!isAssigned(shadow) || shadow.getEventId().equals(eventId)) {
            return true;
        }
        RegionEvent holder =
                data.events.findEvent(shadow.getEventId()).orElseThrow().event();
        boolean hasHigherPriority = spec.getPriority() > holder.getSpec().getPriority();
        if (holder.isRunning() || !hasRestoreRules) {
            return hasHigherPriority;
        }
        // The holder records a release only when it finishes, but the device's rest begins at its own restore time.
        long restoreMillis = DeviceOffsets.getRestoreMillis(
                shadow.getEventId(), deviceIndex, shadow.getRestoreStartMillis(), shadow.getRestoreWindowMillis());
        long restMillis = getProgram(deviceIndex).getMinRestMillis();
        if (restMillis == 0 || restoreMillis + restMillis <= timeMillis) {
            return hasHigherPriority || EventPriorities.isEmergency(spec);
        }
        long beginMillis = Math.max(spec.getStartMillis(), timeMillis + ControlTiming.DELIVERY_TIMEOUT.toMillis());
        return hasHigherPriority && beginMillis < restoreMillis;
    }

    private boolean isWithinProgramLimits(int deviceIndex) {
        Program program = getProgram(deviceIndex);
        boolean isSeasonLimitReached = program.getMaxEventsPerSeason() > 0
                && data.registry.getSeasonEventCount(deviceIndex) >= program.getMaxEventsPerSeason()
                && !chargedDevices.contains(deviceIndex);
        // Rest separates different events. Rounds of one event have their own minimum off time.
        boolean isResting = program.getMinRestMillis() > 0
                && data.registry.getLastReleaseMillis(deviceIndex) + program.getMinRestMillis() > timeMillis
                && (eventId.isEmpty()
                        || !data.shadows.getShadow(deviceIndex).getEventId().equals(eventId));
        return !isSeasonLimitReached && !isResting;
    }
}
