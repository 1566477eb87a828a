package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.MessageBatch;
import io.gridshed.gateway.shard.TaskQueue;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.registry.device.DeviceIdTable;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Carries the datagrams of one socket to the workers that own their devices, in one reusable batch per destination. Only the
 * socket's thread calls it.
 */
final class DatagramBatches {
    private static final int MAX_DATAGRAM_COUNT = 32;
    private static final int POOL_CAPACITY = 256;

    /** Takes a datagram on the thread of its worker. */
    interface DatagramHandler {
        /**
         * Takes {@code length} bytes of {@code array} from {@code offset} on. Both objects are valid only during the call.
         *
         * @param deviceIndex the registered device that the datagram names, or {@link DeviceIdTable#NOT_FOUND}
         */
        void handleDatagram(int deviceIndex, byte[] array, int offset, int length, PeerAddress sender);
    }

    /** One queue of a worker, and that worker's side of the transport. */
    record Destination(TaskQueue queue, DatagramHandler handler) {}

    private final Destination[] destinations;
    private final @Nullable Batch[] openBatches;
    private final MpscArrayQueue<Batch> freeBatches = new MpscArrayQueue<>(POOL_CAPACITY);

    DatagramBatches(List<Destination> destinations) {
        this.destinations = destinations.toArray(Destination[]::new);
        openBatches = new Batch[destinations.size()];
    }

    /** Copies a datagram. Its worker gets it at the latest after {@link #submitBatches}. */
    void addDatagram(int destinationIndex, int deviceIndex, byte[] array, int length, PeerAddress sender) {
        Batch batch = openBatches[destinationIndex];
        if (batch == null) {
            batch = freeBatches.relaxedPoll();
            batch = batch == null ? new Batch() : batch;
            batch.destinationIndex = destinationIndex;
            openBatches[destinationIndex] = batch;
        }
        batch.addDatagram(deviceIndex, array, length, sender);
        if (batch.datagramCount == MAX_DATAGRAM_COUNT) {
            submitBatch(batch);
        }
    }

    void submitBatches() {
        for (Batch batch : openBatches) {
            if (batch != null) {
                submitBatch(batch);
            }
        }
    }

    private void submitBatch(Batch batch) {
        openBatches[batch.destinationIndex] = null;
        if (!destinations[batch.destinationIndex].queue().submitBatch(batch)) {
            batch.recycleBatch();
        }
    }

    private final class Batch implements MessageBatch {
        /** The sender's host in two words; the device index above the port and local index; the offset above the length. */
        private static final int HEADER_WORD_COUNT = 4;

        private final PeerAddress sender = new PeerAddress();
        private long[] headers = LongArrays.EMPTY_ARRAY;
        private byte[] bytes = ByteArrays.EMPTY_ARRAY;
        private int destinationIndex;
        private int byteCount;
        private int datagramCount;
        private int handledCount;

        void addDatagram(int deviceIndex, byte[] array, int length, PeerAddress source) {
            int header = datagramCount++ * HEADER_WORD_COUNT;
            if (header + HEADER_WORD_COUNT > headers.length || byteCount + length > bytes.length) {
                headers = LongArrays.grow(headers, header + HEADER_WORD_COUNT);
                bytes = ByteArrays.grow(bytes, byteCount + length);
            }
            headers[header] = source.getHostHigh();
            headers[header + 1] = source.getHostLow();
            headers[header + 2] =
                    (long) deviceIndex << Integer.SIZE | source.getLocalIndex() << Character.SIZE | source.getPort();
            headers[header + 3] = (long) byteCount << Integer.SIZE | length;
            System.arraycopy(array, 0, bytes, byteCount, length);
            byteCount += length;
        }

        @Override
        public int getRemainingCount() {
            return datagramCount - handledCount;
        }

        @Override
        public int getDeviceIndex(int offset) {
            return (int) (headers[(handledCount + offset) * HEADER_WORD_COUNT + 2] >> Integer.SIZE);
        }

        @Override
        public void handleNextMessage() {
            int deviceIndex = getDeviceIndex(0);
            int header = handledCount++ * HEADER_WORD_COUNT;
            int ports = (int) headers[header + 2];
            long range = headers[header + 3];
            sender.setAddress(headers[header], headers[header + 1], (char) ports, ports >>> Character.SIZE);
            destinations[destinationIndex]
                    .handler()
                    .handleDatagram(deviceIndex, bytes, (int) (range >>> Integer.SIZE), (int) range, sender);
        }

        /** A batch that finds the pool full is left to the garbage collector. */
        @Override
        public void recycleBatch() {
            byteCount = 0;
            datagramCount = 0;
            handledCount = 0;
            var _ = freeBatches.offer(this);
        }
    }
}
