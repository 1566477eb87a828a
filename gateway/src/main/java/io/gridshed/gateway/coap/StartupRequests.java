package io.gridshed.gateway.coap;

import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.session.DatagramHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The hellos and requests that reach a node before it has caught up, each with its source address. Nothing here is
 * authenticated, so an address serves only for the one answer to its request. When the buffer is full, the oldest
 * requests are dropped. Thread-safe.
 */
public final class StartupRequests {
    /** Holds about 800,000 syncs. */
    static final int MAX_CHUNK_COUNT = 64;

    /** Above the length of every hello and sync. A longer datagram is an upload, and is dropped. */
    private static final int MAX_REQUEST_LENGTH = 255;

    /** An entry is a length (1 byte), the datagram, a host (16), a port (2) and a local index (1). */
    private static final int ENTRY_OVERHEAD = 20;

    private static final int CHUNK_LENGTH = 1 << 20;

    record Request(byte[] datagram, PeerAddress sender) {}

    /** The requests after the recording has stopped, each named by its position. Any thread may read them. */
    record Recording(List<ByteBuffer> chunks) {
        /** Visits the positions in order of arrival. */
        void forEachPosition(IntConsumer action) {
            for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
                ByteBuffer chunk = chunks.get(chunkIndex);
                for (int offset = 0; offset < chunk.position(); ) {
                    action.accept(chunkIndex * CHUNK_LENGTH + offset);
                    offset += Byte.toUnsignedInt(chunk.get(offset)) + ENTRY_OVERHEAD;
                }
            }
        }

        void parseHeader(int position, DatagramHeader header) {
            byte[] array = chunks.get(position / CHUNK_LENGTH).array();
            int offset = position % CHUNK_LENGTH;
            header.parseDatagram(array, offset + 1, Byte.toUnsignedInt(array[offset]));
        }

        Request readRequest(int position) {
            ByteBuffer entry = chunks.get(position / CHUNK_LENGTH).duplicate().position(position % CHUNK_LENGTH);
            byte[] datagram = new byte[Byte.toUnsignedInt(entry.get())];
            entry.get(datagram);
            var sender = new PeerAddress();
            sender.setAddress(entry.getLong(), entry.getLong(), entry.getChar(), Byte.toUnsignedInt(entry.get()));
            return new Request(datagram, sender);
        }
    }

    private final DatagramHeader header = new DatagramHeader();
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private volatile boolean isRecording = true;

    /** Returns false if the caller must handle the datagram: the recording has stopped, or it is no hello or request. */
    public boolean tryRecord(byte[] array, int length, PeerAddress sender) {
        return isRecording && appendRequest(array, length, sender);
    }

    /** Stops the recording and transfers its memory to the result. */
    synchronized Recording stopRecording() {
        isRecording = false;
        var recording = new Recording(List.copyOf(chunks));
        chunks.clear();
        return recording;
    }

    private synchronized boolean appendRequest(byte[] array, int length, PeerAddress sender) {
        DatagramHeader.Kind kind = header.parseDatagram(array, 0, length);
        if (!isRecording || (kind != DatagramHeader.Kind.HELLO && kind != DatagramHeader.Kind.REQUEST)) {
            return false;
        }
        if (length <= MAX_REQUEST_LENGTH) {
            if (chunks.isEmpty() || chunks.getLast().remaining() < length + ENTRY_OVERHEAD) {
                chunks.add(
                        chunks.size() < MAX_CHUNK_COUNT
                                ? ByteBuffer.allocate(CHUNK_LENGTH)
                                : chunks.removeFirst().clear());
            }
            chunks.getLast()
                    .put((byte) length)
                    .put(array, 0, length)
                    .putLong(sender.getHostHigh())
                    .putLong(sender.getHostLow())
                    .putChar((char) sender.getPort())
                    .put((byte) sender.getLocalIndex());
        }
        return true;
    }
}
