package io.gridshed.simulator.fleet.cloud;

import io.gridshed.connector.cloud.VendorApi.BatchCommand;
import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.concurrent.CompletableFuture;

/** The cloud's end of one device. Thread-safe. */
public interface CloudEquipment {
    /** Completes once the command is queued, and its result is published with {@link VendorCloud#publishState}. */
    CompletableFuture<?> acceptCommand(BatchCommand command, SequenceNumber reference);

    CompletableFuture<UsageSeries> readUsage(long fromMillis, long untilMillis);
}
