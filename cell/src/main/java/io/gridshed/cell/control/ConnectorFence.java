package io.gridshed.cell.control;

import io.gridshed.cellstate.CellState;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.server.node.NodeContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Holds the acknowledgement of a cancel, an amend or a change of group while a connector can still send equipment the curtailment that it replaced. */
public record ConnectorFence(NodeContext context, CellState state, ConnectorHub hub) {
    /** Call it once this node has applied the change. */
    public CompletableFuture<Void> startFence() {
        List<ConnectorConfig> connectors = context.config().connectors().stream()
                .filter(connector -> connector.getExpiryEnforcer() != ExpiryEnforcer.DEVICE)
                .toList();
        Set<String> names = connectors.isEmpty()
                ? Set.of()
                : state.findUnconfirmedDevices().stream()
                        .boxed()
                        .<String>mapMulti((deviceIndex, consumer) -> {
                            consumer.accept(state.getRegistry().getConnector(deviceIndex));
                            state.getRegistry()
                                    .getFormerConnectors(deviceIndex)
                                    .keySet()
                                    .forEach(consumer);
                        })
                        .collect(Collectors.toSet());
        return CompletableFuture.allOf(connectors.stream()
                .filter(connector -> names.contains(connector.name()))
                .map(connector -> hub.awaitSendFence(connector, context.node().site()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
