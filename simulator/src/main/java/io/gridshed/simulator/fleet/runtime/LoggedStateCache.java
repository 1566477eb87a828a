package io.gridshed.simulator.fleet.runtime;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.history.LoggedCommand;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache, so that devices with equal states share one instance and one hash computation. */
final class LoggedStateCache {
    private static final int SLOT_COUNT = 1 << 12;

    private final @Nullable LoggedState[] slots = new LoggedState[SLOT_COUNT];
    private final ByteWriter encoded = new ByteWriter(PayloadWriter.MAX_DESIRED_STATE_LENGTH);

    LoggedState internState(DesiredState state) {
        int slot = state.hashCode() & (SLOT_COUNT - 1);
        LoggedState cached = slots[slot];
        if (cached == null || !cached.state().equals(state)) {
            cached = new LoggedState(state, LoggedCommand.fromState(state, encoded));
            slots[slot] = cached;
        }
        return cached;
    }

    LoggedState createTokenState(ReleaseToken token) {
        return new LoggedState(token.toState(), LoggedCommand.fromToken(token, encoded));
    }
}
