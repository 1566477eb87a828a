package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.Program;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Decides which devices one event may hold at one time. Planning and applying a round both use it. */
final class EligibilityV4 {
    private final RegionDataV4 data;
    private final EventSpec spec;
    private final String eventId;
    private final long timeMillis;
    private final Rules rules;
    private final boolean hasOtherEvents;
    private final IntPredicate scopeFilter;
    private final Int2ObjectMap<Program> programs;
    private final RoaringBitmap chargedDevices;
    private final RoaringBitmap exhaustedDevices;
    private final ContinuedEventsV4 continuedEvents;

    /** The rules by which an event takes the devices of another, oldest first. */
    enum Rules {
        /** Only the priorities count. */
        PRIORITY,
        /** Those of {@code RoundEntry.has_restore_rules}. */
        RESTORE,
        /** From format version 4 on: what counts is when each device's curtailment ends. */
        HANDOVER
    }

    EligibilityV4(RegionDataV4 data, EventSpec spec, long timeMillis, Rules rules) {
        this.data = data;
        this.spec = spec;
        this.timeMillis = timeMillis;
        this.rules = rules;
        eventId = spec.getEventId();
        hasOtherEvents = data.events.getUnfinishedEvents().stream()
                .anyMatch(other -> !other.event().getEventId().equals(eventId));
        scopeFilter = ScopeFilterV4.createFilter(spec.getScope(), data.devices);
        programs = data.programs.indexProgramsByValue();
        Optional<TrackedEventV4> ownEvent = data.events.findEvent(eventId);
        chargedDevices = ownEvent.map(TrackedEventV4::findChargedDevices).orElseGet(RoaringBitmap::new);
        exhaustedDevices =
                ownEvent.map(own -> own.findExhaustedDevices(timeMillis)).orElseGet(RoaringBitmap::new);
        continuedEvents = rules == Rules.HANDOVER
                ? ContinuedEventsV4.findContinuedEvents(data.events, spec).withAdoptedCharges(data.adoptedCharges)
                : ContinuedEventsV4.NONE;
        data.adoptedCharges.getLimitCohorts(eventId).forEach(this::addCharges);
        continuedEvents.limitCohorts().forEach(this::addCharges);
    }

    private void addCharges(long limitEndMillis, RoaringBitmap devices) {
        chargedDevices.or(devices);
        if (limitEndMillis <= timeMillis) {
            exhaustedDevices.or(devices);
        }
    }

    ContinuedEventsV4 getContinuedEvents() {
        return continuedEvents;
    }

    /** Returns the eligible devices among {@code candidates}, which may hold indexes that are not in use. */
    RoaringBitmap filterDevices(RoaringBitmap candidates) {
        RoaringBitmap unrestricted = RoaringBitmap.andNot(candidates, data.restrictions.getExemptDevices());
        unrestricted.andNot(data.restrictions.findOptedOutDevices(eventId, unrestricted));
        unrestricted.andNot(exhaustedDevices);
        // Most devices pass, and adding a device to a bitmap costs more than checking it.
        unrestricted.andNot(BitmapsV4.filterBitmap(unrestricted, deviceIndex -> !isEligible(deviceIndex)));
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
        return programs.get(data.devices.getValue(DeviceFieldV4.PROGRAM, deviceIndex));
    }

    private boolean isEligible(int deviceIndex) {
        return data.registry.isOwned(deviceIndex)
                && data.devices.getValue(DeviceFieldV4.IS_OPTED_OUT_LOCALLY, deviceIndex) == 0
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
        RegionEventV4 holder =
                data.events.findEvent(shadow.getEventId()).orElseThrow().event();
        boolean hasHigherPriority = spec.getPriority() > holder.getSpec().getPriority();
        if (rules == Rules.HANDOVER) {
            return isObtainableFrom(holder, deviceIndex, hasHigherPriority);
        }
        if (holder.isRunning() || rules == Rules.PRIORITY) {
            return hasHigherPriority;
        }
        // The holder records a release only when it finishes, but the device's rest begins at its own restore time.
        long restoreMillis = DeviceOffsetsV4.getRestoreMillis(
                shadow.getEventId(), deviceIndex, shadow.getRestoreStartMillis(), shadow.getRestoreWindowMillis());
        long restMillis = getProgram(deviceIndex).getMinRestMillis();
        if (restMillis == 0 || restoreMillis + restMillis <= timeMillis) {
            return hasHigherPriority || EventPrioritiesV4.isEmergency(spec);
        }
        long beginMillis = Math.max(spec.getStartMillis(), timeMillis + ControlTimingV4.DELIVERY_TIMEOUT.toMillis());
        return hasHigherPriority && beginMillis < restoreMillis;
    }

    /** Under a program with a rest, a device is taken either without a break or after that rest. */
    private boolean isObtainableFrom(RegionEventV4 holder, int deviceIndex, boolean hasHigherPriority) {
        long endMillis = getHeldUntilMillis(data, deviceIndex);
        long restMillis = getProgram(deviceIndex).getMinRestMillis();
        if (restMillis == 0 || getReturnMillis(holder, deviceIndex, endMillis) + restMillis <= timeMillis) {
            boolean isRestoring =
                    !holder.isRunning() || timeMillis >= holder.getSpec().getEndMillis();
            return hasHigherPriority
                    || (isRestoring && EventPrioritiesV4.isEmergency(spec))
                    // The holder will have finished, and the rest counts from then.
                    || holder.getHardEndMillis() + restMillis < timeMillis;
        }
        // A postponement interrupts a curtailment, so a device that had begun cannot be taken without a break.
        if (data.shadows.getShadow(deviceIndex).getNotBeforeMillis() > timeMillis
                && data.events
                                .findEvent(holder.getEventId())
                                .orElseThrow()
                                .usage()
                                .getBeginMillis(deviceIndex)
                        <= timeMillis) {
            return false;
        }
        long sendMillis = Math.max(
                CommandTimesV4.getPlannedBeginMillis(spec, ControlTimingV4.HANDOVER_LEAD.toMillis()), timeMillis);
        return hasHigherPriority && sendMillis + ControlTimingV4.DELIVERY_TIMEOUT.toMillis() < endMillis;
    }

    /** Returns when an online device returns. A revision that moves {@code endMillis} into the past acts only when it is applied. */
    private long getReturnMillis(RegionEventV4 holder, int deviceIndex, long endMillis) {
        long latestMillis = Math.min(
                holder.revisions().getLast().timeMillis(), getLimitEndMillis(data.shadows.getShadow(deviceIndex)));
        return endMillis >= latestMillis
                ? endMillis
                : Math.clamp(new CommandTimesV4(holder).getRestoreMillis(deviceIndex), endMillis, latestMillis);
    }

    /**
     * Returns those of {@code candidates} that another event than {@code eventId} curtails between {@code timeMillis} and
     * {@code beginMillis}. A device holds one command, so one that begins then would end that curtailment at once.
     */
    static RoaringBitmap findBusyDevices(
            RegionDataV4 data, String eventId, RoaringBitmap candidates, long timeMillis, long beginMillis) {
        var busy = new RoaringBitmap();
        for (TrackedEventV4 other : data.events.getUnfinishedEvents()) {
            if (beginMillis > timeMillis && !other.event().getEventId().equals(eventId)) {
                busy.or(RoaringBitmap.and(candidates, other.event().assignedDevices()));
            }
        }
        return BitmapsV4.filterBitmap(
                busy,
                deviceIndex -> data.shadows.getShadow(deviceIndex).getNotBeforeMillis() < beginMillis
                        && getHeldUntilMillis(data, deviceIndex) > timeMillis);
    }

    /** Returns when the device's curtailment ends, if it keeps its lease, or 0 if it is assigned to no event. */
    static long getHeldUntilMillis(RegionDataV4 data, int deviceIndex) {
        Shadow shadow = data.shadows.getShadow(deviceIndex);
        if (!isAssigned(shadow)) {
            return 0;
        }
        long endMillis = Math.min(ShadowViewV4.getRestoreMillis(shadow, deviceIndex), getLimitEndMillis(shadow));
        if (shadow.getKindValue() == ShadowKind.SHADOW_KIND_CURTAILMENT_VALUE) {
            return endMillis;
        }
        // A ramp does not extend the restore time that the device already had.
        EventSpec holder =
                data.events.findEvent(shadow.getEventId()).orElseThrow().event().getSpec();
        return Math.min(
                endMillis,
                DeviceOffsetsV4.getRestoreMillis(
                        holder.getEventId(), deviceIndex, holder.getEndMillis(), holder.getRestoreWindowMillis()));
    }

    /** Returns when a device with {@code shadow} reaches its duration limit. */
    static long getLimitEndMillis(Shadow shadow) {
        return shadow.getLimitEndMillis() == 0 ? RoundApplierV4.NO_LIMIT : shadow.getLimitEndMillis();
    }

    /** Returns whether a season starts between the log's time and that of a forecast. It never does for an entry. */
    private boolean isNewSeason(Program program) {
        return program.getSeasonStartMillis() > data.header.getLoggedTimeMillis()
                && program.getSeasonStartMillis() <= timeMillis;
    }

    private boolean isCurtailed(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getNotBeforeMillis() <= timeMillis
                && timeMillis < getHeldUntilMillis(data, deviceIndex);
    }

    private boolean isWithinProgramLimits(int deviceIndex) {
        Program program = getProgram(deviceIndex);
        boolean isSeasonLimitReached = program.getMaxEventsPerSeason() > 0
                && data.registry.getSeasonEventCount(deviceIndex) >= program.getMaxEventsPerSeason()
                && !chargedDevices.contains(deviceIndex)
                && !isNewSeason(program);
        // Rest separates different events. Rounds of one event have their own minimum off time.
        boolean isResting = program.getMinRestMillis() > 0
                && RestPeriodsV4.getStartMillis(data.devices, deviceIndex) + program.getMinRestMillis() > timeMillis
                && (eventId.isEmpty()
                        || !data.shadows.getShadow(deviceIndex).getEventId().equals(eventId));
        return !isSeasonLimitReached
                && (!isResting
                        // Its event has added it again since the release, so isObtainableFrom decides.
                        || (rules == Rules.HANDOVER && isCurtailed(deviceIndex))
                        || continuedEvents
                                .eventIds()
                                .contains(data.shadows.getShadow(deviceIndex).getEventId()));
    }
}
