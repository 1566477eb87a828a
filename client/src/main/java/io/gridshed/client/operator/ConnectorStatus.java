package io.gridshed.client.operator;

import io.gridshed.registry.device.ExpiryEnforcer;
import org.jspecify.annotations.Nullable;

/**
 * One process of a connector.
 *
 * @param address where equipment dials it
 * @param attachedDeviceCount absent unless it is connected
 */
public record ConnectorStatus(
        String processId,
        String connector,
        String kind,
        ExpiryEnforcer expiryEnforcer,
        String region,
        String address,
        State state,
        @Nullable Integer attachedDeviceCount) {
    public static final String PATH = "/v1/connectors";

    public enum State {
        CONNECTED,
        /** The region's answering node has not heard the process for 2 s. */
        DISCONNECTED,
        /** The center cannot reach the region. */
        UNKNOWN
    }
}
