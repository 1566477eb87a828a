package io.gridshed.connector.link;

import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.NodeBatch;
import java.util.function.Consumer;

/** Opens streams to nodes, over the real network or a simulated one. */
public interface LinkTransport {
    /** Each lane has its own connection, so that readings never delay a command. */
    enum Lane {
        CONTROL,
        READINGS
    }

    /** Starts to connect, without blocking. The two listeners may run on any thread. */
    LinkStream<ConnectorBatch> openStream(
            CellNode node, Lane lane, Consumer<NodeBatch> batchListener, Runnable closeListener);
}
