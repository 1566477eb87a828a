package io.gridshed.core.readings;

import io.gridshed.core.readings.proto.BoundaryRegister;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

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

    /** Returns a store that only loads if a boundary is off the grid or in the future, where it would block all later ones. */
    default RegisterStore ignoreImpossibleBoundaries(int intervalSeconds, LongSupplier getMaxBoundaryMillis) {
        return register -> register.getBoundaryMillis() % (1000L * intervalSeconds) == 0
                        && register.getBoundaryMillis() <= getMaxBoundaryMillis.getAsLong()
                ? storeRegister(register)
                : loadRegister(register.getDeviceIndex());
    }
}
