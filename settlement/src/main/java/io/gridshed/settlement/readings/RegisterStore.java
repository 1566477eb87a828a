package io.gridshed.settlement.readings;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Keeps each device's registers, from which any connector process derives the same readings. Thread-safe. */
@FunctionalInterface
public interface RegisterStore {
    /** Returns a future of the device's durable set after {@link RegisterSet#mergeWith}. Does not block. */
    CompletableFuture<RegisterSet> mergeRegisters(int deviceIndex, RegisterSet additions);

    /** Returns a store that merges nothing if a boundary is off the grid or in the future. */
    default RegisterStore ignoreImpossibleBoundaries(int intervalSeconds, LongSupplier getMaxBoundaryMillis) {
        return (deviceIndex, additions) -> {
            boolean isPossible = additions.listRegisters().stream()
                    .mapToLong(MeterRegister::boundaryMillis)
                    .allMatch(millis ->
                            millis % (1000L * intervalSeconds) == 0 && millis <= getMaxBoundaryMillis.getAsLong());
            return mergeRegisters(deviceIndex, isPossible ? additions : RegisterSet.EMPTY);
        };
    }
}
