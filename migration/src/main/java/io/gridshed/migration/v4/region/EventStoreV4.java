package io.gridshed.migration.v4.region;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * All events of a region, and the release of their devices.
 *
 * <p>The apply thread stages changes with {@link #putEvent}. They become visible to every reader, that thread included,
 * with {@link #publishEvents}, so nobody observes a half-applied entry. An entry stages each event at most once.
 */
final class EventStoreV4 {
    private final DeviceTableV4 devices;
    private final ShadowStoreV4 shadows;
    private final UnaryOperator<RoaringBitmap> filterDevicesWithRest;
    private final Map<String, TrackedEventV4> stagedEvents = new LinkedHashMap<>();
    private final Map<Release, RoaringBitmap> stagedReleases = new LinkedHashMap<>();
    private volatile ImmutableMap<String, TrackedEventV4> events = ImmutableMap.of();
    private volatile ImmutableList<RegionEventV4> eventList = ImmutableList.of();
    private volatile ImmutableList<TrackedEventV4> unfinishedEvents = ImmutableList.of();

    /** The changes of a batch that release devices for one cause share one record in the history. */
    private record Release(String eventId, AssignmentCause cause, EntryContextV4 context) {}

    EventStoreV4(DeviceTableV4 devices, ShadowStoreV4 shadows, UnaryOperator<RoaringBitmap> filterDevicesWithRest) {
        this.filterDevicesWithRest = filterDevicesWithRest;
        this.devices = devices;
        this.shadows = shadows;
    }

    Optional<TrackedEventV4> findEvent(String eventId) {
        return Optional.ofNullable(events.get(eventId));
    }

    /** Returns {@code eventId} and the identifiers of the events that it replaces. */
    List<String> listWithReplacedIds(String eventId) {
        return Stream.concat(
                        Stream.of(eventId),
                        findEvent(eventId).stream()
                                .flatMap(tracked -> ReplacedEventIdsV4.listAllIds(
                                        tracked.event().getSpec())
                                        .stream()))
                .toList();
    }

    /** Returns {@code eventId} and the identifiers of the unfinished events that replace it. */
    List<String> listWithReplacementIds(String eventId) {
        return Stream.concat(
                        Stream.of(eventId),
                        getUnfinishedEvents().stream()
                                .map(tracked -> tracked.event().getSpec())
                                .filter(spec ->
                                        ReplacedEventIdsV4.listAllIds(spec).contains(eventId))
                                .map(EventSpec::getEventId))
                .toList();
    }

    ImmutableList<RegionEventV4> getEvents() {
        return eventList;
    }

    ImmutableList<TrackedEventV4> getUnfinishedEvents() {
        return unfinishedEvents;
    }

    void putEvent(TrackedEventV4 tracked) {
        String eventId = tracked.event().getEventId();
        if (stagedEvents.put(eventId, tracked) != null) {
            throw new IllegalStateException("One entry staged event_id=" + eventId + " twice");
        }
    }

    /** Stages a change of the usage of a known event. An entry may call this repeatedly. */
    void updateUsage(String eventId, UnaryOperator<EventUsageV4> deriveUsage) {
        TrackedEventV4 tracked =
                stagedEvents.getOrDefault(eventId, findEvent(eventId).orElseThrow());
        stagedEvents.put(eventId, tracked.withUsage(deriveUsage.apply(tracked.usage())));
    }

    /** Returns the events that were staged. */
    ImmutableList<RegionEventV4> publishEvents() {
        stagedReleases.forEach((release, released) -> {
            TrackedEventV4 tracked = stagedEvents.getOrDefault(
                    release.eventId(), findEvent(release.eventId()).orElseThrow());
            stagedEvents.put(release.eventId(), recordRelease(tracked, released, release.cause(), release.context()));
        });
        stagedReleases.clear();
        if (stagedEvents.isEmpty()) {
            return ImmutableList.of();
        }
        events = ImmutableMap.<String, TrackedEventV4>builder()
                .putAll(events)
                .putAll(stagedEvents)
                .buildKeepingLast();
        eventList = events.values().stream().map(TrackedEventV4::event).collect(toImmutableList());
        unfinishedEvents = events.values().stream()
                .filter(tracked -> tracked.event().getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .collect(toImmutableList());
        ImmutableList<RegionEventV4> published =
                stagedEvents.values().stream().map(TrackedEventV4::event).collect(toImmutableList());
        stagedEvents.clear();
        return published;
    }

    /** Releases {@code candidates} from whichever events hold them, and returns the devices that were released. */
    RoaringBitmap releaseFromAllEvents(RoaringBitmap candidates, AssignmentCause cause, EntryContextV4 context) {
        var released = new RoaringBitmap();
        for (TrackedEventV4 tracked : getUnfinishedEvents()) {
            if (RoaringBitmap.intersects(candidates, tracked.event().assignedDevices())) {
                released.or(stageRelease(tracked.event(), candidates, cause, context));
            }
        }
        return released;
    }

    /** Releases and returns those of {@code candidates} that {@code event} still holds. An entry may call this repeatedly. */
    RoaringBitmap stageRelease(
            RegionEventV4 event, RoaringBitmap candidates, AssignmentCause cause, EntryContextV4 context) {
        RoaringBitmap released = RoaringBitmap.bitmapOf(RoaringBitmap.and(candidates, event.assignedDevices()).stream()
                .filter(deviceIndex -> shadows.getShadow(deviceIndex).getIndex() < context.logIndex())
                .toArray());
        if (!released.isEmpty()) {
            commandRelease(event, released, context);
            stagedReleases
                    .computeIfAbsent(new Release(event.getEventId(), cause, context), _ -> new RoaringBitmap())
                    .or(released);
        }
        return released;
    }

    /** Releases those of {@code candidates} that the event holds, and returns the event for the caller to stage. */
    TrackedEventV4 releaseDevices(
            TrackedEventV4 tracked, RoaringBitmap candidates, AssignmentCause cause, EntryContextV4 context) {
        RoaringBitmap released = RoaringBitmap.and(candidates, tracked.event().assignedDevices());
        if (released.isEmpty()) {
            return tracked;
        }
        commandRelease(tracked.event(), released, context);
        return recordRelease(tracked, released, cause, context);
    }

    /** Writes the shadows and rest times of a release, but not the event's history. */
    void commandRelease(RegionEventV4 event, RoaringBitmap released, EntryContextV4 context) {
        shadows.commandDevices(
                released,
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                        .setEventId(event.getEventId())
                        .setEventRevision(event.getSpec().getRevision())
                        .build());
        released.forEach((int deviceIndex) -> devices.recordRelease(deviceIndex, context.timeMillis()));
        if (context.formatVersion() >= 4) {
            RestPeriodsV4.awaitConfirmations(devices, filterDevicesWithRest.apply(released));
        }
    }

    /** Adds a release to the event's history, and leaves the shadows to the caller. */
    static TrackedEventV4 recordRelease(
            TrackedEventV4 tracked, RoaringBitmap released, AssignmentCause cause, EntryContextV4 context) {
        return tracked.withChange(new AssignmentChangeV4(
                context.epoch(), context.logIndex(), context.timeMillis(), cause, 0, new RoaringBitmap(), released));
    }

    Stream<SnapshotPart> captureParts() {
        return events.values().stream()
                .map(tracked -> SnapshotPart.newBuilder()
                        .setEvent(EventCodecV4.encodeEvent(tracked))
                        .build());
    }
}
