package io.gridshed.settlement.payments;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * A growing array of bytes for each hash bucket. Whenever the arrays exceed the workspace's buffer, they move to its file, so the heap
 * holds only 12 bytes per bucket and move. Thread-safe.
 */
final class BucketStore {
    private static final int WRITE_BYTES = 1 << 20;

    /** The parts of one bucket's array: those in the file, and then the buffered one. */
    private static final class Bucket {
        final LongArrayList positions = new LongArrayList();
        final IntArrayList lengths = new IntArrayList();
        ByteArrayOutputStream buffered = new ByteArrayOutputStream();
        int totalLength;
    }

    private final PaymentWorkspace workspace;
    private final Int2ObjectMap<Bucket> buckets = new Int2ObjectOpenHashMap<>();
    private long bufferedBytes;

    BucketStore(PaymentWorkspace workspace) {
        this.workspace = workspace;
    }

    /** Appends each of {@code contents} to the bucket at the same index of {@code bucketNumbers}. */
    synchronized void appendBytes(int[] bucketNumbers, byte[][] contents) {
        for (int index = 0; index < contents.length; index++) {
            Bucket bucket = buckets.computeIfAbsent(bucketNumbers[index], (int _) -> new Bucket());
            bucket.buffered.writeBytes(contents[index]);
            bucket.totalLength += contents[index].length;
            bufferedBytes += contents[index].length;
        }
        if (bufferedBytes > workspace.bufferBytes()) {
            writeBuffers();
        }
    }

    synchronized RoaringBitmap getBuckets() {
        return RoaringBitmap.bitmapOfUnordered(buckets.keySet().toIntArray());
    }

    synchronized byte[] readBucket(int bucketNumber) {
        Bucket bucket = buckets.get(bucketNumber);
        if (bucket == null) {
            return new byte[0];
        }
        ByteBuffer content = ByteBuffer.allocate(bucket.totalLength);
        for (int index = 0; index < bucket.positions.size(); index++) {
            workspace
                    .storage()
                    .readBytes(
                            bucket.positions.getLong(index),
                            content.limit(content.position() + bucket.lengths.getInt(index)));
        }
        return content.limit(bucket.totalLength)
                .put(bucket.buffered.toByteArray())
                .array();
    }

    private void writeBuffers() {
        List<Bucket> batch = new ArrayList<>();
        int batchBytes = 0;
        for (Bucket bucket : buckets.values()) {
            if (bucket.buffered.size() > 0) {
                batch.add(bucket);
                batchBytes += bucket.buffered.size();
            }
            if (batchBytes >= WRITE_BYTES) {
                writeBatch(batch, batchBytes);
                batch.clear();
                batchBytes = 0;
            }
        }
        writeBatch(batch, batchBytes);
        bufferedBytes = 0;
    }

    private void writeBatch(List<Bucket> batch, int batchBytes) {
        ByteBuffer content = ByteBuffer.allocate(batchBytes);
        batch.forEach(bucket -> content.put(bucket.buffered.toByteArray()));
        long position = workspace.storage().appendBytes(content.flip());
        for (Bucket bucket : batch) {
            bucket.positions.add(position);
            bucket.lengths.add(bucket.buffered.size());
            position += bucket.buffered.size();
            bucket.buffered = new ByteArrayOutputStream();
        }
    }
}
