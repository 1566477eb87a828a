package io.gridshed.settlement.results;

import static io.gridshed.settlement.results.EventParticipants.NO_STRATUM;
import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.results.RosterMember.Enrollment;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.UnitSpan;
import io.gridshed.settlement.verification.VerificationParameters;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the two arms of an event as homes, for its premises meters. A home is treated if the event selected any of its devices. It
 * is compared with the homes that had the same chance of that: those whose units were drawn in the same blocks. Thread-safe.
 */
public final class HomeParticipants implements ParticipantPages {
    /** What distinguishes homes whose first unit is in the same block. */
    private record Substratum(List<Integer> otherBlocks, boolean isSeparated) {}

    private final CellEvent event;
    private final DeviceRegistry registry;
    private final VerificationParameters parameters;
    private final Strata strata;
    private final EventUnits units;
    private final EventRoster roster;
    private final IntFunction<List<ResultRow>> readPublishedPage;
    private final RoaringBitmap treated;
    private final EventHomes homes;
    private final EventCommands commands;
    private final IntervalOwnership ownership;
    private final List<IntervalRange> creditedIntervals;
    private final Int2IntMap strataByFirstDevice = new Int2IntOpenHashMap();

    /**
     * The other arguments are those of {@link EventParticipants}.
     *
     * @param readPublishedPage returns, by page index, the newest published rows of homes and then of devices; see {@link EventRoster}
     */
    public HomeParticipants(
            CellEvent event,
            List<CellEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters,
            List<IntervalRange> creditedIntervals,
            IntFunction<List<ResultRow>> readPublishedPage,
            ReadingLoader statusLoader) {
        this.readPublishedPage = readPublishedPage;
        this.event = event;
        this.registry = registry;
        this.parameters = parameters;
        this.creditedIntervals = creditedIntervals;
        strata = Strata.fromDesign(event.design());
        units = new EventUnits(registry.getUnits(), strata);
        commands = new EventCommands(event, parameters);
        roster = new EventRoster(event, strata, registry, parameters);
        treated = roster.getTreatedDevices();
        homes = new EventHomes(
                roster,
                readPublishedPage,
                RoaringBitmap.or(
                        otherEvents.stream().map(CellEvent::selectedDevices).iterator()));
        ownership = new IntervalOwnership(event, otherEvents, homes.getAllDevices(), parameters, statusLoader);
        RoaringBitmap separated = ScopeStrata.findSeparatedDevices(strata, treated, otherEvents, registry, parameters);
        Map<Substratum, Integer> substrata = new HashMap<>(Map.of(new Substratum(List.of(), false), 0));
        homes.getFirstDevices()
                .forEach((int firstIndex) ->
                        strataByFirstDevice.put(firstIndex, findStratum(firstIndex, separated, substrata)));
    }

    /** Includes the pages that have only further devices of homes, so that a comparison with device rows covers them. */
    @Override
    public int countPages() {
        return DevicePages.countPages(roster.getParticipants());
    }

    @Override
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        var firstDevices = new IntArrayList();
        DevicePages.forEachSlot(
                homes.getFirstDevices(), pageIndex * PAGE_SIZE, slot -> firstDevices.add(pageIndex * PAGE_SIZE + slot));
        var devices = new RoaringBitmap();
        firstDevices.forEach((int firstIndex) -> devices.add(homes.listDevices(firstIndex)));
        Int2ObjectMap<RosterMember> members = new Int2ObjectOpenHashMap<>();
        roster.forEachMember(devices, readPublishedPage, (member, deviceIndex) -> members.put(deviceIndex, member));
        Int2ObjectMap<Participant> previous = new Int2ObjectOpenHashMap<>();
        previousRows.forEach(row -> previous.put(row.participant().deviceIndex(), row.participant()));
        return firstDevices
                .intStream()
                .mapToObj(firstIndex -> createParticipant(firstIndex, members, previous.get(firstIndex)))
                .toList();
    }

    /** Returns the home's devices that are in this event, or were selected by another. */
    public int[] listDevices(Participant home) {
        return homes.listDevices(home.deviceIndex());
    }

    /** Returns a stratum of the home's first block and survey, plus the number of strata times that of its substratum. */
    private int findStratum(int firstIndex, RoaringBitmap separated, Map<Substratum, Integer> substrata) {
        Map<UnitSpan, Integer> strataByUnit = new HashMap<>();
        boolean isSeparated = false;
        for (int deviceIndex : homes.listDevices(firstIndex)) {
            isSeparated |= separated.contains(deviceIndex);
            strata.findStratum(deviceIndex)
                    .ifPresent(stratum ->
                            strataByUnit.merge(findDrawnUnit(deviceIndex, firstIndex, stratum), stratum, Math::min));
        }
        if (strataByUnit.isEmpty()) {
            return NO_STRATUM;
        }
        List<Integer> unitStrata = strataByUnit.values().stream().sorted().toList();
        int stratum = unitStrata.getFirst();
        var substratum = new Substratum(
                unitStrata.stream().skip(1).map(strata::getBlockIndex).toList(), isSeparated);
        return strata.streamBlockStrata(strata.getBlockIndex(stratum))
                        .filter(other -> strata.getSurveyMillis(other) == strata.getSurveyMillis(stratum))
                        .findFirst()
                        .orElseThrow()
                + strata.getStratumCount() * substrata.computeIfAbsent(substratum, _ -> substrata.size());
    }

    /** The strata say which devices were drawn with their home, whatever has been imported since. */
    private UnitSpan findDrawnUnit(int deviceIndex, int firstIndex, int stratum) {
        if (strata.isOfSharedHomes(stratum)) {
            return new UnitSpan(firstIndex, Integer.MAX_VALUE);
        }
        return Objects.requireNonNullElse(
                registry.getUnits().isGrouped(deviceIndex) ? units.findUnit(deviceIndex) : null,
                new UnitSpan(deviceIndex, deviceIndex));
    }

    /** Returns the device whose feeder and program the home's row has: its first treated one, or else its first. */
    private int findRepresentative(int firstIndex) {
        return IntStream.of(homes.listDevices(firstIndex))
                .filter(treated::contains)
                .findFirst()
                .orElse(firstIndex);
    }

    /** Returns the intervals in which this region had none of {@code devices}, and another may have the whole meter. */
    static List<IntervalRange> listUnownedIntervals(
            DeviceRegistry registry, VerificationParameters parameters, int[] devices) {
        if (IntStream.of(devices)
                .mapToObj(registry::getOwnershipPeriods)
                .anyMatch(OwnershipPeriods.ALWAYS_LOCAL::equals)) {
            return List.of();
        }
        IntervalRange measured = parameters.computeMeasuredRange();
        return EventParticipants.mergeRanges(IntStream.range(measured.start(), measured.end())
                .filter(offset -> IntStream.of(devices)
                        .noneMatch(deviceIndex -> registry.isOwnedAt(
                                        deviceIndex,
                                        parameters.computeIntervalStart(offset).toEpochMilli())
                                || registry.isOwnedAt(
                                        deviceIndex,
                                        parameters
                                                        .computeIntervalStart(offset + 1)
                                                        .toEpochMilli()
                                                - 1)))
                .mapToObj(offset -> new IntervalRange(offset, offset + 1))
                .toList());
    }

    /**
     * Returns the intervals in which all {@code devices} had left the home, whose meter another region may then credit. A control
     * also lacks those in which a device from another home was curtailed there.
     */
    private List<IntervalRange> listChangedIntervals(
            String homeId, int[] devices, boolean isTreated, Int2ObjectMap<RosterMember> members) {
        RangeSet<Integer> excluded = TreeRangeSet.create(List.of(Range.all()));
        for (int deviceIndex : devices) {
            RosterMember member = members.get(deviceIndex);
            RangeSet<Integer> absent = IntervalRange.toRangeSet(member.absentIntervals());
            absent.addAll(IntervalRange.toRangeSet(member.listOtherHomes().stream()
                    .filter(other -> !other.homeId().equals(homeId))
                    .map(OtherHome::intervals)
                    .toList()));
            excluded.removeAll(absent.complement());
        }
        RangeSet<Integer> joined = IntervalRange.toRangeSet(homes.listJoinedIntervals(homeId));
        if (isTreated) {
            excluded.removeAll(joined);
        } else {
            excluded.addAll(joined);
        }
        return IntervalRange.fromRangeSet(excluded);
    }

    /** Returns the further homes and programs of the home's participants. The revenue meter cannot divide the shed among them. */
    private List<OtherHome> listOtherHomes(int[] devices, DeviceRecord record, Int2ObjectMap<RosterMember> members) {
        return IntStream.of(devices)
                .filter(roster.getParticipants()::contains)
                .mapToObj(members)
                .flatMap(member -> member.enrollments().stream())
                .filter(enrollment -> !enrollment.hasSamePayee(record))
                .map(enrollment -> new Enrollment(
                                enrollment.record(), enrollment.isTreated(), RosterMember.NO_INTERVALS)
                        .toOtherHome())
                .distinct()
                .toList();
    }

    private Participant createParticipant(
            int firstIndex, Int2ObjectMap<RosterMember> members, @Nullable Participant previous) {
        int[] devices = homes.listDevices(firstIndex);
        DeviceRecord record = members.get(findRepresentative(firstIndex)).getRecord();
        int[] selected = IntStream.of(devices).filter(treated::contains).toArray();
        int stratum = strataByFirstDevice.get(firstIndex);
        var member = new IntervalOwnership.Member(
                registry.getDeviceId(firstIndex),
                firstIndex,
                selected.length > 0,
                stratum == NO_STRATUM
                        ? event.design().getSurveyMillis()
                        : strata.getSurveyMillis(stratum % strata.getStratumCount()),
                parameters.resolveEventFacts().findFirstInterval(stratum));
        DeviceTimeline timeline = ownership.buildHomeTimeline(devices);
        IntervalOwnership.Shares shares = ownership.divideIntervals(member, timeline);
        List<IntervalRange> lost = member.isTreated() ? creditedIntervals : List.of();
        List<IntervalShare> intervalShares = new ArrayList<>(shares.intervalShares());
        ownership.addExclusions(lost, intervalShares);
        List<IntervalRange> unowned = EventParticipants.mergeRanges(Iterables.concat(
                listUnownedIntervals(registry, parameters, devices),
                listChangedIntervals(
                        record.getHomeId(), member.isTreated() ? selected : devices, member.isTreated(), members)));
        ownership.addExclusions(unowned, intervalShares);
        return new Participant(
                member.deviceId(),
                firstIndex,
                record.getHomeId(),
                record.getFeeder(),
                Participant.HOME_TYPE,
                stratum,
                member.isTreated(),
                commands.describeDevices(selected),
                EventParticipants.mergeRanges(
                        Iterables.concat(shares.excludedIntervals(), ownership.listPauses(timeline), lost, unowned)),
                Participant.PREMISES_METERING,
                shares.handoverSeconds(),
                intervalShares,
                List.of(),
                previous != null
                        ? previous.unit()
                        : IntStream.of(devices)
                                .filter(registry.getUnits()::isGrouped)
                                .boxed()
                                .findFirst()
                                .map(units::findUnit)
                                .orElse(null),
                record.getProgram(),
                listOtherHomes(devices, record, members),
                /* ineligible= */ null);
    }
}
