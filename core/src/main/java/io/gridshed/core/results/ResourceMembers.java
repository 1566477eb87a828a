package io.gridshed.core.results;

import static io.gridshed.core.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.Iterables;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.IntervalShare;
import io.gridshed.core.verification.MeterSource;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.VerificationParameters;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The meters of a market resource's homes in one event, by the event's roster, each with the event's share of its intervals. A meter
 * counts whether or not the event selected it. A revenue meter has the index of its home's first device.
 */
public final class ResourceMembers implements ParticipantPages {
    private final RegionEvent event;
    private final DeviceRegistry registry;
    private final VerificationParameters parameters;
    private final boolean isPremises;
    private final List<IntervalRange> creditedIntervals;
    private final List<IntervalRange> pauses;
    private final RoaringBitmap treated;
    private final RoaringBitmap meters = new RoaringBitmap();
    private final Int2ObjectMap<String> homeIdsByMeter = new Int2ObjectOpenHashMap<>();
    private final Map<String, IntArrayList> devicesByHomeId = new HashMap<>();
    private final IntervalOwnership ownership;

    /** The other arguments are those of {@link HomeParticipants}. */
    public ResourceMembers(
            RegionEvent event,
            List<RegionEvent> otherEvents,
            DeviceRegistry registry,
            VerificationParameters parameters,
            List<IntervalRange> creditedIntervals,
            IntFunction<List<ResultRow>> readPublishedPage,
            Set<String> homeIds) {
        this.event = event;
        this.registry = registry;
        this.parameters = parameters;
        this.creditedIntervals = creditedIntervals;
        isPremises = parameters.resolveSource() == MeterSource.PREMISES;
        pauses = EventWindow.listPauses(event, parameters);
        var roster = new EventRoster(event, Strata.fromDesign(event.design()), registry, parameters);
        treated = roster.getTreatedDevices();
        var devices = new RoaringBitmap();
        long startMillis = parameters.windowStart().toEpochMilli();
        roster.forEachMember(
                RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()), readPublishedPage, (member, deviceIndex) -> {
                    String homeId = member.getRecord().getHomeId();
                    if (homeIds.contains(homeId)
                            && (treated.contains(deviceIndex) || registry.isOwnedAt(deviceIndex, startMillis))) {
                        devices.add(deviceIndex);
                        addDevice(deviceIndex, homeId);
                    }
                });
        ownership = new IntervalOwnership(event, otherEvents, devices, parameters);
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

    private void addDevice(int deviceIndex, String homeId) {
        if (!isPremises) {
            meters.add(deviceIndex);
            return;
        }
        IntArrayList homeDevices = devicesByHomeId.computeIfAbsent(homeId, _ -> new IntArrayList(1));
        if (homeDevices.isEmpty()) {
            meters.add(deviceIndex);
            homeIdsByMeter.put(deviceIndex, homeId);
        }
        homeDevices.add(deviceIndex);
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
        var member = new IntervalOwnership.Member(
                registry.getDeviceId(meterIndex),
                meterIndex,
                isTreated,
                event.design().getSurveyMillis(),
                parameters.computeMeasuredRange().start());
        IntervalOwnership.Shares shares = ownership.divideIntervals(member, timeline);
        List<IntervalShare> intervalShares = new ArrayList<>(shares.intervalShares());
        ownership.addExclusions(unowned, intervalShares);
        ownership.addExclusions(creditedIntervals, intervalShares);
        return Participant.createMarketMeter(
                meterIndex,
                EventParticipants.mergeRanges(
                        Iterables.concat(shares.excludedIntervals(), unowned, pauses, creditedIntervals)),
                intervalShares);
    }
}
