package io.gridshed.cell.control;

import com.google.common.collect.SetMultimap;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.cell.proto.RegionConnectorServiceGrpc;
import io.gridshed.server.cell.proto.UnreleasedEquipment;
import io.gridshed.server.cell.proto.UnreleasedEquipmentRequest;
import io.gridshed.server.registry.EquipmentQuery;
import io.gridshed.server.registry.UnreleasedRegions;
import io.gridshed.server.rpc.SiteCaller;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** Finds the regions that owe a release to the equipment of exemptions, for this region's own API. */
record LocalEquipmentCheck(String region, EquipmentReleases releases, Function<String, SiteCaller> sites) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    /** Includes each region that does not answer, and whose command may reach the equipment. Blocks. */
    List<String> listUnreleasedRegions(String restrictionId) {
        return List.copyOf(findUnreleasedRegions(List.of(restrictionId)).values());
    }

    /** Returns the result of {@link #listUnreleasedRegions} for each of {@code restrictionIds}. */
    SetMultimap<String, String> findUnreleasedRegions(List<String> restrictionIds) {
        Set<String> silentRegions = new HashSet<>();
        return UnreleasedRegions.findByRestriction(
                restrictionIds.stream()
                        .flatMap(restrictionId -> releases.state().findRestriction(restrictionId).stream())
                        .toList(),
                releases::findRestrictedDevices,
                (devices, eventId) -> findUnreleased(devices, eventId, silentRegions));
    }

    private Map<String, RoaringBitmap> findUnreleased(
            RoaringBitmap devices, String eventId, Set<String> silentRegions) {
        Map<String, RoaringBitmap> unreleased = new TreeMap<>();
        unreleased.put(region, releases.filterUnreleased(devices, eventId));
        releases.groupByPeer(devices)
                .forEach((peer, asked) -> unreleased.put(peer, fetchUnreleased(peer, asked, eventId, silentRegions)));
        return unreleased;
    }

    /** Returns all of {@code devices} if {@code peer} does not answer. */
    private RoaringBitmap fetchUnreleased(
            String peer, RoaringBitmap devices, String eventId, Set<String> silentRegions) {
        DeviceRegistry registry = releases.state().getRegistry();
        return new EquipmentQuery(registry.getVendorGroups(), registry::getDeviceId, eventId)
                .fetchUnreleased(
                        peer, devices, silentRegions, request -> callPeer(peer, request), releases::findDevices);
    }

    private Optional<UnreleasedEquipment> callPeer(String peer, UnreleasedEquipmentRequest request) {
        return sites.apply(peer)
                .callSiteAsync(
                        CALL_TIMEOUT,
                        HEDGE_DELAY,
                        channel -> RegionConnectorServiceGrpc.newBlockingStub(channel)
                                .findUnreleasedEquipment(request))
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join();
    }
}
