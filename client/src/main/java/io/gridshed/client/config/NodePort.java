package io.gridshed.client.config;

/** The ports of a node. Each is the node's {@code base_port} plus the constant's ordinal. */
public enum NodePort {
    HTTPS,
    RPC,
    /** The region's control log, or the center's only log. */
    CONTROL_LOG,
    READINGS_LOG,
    DEVICE_UDP,
    BACKLOG_UDP,
    MQTT;

    public static final int COUNT = values().length;
}
