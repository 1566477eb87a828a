package io.gridshed.core.region;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.device.IdLists;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.RestrictionKind;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.core.region.proto.StoredRestriction;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
                    .build();
        }
    }

    /** What a restriction forbids. An empty {@code eventId} stands for all events. */
    private record Effect(RestrictionKind kind, String eventId) {
        static Effect fromRestriction(Restriction restriction) {
            return new Effect(restriction.getKind(), restriction.getEventId());
        }
    }

    private static final RoaringBitmap NO_DEVICES = new RoaringBitmap();

    private final Map<String, ActiveRestriction> restrictions = new ConcurrentSkipListMap<>();
    private final Map<Effect, RoaringBitmap> devicesByEffect = new ConcurrentHashMap<>();
    /** What the present entry adds. A batch of opt-outs then copies each published bitmap only once. */
    private final Map<Effect, RoaringBitmap> stagedDevicesByEffect = new HashMap<>();

    private final Set<String> removedIds = new LinkedHashSet<>();
    private final SetMultimap<String, String> idsByHome = LinkedHashMultimap.create();
    private final SetMultimap<String, String> idsByUnownedDevice = LinkedHashMultimap.create();
    private final EventStore events;
    private boolean areIndexesStale;
    private volatile long earliestEndMillis = Long.MAX_VALUE;

    RestrictionStore(EventStore events) {
        this.events = events;
    }

    RoaringBitmap getExemptDevices() {
        return devicesByEffect.getOrDefault(new Effect(RestrictionKind.RESTRICTION_KIND_EXEMPTION, ""), NO_DEVICES);
    }

    /** Returns a new bitmap of the {@code candidates} whose opt-out is standing, or names {@code eventId} or an event that it replaces. */
    RoaringBitmap findOptedOutDevices(String eventId, RoaringBitmap candidates) {
        var devices = new RoaringBitmap();
        Stream.concat(Stream.of(""), events.listWithReplacedIds(eventId).stream())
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

    /**
     * Adds a restriction, or adds devices and homes to the one with its identifier.
     *
     * @return the restriction now in force, or nothing if the identifier was removed
     */
    Optional<Restriction> addRestriction(Restriction added, RoaringBitmap addedDevices) {
        String restrictionId = added.getRestrictionId();
        if (removedIds.contains(restrictionId)) {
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
        restrictions.put(
                restrictionId, new ActiveRestriction(merged, RoaringBitmap.or(previous.devices(), addedDevices)));
        stagedDevicesByEffect
                .computeIfAbsent(Effect.fromRestriction(merged), _ -> new RoaringBitmap())
                .or(addedDevices);
        earliestEndMillis = Math.min(earliestEndMillis, getEndMillis(merged));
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
        restrictions.computeIfPresent(removed.getRestrictionId(), (_, active) -> {
            Restriction stored = active.restriction();
            return new ActiveRestriction(
                    stored.toBuilder()
                            .clearHomeIds()
                            .addAllHomeIds(IdLists.subtractIds(stored.getHomeIdsList(), removed.getHomeIdsList()))
                            .clearUnownedDeviceIds()
                            .addAllUnownedDeviceIds(
                                    IdLists.subtractIds(stored.getUnownedDeviceIdsList(), removed.getDeviceIdsList()))
                            .build(),
                    RoaringBitmap.andNot(active.devices(), devices));
        });
        areIndexesStale = true;
    }

    /** Removes restrictions for good, also those that have not arrived yet. */
    void removeRestrictions(List<String> restrictionIds) {
        removedIds.addAll(restrictionIds);
        restrictionIds.forEach(restrictions::remove);
        areIndexesStale = true;
    }

    /** Drops devices that left the region. Their restrictions travel in their transfer records. */
    void removeDevices(RoaringBitmap removedDevices) {
        restrictions.replaceAll((_, active) -> RoaringBitmap.intersects(active.devices(), removedDevices)
                ? new ActiveRestriction(active.restriction(), RoaringBitmap.andNot(active.devices(), removedDevices))
                : active);
        areIndexesStale = true;
    }

    boolean isEndDue(long timeMillis) {
        return earliestEndMillis <= timeMillis;
    }

    void removeEndedRestrictions(long timeMillis) {
        if (isEndDue(timeMillis)) {
            restrictions.values().removeIf(active -> getEndMillis(active.restriction()) <= timeMillis);
            rebuildIndexes();
        }
    }

    Stream<SnapshotPart> captureParts() {
        ImmutableList<SnapshotPart> removals = removedIds.stream()
                .map(id -> SnapshotPart.newBuilder().setRemovedRestrictionId(id).build())
                .collect(toImmutableList());
        return Stream.concat(
                removals.stream(),
                ImmutableList.copyOf(restrictions.values()).stream()
                        .map(active -> SnapshotPart.newBuilder()
                                .setRestriction(StoredRestriction.newBuilder()
                                        .setRestriction(active.restriction())
                                        .setDevices(Bitmaps.encodeBitmap(active.devices())))
                                .build()));
    }

    void restoreRemoval(String restrictionId) {
        removedIds.add(restrictionId);
    }

    /** Call {@link #rebuildIndexes} after the last one. */
    void restoreRestriction(StoredRestriction stored) {
        restrictions.put(
                stored.getRestriction().getRestrictionId(),
                new ActiveRestriction(stored.getRestriction(), Bitmaps.decodeBitmap(stored.getDevices())));
    }

    /** Call this after each entry. Until then, the indexes include what the entry has removed, and lack the devices that it has added. */
    void refreshIndexes() {
        if (areIndexesStale) {
            rebuildIndexes();
        }
        stagedDevicesByEffect.forEach((effect, staged) -> devicesByEffect.put(
                effect, RoaringBitmap.or(devicesByEffect.getOrDefault(effect, NO_DEVICES), staged)));
        stagedDevicesByEffect.clear();
    }

    void rebuildIndexes() {
        areIndexesStale = false;
        stagedDevicesByEffect.clear();
        idsByHome.clear();
        idsByUnownedDevice.clear();
        Map<Effect, RoaringBitmap> rebuilt = new HashMap<>();
        long endMillis = Long.MAX_VALUE;
        for (ActiveRestriction active : restrictions.values()) {
            rebuilt.computeIfAbsent(Effect.fromRestriction(active.restriction()), _ -> new RoaringBitmap())
                    .or(active.devices());
            endMillis = Math.min(endMillis, getEndMillis(active.restriction()));
            indexLists(active.restriction());
        }
        devicesByEffect.putAll(rebuilt);
        devicesByEffect.keySet().retainAll(rebuilt.keySet());
        earliestEndMillis = endMillis;
    }

    private void indexLists(Restriction restriction) {
        restriction.getHomeIdsList().forEach(homeId -> idsByHome.put(homeId, restriction.getRestrictionId()));
        restriction
                .getUnownedDeviceIdsList()
                .forEach(deviceId -> idsByUnownedDevice.put(deviceId, restriction.getRestrictionId()));
    }

    private static long getEndMillis(Restriction restriction) {
        return restriction.getEndMillis() == 0 ? Long.MAX_VALUE : restriction.getEndMillis();
    }
}
