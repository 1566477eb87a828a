package io.gridshed.gateway.shard;

import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.Map;

/**
 * What the gateway core needs of its node.
 *
 * @param timeSource supplies monotonic time; region time comes from {@code control}
 * @param region the name of this node's region
 * @param nodeLists the device-facing nodes of every region, this one included
 */
public record GatewayDependencies(
        ControlReplica control,
        DigestExchange digests,
        ReadingSink readingSink,
        TimeSource timeSource,
        String region,
        Map<String, NodeList> nodeLists) {}
