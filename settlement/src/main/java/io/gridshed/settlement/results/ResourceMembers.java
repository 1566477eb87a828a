package io.gridshed.settlement.results;

import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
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
 * The meters of a market resource's homes in one event, by the event's roster, each with the event's share of its intervals. A meter
 * counts whether or not the event selected it. A revenue meter has the index of its home's first device.
 */
public final class ResourceMembers implements ParticipantPages {
    private final CellEvent event;
    private final DeviceRegistry registry;
    private final VerificationParameters parameters;
    private final boolean isPremises;
    private final List<IntervalRange> creditedIntervals;
    private final RoaringBitmap treated;
    private final RoaringBitmap meters = new RoaringBitmap();
    private final Int2ObjectMap<String> homeIdsByMeter = new Int2ObjectOpenHashMap<>();
    private final Map<String, IntArrayList> devicesByHomeId = new HashMap<>();
    private final IntervalOwnership ownership;

    /** The intervals that belong to a home outside the resource, or that another region measures. */
    private final Int2ObjectMap<List<IntervalRange>> exclusionsByMeter = new Int2ObjectOpenHashMap<>();

    /** The other arguments are those of {@link HomeParticipants}. */
    public ResourceMembers(
            CellEvent event,
            List<CellEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters,
            List<IntervalRange> creditedIntervals,
            IntFunction<List<ResultRow>> readPublishedPage,
            ResourceHomes homes,
            ReadingLoader statusLoader) {
        this.event = event;
        this.registry = registry;
        this.parameters = parameters;
        this.creditedIntervals = creditedIntervals;
        isPremises = parameters.resolveSource() == MeterSource.PREMISES;
        var roster = new EventRoster(event, Strata.fromDesign(event.design()), registry, parameters);
        treated = roster.getTreatedDevices();
        var devices = new RoaringBitmap();
        roster.forEachMember(
                RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()), readPublishedPage, (member, deviceIndex) -> {
                    if ((treated.contains(deviceIndex) || isOwnedInWindow(deviceIndex))
                            && (isPremises
                                    ? addHomeDevice(
                                            deviceIndex, member.getRecord().getHomeId(), homes)
                                    : addDeviceMeter(deviceIndex, member, homes))) {
                        devices.add(deviceIndex);
                    }
                });
        ownership = new IntervalOwnership(event, otherEvents, devices, parameters, statusLoader);
    }

    public RoaringBitmap getMeters() {
        return meters;
    }

    /** Returns the home of a revenue meter, the identifier of a device, or an empty string for a revenue meter outside the resource. */
    public String getMemberId(int meterIndex) {
        return isPremises ? homeIdsByMeter.getOrDefault(meterIndex, "") : registry.getDeviceId(meterIndex);
    }

    @Override
    public int countPages() {
        return DevicePages.countPages(meters);
    }

    @Override
    public List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows) {
        int firstIndex = pageIndex * PAGE_SIZE;
        Map<Integer, DeviceTimeline> timelines = isPremises ? Map.of() : ownership.buildTimelines(firstIndex);
        List<Participant> page = new ArrayList<>();
        DevicePages.forEachSlot(
                meters,
                firstIndex,
                slot -> page.add(
                        isPremises
                                ? createHomeMeter(firstIndex + slot)
                                : createMeter(
                                        firstIndex + slot,
                                        treated.contains(firstIndex + slot),
                                        timelines.get(slot),
                                        EventParticipants.listUnownedIntervals(
                                                registry, parameters, firstIndex + slot))));
        return page;
    }

    private boolean isOwnedInWindow(int deviceIndex) {
        OwnershipPeriods periods = registry.getOwnershipPeriods(deviceIndex);
        long timeMillis = parameters.windowStart().toEpochMilli();
        while (!registry.isOwnedAt(deviceIndex, timeMillis)) {
            timeMillis = periods.getNextChangeMillis(timeMillis);
            if (timeMillis >= parameters.windowEnd().toEpochMilli()) {
                return false;
            }
        }
        return true;
    }

    /** Adds a device with the intervals that its row gives to {@code homes}, and returns false if it was in none of them. */
    private boolean addDeviceMeter(int deviceIndex, RosterMember member, ResourceHomes homes) {
        boolean hasFirstHome = homes.containsHome(member.getRecord().getHomeId());
        RangeSet<Integer> changedOffsets = IntervalRange.toRangeSet(member.listOtherHomes().stream()
                .filter(other -> homes.containsHome(other.homeId()) != hasFirstHome)
                .map(OtherHome::intervals)
                .toList());
        return addMeter(deviceIndex, hasFirstHome ? changedOffsets : changedOffsets.complement());
    }

    /** Returns false if this region measures no interval of the home. An interval belongs to the region that has its start. */
    private boolean addHomeDevice(int deviceIndex, String homeId, ResourceHomes homes) {
        if (!devicesByHomeId.containsKey(homeId)) {
            boolean isAdded = homes.findExcludedTimes(homeId)
                    .map(times -> addMeter(
                            deviceIndex,
                            IntervalRange.toRangeSet(Lists.transform(
                                    times,
                                    range -> new IntervalRange(
                                            findNextOffset(range.getStartMillis()),
                                            findNextOffset(range.getEndMillis()))))))
                    .orElse(false);
            if (!isAdded) {
                return false;
            }
            homeIdsByMeter.put(deviceIndex, homeId);
        }
        devicesByHomeId.computeIfAbsent(homeId, _ -> new IntArrayList(1)).add(deviceIndex);
        return true;
    }

    /** Returns the first offset of the window whose interval starts at or after {@code timeMillis}, or else the window's end. */
    private int findNextOffset(long timeMillis) {
        return Math.clamp(
                Math.ceilDiv(
                        timeMillis - parameters.windowStart().toEpochMilli(), parameters.intervalSeconds() * 1000L),
                0,
                parameters.countWindowIntervals());
    }

    /** Adds a meter and returns true, unless {@code excludedOffsets} has the whole window. */
    private boolean addMeter(int meterIndex, RangeSet<Integer> excludedOffsets) {
        Range<Integer> window = Range.closedOpen(0, parameters.countWindowIntervals());
        if (excludedOffsets.encloses(window)) {
            return false;
        }
        meters.add(meterIndex);
        if (excludedOffsets.intersects(window)) {
            exclusionsByMeter.put(meterIndex, IntervalRange.fromRangeSet(excludedOffsets.subRangeSet(window)));
        }
        return true;
    }

    private Participant createHomeMeter(int meterIndex) {
        int[] devices = Objects.requireNonNull(devicesByHomeId.get(getMemberId(meterIndex)))
                .toIntArray();
        return createMeter(
                meterIndex,
                IntStream.of(devices).anyMatch(treated::contains),
                ownership.buildHomeTimeline(devices),
                HomeParticipants.listUnownedIntervals(registry, parameters, devices));
    }

    private Participant createMeter(
            int meterIndex, boolean isTreated, @Nullable DeviceTimeline timeline, List<IntervalRange> unowned) {
        // A region without a round has no survey, and would count every earlier event as concurrent.
        long surveyMillis = event.design().getSurveyMillis();
        var member = new IntervalOwnership.Member(
                registry.getDeviceId(meterIndex),
                meterIndex,
                isTreated,
                surveyMillis == 0 ? parameters.windowStart().toEpochMilli() : surveyMillis,
                parameters.computeMeasuredRange().start());
        IntervalOwnership.Shares shares = ownership.divideIntervals(member, timeline);
        List<IntervalShare> intervalShares = new ArrayList<>(shares.intervalShares());
        List<IntervalRange> foreign = EventParticipants.mergeRanges(
                Iterables.concat(unowned, exclusionsByMeter.getOrDefault(meterIndex, List.of())));
        ownership.addExclusions(foreign, intervalShares);
        ownership.addExclusions(creditedIntervals, intervalShares);
        return Participant.createMarketMeter(
                meterIndex,
                !isPremises && registry.getDeviceType(meterIndex) == DeviceType.BATTERY,
                EventParticipants.mergeRanges(Iterables.concat(
                        shares.excludedIntervals(), foreign, ownership.listPauses(timeline), creditedIntervals)),
                intervalShares);
    }
}
