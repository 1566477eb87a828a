package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Program;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Decides which devices one event may hold at one time. Planning and applying a round both use it. */
final class Eligibility {
    private final RegionData data;
    private final String eventId;
    private final long timeMillis;
    private final IntPredicate scopeFilter;
    private final Int2ObjectMap<Program> programs;
    private final RoaringBitmap selectedDevices;
    private final RoaringBitmap excludedDevices;

    Eligibility(RegionData data, EventSpec spec, long timeMillis) {
        this.data = data;
        this.timeMillis = timeMillis;
        eventId = spec.getEventId();
        scopeFilter = ScopeFilter.createFilter(spec.getScope(), data.devices);
        programs = data.programs.indexProgramsByValue();
        Optional<TrackedEvent> ownEvent = data.events.findEvent(eventId);
        selectedDevices = ownEvent.map(own -> own.event().selectedDevices()).orElseGet(RoaringBitmap::new);
        excludedDevices = data.restrictions.findOptedOutDevices(eventId);
        excludedDevices.or(data.restrictions.getExemptDevices());
        for (TrackedEvent tracked : data.events.getUnfinishedEvents()) {
            RegionEvent event = tracked.event();
            if (event.getEventId().equals(eventId)) {
                excludedDevices.or(tracked.findExhaustedDevices(timeMillis));
            } else if (event.getSpec().getPriority() >= spec.getPriority()) {
                excludedDevices.or(event.assignedDevices());
            }
        }
    }

    RoaringBitmap findEligibleDevices() {
        RoaringBitmap eligible = data.devices.findOwnedDevices(this::isEligible);
        eligible.andNot(excludedDevices);
        return eligible;
    }

    /** Returns the eligible devices among {@code candidates}, which may hold indexes that are not in use. */
    RoaringBitmap filterDevices(RoaringBitmap candidates) {
        return Bitmaps.filterBitmap(
                RoaringBitmap.andNot(candidates, excludedDevices),
                deviceIndex -> data.registry.isOwned(deviceIndex) && isEligible(deviceIndex));
    }

    boolean hasDurationLimits() {
        return programs.values().stream().anyMatch(program -> program.getMaxEventDurationMillis() > 0);
    }

    Program getProgram(int deviceIndex) {
        return programs.get(data.devices.getValue(DeviceField.PROGRAM, deviceIndex));
    }

    private boolean isEligible(int deviceIndex) {
        return data.devices.getValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex) == 0
                && scopeFilter.test(deviceIndex)
                && (programs.isEmpty() || isWithinProgramLimits(deviceIndex));
    }

    private boolean isWithinProgramLimits(int deviceIndex) {
        Program program = getProgram(deviceIndex);
        boolean isSeasonLimitReached = program.getMaxEventsPerSeason() > 0
                && data.registry.getSeasonEventCount(deviceIndex) >= program.getMaxEventsPerSeason()
                && !selectedDevices.contains(deviceIndex);
        // Rest separates different events. Rounds of one event have their own minimum off time.
        boolean isResting = program.getMinRestMillis() > 0
                && data.registry.getLastReleaseMillis(deviceIndex) + program.getMinRestMillis() > timeMillis
                && (eventId.isEmpty()
                        || !data.shadows.getShadow(deviceIndex).getEventId().equals(eventId));
        return !isSeasonLimitReached && !isResting;
    }
}
