package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.registry.device.ExpiryEnforcer;

/** Withholds curtailments from the devices of one shard that report an opt-out, and submits it to the control log. */
final class OptOutRecorder {
    private final ControlReplica control;
    private final BarrierScheduler barriers;
    private final DeviceSlots slots;
    private final SessionStates sessions;

    OptOutRecorder(ControlReplica control, BarrierScheduler barriers, DeviceSlots slots, SessionStates sessions) {
        this.control = control;
        this.barriers = barriers;
        this.slots = slots;
        this.sessions = sessions;
    }

    /** @param isLatestSync whether {@code status} may end the opt-out of a device that does not count its changes */
    void recordOptOutState(int deviceIndex, int keyGeneration, StatusView status, boolean isLatestSync) {
        if (!status.isOptOutKnown()) {
            return;
        }
        if (status.optOutCounter() != 0 || status.isOptedOut()) {
            sessions.recordOptOutState(slots.getSlot(deviceIndex), keyGeneration, status);
        } else if (isLatestSync && !mayPrecedeOptOut(deviceIndex, status)) {
            sessions.clearUncountedOptOut(slots.getSlot(deviceIndex));
        } else {
            return;
        }
        // Before the catch-up, the key may be a revoked one. The device repeats its state in every status.
        if (barriers.hasCaughtUp()) {
            control.submitLocalOptOut(deviceIndex, keyGeneration, status.optOutCounter(), status.isOptedOut());
        }
    }

    /** An opt-out without a counter gives the device a new sequence number. A connector reports that only if the equipment has it. */
    private boolean mayPrecedeOptOut(int deviceIndex, StatusView status) {
        CellState state = control.getState();
        return state.isOptedOutLocally(deviceIndex)
                && state.getRegistry().getExpiryEnforcer(deviceIndex) == ExpiryEnforcer.DEVICE
                && status.isBehind(state.getShadows().getDesiredState(deviceIndex));
    }
}
