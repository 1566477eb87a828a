package io.gridshed.dispatch;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRound;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.LateSurvey;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Per-device views of one event's design and history, in 16 to 21 bytes per member of its strata, which may be
 * restricted to a partition. It is derived from the log alone. Not thread-safe.
 */
final class EventIndex {

    private final EventDesign design;
    private final Strata strata;
    private final Holdout holdout;
    private final OverlapIndex.FinishedOverlap finishedOverlap;
    private final CandidateSlots slots;

    // The first round needs none of the per-device arrays, so the first indexChanges allocates them.
    private char[] stratumIndexes = {};
    private int[] lastChangeIndexes = {};
    private byte[] startCounts = {};

    /** Seconds from the survey until each selected device should leave the event, or {@link Integer#MAX_VALUE}. */
    private int[] rotationSeconds = {};

    /** The same until it reaches its duration limit. */
    private int[] limitSeconds = {};

    private @Nullable HomePairs homePairs;
    private int indexedChangeCount;
    private long indexedBeginMillis;
    private int indexedEndRevisionCount;
    private SortedMap<Long, RoaringBitmap> indexedCohorts = ImmutableSortedMap.of();

    EventIndex(EventDesign design, Strata strata) {
        this.design = design;
        this.strata = strata;
        holdout = Holdout.fromDesign(design);
        finishedOverlap = new OverlapIndex.FinishedOverlap();
        slots = new CandidateSlots(strata.getCandidates());
    }

    /** Returns the index that results if a round commits {@code lateDesign}. It has taken in no change yet. */
    EventIndex appendStrata(EventDesign lateDesign) {
        EventDesign extended = EventDesigns.appendStrata(design, lateDesign, 0);
        return new EventIndex(extended, Strata.fromDesign(extended));
    }

    /** Returns whether this indexes {@code committed}, and not the design of a round that was never applied. */
    boolean matchesDesign(EventDesign committed) {
        return design.getOrderKey() == committed.getOrderKey()
                && Lists.transform(design.getLateSurveysList(), LateSurvey::getStratumBitPlanesList)
                        .equals(Lists.transform(committed.getLateSurveysList(), LateSurvey::getStratumBitPlanesList));
    }

    /** Takes in the changes of {@code event}, which must have selected a device, that are new since the last call. */
    void indexChanges(CellEvent event, CellState state, DispatchSettings settings) {
        long beginMillis = CommandTimes.getPlannedBeginMillis(event);
        SortedMap<Long, RoaringBitmap> cohorts = state.getLimitCohorts(event.getEventId());
        var schedule = RotationSchedule.fromEvent(event, design.getOrderKey(), settings);
        // An earlier begin moves duration limits, and so does each confirmation of a later one.
        if (stratumIndexes.length == 0
                || beginMillis != indexedBeginMillis
                || hasMovedLimits(cohorts)
                || schedule.endRevisions().size() != indexedEndRevisionCount) {
            allocateArrays();
            indexedChangeCount = 0;
        }
        indexedBeginMillis = beginMillis;
        indexedCohorts = cohorts;
        indexedEndRevisionCount = schedule.endRevisions().size();
        var commandTimes = new CommandTimes(event);
        var started = new RoaringBitmap();
        for (; indexedChangeCount < event.changes().size(); indexedChangeCount++) {
            AssignmentChange change = event.changes().get(indexedChangeCount);
            int beginSeconds =
                    toSeconds(Math.max(change.timeMillis(), change.notBeforeMillis() == 0 ? 0 : beginMillis));
            RoaringBitmap added = RoaringBitmap.and(change.addedDevices(), strata.getCandidates());
            started.or(added);
            boolean isOfPresentOccurrence =
                    change.logIndex() > event.getSpec().getPosition().getOccurrenceLogIndex();
            added.forEach((int deviceIndex) -> {
                int slot = getSlot(deviceIndex);
                lastChangeIndexes[slot] = indexedChangeCount;
                startCounts[slot] = (byte) (isOfPresentOccurrence ? startCounts[slot] + 1 : 0);
                // indexLimits replaces this by the device's rotation time.
                rotationSeconds[slot] = beginSeconds;
            });
            RoaringBitmap.and(change.releasedDevices(), strata.getCandidates()).forEach((int deviceIndex) -> {
                int slot = getSlot(deviceIndex);
                AssignmentChange addition = event.changes().get(lastChangeIndexes[slot]);
                if (change.timeMillis() < addition.notBeforeMillis()
                        && change.timeMillis() < commandTimes.getBeginMillis(addition)) {
                    // The device had not begun, so its next addition is its first start.
                    startCounts[slot] = 0;
                }
                lastChangeIndexes[slot] = indexedChangeCount;
            });
        }
        indexLimits(started, cohorts, state, schedule, listWindowFractions(event));
    }

    /** Returns the rotation window of the additions of each change of {@code event}. */
    private static double[] listWindowFractions(CellEvent event) {
        var fractionsByLogIndex = new Long2DoubleOpenHashMap();
        for (EventRound round : event.rounds()) {
            fractionsByLogIndex.put(
                    round.change().logIndex(), round.measurement().getRotationWindowFraction());
        }
        return event.changes().stream()
                .mapToDouble(change -> fractionsByLogIndex.get(change.logIndex()))
                .map(fraction -> fraction == 0 ? RotationSchedule.DEFAULT_WINDOW_FRACTION : fraction)
                .toArray();
    }

    /** Returns whether a device has left the cohort in which it was indexed. */
    @SuppressWarnings("ReferenceEquality") // The bitmaps are immutable, so identity shows no change.
    private boolean hasMovedLimits(SortedMap<Long, RoaringBitmap> cohorts) {
        return indexedCohorts.entrySet().stream().anyMatch(indexed -> {
            RoaringBitmap present = cohorts.get(indexed.getKey());
            return present != indexed.getValue() && (present == null || !present.contains(indexed.getValue()));
        });
    }

    /** Takes the limits from the state machine, since a device can inherit one from another event or region. */
    private void indexLimits(
            RoaringBitmap started,
            SortedMap<Long, RoaringBitmap> cohorts,
            CellState state,
            RotationSchedule schedule,
            double[] windowFractions) {
        Map<String, Long> limitMillisByProgram = new HashMap<>();
        cohorts.forEach((limitEndMillis, devices) -> {
            RoaringBitmap limited = RoaringBitmap.and(started, devices);
            started.andNot(limited);
            limited.forEach((int deviceIndex) -> {
                int slot = getSlot(deviceIndex);
                long limitMillis = limitMillisByProgram.computeIfAbsent(
                        state.getRegistry().getProgram(deviceIndex),
                        name -> state.getProgram(name).getMaxEventDurationMillis());
                limitSeconds[slot] = toSeconds(limitEndMillis);
                long remainingMillis = 1000L * Math.max(0, limitSeconds[slot] - rotationSeconds[slot]);
                long rotationMillis = schedule.computeRotationMillis(
                        deviceIndex,
                        limitEndMillis,
                        limitMillis,
                        remainingMillis,
                        windowFractions[lastChangeIndexes[slot]]);
                rotationSeconds[slot] =
                        rotationMillis == RotationSchedule.NO_ROTATION ? Integer.MAX_VALUE : toSeconds(rotationMillis);
            });
        });
        started.forEach((int deviceIndex) -> {
            rotationSeconds[getSlot(deviceIndex)] = Integer.MAX_VALUE;
            limitSeconds[getSlot(deviceIndex)] = Integer.MAX_VALUE;
        });
    }

    /** Returns a candidate's position in per-device arrays, whose length is proportional to the number of candidates. */
    int getSlot(int deviceIndex) {
        return slots.getSlot(deviceIndex);
    }

    /** Returns a set in which a candidate's slot is set if it is among {@code devices}. */
    BitSet toSlots(RoaringBitmap devices) {
        var members = new BitSet(stratumIndexes.length);
        RoaringBitmap.and(devices, strata.getCandidates())
                .forEach((int deviceIndex) -> members.set(getSlot(deviceIndex)));
        return members;
    }

    Holdout getHoldout() {
        return holdout;
    }

    OverlapIndex.FinishedOverlap getFinishedOverlap() {
        return finishedOverlap;
    }

    /** Returns those of {@code devices} whose newest command is a release by {@code event}, which bears their rebound. */
    RoaringBitmap findLastReleased(CellEvent event, ShadowTable shadows, RoaringBitmap devices) {
        RoaringBitmap released = RoaringBitmap.and(devices, event.selectedDevices());
        released.andNot(event.assignedDevices());
        return Bitmaps.filterBitmap(released, deviceIndex -> {
            AssignmentChange release = event.changes().get(getLastChangeIndex(deviceIndex));
            return release.cause() != AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT
                    && release.logIndex() == shadows.getCommandIndex(deviceIndex);
        });
    }

    EventDesign getDesign() {
        return design;
    }

    Strata getStrata() {
        return strata;
    }

    HomePairs getHomePairs(DeviceRegistry registry) {
        if (homePairs == null) {
            homePairs = new HomePairs(this, registry);
        }
        return homePairs;
    }

    /** Returns the index in the event's changes of the last one that added or released a selected device. */
    int getLastChangeIndex(int deviceIndex) {
        return lastChangeIndexes[getSlot(deviceIndex)];
    }

    int getStratumIndex(int deviceIndex) {
        return stratumIndexes[getSlot(deviceIndex)];
    }

    int getStartCount(int deviceIndex) {
        return startCounts[getSlot(deviceIndex)];
    }

    /** Returns whether a selected device is so close to its program's duration limit that it should be replaced. */
    boolean isRotationDue(int deviceIndex, long nowMillis) {
        return (nowMillis - design.getSurveyMillis()) / 1000 >= rotationSeconds[getSlot(deviceIndex)];
    }

    /** Returns when that is first so, which is decades ahead if it never is. */
    long getRotationMillis(int deviceIndex) {
        return design.getSurveyMillis() + 1000L * rotationSeconds[getSlot(deviceIndex)];
    }

    /** Returns when a selected device reaches its duration limit, which is decades ahead if it has none. */
    long getLimitEndMillis(int deviceIndex) {
        return design.getSurveyMillis() + 1000L * limitSeconds[getSlot(deviceIndex)];
    }

    private void allocateArrays() {
        int slotCount = strata.getCandidates().getCardinality();
        stratumIndexes = new char[slotCount];
        lastChangeIndexes = new int[slotCount];
        startCounts = new byte[slotCount];
        rotationSeconds = new int[slotCount];
        limitSeconds = new int[slotCount];
        for (int i = 0; i < strata.getStratumCount(); i++) {
            char stratumIndex = (char) i;
            strata.getMembers(i).forEach((int deviceIndex) -> stratumIndexes[getSlot(deviceIndex)] = stratumIndex);
        }
    }

    private int toSeconds(long timeMillis) {
        return (int) ((timeMillis - design.getSurveyMillis()) / 1000);
    }
}
