package io.gridshed.server.rpc;

import io.grpc.BindableService;
import io.grpc.Channel;
import java.time.Duration;
import java.util.List;

/** One node's connections to the others, over the real network or a simulated one. */
public interface NodeChannels extends AutoCloseable {
    /** Returns the channel to one node. Calls on it need a deadline, because a silent peer never fails them. */
    Channel getChannel(String nodeId);

    /** Returns a channel to one node, whose calls fail once {@code timeout} has passed from now. */
    Channel getChannel(String nodeId, Duration timeout);

    /** Returns the client that calls whichever voter of {@code site} answers, and starts connecting to them all. */
    SiteCaller getSiteClient(String site);

    /** Returns false if the connection to a node is known to be down. It starts connecting, and does not block. */
    default boolean isConnected(String nodeId) {
        return true;
    }

    /** Returns the services through which this node's peers can use its connections. */
    default List<BindableService> createServices() {
        return List.of();
    }

    @Override
    void close();
}
