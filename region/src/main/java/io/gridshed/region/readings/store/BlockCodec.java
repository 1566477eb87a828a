package io.gridshed.region.readings.store;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.function.Consumer;

/**
 * Encodes a sequence of readings, each as its difference from the previous one. All integers are varints:
 *
 * <pre>
 * reading = zigzag(energy difference) * 4 + mode, followed by
 *   mode 0: nothing; the next interval of the same device and log entry
 *   mode 1: the log index difference; the next interval of the same device
 *   mode 2: the differences of log index, device index and interval
 *   mode 3: those, then kind, curtailed seconds, applied epoch and applied index
 * </pre>
 */
final class BlockCodec {
    private static final int MODE_BITS = 2;
    private static final int SAME_ENTRY = 0;
    private static final int NEW_ENTRY = 1;
    private static final int NEW_POSITION = 2;
    private static final int NEW_STATUS = 3;
    private static final int MAX_READING_BYTES = 80;

    private ByteWriter output = new ByteWriter(4096);
    private StoredReading previous = new StoredReading();

    /** Returns the encoding of the readings since the last {@link #startBlock}. */
    ByteWriter getOutput() {
        return output;
    }

    void startBlock() {
        output.clear();
        previous = new StoredReading();
    }

    void encodeReading(StoredReading reading) {
        if (output.getArray().length - output.getLength() < MAX_READING_BYTES) {
            output = new ByteWriter(2 * output.getArray().length).writeBytes(output.getArray(), 0, output.getLength());
        }
        int mode = selectMode(reading);
        long energyDifference = (long) reading.energyWattHours - previous.energyWattHours;
        output.writeVarint(ByteWriter.encodeZigzag(energyDifference) << MODE_BITS | mode);
        previous.energyWattHours = reading.energyWattHours;
        if (mode >= NEW_ENTRY) {
            output.writeSigned(reading.logIndex - previous.logIndex);
            previous.logIndex = reading.logIndex;
        }
        if (mode >= NEW_POSITION) {
            output.writeVarint(reading.deviceIndex - previous.deviceIndex)
                    .writeSigned(reading.interval - previous.interval);
            previous.deviceIndex = reading.deviceIndex;
        }
        previous.interval = reading.interval;
        if (mode == NEW_STATUS) {
            output.writeVarint(reading.kind)
                    .writeVarint(reading.curtailedSeconds)
                    .writeVarint(reading.appliedEpoch)
                    .writeVarint(reading.appliedIndex);
            previous.kind = reading.kind;
            previous.curtailedSeconds = reading.curtailedSeconds;
            previous.appliedEpoch = reading.appliedEpoch;
            previous.appliedIndex = reading.appliedIndex;
        }
    }

    private int selectMode(StoredReading reading) {
        if (reading.kind != previous.kind
                || reading.curtailedSeconds != previous.curtailedSeconds
                || reading.appliedEpoch != previous.appliedEpoch
                || reading.appliedIndex != previous.appliedIndex) {
            return NEW_STATUS;
        }
        if (reading.deviceIndex != previous.deviceIndex || reading.interval != previous.interval + 1) {
            return NEW_POSITION;
        }
        return reading.logIndex == previous.logIndex ? SAME_ENTRY : NEW_ENTRY;
    }

    /** Decodes one block, whose readings are sorted by device. */
    static final class Decoder {
        private final ByteReader input = new ByteReader();
        private final StoredReading reading = new StoredReading();
        private boolean hasReading;

        Decoder(byte[] block) {
            input.reset(block);
            decodeNextReading();
        }

        /** Passes the remaining readings of devices below {@code endDeviceIndex} to {@code consumer}. */
        void decodeUntil(int endDeviceIndex, Consumer<StoredReading> consumer) {
            while (hasReading && reading.deviceIndex < endDeviceIndex) {
                consumer.accept(reading);
                decodeNextReading();
            }
        }

        private void decodeNextReading() {
            hasReading = input.getRemaining() > 0;
            if (!hasReading) {
                return;
            }
            long tag = input.readVarint();
            int mode = (int) tag & NEW_STATUS;
            reading.energyWattHours += (int) ByteReader.decodeZigzag(tag >>> MODE_BITS);
            if (mode >= NEW_ENTRY) {
                reading.logIndex += input.readSignedLong();
            }
            if (mode >= NEW_POSITION) {
                reading.deviceIndex += (int) input.readVarint();
                reading.interval += input.readSignedLong();
            } else {
                reading.interval++;
            }
            if (mode == NEW_STATUS) {
                reading.kind = (int) input.readVarint();
                reading.curtailedSeconds = (int) input.readVarint();
                reading.appliedEpoch = input.readVarint();
                reading.appliedIndex = input.readVarint();
            }
        }
    }
}
