package io.gridshed.simulator.deterministic.runtime;

import java.util.List;

/** The servers that a simulated process can call. */
public interface RpcNetwork {
    List<String> listNodeIds(String site);

    /** Returns the newest process of the node, running or not. */
    RpcEndpoint getEndpoint(String nodeId);

    /** Returns for how long the sender pauses between preparing a request and writing it, or 0. */
    long drawSenderPauseMicros(String methodName);
}
