package io.gridshed.gateway.mqtt;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.region.RegionState;
import io.gridshed.gateway.shard.BacklogWorker;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.shard.SessionReplacements;
import io.gridshed.gateway.shard.WorkerGroup;

/** What all MQTT connections of a node share. */
record ConnectionContext(
        ConnectionTable table,
        WorkerGroup<GatewayShard> shards,
        WorkerGroup<BacklogWorker> backlogWorkers,
        GatewaySettings settings,
        GatewayClock clock,
        GatewayCounters counters,
        RegionState state,
        DeviceRegistry registry,
        SessionReplacements replacements) {

    static ConnectionContext createContext(GatewayCore core, ConnectionTable table) {
        return new ConnectionContext(
                table,
                core.getShards(),
                core.getBacklogWorkers(),
                core.getSettings(),
                core.getClock(),
                core.getCounters(),
                core.getControl().getState(),
                core.getRegistry(),
                new SessionReplacements(core.getRegistry(), core.getCounters()));
    }
}
