package io.gridshed.agent.platform;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;

/** Notifications for logs and displays. */
public interface AgentListener {
    /** A state newer than every earlier one is now durable. The appliance has not been told yet. */
    default void onStateApplied(long nowMillis, DesiredState state) {}

    /** Like {@link #onStateApplied}, for a release that arrived as a token. */
    default void onTokenApplied(long nowMillis, ReleaseToken token) {
        onStateApplied(nowMillis, token.toState());
    }

    /** A sync reply has been processed, and the device holds its region's current state. */
    default void onSyncCompleted(long nowMillis) {}
}
