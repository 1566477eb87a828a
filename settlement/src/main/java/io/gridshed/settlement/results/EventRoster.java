package io.gridshed.settlement.results;

import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.proto.cell.RosterEntry;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.results.RosterMember.Enrollment;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Who took part in an event, and with which home, feeder, program and metering. It joins the event's roster entries and curtailment
 * periods with the devices' earlier records, so no entry after the event changes it. Thread-safe.
 *
 * <p>A device takes part with each record under which it was curtailed, or could have been. Format version 5 logged neither
 * eligibility nor the times of changes. For its part of an event, every candidate takes part, with the record of its published
 * row or else the saved one.
 */
final class EventRoster {
    /** The draw reads the homes before its round commits, so it can miss a change of home that precedes that round by this long. */
    private static final long MAX_DRAW_AGE_MILLIS = Duration.ofMinutes(1).toMillis();

    private record EligibleSet(long logIndex, RoaringBitmap devices) {}

    /** A device's records, with the one that applies to format version 5, if that left one. */
    private record History(
            List<EarlierRecord> earlierRecords,
            DeviceRecord present,
            @Nullable DeviceRecord migrated) {}

    private final CellEvent event;
    private final DeviceRegistry registry;
    private final VerificationParameters parameters;
    private final RoaringBitmap treated;
    private final RoaringBitmap participants;
    private final RoaringBitmap ineligible;
    private final ImmutableListMultimap<Integer, EligibleSet> eligibleSetsByPage;
    private final ImmutableListMultimap<Integer, PeriodCohort> cohortsByPage;

    /** Of the first selection or roster entry. Earlier changes of records do not concern the event. */
    private final long firstLogIndex;

    /** 0 if the event has selected no device. */
    private final long firstSelectionIndex;

    private final long beginMillis;

    /** The earliest time at which the first draw can have read the homes. */
    private final long drawMillis;

    /** The last log index that the roster's entries do not describe; 0 if they describe the whole event. */
    private final long migratedLogIndex;

    EventRoster(CellEvent event, Strata strata, DeviceRegistry registry, VerificationParameters parameters) {
        this.event = event;
        this.registry = registry;
        this.parameters = parameters;
        // The store and the periods can already have a later occurrence than this view of the event.
        long lastLogIndex =
                event.isRunning() ? Long.MAX_VALUE : event.revisions().getLast().logIndex();
        List<RosterEntry> entries = registry.listRosterEntries(event.getEventId()).stream()
                .filter(entry -> entry.getLogIndex() <= lastLogIndex)
                .toList();
        migratedLogIndex = entries.isEmpty()
                ? Long.MAX_VALUE
                : entries.getFirst().getIsMigrated() ? entries.getFirst().getLogIndex() : 0;
        List<EligibleSet> eligibleSets = entries.stream()
                .map(entry -> new EligibleSet(entry.getLogIndex(), Bitmaps.decodeBitmap(entry.getEligibleDevices())))
                .toList();
        eligibleSetsByPage = DevicePages.indexByPage(eligibleSets, EligibleSet::devices);
        cohortsByPage = DevicePages.indexByPage(
                Streams.stream(event.periods().getCohorts())
                        .filter(cohort -> cohort.period().getCommandIndex() <= lastLogIndex)
                        .sorted(Comparator.comparingLong(
                                cohort -> cohort.period().getCommandIndex()))
                        .toList(),
                PeriodCohort::devices);

        participants = RoaringBitmap.or(event.selectedDevices(), strata.getCandidates());
        RoaringBitmap eligible =
                RoaringBitmap.or(eligibleSets.stream().map(EligibleSet::devices).iterator());
        if (!entries.isEmpty()) {
            participants.and(RoaringBitmap.or(
                    eligible,
                    RoaringBitmap.and(event.selectedDevices(), event.periods().devices())));
        }
        treated = RoaringBitmap.and(event.selectedDevices(), participants);
        ineligible = migratedLogIndex > 0 ? new RoaringBitmap() : RoaringBitmap.andNot(treated, eligible);
        event.changes().stream()
                .filter(change -> change.notBeforeMillis() <= change.timeMillis())
                .forEach(change -> ineligible.andNot(change.addedDevices()));
        OptionalLong selectionIndex = event.changes().stream()
                .filter(change -> !change.addedDevices().isEmpty())
                .mapToLong(AssignmentChange::logIndex)
                .min();
        firstSelectionIndex = selectionIndex.orElse(0);
        firstLogIndex = LongStream.concat(
                        selectionIndex.stream(), entries.stream().mapToLong(RosterEntry::getLogIndex))
                .min()
                .orElse(0);
        drawMillis = event.changes().stream()
                .filter(change ->
                        migratedLogIndex == 0 && !change.addedDevices().isEmpty())
                .mapToLong(change -> change.timeMillis() - MAX_DRAW_AGE_MILLIS)
                .min()
                .orElse(Long.MAX_VALUE);
        beginMillis = EventWindow.computeWindow(event, /* intervalSeconds= */ 1).rampInStartMillis();
    }

    RoaringBitmap getTreatedDevices() {
        return treated;
    }

    /** Returns the treated devices that were only selected in advance, and were eligible at no start or later round. */
    RoaringBitmap getIneligibleDevices() {
        return ineligible;
    }

    /** Returns the periods of a device in the order of their commands. */
    List<PeriodCohort> listCohorts(int deviceIndex) {
        return cohortsByPage.get(DevicePages.getFirstIndex(deviceIndex)).stream()
                .filter(cohort -> cohort.devices().contains(deviceIndex))
                .toList();
    }

    /** Returns both arms. */
    RoaringBitmap getParticipants() {
        return participants;
    }

    /** Returns whether published rows are a source of this roster. */
    boolean isMigrated() {
        return migratedLogIndex > 0;
    }

    /** Returns false if no participant's record has changed since the first draw or roster entry. */
    boolean hasChangedRecords() {
        return !participants.isEmpty()
                && registry.streamEarlierRecords(participants.first(), participants.last() + 1)
                        .anyMatch(this::isReplacedAfterDraw);
    }

    private boolean isReplacedAfterDraw(EarlierRecord earlier) {
        return earlier.getEndLogIndex() >= firstLogIndex || earlier.getEndMillis() >= drawMillis;
    }

    /**
     * Returns those of {@code devices} that are in the page of {@code firstIndex}, in the order of their indexes. A device that did
     * not take part has its record of the event's begin.
     *
     * @param publishedRows of that page. Of two rows of a device, the later one counts.
     */
    Int2ObjectMap<RosterMember> readPage(RoaringBitmap devices, int firstIndex, List<ResultRow> publishedRows) {
        // The writer saves the earlier record before it changes the columns, so they are read first.
        Int2ObjectMap<DeviceRecord> presentRecords = new Int2ObjectLinkedOpenHashMap<>(
                (int) devices.rangeCardinality(firstIndex, firstIndex + (long) PAGE_SIZE));
        DevicePages.forEachSlot(
                devices,
                firstIndex,
                slot -> presentRecords.put(firstIndex + slot, registry.getResultFields(firstIndex + slot)));
        Int2ObjectMap<RosterMember> members = new Int2ObjectLinkedOpenHashMap<>(presentRecords.size());
        if (presentRecords.isEmpty()) {
            return members;
        }
        List<EarlierRecord> replacedRecords = registry.streamEarlierRecords(firstIndex, firstIndex + PAGE_SIZE)
                .filter(this::isReplacedAfterDraw)
                .toList();
        Map<Integer, List<EarlierRecord>> earlierRecords = replacedRecords.stream()
                .filter(earlier -> earlier.getEndLogIndex() >= firstLogIndex)
                .collect(Collectors.groupingBy(EarlierRecord::getDeviceIndex));
        Int2ObjectMap<DeviceRecord> migratedRecords = new Int2ObjectOpenHashMap<>();
        if (isMigrated()) {
            migratedRecords.putAll(registry.readSavedRecords(event.getEventId(), firstIndex, firstIndex + PAGE_SIZE));
            for (ResultRow row : publishedRows) {
                int deviceIndex = row.participant().deviceIndex();
                if (presentRecords.containsKey(deviceIndex)) {
                    var history = new History(
                            earlierRecords.getOrDefault(deviceIndex, List.of()),
                            presentRecords.get(deviceIndex),
                            migratedRecords.get(deviceIndex));
                    migratedRecords.put(deviceIndex, mergeRow(findRecord(history, 0, beginMillis), row.participant()));
                }
            }
        }
        for (Int2ObjectMap.Entry<DeviceRecord> present : presentRecords.int2ObjectEntrySet()) {
            int deviceIndex = present.getIntKey();
            members.put(
                    deviceIndex,
                    createMember(
                            deviceIndex,
                            new History(
                                    earlierRecords.getOrDefault(deviceIndex, List.of()),
                                    present.getValue(),
                                    migratedRecords.get(deviceIndex))));
        }
        for (EarlierRecord drawn : replacedRecords) {
            RosterMember member = members.get(drawn.getDeviceIndex());
            if (member != null
                    && drawn.getEndLogIndex() < firstLogIndex
                    && !drawn.getDevice()
                            .getHomeId()
                            .equals(member.enrollments().getFirst().record().getHomeId())) {
                members.put(
                        drawn.getDeviceIndex(),
                        new RosterMember(member.enrollments(), /* hasChangedHome= */ true, member.absentIntervals()));
            }
        }
        return members;
    }

    /** Passes each of {@code devices} and its index to {@code consumer}, in ascending order. */
    void forEachMember(
            RoaringBitmap devices,
            IntFunction<List<ResultRow>> readPublishedPage,
            ObjIntConsumer<RosterMember> consumer) {
        DevicePages.streamFirstIndexes(devices)
                .forEachOrdered(firstIndex -> readPage(
                                devices,
                                firstIndex,
                                isMigrated() ? readPublishedPage.apply(firstIndex / PAGE_SIZE) : List.of())
                        .int2ObjectEntrySet()
                        .forEach(entry -> consumer.accept(entry.getValue(), entry.getIntKey())));
    }

    /** Replaces the fields of {@code record} that {@code row} has. */
    private static DeviceRecord mergeRow(DeviceRecord record, Participant row) {
        DeviceRecord.Builder merged = record.toBuilder().setHomeId(row.homeId());
        if (!row.deviceType().equals(Participant.HOME_TYPE)) {
            merged.setFeeder(row.feeder()).setProgram(requireNonNullElse(row.program(), record.getProgram()));
        }
        MeteringKind.ALL.stream()
                .filter(kind -> kind.getExternalName().equals(row.metering()))
                .forEach(kind -> merged.setMeteringKind(MeteringKind.ALL.indexOf(kind)));
        return merged.build();
    }

    private RosterMember createMember(int deviceIndex, History history) {
        boolean isTreated = treated.contains(deviceIndex);
        if (history.earlierRecords.isEmpty() && history.migrated == null) {
            return new RosterMember(
                    List.of(new Enrollment(history.present, isTreated, RosterMember.NO_INTERVALS)), false, List.of());
        }
        List<Enrollment> enrollments = isTreated ? listCurtailedEnrollments(deviceIndex, history) : new ArrayList<>();
        for (EligibleSet set : eligibleSetsByPage.get(DevicePages.getFirstIndex(deviceIndex))) {
            if (set.devices.contains(deviceIndex)) {
                DeviceRecord record = findRecord(history, set.logIndex, /* timeMillis= */ Long.MIN_VALUE);
                if (enrollments.stream().noneMatch(enrollment -> enrollment.hasSamePayee(record))) {
                    enrollments.add(
                            new Enrollment(record, isTreated && enrollments.isEmpty(), RosterMember.NO_INTERVALS));
                }
            }
        }
        if (enrollments.isEmpty()) {
            enrollments.add(new Enrollment(findRecord(history, 0, beginMillis), isTreated, RosterMember.NO_INTERVALS));
        }
        String firstHomeId = findRecord(history, 0, Long.MIN_VALUE).getHomeId();
        String drawnHomeId = parameters.resolveMethodVersion() < 6
                ? firstHomeId
                : findRecord(history, firstSelectionIndex, Long.MIN_VALUE).getHomeId();
        return new RosterMember(
                enrollments,
                !drawnHomeId.equals(firstHomeId)
                        || enrollments.stream()
                                .anyMatch(enrollment ->
                                        !enrollment.record().getHomeId().equals(firstHomeId)),
                listAbsentIntervals(history, enrollments.getFirst().record().getHomeId()));
    }

    private List<IntervalRange> listAbsentIntervals(History history, String homeId) {
        if (history.migrated != null) {
            return List.of();
        }
        int windowCount = parameters.countWindowIntervals();
        RangeSet<Integer> absent = TreeRangeSet.create(List.of(Range.closedOpen(0, windowCount)));
        int startOffset = 0;
        for (EarlierRecord earlier : history.earlierRecords) {
            long endMillis = Math.clamp(earlier.getEndMillis(), computeStartMillis(0), computeStartMillis(windowCount));
            if (earlier.getDevice().getHomeId().equals(homeId)) {
                absent.remove(Range.closedOpen(
                        startOffset, parameters.computeIntervalOffset(Instant.ofEpochMilli(endMillis - 1)) + 1));
            }
            startOffset = parameters.computeIntervalOffset(Instant.ofEpochMilli(endMillis));
        }
        if (history.present.getHomeId().equals(homeId)) {
            absent.remove(Range.closedOpen(startOffset, windowCount));
        }
        return IntervalRange.fromRangeSet(absent);
    }

    /**
     * Returns the homes and programs of the device's periods, in time order. Each has the intervals up to the next one's, so a
     * rebound stays with the curtailment that caused it. An interval with periods of both goes to the longer.
     */
    private List<Enrollment> listCurtailedEnrollments(int deviceIndex, History history) {
        List<Enrollment> enrollments = new ArrayList<>();
        int windowCount = parameters.countWindowIntervals();
        long previousEndMillis = Long.MIN_VALUE;
        for (PeriodCohort cohort : listCohorts(deviceIndex)) {
            long startMillis = cohort.getStartMillis();
            if (cohort.getEndMillis(deviceIndex) <= startMillis) {
                continue;
            }
            DeviceRecord record = findRecord(history, cohort.period().getCommandIndex(), startMillis);
            if (enrollments.isEmpty()) {
                enrollments.add(new Enrollment(record, true, new IntervalRange(0, windowCount)));
            } else if (!enrollments.getLast().hasSamePayee(record)) {
                Enrollment previous = enrollments.removeLast();
                int offset = parameters.computeIntervalOffset(Instant.ofEpochMilli(startMillis));
                boolean isPreviousLonger = Math.min(previousEndMillis, startMillis)
                        > computeStartMillis(offset) + computeStartMillis(offset + 1) - startMillis;
                int start = Math.clamp(
                        offset + (isPreviousLonger ? 1L : 0L),
                        previous.intervals().start(),
                        windowCount);
                enrollments.add(new Enrollment(
                        previous.record(),
                        true,
                        new IntervalRange(previous.intervals().start(), start)));
                enrollments.add(new Enrollment(record, true, new IntervalRange(start, windowCount)));
            }
            previousEndMillis = Math.max(previousEndMillis, cohort.getEndMillis(deviceIndex));
        }
        return enrollments;
    }

    /** Returns the record that was in force before the entry at {@code logIndex}, or at {@code timeMillis} if that is later. */
    private DeviceRecord findRecord(History history, long logIndex, long timeMillis) {
        if (history.migrated != null && logIndex <= migratedLogIndex) {
            return history.migrated;
        }
        return history.earlierRecords.stream()
                .filter(earlier -> earlier.getEndLogIndex() >= logIndex && earlier.getEndMillis() >= timeMillis)
                .findFirst()
                .map(EarlierRecord::getDevice)
                .orElse(history.present);
    }

    private long computeStartMillis(int offset) {
        return parameters.computeIntervalStart(offset).toEpochMilli();
    }
}
