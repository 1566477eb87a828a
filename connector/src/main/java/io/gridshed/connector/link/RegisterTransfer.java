package io.gridshed.connector.link;

import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Merges a device's registers in its present region, and copies those of its former regions there. Otherwise no region would
 * have both ends of the interval of a move. Only the link's thread calls it.
 */
final class RegisterTransfer {
    /** A former region that is down delays one merge in this time. */
    private static final long RETRY_DELAY_MILLIS = 60_000;

    private record Route(String sourceRegion, String destinationRegion) {}

    private final Attachment attachment;
    private final Set<Route> copiedRoutes = new HashSet<>();
    private long retryMillis = Long.MIN_VALUE;

    RegisterTransfer(Attachment attachment) {
        this.attachment = attachment;
    }

    CompletableFuture<RegisterSet> mergeRegisters(RegisterSet additions) {
        CellClient cell = attachment.getCell();
        return sendMerge(cell, additions).thenCompose(response -> {
            CompletableFuture<RegisterSet> merged = CompletableFuture.completedFuture(parseRegisters(response));
            if (attachment.context.thread().getNowMillis() >= retryMillis) {
                for (String region : response.getRegisterSourceRegionsList().reversed()) {
                    merged = merged.thenCompose(registers -> copyRegisters(region, cell, registers));
                }
            }
            return merged;
        });
    }

    /** Returns the destination's set after the copy, or {@code registers} if none is due or it fails. */
    private CompletableFuture<RegisterSet> copyRegisters(
            String sourceRegion, CellClient destination, RegisterSet registers) {
        var route = new Route(sourceRegion, destination.getRegion());
        if (copiedRoutes.contains(route)) {
            return CompletableFuture.completedFuture(registers);
        }
        return sendMerge(destination.openCell(sourceRegion), RegisterSet.EMPTY)
                .thenCompose(source -> sendMerge(destination, parseRegisters(source)))
                .handle((response, failure) -> {
                    if (failure != null) {
                        retryMillis = attachment.context.thread().getNowMillis() + RETRY_DELAY_MILLIS;
                        return registers;
                    }
                    // After a further move, any region may have newer registers.
                    copiedRoutes.removeIf(copied -> !copied.destinationRegion().equals(destination.getRegion()));
                    copiedRoutes.add(route);
                    return parseRegisters(response);
                });
    }

    private CompletableFuture<DeviceResponse> sendMerge(CellClient cell, RegisterSet additions) {
        return ReadingUpload.sendRequest(attachment, cell, request -> request.setMergeRegisters(additions.toBytes()));
    }

    private static RegisterSet parseRegisters(DeviceResponse response) {
        return RegisterSet.parseBytes(response.getRegisters());
    }
}
