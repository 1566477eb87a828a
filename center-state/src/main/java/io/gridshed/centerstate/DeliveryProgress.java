package io.gridshed.centerstate;

import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * How far an accepted request has come in each region that it concerns. Each region is in one list.
 *
 * @param refusedRegions regions that were cut off at an event's creation, or in which an amended event was already over
 */
public record DeliveryProgress(
        List<String> effectiveRegions, List<String> pendingRegions, List<String> refusedRegions) {
    public static DeliveryProgress computeProgress(Decision decision, CenterState state) {
        Set<String> effective = new TreeSet<>(decision.getRegistryRegionsList());
        Set<String> pending =
                effective.isEmpty() ? new TreeSet<>() : state.getOutbox().findPendingRegions(decision.getRequestId());
        Set<String> refused = new TreeSet<>(decision.getRefusedRegionsList());
        for (EventRecord decided : decision.getEventsList()) {
            EventRecord current =
                    state.getEvents().findEvent(decided.getEventId()).orElseThrow();
            int revision = decided.getRevision();
            // A later amend may have added regions, which the request does not concern.
            decided.getSharesMap().forEach((region, decidedShare) -> {
                Share share = current.getSharesOrDefault(region, decidedShare);
                if (decidedShare.getRevision() < revision) {
                    refused.add(region);
                } else if (share.getDeliveredRevision() < revision) {
                    pending.add(region);
                } else if (EventTable.getLastAcceptedRevision(share) >= revision || decided.getIsCancelled()) {
                    effective.add(region);
                } else {
                    refused.add(region);
                }
            });
        }
        effective.removeAll(pending);
        return new DeliveryProgress(List.copyOf(effective), List.copyOf(pending), List.copyOf(refused));
    }
}
