package io.gridshed.center.payments;

import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.payments.PaymentWorkspace;
import java.nio.channels.SeekableByteChannel;
import java.util.function.Supplier;

/**
 * What a payment run may use of its node.
 *
 * @param bufferBytes see {@link PaymentWorkspace#DEFAULT_BUFFER_BYTES}
 */
public record RunResources(
        BackgroundWorkers workers, int bufferBytes, Supplier<SeekableByteChannel> openTemporaryFile) {
    public static RunResources fromContext(NodeContext context) {
        return new RunResources(
                context.runtime().getBackgroundWorkers(),
                PaymentWorkspace.DEFAULT_BUFFER_BYTES,
                context::openTemporaryFile);
    }

    PaymentWorkspace openWorkspace() {
        return new PaymentWorkspace(workers, bufferBytes, new WorkspaceFile(openTemporaryFile));
    }
}
