package io.gridshed.gateway.shard;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.time.TimeSource;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.protocol.message.NodeList;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What the gateway core needs of its node.
 *
 * @param timeSource supplies monotonic time; region time comes from {@code control}
 * @param region the name of this node's region
 * @param nodeLists the device-facing nodes of every region, this one included
 * @param digestOutput takes digests for the other nodes of the cell; it is called by every shard and must not block
 */
public record GatewayDependencies(
        ControlReplica control,
        DeviceObservations observations,
        ReadingSink readingSink,
        TimeSource timeSource,
        String region,
        Map<String, NodeList> nodeLists,
        Consumer<Digest> digestOutput) {}
