package io.gridshed.cell.readings.store;

/** Receives the values that one log entry stored for consecutive intervals of one device, with their applied sequence number. */
@FunctionalInterface
public interface RunConsumer {
    /** @param wattHours is reused after the call */
    void acceptRun(
            int deviceIndex, long logIndex, long firstInterval, int[] wattHours, int count, long epoch, long index);
}
