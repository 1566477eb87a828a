package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.server.rpc.NodeChannels;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One process's channels on the simulated network. */
public final class SimulatedChannels implements NodeChannels {
    private final SimulatedProcess client;
    private final RpcNetwork network;
    private final Map<String, SiteCaller> siteCallers = new HashMap<>();

    public SimulatedChannels(SimulatedProcess client, RpcNetwork network) {
        this.client = client;
        this.network = network;
    }

    @Override
    public Channel getChannel(String nodeId) {
        return new SimulatedChannel(client, network, nodeId, SimulatedChannel.NO_DEADLINE);
    }

    @Override
    public Channel getChannel(String nodeId, Duration timeout) {
        return new SimulatedChannel(
                client, network, nodeId, client.getTrueMicros() + TimeUnit.MICROSECONDS.convert(timeout));
    }

    @Override
    public SiteCaller getSiteClient(String site) {
        return siteCallers.computeIfAbsent(site, _ -> new SimulatedSiteCaller(client, network, site));
    }

    @Override
    public void close() {}
}
