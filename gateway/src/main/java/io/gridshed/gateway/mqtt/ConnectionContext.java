package io.gridshed.gateway.mqtt;

import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewaySettings;

/** What all connections of an MQTT port share. */
record ConnectionContext(
        ConnectionTable table, MqttBackend backend, GatewaySettings settings, GatewayCounters counters) {}
