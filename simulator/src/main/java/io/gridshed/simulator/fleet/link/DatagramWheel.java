package io.gridshed.simulator.fleet.link;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams that are in the links of one event loop. Each lies, with its bytes, in a chunk of the tick at which it is due, so
 * none is an object and a tick reads consecutive memory. An entry is named by its position. Not thread-safe.
 */
public final class DatagramWheel {
    private static final int BUCKET_COUNT = 1 << 14;

    /** Holds the longest datagram. */
    private static final int CHUNK_LENGTH = 2048;

    private static final int ENTRY_ALIGNMENT = 16;

    // The fields of an entry's header. A chunk's own header has the position of the next chunk, and its end.
    private static final int SLOT_OFFSET = 0;
    private static final int TICK_OFFSET = 4;
    private static final int ROUTE_OFFSET = 8;
    private static final int LENGTH_OFFSET = 12;
    private static final int HEADER_LENGTH = 16;
    private static final int NEXT_CHUNK_OFFSET = 0;
    private static final int CHUNK_END_OFFSET = 4;

    /** The first chunk is unused, so this is no position. */
    private static final int NONE = 0;

    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    /** Per bucket: its first chunk, and the position after its last entry. */
    private final int[] heads = new int[BUCKET_COUNT];

    private final int[] tails = new int[BUCKET_COUNT];
    private final IntArrayList freeChunks = new IntArrayList();
    private final IntArrayList dueChunks = new IntArrayList();
    private final IntArrayList duePositions = new IntArrayList();
    private byte[] chunks = new byte[16 * CHUNK_LENGTH];
    private @Nullable Object[] attachments = new Object[chunks.length / ENTRY_ALIGNMENT];
    private int usedLength = CHUNK_LENGTH;
    private long nextTick;

    public DatagramWheel(long firstTick) {
        nextTick = firstTick;
    }

    /**
     * Adds an entry at {@code dueTick}, or at the next tick if that one has been collected. Entries of one tick keep their order.
     *
     * @param route any number; like {@code slot} and {@code attachment}, it is only stored
     */
    public void addEntry(
            long dueTick, int slot, int route, @Nullable Object attachment, byte[] array, int offset, int length) {
        long tick = Math.clamp(dueTick, nextTick, nextTick + Integer.MAX_VALUE);
        int position = allocateEntry((int) tick & (BUCKET_COUNT - 1), computeEntryLength(length));
        setInt(position + SLOT_OFFSET, slot);
        setInt(position + TICK_OFFSET, (int) tick);
        setInt(position + ROUTE_OFFSET, route);
        setInt(position + LENGTH_OFFSET, length);
        System.arraycopy(array, offset, chunks, position + HEADER_LENGTH, length);
        if (attachment != null) {
            attachments[position / ENTRY_ALIGNMENT] = attachment;
        }
    }

    /** Appends the entries of the next tick to {@link #getDuePositions}, and returns their number. */
    public int collectNextTick() {
        long tick = nextTick++;
        int bucket = (int) tick & (BUCKET_COUNT - 1);
        int chunk = heads[bucket];
        if (chunk == NONE) {
            return 0;
        }
        finishChunk(tails[bucket], NONE);
        heads[bucket] = NONE;
        tails[bucket] = NONE;
        int earlierCount = duePositions.size();
        for (; chunk != NONE; chunk = getInt(chunk + NEXT_CHUNK_OFFSET)) {
            dueChunks.add(chunk);
            int end = getInt(chunk + CHUNK_END_OFFSET);
            for (int position = chunk + HEADER_LENGTH;
                    position < end;
                    position += computeEntryLength(getLength(position))) {
                int remainingTickCount = getInt(position + TICK_OFFSET) - (int) tick;
                if (remainingTickCount == 0) {
                    duePositions.add(position);
                } else {
                    addEntry(
                            tick + remainingTickCount,
                            getSlot(position),
                            getRoute(position),
                            takeAttachment(position),
                            chunks,
                            getOffset(position),
                            getLength(position));
                }
            }
        }
        return duePositions.size() - earlierCount;
    }

    /** The entries stay valid until {@link #releaseDueEntries}. */
    public IntArrayList getDuePositions() {
        return duePositions;
    }

    /** The attachment of each must have been taken. */
    public void releaseDueEntries() {
        freeChunks.addAll(dueChunks);
        dueChunks.clear();
        duePositions.clear();
    }

    public int getSlot(int position) {
        return getInt(position + SLOT_OFFSET);
    }

    public int getRoute(int position) {
        return getInt(position + ROUTE_OFFSET);
    }

    public @Nullable Object getAttachment(int position) {
        return attachments[position / ENTRY_ALIGNMENT];
    }

    /** Returns the attachment, and removes it. */
    public @Nullable Object takeAttachment(int position) {
        Object attachment = getAttachment(position);
        if (attachment != null) {
            attachments[position / ENTRY_ALIGNMENT] = null;
        }
        return attachment;
    }

    /** Returns the array with every entry's bytes. {@link #addEntry} may replace it. */
    public byte[] getArray() {
        return chunks;
    }

    public int getOffset(int position) {
        return position + HEADER_LENGTH;
    }

    public int getLength(int position) {
        return getInt(position + LENGTH_OFFSET);
    }

    private static int computeEntryLength(int length) {
        return (HEADER_LENGTH + length + ENTRY_ALIGNMENT - 1) & -ENTRY_ALIGNMENT;
    }

    /** No entry reaches the end of its chunk, so a tail always lies in its own. */
    private int allocateEntry(int bucket, int entryLength) {
        int position = tails[bucket];
        if (position == NONE || position % CHUNK_LENGTH + entryLength >= CHUNK_LENGTH) {
            int chunk = allocateChunk();
            if (position == NONE) {
                heads[bucket] = chunk;
            } else {
                finishChunk(position, chunk);
            }
            position = chunk + HEADER_LENGTH;
        }
        tails[bucket] = position + entryLength;
        return position;
    }

    private void finishChunk(int end, int nextChunk) {
        int chunk = end & -CHUNK_LENGTH;
        setInt(chunk + NEXT_CHUNK_OFFSET, nextChunk);
        setInt(chunk + CHUNK_END_OFFSET, end);
    }

    private int allocateChunk() {
        if (!freeChunks.isEmpty()) {
            return freeChunks.popInt();
        }
        if (usedLength == chunks.length) {
            chunks = Arrays.copyOf(chunks, Math.multiplyExact(2, usedLength));
            attachments = Arrays.copyOf(attachments, chunks.length / ENTRY_ALIGNMENT);
        }
        usedLength += CHUNK_LENGTH;
        return usedLength - CHUNK_LENGTH;
    }

    private int getInt(int position) {
        return (int) INT_VIEW.get(chunks, position);
    }

    private void setInt(int position, int value) {
        INT_VIEW.set(chunks, position, value);
    }
}
