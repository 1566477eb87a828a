package io.gridshed.core.readings;

import io.gridshed.core.readings.proto.BoundaryRegister;
import java.util.concurrent.CompletableFuture;

/** Keeps each device's register of the latest boundary, from which any connector continues its readings. Thread-safe. */
@FunctionalInterface
public interface RegisterStore {
    /**
     * Stores {@code register} if its boundary is later than the stored one. Does not block.
     *
     * @return a future of the device's durable register afterwards, whose boundary is 0 if there is none
     */
    CompletableFuture<BoundaryRegister> storeRegister(BoundaryRegister register);

    default CompletableFuture<BoundaryRegister> loadRegister(int deviceIndex) {
        return storeRegister(
                BoundaryRegister.newBuilder().setDeviceIndex(deviceIndex).build());
    }
}
