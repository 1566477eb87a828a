package io.gridshed.cli.deployment;

import java.io.Closeable;
import java.util.List;

/** The links between server processes, as far as this machine can break them. */
public interface FaultyNetwork extends Closeable {
    /** Blocks or unblocks what the sources send to the destinations. */
    void setPartitioned(List<String> sourceIds, List<String> destinationIds, boolean isPartitioned);

    void healLinks();

    /** Keeps a node's peers from noticing that its process ends. Returns false if this network cannot. */
    boolean silenceNode(String nodeId);

    /** Undoes {@link #silenceNode}, and returns the JVM options with which the node uses this network. */
    List<String> connectNode(String nodeId);
}
