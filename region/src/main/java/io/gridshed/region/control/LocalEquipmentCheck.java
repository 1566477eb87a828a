package io.gridshed.region.control;

import com.google.common.collect.Streams;
import io.gridshed.server.region.proto.RegionConnectorServiceGrpc;
import io.gridshed.server.region.proto.UnreleasedEquipmentRequest;
import io.gridshed.server.rpc.SiteCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Finds the regions that owe a release to the equipment of an exemption that was made at this region's API. */
record LocalEquipmentCheck(String region, EquipmentReleases releases, Function<String, SiteCaller> sites) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    /** Includes each region that does not answer, and whose command of a vendor's group may reach the equipment. Blocks. */
    List<String> listUnreleasedRegions(String restrictionId) {
        List<String> regions = new ArrayList<>();
        if (releases.hasUnreleased(restrictionId)) {
            regions.add(region);
        }
        releases.createPeerRequests(restrictionId).forEach((peer, requests) -> {
            if (!Streams.stream(requests).allMatch(request -> isReleased(peer, request))) {
                regions.add(peer);
            }
        });
        return regions;
    }

    private boolean isReleased(String peer, UnreleasedEquipmentRequest request) {
        return sites.apply(peer)
                .callSiteAsync(
                        CALL_TIMEOUT,
                        HEDGE_DELAY,
                        channel -> RegionConnectorServiceGrpc.newBlockingStub(channel)
                                .findUnreleasedEquipment(request))
                .handle((answer, failure) -> failure == null && answer.getDeviceIdsCount() == 0)
                .join();
    }
}
