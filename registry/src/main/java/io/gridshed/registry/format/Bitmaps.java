package io.gridshed.registry.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Filters device bitmaps, and converts them to and from the bytes that protobuf messages hold. */
public final class Bitmaps {
    private static final int FILTER_BATCH_SIZE = 256;

    private Bitmaps() {}

    /** Returns the portable serialization of {@code bitmap}, or no bytes if it is empty. */
    public static ByteString encodeBitmap(RoaringBitmap bitmap) {
        if (bitmap.isEmpty()) {
            return ByteString.EMPTY;
        }
        ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(buffer);
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    /** @throws IllegalArgumentException if {@code bytes} is not a serialized bitmap */
    public static RoaringBitmap decodeBitmap(ByteString bytes) {
        var bitmap = new RoaringBitmap();
        if (!bytes.isEmpty()) {
            try {
                bitmap.deserialize(bytes.asReadOnlyByteBuffer());
            } catch (IOException | RuntimeException exception) {
                throw new IllegalArgumentException("Invalid bitmap of byteCount=" + bytes.size(), exception);
            }
        }
        return bitmap;
    }

    public static List<RoaringBitmap> decodeBitmaps(List<ByteString> encoded) {
        return encoded.stream().map(Bitmaps::decodeBitmap).toList();
    }

    /** Returns a new bitmap of the elements that pass {@code filter}. */
    public static RoaringBitmap filterBitmap(RoaringBitmap bitmap, IntPredicate filter) {
        var passed = new RoaringBitmap();
        var batch = new int[FILTER_BATCH_SIZE];
        for (BatchIterator iterator = bitmap.getBatchIterator(); iterator.hasNext(); ) {
            int elementCount = iterator.nextBatch(batch);
            int passedCount = 0;
            for (int i = 0; i < elementCount; i++) {
                if (filter.test(batch[i])) {
                    batch[passedCount++] = batch[i];
                }
            }
            passed.addN(batch, 0, passedCount);
        }
        return passed;
    }

    /** Groups the elements by {@code computeKey}, in ascending order of the keys. */
    public static Map<Long, RoaringBitmap> groupBitmap(RoaringBitmap bitmap, IntToLongFunction computeKey) {
        Long2ObjectMap<RoaringBitmap> groups = new Long2ObjectOpenHashMap<>();
        bitmap.forEach((int element) -> groups.computeIfAbsent(
                        computeKey.applyAsLong(element), (long _) -> new RoaringBitmap())
                .add(element));
        return new TreeMap<>(groups);
    }
}
