package io.gridshed.gateway.shard;

import java.util.Locale;

/** What a gateway counts. docs/reference/metrics.md describes each metric. */
public enum GatewayCounter {
    DATAGRAMS_RECEIVED,
    DATAGRAMS_SENT,
    HANDSHAKES,
    SESSIONS_REPLACED,
    SYNCS,
    SYNCS_UNAVAILABLE,
    SYNCS_REDIRECTED,
    PUSHES_FIRST,
    PUSHES_RETRANSMITTED,
    PUSHES_STANDBY,
    PUSHES_PROBE,
    CONFIRMATIONS,
    COMMANDS_CONFIRMED,
    READINGS_ACKNOWLEDGED,
    UPLOADS_DEFERRED,
    UPLOADS_REFUSED,
    BARRIERS_COMPLETED,
    BARRIERS_LATE,
    BARRIERS_FAILED,
    MESSAGES_INVALID,
    MESSAGES_UNAUTHORIZED,
    MESSAGES_REPLAYED,
    MESSAGES_RATE_LIMITED,
    MESSAGES_OVERFLOWED,
    MESSAGES_FAILED,
    WRITES_DROPPED,
    MQTT_HANDSHAKES_FAILED,
    MQTT_CONNECTIONS_REFUSED;

    public String getMetricName() {
        return "gridshed.gateway." + name().toLowerCase(Locale.ROOT).replace('_', '.');
    }
}
