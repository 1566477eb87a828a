package io.gridshed.settlement.results;

import static io.gridshed.settlement.results.DevicePages.forEachSlot;
import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.RangeSet;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.Precooling;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.UnitSpan;
import io.gridshed.settlement.verification.VerificationParameters;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Derives the two arms of an event from the control log, one page at a time. Thread-safe. */
public final class EventParticipants implements ParticipantPages {
    /** The stratum of a selected device that was not a candidate of the first round. It has no controls. */
    static final int NO_STRATUM = -1;

    private final CellEvent event;

    private final VerificationParameters parameters;

    private final EventFacts facts;
    private final DeviceRegistry registry;
    private final Strata strata;
    private final RoaringBitmap treated;
    private final RoaringBitmap participants;
    private final RoaringBitmap separatedDevices;
    private final EventCommands commands;
    private final EventUnits units;
    private final EventRoster roster;
    private final TreatedHomes treatedHomes;
    private final ImmutableListMultimap<Integer, Integer> strataByPage;
    private final IntervalOwnership ownership;
    private final List<IntervalRange> creditedIntervals;
    private final ReadingLoader statusLoader;
    private final boolean mayLackCommands;

    /** All events must be as of the same control index. */
    public EventParticipants(
            CellEvent event, List<CellEvent> otherEvents, DeviceRegistry registry, VerificationParameters parameters) {
        this(
                event,
                otherEvents,
                registry,
                parameters,
                List.of(),
                List.of(),
                (_, _, _) -> null,
                ParallelMapper.SEQUENTIAL);
    }

    /**
     * @param creditedIntervals those that no treated device may own; see {@link LostResults#listCreditedIntervals}
     * @param statusLoader returns blocks with applied indexes
     */
    public EventParticipants(
            CellEvent event,
            List<CellEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters,
            List<IntervalRange> creditedIntervals,
            List<LogGap> gaps,
            ReadingLoader statusLoader,
            ParallelMapper mapper) {
        this.event = event;
        this.statusLoader = statusLoader;
        mayLackCommands = CommandReceipts.mayLackCommands(event, gaps);
        this.parameters = parameters;
        this.creditedIntervals = creditedIntervals;
        this.registry = registry;
        facts = parameters.resolveEventFacts();

        strata = Strata.fromDesign(event.design());
        roster = new EventRoster(event, strata, registry, parameters);
        treated = roster.getTreatedDevices();
        participants = roster.getParticipants();
        separatedDevices = ScopeStrata.findSeparatedDevices(strata, treated, otherEvents, registry, parameters);
        ownership = new IntervalOwnership(event, otherEvents, participants, parameters, statusLoader);
        commands = new EventCommands(event, parameters);
        units = new EventUnits(registry.getUnits(), strata);
        treatedHomes = new TreatedHomes(roster, strata, registry.getUnits().getHomes(), mapper);
        strataByPage = DevicePages.indexByPage(
                IntStream.range(0, strata.getStratumCount()).boxed().toList(), strata::getMembers);
    }

    /** @param cutMillis the region time at which the version's readings are taken */
    public static EventFacts describeEvent(CellEvent event, int intervalSeconds, long cutMillis, int methodVersion) {
        long intervalMillis = intervalSeconds * 1000L;
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        int rampInCount = Math.toIntExact((window.startMillis() - window.rampInStartMillis()) / intervalMillis);
        int windowCount = Math.toIntExact((window.endMillis() - window.startMillis()) / intervalMillis);
        Strata strata = Strata.fromDesign(event.design());
        RoaringBitmap usedHoldout = RoaringBitmap.and(strata.getMinimumHoldout(), event.selectedDevices());
        List<Integer> firstIntervals = new ArrayList<>();
        List<Integer> usedHoldoutCounts = new ArrayList<>();
        for (int stratum = 0; stratum < strata.getStratumCount(); stratum++) {
            long surveyOffset = Math.floorDiv(strata.getSurveyMillis(stratum) - window.startMillis(), intervalMillis);
            firstIntervals.add(
                    strata.isLate(stratum) ? Math.clamp(surveyOffset, -rampInCount, windowCount) : -rampInCount);
            usedHoldoutCounts.add(RoaringBitmap.andCardinality(strata.getMembers(stratum), usedHoldout));
        }
        // An event without a window pays its credits only for pre-cooling, so a plan to pre-cool is not enough there.
        boolean hasPrecooling = windowCount == 0
                ? Precooling.hasStarted(event)
                : Precooling.getFirstStartMillis(event) < window.startMillis();
        List<IntervalRange> occurrences = WindowIntervals.listOccurrences(window, event, intervalMillis);
        boolean endsInPause = methodVersion >= 6
                && !occurrences.isEmpty()
                && occurrences.getLast().end() < windowCount;
        return new EventFacts(
                rampInCount,
                Math.toIntExact((window.rampOutEndMillis() - window.endMillis()) / intervalMillis),
                event.selectedDevices().isEmpty()
                        ? 0
                        : Math.clamp(Math.ceilDiv(window.endMillis() - cutMillis, intervalMillis), 0, windowCount),
                firstIntervals,
                usedHoldoutCounts,
                hasPrecooling ? Boolean.TRUE : null,
                occurrences.size() > 1 || endsInPause ? occurrences : null);
    }

    public int countParticipants() {
        return participants.getCardinality();
    }

    /** Hashes the inputs that span pages and are not read as of the control index. Nodes that share a version must agree on them. */
    public HashCode hashDerivedInputs() {
        Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars(creditedIntervals.toString());
        separatedDevices.forEach((int deviceIndex) -> hasher.putInt(deviceIndex));
        hasher.putInt(participants.getCardinality());
        return hasher.hash();
    }

    @Override
    public int countPages() {
        return DevicePages.countPages(participants);
    }

    /**
     * Returns the participants of a page.
     *
     * @param previousRows the same page of the preceding version. A device keeps the unit that it had there. See also
     *     {@link EventRoster} and {@link SignedCredit}.
     */
    @Override
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        int firstIndex = pageIndex * PAGE_SIZE;
        int[] stratumIndexes = new int[PAGE_SIZE];
        Arrays.fill(stratumIndexes, NO_STRATUM);
        for (int stratum : strataByPage.get(firstIndex)) {
            forEachSlot(strata.getMembers(stratum), firstIndex, slot -> stratumIndexes[slot] = stratum);
        }
        String[] histories = commands.describePage(firstIndex);
        @Nullable Participant[] previous = new Participant[PAGE_SIZE];
        previousRows.forEach(row -> previous[row.participant().deviceIndex() - firstIndex] = row.participant());

        Int2ObjectMap<DeviceTimeline> timelines = ownership.buildTimelines(firstIndex);
        var reported = new ReportedCredit(event, parameters.countWindowIntervals(), firstIndex, statusLoader);
        List<Participant> page = new ArrayList<>();
        for (Int2ObjectMap.Entry<RosterMember> entry :
                roster.readPage(participants, firstIndex, previousRows).int2ObjectEntrySet()) {
            int deviceIndex = entry.getIntKey();
            int slot = deviceIndex - firstIndex;
            boolean hasRow = treated.contains(deviceIndex) || (roster.isMigrated() && previous[slot] != null);
            RosterMember enrolled = hasRow
                    ? entry.getValue()
                    : treatedHomes.filterControl(entry.getValue(), deviceIndex).orElse(null);
            if (enrolled != null) {
                page.add(createParticipant(
                        deviceIndex,
                        enrolled,
                        stratumIndexes[slot],
                        histories[slot],
                        timelines.get(slot),
                        reported,
                        previous[slot]));
            }
        }
        return page;
    }

    private Participant createParticipant(
            int deviceIndex,
            RosterMember enrolled,
            int stratum,
            String history,
            @Nullable DeviceTimeline timeline,
            ReportedCredit reported,
            @Nullable Participant previous) {
        DeviceType type = stratum == NO_STRATUM ? registry.getDeviceType(deviceIndex) : strata.getDeviceType(stratum);
        var member = new IntervalOwnership.Member(
                registry.getDeviceId(deviceIndex),
                deviceIndex,
                treated.contains(deviceIndex),
                stratum == NO_STRATUM ? event.design().getSurveyMillis() : strata.getSurveyMillis(stratum),
                facts.findFirstInterval(stratum));
        IntervalOwnership.Shares shares = ownership.divideIntervals(member, timeline);
        DeviceRecord record = enrolled.getRecord();

        List<IntervalRange> unowned = listUnownedIntervals(registry, parameters, deviceIndex);
        List<IntervalRange> lost = member.isTreated() ? creditedIntervals : List.of();
        List<IntervalRange> excluded = IntervalRange.mergeRanges(shares.excludedIntervals(), unowned);
        List<IntervalShare> intervalShares = new ArrayList<>(shares.intervalShares());
        ownership.addExclusions(unowned, intervalShares);
        if (member.isTreated()
                && !excluded.isEmpty()
                && (reported.hasReadings() || SignedCredit.hasSignedCredit(previous))) {
            List<IntervalRange> kept = SignedCredit.listKeptIntervals(
                    previous,
                    reported.listIntervals(deviceIndex, shares.intervalShares(), unowned),
                    excluded,
                    shares.intervalShares(),
                    parameters.countWindowIntervals());
            kept.forEach(range -> intervalShares.add(IntervalShare.createSignedCredit(range)));
            RangeSet<Integer> remaining = IntervalRange.toRangeSet(excluded);
            remaining.removeAll(IntervalRange.toRangeSet(kept));
            excluded = IntervalRange.fromRangeSet(remaining);
        }
        ownership.addExclusions(lost, intervalShares);
        // Another region's log has other indexes, and a connector does not know of a command whose response it lost.
        boolean isIneligible = roster.getIneligibleDevices().contains(deviceIndex)
                && !mayLackCommands
                && unowned.isEmpty()
                && registry.getExpiryEnforcer(deviceIndex) == ExpiryEnforcer.DEVICE
                && !registry.hasFormerConnector(deviceIndex)
                && new CommandReceipts(parameters, statusLoader)
                        .hasMissedAllCommands(deviceIndex, roster.listCohorts(deviceIndex));
        boolean hasShares = parameters.resolveMethodVersion() >= 4;
        return new Participant(
                member.deviceId(),
                deviceIndex,
                record.getHomeId(),
                record.getFeeder(),
                type.getExternalName(),
                separatedDevices.contains(deviceIndex) ? stratum + strata.getStratumCount() : stratum,
                member.isTreated(),
                history,
                IntervalRange.mergeRanges(excluded, IntervalRange.mergeRanges(ownership.listPauses(timeline), lost)),
                MeteringKind.ALL.get(record.getMeteringKind()).getExternalName(),
                shares.handoverSeconds(),
                hasShares ? intervalShares : null,
                hasShares ? ownership.listSpans(member, timeline) : null,
                hasShares ? findUnit(deviceIndex, previous) : null,
                hasShares ? record.getProgram() : null,
                hasShares ? listOtherHomes(enrolled, deviceIndex) : null,
                (hasShares && isIneligible) ? Boolean.TRUE : null);
    }

    private List<OtherHome> listOtherHomes(RosterMember enrolled, int deviceIndex) {
        Collection<OtherHome> otherPrograms = treatedHomes.listOtherPrograms(deviceIndex);
        return otherPrograms.isEmpty()
                ? enrolled.listOtherHomes()
                : ImmutableList.copyOf(Iterables.concat(enrolled.listOtherHomes(), otherPrograms));
    }

    private @Nullable UnitSpan findUnit(int deviceIndex, @Nullable Participant previous) {
        return previous == null ? units.findUnit(deviceIndex) : previous.unit();
    }

    /** Covers the baseline days too, since the store can hold readings that only waited there for their owner. */
    static List<IntervalRange> listUnownedIntervals(
            DeviceRegistry registry, VerificationParameters parameters, int deviceIndex) {
        OwnershipPeriods periods = registry.getOwnershipPeriods(deviceIndex);
        if (periods.equals(OwnershipPeriods.ALWAYS_LOCAL)) {
            return List.of();
        }
        int endOffset = parameters.listAdjustmentRanges().stream()
                .mapToInt(IntervalRange::end)
                .reduce(parameters.computeMeasuredRange().end(), Math::max);
        long endMillis = parameters.computeIntervalStart(endOffset).toEpochMilli();
        long fromMillis = parameters
                .windowStart()
                .minus(Duration.ofDays(VerificationParameters.MAX_LOOK_BACK_DAYS + 2))
                .toEpochMilli();
        List<IntervalRange> ranges = new ArrayList<>();
        while (fromMillis < endMillis) {
            long toMillis = Math.min(endMillis, periods.getNextChangeMillis(fromMillis));
            if (!registry.isOwnedAt(deviceIndex, fromMillis)) {
                ranges.add(new IntervalRange(
                        parameters.computeIntervalOffset(Instant.ofEpochMilli(fromMillis)),
                        parameters.computeIntervalOffset(Instant.ofEpochMilli(toMillis))));
            }
            fromMillis = toMillis;
        }
        return ranges;
    }

    static List<IntervalRange> mergeRanges(Iterable<IntervalRange> ranges) {
        return IntervalRange.mergeRanges(ImmutableList.copyOf(ranges), List.of());
    }
}
