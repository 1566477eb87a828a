package io.gridshed.replication.raft;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Makes Ratis, which instantiates this class by name, use the {@link GuardedTransport} in its parameters. */
final class GuardedRpcType implements RpcType {
    static final String TRANSPORT_PARAMETER = "gridshed.transport";

    @Override
    public String name() {
        return getClass().getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return Objects.requireNonNull(parameters.get(TRANSPORT_PARAMETER, GuardedTransport.class));
    }
}
