package io.gridshed.gateway.shard;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.protocol.message.StatusView;

/** Withholds curtailments from the devices of one shard that report an opt-out, and submits it to the control log. */
final class OptOutRecorder {
    private final ControlReplica control;
    private final DeviceRegistry registry;
    private final BarrierScheduler barriers;
    private final DeviceSlots slots;
    private final SessionStates sessions;

    OptOutRecorder(ControlReplica control, BarrierScheduler barriers, DeviceSlots slots, SessionStates sessions) {
        this.control = control;
        this.barriers = barriers;
        this.slots = slots;
        this.sessions = sessions;
        registry = control.getState().getRegistry();
    }

    void recordOptOutState(int deviceIndex, int keyGeneration, StatusView status) {
        if (status.optOutCounter() > 0) {
            sessions.recordOptOutState(slots.getSlot(deviceIndex), keyGeneration, status);
            // Before the catch-up, the key may be a revoked one. The device repeats its counter in every status.
            if (barriers.hasCaughtUp() && status.optOutCounter() > registry.getOptOutCounter(deviceIndex)) {
                control.submitLocalOptOut(deviceIndex, keyGeneration, status.optOutCounter(), status.isOptedOut());
            }
        }
    }
}
