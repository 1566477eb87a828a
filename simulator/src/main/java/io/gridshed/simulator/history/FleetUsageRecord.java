package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One sample of a simulator process. The counters are cumulative.
 *
 * @param udpDeviceCount the running devices that do not use MQTT
 * @param datagramCount what those devices sent, and what nodes sent to them, before loss and duplication
 * @param datagramBytes the size of those datagrams, with IPv4 and UDP headers
 */
public record FleetUsageRecord(
        @JsonProperty("time_us") long timeMicros,
        int shard,
        @JsonProperty("cpu_s") double cpuSeconds,
        int udpDeviceCount,
        long datagramCount,
        long datagramBytes) {}
