package io.gridshed.cellstate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredRestriction;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.IdLists;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Exemptions and operators' opt-outs. The apply thread writes; any thread reads. Stored bitmaps are immutable. */
final class RestrictionStore {
    /** @param restriction has its homes, but no device identifiers */
    record ActiveRestriction(Restriction restriction, RoaringBitmap devices) {
        /** Returns the restriction without its lists. */
        Restriction getSummary() {
            return restriction.toBuilder()
                    .clearHomeIds()
                    .clearUnownedDeviceIds()
                    .clearNamedDeviceIds()
                    .build();
        }
    }

    /** What a restriction forbids. An empty {@code eventId} stands for all events. */
    private record Effect(RestrictionKind kind, String eventId) {
        static Effect fromRestriction(Restriction restriction) {
            return new Effect(restriction.getKind(), restriction.getEventId());
        }
    }

    private record End(long timeMillis, String restrictionId) {}

    private static final RoaringBitmap NO_DEVICES = new RoaringBitmap();

    private final Map<String, ActiveRestriction> restrictions = new ConcurrentSkipListMap<>();
    private final Map<Effect, RoaringBitmap> devicesByEffect = new ConcurrentHashMap<>();
    /** What the present entry adds. A batch of opt-outs then copies each published bitmap only once. */
    private final Map<Effect, RoaringBitmap> stagedDevicesByEffect = new HashMap<>();
    /** What the present entry takes out of a restriction. Another restriction may still cover these devices. */
    private final Map<Effect, RoaringBitmap> removedDevicesByEffect = new HashMap<>();

    private final RestrictionIndex index = new RestrictionIndex();
    private final NavigableSet<End> ends =
            new TreeSet<>(Comparator.comparingLong(End::timeMillis).thenComparing(End::restrictionId));

    private final RecordTable<StringValue> removedIds;
    private final RecordTable<BytesValue> endedOptOuts;
    private final SetMultimap<String, String> idsByEvent = HashMultimap.create();
    private final SetMultimap<String, String> idsByHome = LinkedHashMultimap.create();
    private final SetMultimap<String, String> idsByUnownedDevice = LinkedHashMultimap.create();

    private volatile long earliestEndMillis = Long.MAX_VALUE;

    RestrictionStore(RecordStore store) {
        removedIds = new RecordTable<>(store, TableId.REMOVED_RESTRICTION_IDS, StringValue.parser());
        endedOptOuts = new RecordTable<>(store, TableId.ENDED_OPT_OUTS, BytesValue.parser());
    }

    RoaringBitmap getExemptDevices() {
        return devicesByEffect.getOrDefault(new Effect(RestrictionKind.RESTRICTION_KIND_EXEMPTION, ""), NO_DEVICES);
    }

    /** Returns a new bitmap of the {@code candidates} whose opt-out is standing, or names {@code eventId}. */
    RoaringBitmap findOptedOutDevices(String eventId, RoaringBitmap candidates) {
        var devices = new RoaringBitmap();
        Stream.of("", eventId)
                .map(id -> new Effect(RestrictionKind.RESTRICTION_KIND_OPT_OUT, id))
                .forEach(effect ->
                        devices.or(RoaringBitmap.and(candidates, devicesByEffect.getOrDefault(effect, NO_DEVICES))));
        return devices;
    }

    /** Returns the restrictions in the order of their identifiers. */
    Collection<ActiveRestriction> getRestrictions() {
        return restrictions.values();
    }

    Optional<ActiveRestriction> findRestriction(String restrictionId) {
        return Optional.ofNullable(restrictions.get(restrictionId));
    }

    /** Streams the restrictions that cover one of {@code devices}, in the order of their identifiers. */
    Stream<ActiveRestriction> streamRestrictions(RoaringBitmap devices) {
        return index.findCandidateIds(devices).stream()
                .flatMap(id -> findRestriction(id).stream())
                .filter(active -> RoaringBitmap.intersects(active.devices(), devices));
    }

    /**
     * Adds a restriction, or adds devices and homes to the one with its identifier.
     *
     * @return the restriction now in force, or nothing if the identifier was removed
     */
    Optional<Restriction> addRestriction(Restriction added, RoaringBitmap addedDevices) {
        String restrictionId = added.getRestrictionId();
        if (removedIds.findRecord(RecordKey.fromText(restrictionId)).isPresent()) {
            return Optional.empty();
        }
        ActiveRestriction previous = restrictions.getOrDefault(restrictionId, new ActiveRestriction(added, NO_DEVICES));
        Restriction merged = previous.restriction().toBuilder()
                .clearDeviceIds()
                .clearHomeIds()
                .addAllHomeIds(IdLists.uniteIds(previous.restriction().getHomeIdsList(), added.getHomeIdsList()))
                .clearUnownedDeviceIds()
                .addAllUnownedDeviceIds(IdLists.uniteIds(
                        previous.restriction().getUnownedDeviceIdsList(), added.getUnownedDeviceIdsList()))
                .build();
        indexLists(added);
        putRestriction(new ActiveRestriction(merged, RoaringBitmap.or(previous.devices(), addedDevices)), addedDevices);
        return Optional.of(merged);
    }

    /** Adds each of {@code devices} to the restrictions that name it or its home. */
    void coverDevices(RoaringBitmap devices, DeviceRegistry registry) {
        refreshIndexes();
        if (idsByHome.isEmpty() && idsByUnownedDevice.isEmpty()) {
            return;
        }
        Map<String, RoaringBitmap> devicesById = new HashMap<>();
        for (int deviceIndex : devices) {
            Sets.union(
                            idsByHome.get(registry.getHomeId(deviceIndex)),
                            idsByUnownedDevice.get(registry.getDeviceId(deviceIndex)))
                    .forEach(id -> devicesById
                            .computeIfAbsent(id, _ -> new RoaringBitmap())
                            .add(deviceIndex));
        }
        devicesById.forEach((id, covered) ->
                addRestriction(requireNonNull(restrictions.get(id)).getSummary(), covered));
    }

    /** Takes {@code devices}, and the lists of {@code removed}, out of the restriction with its identifier. */
    void narrowRestriction(Restriction removed, RoaringBitmap devices) {
        findRestriction(removed.getRestrictionId()).ifPresent(active -> {
            Restriction stored = active.restriction();
            RoaringBitmap remaining = RoaringBitmap.andNot(active.devices(), devices);
            restrictions.put(
                    stored.getRestrictionId(),
                    new ActiveRestriction(
                            stored.toBuilder()
                                    .clearHomeIds()
                                    .addAllHomeIds(
                                            IdLists.subtractIds(stored.getHomeIdsList(), removed.getHomeIdsList()))
                                    .clearUnownedDeviceIds()
                                    .addAllUnownedDeviceIds(IdLists.subtractIds(
                                            stored.getUnownedDeviceIdsList(), removed.getDeviceIdsList()))
                                    .build(),
                            remaining));
            unindexDevices(active, remaining);
            unindexLists(stored.getRestrictionId(), removed.getHomeIdsList(), removed.getDeviceIdsList());
        });
    }

    /** Removes restrictions for good, also those that have not arrived yet. */
    void removeRestrictions(List<String> restrictionIds) {
        for (String restrictionId : restrictionIds) {
            removedIds.putRecord(RecordKey.fromText(restrictionId), StringValue.of(restrictionId));
            removeRestriction(restrictionId);
        }
    }

    Stream<String> streamRemovedIds() {
        return removedIds.streamAscending(RecordKey.MIN, RecordKey.MAX).map(StringValue::getValue);
    }

    /** Replaces the opt-outs of a finished event by one stored bitmap. */
    void endOptOuts(String eventId) {
        if (idsByEvent.containsKey(eventId)) {
            RoaringBitmap devices = findEndedOptOuts(eventId);
            for (String restrictionId : new TreeSet<>(idsByEvent.get(eventId))) {
                devices.or(requireNonNull(restrictions.get(restrictionId)).devices());
                removeRestriction(restrictionId);
            }
            endedOptOuts.putRecord(RecordKey.fromText(eventId), BytesValue.of(Bitmaps.encodeBitmap(devices)));
        }
    }

    /** Returns a new bitmap. */
    RoaringBitmap findEndedOptOuts(String eventId) {
        return Bitmaps.decodeBitmap(endedOptOuts
                .findRecord(RecordKey.fromText(eventId))
                .map(BytesValue::getValue)
                .orElse(ByteString.EMPTY));
    }

    /** Drops devices that left the region. Their restrictions travel in their transfer records. */
    void removeDevices(RoaringBitmap removedDevices) {
        streamRestrictions(removedDevices)
                .toList()
                .forEach(active -> narrowRestriction(active.getSummary(), removedDevices));
    }

    boolean isEndDue(long timeMillis) {
        return earliestEndMillis <= timeMillis;
    }

    void removeEndedRestrictions(long timeMillis) {
        if (isEndDue(timeMillis)) {
            while (!ends.isEmpty() && ends.first().timeMillis() <= timeMillis) {
                removeRestriction(ends.first().restrictionId());
            }
            refreshIndexes();
        }
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableList.copyOf(restrictions.values()).stream()
                .map(active -> SnapshotPart.newBuilder()
                        .setRestriction(StoredRestriction.newBuilder()
                                .setRestriction(active.restriction())
                                .setDevices(Bitmaps.encodeBitmap(active.devices())))
                        .build());
    }

    /** Call {@link #refreshIndexes} after the last one. */
    void restoreRestriction(StoredRestriction stored) {
        RoaringBitmap devices = Bitmaps.decodeBitmap(stored.getDevices());
        indexLists(stored.getRestriction());
        putRestriction(new ActiveRestriction(stored.getRestriction(), devices), devices);
    }

    /** Call this after each entry. Until then, the indexes include what the entry has removed, and lack the devices that it has added. */
    void refreshIndexes() {
        for (Effect effect : Sets.union(stagedDevicesByEffect.keySet(), removedDevicesByEffect.keySet())) {
            RoaringBitmap devices = RoaringBitmap.or(
                    devicesByEffect.getOrDefault(effect, NO_DEVICES),
                    stagedDevicesByEffect.getOrDefault(effect, NO_DEVICES));
            RoaringBitmap removed = removedDevicesByEffect.get(effect);
            if (removed != null) {
                devices.andNot(removed);
                streamRestrictions(removed)
                        .filter(active ->
                                Effect.fromRestriction(active.restriction()).equals(effect))
                        .forEach(active -> devices.or(RoaringBitmap.and(active.devices(), removed)));
            }
            devicesByEffect.compute(effect, (_, _) -> devices.isEmpty() ? null : devices);
        }
        stagedDevicesByEffect.clear();
        removedDevicesByEffect.clear();
        earliestEndMillis = ends.isEmpty() ? Long.MAX_VALUE : ends.first().timeMillis();
    }

    private void putRestriction(ActiveRestriction active, RoaringBitmap addedDevices) {
        Restriction restriction = active.restriction();
        ActiveRestriction previous = restrictions.put(restriction.getRestrictionId(), active);
        index.replaceDevices(
                restriction.getRestrictionId(), previous == null ? NO_DEVICES : previous.devices(), active.devices());
        stagedDevicesByEffect
                .computeIfAbsent(Effect.fromRestriction(restriction), _ -> new RoaringBitmap())
                .or(addedDevices);
        if (!restriction.getEventId().isEmpty()) {
            idsByEvent.put(restriction.getEventId(), restriction.getRestrictionId());
        }
        if (restriction.getEndMillis() != 0) {
            ends.add(new End(restriction.getEndMillis(), restriction.getRestrictionId()));
            earliestEndMillis = ends.first().timeMillis();
        }
    }

    private void removeRestriction(String restrictionId) {
        ActiveRestriction active = restrictions.remove(restrictionId);
        if (active != null) {
            Restriction restriction = active.restriction();
            ends.remove(new End(restriction.getEndMillis(), restrictionId));
            idsByEvent.remove(restriction.getEventId(), restrictionId);
            unindexDevices(active, NO_DEVICES);
            unindexLists(restrictionId, restriction.getHomeIdsList(), restriction.getUnownedDeviceIdsList());
        }
    }

    private void unindexDevices(ActiveRestriction previous, RoaringBitmap remaining) {
        index.replaceDevices(previous.restriction().getRestrictionId(), previous.devices(), remaining);
        removedDevicesByEffect
                .computeIfAbsent(Effect.fromRestriction(previous.restriction()), _ -> new RoaringBitmap())
                .or(RoaringBitmap.andNot(previous.devices(), remaining));
    }

    private void unindexLists(String restrictionId, List<String> homeIds, List<String> unownedDeviceIds) {
        homeIds.forEach(homeId -> idsByHome.remove(homeId, restrictionId));
        unownedDeviceIds.forEach(deviceId -> idsByUnownedDevice.remove(deviceId, restrictionId));
    }

    private void indexLists(Restriction restriction) {
        restriction.getHomeIdsList().forEach(homeId -> idsByHome.put(homeId, restriction.getRestrictionId()));
        restriction
                .getUnownedDeviceIdsList()
                .forEach(deviceId -> idsByUnownedDevice.put(deviceId, restriction.getRestrictionId()));
    }
}
