package io.gridshed.benchmarks;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;

/** Uploads of {@code readingsPerUpload} readings, in {@code roundCount} rounds over all devices in scrambled order. */
record Workload(String name, int deviceCount, int roundCount, int readingsPerUpload) {
    /** Eight of DuckDB's row groups. Smaller transactions slow both databases. */
    private static final int READINGS_PER_TRANSACTION = 8 * 122_880;

    /** Multiplying by a prime above the device count permutes the devices. */
    private static final long PERMUTATION_PRIME = 2_147_483_647L;

    /** Receives uploads. The next upload overwrites {@code wattHours}. */
    @FunctionalInterface
    interface UploadConsumer<E extends Exception> {
        void acceptUpload(int deviceIndex, int firstIntervalIndex, int[] wattHours) throws E;
    }

    int getIntervalCount() {
        return roundCount * readingsPerUpload;
    }

    long getReadingCount() {
        return (long) deviceCount * getIntervalCount();
    }

    int getTransactionCount() {
        return (int) Math.ceilDiv(getUploadCount(), getUploadsPerTransaction());
    }

    <E extends Exception> void generateTransaction(int transactionIndex, UploadConsumer<E> consumer) throws E {
        int[] wattHours = new int[readingsPerUpload];
        long firstUpload = (long) transactionIndex * getUploadsPerTransaction();
        long endUpload = Math.min(getUploadCount(), firstUpload + getUploadsPerTransaction());
        for (long upload = firstUpload; upload < endUpload; upload++) {
            int deviceIndex = (int) (upload * PERMUTATION_PRIME % deviceCount);
            int firstIntervalIndex = (int) (upload / deviceCount) * readingsPerUpload;
            for (int offset = 0; offset < readingsPerUpload; offset++) {
                wattHours[offset] = computeWattHours(deviceIndex, firstIntervalIndex + offset);
            }
            consumer.acceptUpload(deviceIndex, firstIntervalIndex, wattHours);
        }
    }

    Checksum computeChecksum() {
        long weightedWattHours = IntStream.range(0, deviceCount)
                .parallel()
                .mapToLong(device -> IntStream.range(0, getIntervalCount())
                        .mapToLong(
                                interval -> Checksum.weighReading(device, interval, computeWattHours(device, interval)))
                        .sum())
                .sum();
        return new Checksum(getReadingCount(), weightedWattHours);
    }

    private long getUploadCount() {
        return (long) deviceCount * roundCount;
    }

    private int getUploadsPerTransaction() {
        return READINGS_PER_TRANSACTION / readingsPerUpload;
    }

    /** An appliance that is on a quarter of the time, for five intervals at once, with up to 15 Wh of noise. */
    private static int computeWattHours(int deviceIndex, int intervalIndex) {
        boolean isOn = (HashCommon.mix(deviceIndex * 31 + (intervalIndex + deviceIndex) / 5) & 3) == 0;
        return isOn ? 100 + deviceIndex % 300 + (HashCommon.murmurHash3(deviceIndex * 1021 + intervalIndex) & 15) : 0;
    }
}
