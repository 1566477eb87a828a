package io.gridshed.cellstate;

import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.Rejection;

/**
 * Applies a message of the center, if it was computed for this cell. A paused center node may send one at any later time,
 * also to a cell that has replaced the one it knew, and has none of that cell's tombstones.
 */
final class CenterMessageApplier {
    private final CellData data;
    private final EntryContext context;

    CenterMessageApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** @param entry has an event or a registry change */
    ControlResult applyMessage(ControlEntry entry) {
        Fence fence = entry.hasEventSpec()
                ? entry.getEventSpec().getFence()
                : entry.getRegistryChange().getFence();
        if (!fence.equals(Fence.getDefaultInstance())) {
            if (!fence.getCellId().equals(data.getHeader().getCellId())) {
                return context.createRejection(
                        Rejection.REJECTION_WRONG_CELL,
                        "The message is for cell_id=%s, but this is cell_id=%s"
                                .formatted(fence.getCellId(), data.getHeader().getCellId()));
            }
            if (fence.getEpoch() < data.getHeader().getFenceEpoch()) {
                return context.createRejection(
                        Rejection.REJECTION_STALE_EPOCH,
                        "The message is for epoch=%d, but the cell has accepted epoch=%d"
                                .formatted(fence.getEpoch(), data.getHeader().getFenceEpoch()));
            }
            data.headerStore.raiseFenceEpoch(fence.getEpoch());
        }
        if (entry.hasRegistryChange()) {
            return new RegistryChangeApplier(data, context).applyChange(entry.getRegistryChange());
        }
        new EventLifecycle(data, context)
                .deliverSpec(entry.getEventSpec().toBuilder().clearFence().build());
        return context.createResult().build();
    }
}
