package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.proto.ControlLogV4.ControlEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.Fence;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;

/**
 * Applies a message of the center, if it was computed for this cell. A paused center node may send one at any later time,
 * also to a cell that has replaced the one it knew, and has none of that cell's tombstones.
 */
final class CenterMessageApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;

    CenterMessageApplierV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    /** @param entry has an event or a registry change */
    ControlResult applyMessage(ControlEntry entry) {
        Fence fence = entry.hasEventSpec()
                ? entry.getEventSpec().getFence()
                : entry.getRegistryChange().getFence();
        if (!fence.equals(Fence.getDefaultInstance())) {
            if (!fence.getCellId().equals(data.header.getCellId())) {
                return context.createRejection(
                        Rejection.REJECTION_WRONG_CELL,
                        "The message is for cell_id=%s, but this is cell_id=%s"
                                .formatted(fence.getCellId(), data.header.getCellId()));
            }
            if (fence.getEpoch() < data.header.getFenceEpoch()) {
                return context.createRejection(
                        Rejection.REJECTION_STALE_EPOCH,
                        "The message is for epoch=%d, but the cell has accepted epoch=%d"
                                .formatted(fence.getEpoch(), data.header.getFenceEpoch()));
            }
            data.header =
                    data.header.toBuilder().setFenceEpoch(fence.getEpoch()).build();
        }
        if (entry.hasRegistryChange()) {
            return new RegistryChangeApplierV4(data, context, entry.getFormatVersion())
                    .applyChange(entry.getRegistryChange());
        }
        applyEvent(entry.getEventSpec().toBuilder().clearFence().build());
        return context.createResult().build();
    }

    private void applyEvent(EventSpec spec) {
        var lifecycle = new EventLifecycleV4(data, context);
        if (!spec.getIsCancelled() && data.header.containsClosedEvents(spec.getEventId())) {
            // An amend that was still undelivered when the previous cell cancelled the event.
            lifecycle.cancelEvent(
                    spec.toBuilder().setIsCancelled(true).clearRevision().build(), true);
        } else {
            lifecycle.deliverSpec(spec);
        }
    }
}
