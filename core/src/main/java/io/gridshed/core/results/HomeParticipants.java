package io.gridshed.core.results;

import static io.gridshed.core.results.EventParticipants.NO_STRATUM;
import static io.gridshed.core.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.Iterables;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.IntervalShare;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.UnitSpan;
import io.gridshed.core.verification.VerificationParameters;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the two arms of an event as homes, for its premises meters. A home is treated if the event selected any of its devices. It
 * is compared with the homes that had the same chance of that: those whose units were drawn in the same blocks. Thread-safe.
 */
public final class HomeParticipants implements ParticipantPages {
    /** What distinguishes homes whose first unit is in the same block. */
    private record Substratum(List<Integer> otherBlocks, boolean isSeparated) {}

    private final RegionEvent event;
    private final DeviceRegistry registry;
    private final VerificationParameters parameters;
    private final Strata strata;
    private final EventUnits units;
    private final EventHomes homes;
    private final EventCommands commands;
    private final IntervalOwnership ownership;
    private final List<IntervalRange> creditedIntervals;
    private final List<IntervalRange> pauses;
    private final Int2IntMap strataByFirstDevice = new Int2IntOpenHashMap();

    /** The arguments are those of {@link EventParticipants}. */
    public HomeParticipants(
            RegionEvent event,
            List<RegionEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters,
            List<IntervalRange> creditedIntervals) {
        this.event = event;
        this.registry = registry;
        this.parameters = parameters;
        this.creditedIntervals = creditedIntervals;
        pauses = EventWindow.listPauses(event, parameters);
        strata = Strata.fromDesign(event.design());
        units = new EventUnits(registry.getUnits(), strata);
        commands = new EventCommands(event, parameters);
        RoaringBitmap treated = event.selectedDevices();
        homes = new EventHomes(
                registry,
                event.getEventId(),
                parameters.method() == BaselineMethod.CONTROL_GROUP
                        ? RoaringBitmap.or(treated, strata.getCandidates())
                        : treated,
                RoaringBitmap.or(
                        otherEvents.stream().map(RegionEvent::selectedDevices).iterator()));
        ownership = new IntervalOwnership(event, otherEvents, homes.getAllDevices(), parameters);
        RoaringBitmap separated = ScopeStrata.findSeparatedDevices(strata, treated, otherEvents, registry, parameters);
        Map<Substratum, Integer> substrata = new HashMap<>(Map.of(new Substratum(List.of(), false), 0));
        homes.getFirstDevices()
                .forEach((int firstIndex) ->
                        strataByFirstDevice.put(firstIndex, findStratum(firstIndex, separated, substrata)));
    }

    @Override
    public int countPages() {
        return DevicePages.countPages(homes.getFirstDevices());
    }

    @Override
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        List<Participant> page = new ArrayList<>();
        DevicePages.forEachSlot(
                homes.getFirstDevices(),
                pageIndex * PAGE_SIZE,
                slot -> page.add(createParticipant(pageIndex * PAGE_SIZE + slot)));
        return page;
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
                    .ifPresent(stratum -> strataByUnit.merge(
                            Objects.requireNonNullElse(
                                    units.findUnit(deviceIndex), new UnitSpan(deviceIndex, deviceIndex)),
                            stratum,
                            Math::min));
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

    private Participant createParticipant(int firstIndex) {
        int[] devices = homes.listDevices(firstIndex);
        int[] selected =
                IntStream.of(devices).filter(event.selectedDevices()::contains).toArray();
        int stratum = strataByFirstDevice.get(firstIndex);
        var member = new IntervalOwnership.Member(
                registry.getDeviceId(firstIndex),
                firstIndex,
                selected.length > 0,
                stratum == NO_STRATUM
                        ? event.design().getSurveyMillis()
                        : strata.getSurveyMillis(stratum % strata.getStratumCount()),
                parameters.resolveEventFacts().findFirstInterval(stratum));
        IntervalOwnership.Shares shares = ownership.divideIntervals(member, ownership.buildHomeTimeline(devices));
        List<IntervalRange> lost = member.isTreated() ? creditedIntervals : List.of();
        List<IntervalShare> intervalShares = new ArrayList<>(shares.intervalShares());
        ownership.addExclusions(lost, intervalShares);
        var record = registry.getCurtailedRecord(event.getEventId(), member.isTreated() ? selected[0] : firstIndex);
        return new Participant(
                member.deviceId(),
                firstIndex,
                record.getHomeId(),
                record.getFeeder(),
                Participant.HOME_TYPE,
                stratum,
                member.isTreated(),
                commands.describeDevices(selected),
                EventParticipants.mergeRanges(Iterables.concat(shares.excludedIntervals(), pauses, lost)),
                Participant.PREMISES_METERING,
                shares.handoverSeconds(),
                intervalShares,
                List.of(),
                IntStream.of(devices)
                        .filter(registry.getUnits()::isGrouped)
                        .boxed()
                        .findFirst()
                        .map(units::findUnit)
                        .orElse(null),
                record.getProgram());
    }
}
