package io.gridshed.gateway.shard;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.registry.device.DeviceRegistry;

/** Finds the devices whose requests precede routine traffic, because their answers may end a curtailment. Thread-safe. */
final class UnconfirmedCommands {
    /** Half of the 60 s within which a release must arrive. By then the pushes of even a large cancel have ended. */
    private static final int OVERDUE_MILLIS = 30_000;

    private final GatewayClock clock;
    private final CellState state;
    private final DeviceRegistry registry;
    private final ShadowTable shadows;
    private final DeviceObservations observations;

    UnconfirmedCommands(GatewayClock clock, CellState state, DeviceObservations observations) {
        this.clock = clock;
        this.state = state;
        registry = state.getRegistry();
        shadows = state.getShadows();
        this.observations = observations;
    }

    /**
     * Returns whether the device may hold a lease that its unconfirmed command replaces. A restarted node knows no
     * confirmation, so without the time limit every device would qualify.
     */
    boolean mayHoldReplacedLease(int deviceIndex) {
        if (observations.getConfirmedIndex(deviceIndex) >= shadows.getCommandIndex(deviceIndex)) {
            return false;
        }
        long timeMillis = state.getLoggedTimeMillis();
        // Only a period from a former region can end after the present time.
        return shadows.getCurtailmentEndMillis(deviceIndex) > timeMillis - ControlTiming.MAX_LEASE.toMillis()
                || registry.getLastCurtailmentEndMillis(deviceIndex) > timeMillis;
    }

    /** Returns whether the curtailment of a device with {@link #mayHoldReplacedLease} should long have ended. */
    boolean isReleaseOverdue(int deviceIndex) {
        return shadows.getCurtailmentEndMillis(deviceIndex) < clock.getRegionTimeMillis() - OVERDUE_MILLIS;
    }
}
