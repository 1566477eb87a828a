package io.gridshed.registry.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Filters device bitmaps, and converts them to and from the bytes that protobuf messages hold. */
public final class Bitmaps {
    private static final int BATCH_SIZE = 1024;

    /** Decides on many elements in one call, so that it can read columns in tight loops. */
    @FunctionalInterface
    public interface BatchFilter {
        /** Moves the elements that pass to the start of {@code elements}, in their order, and returns their number. */
        int filterElements(int[] elements);
    }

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

    /** Passes the elements to {@code consumer} in ascending order. It may modify an array, but must not keep it. */
    public static void forEachBatch(RoaringBitmap bitmap, Consumer<int[]> consumer) {
        var batch = new int[Math.min(BATCH_SIZE, bitmap.getCardinality())];
        for (BatchIterator iterator = bitmap.getBatchIterator(); iterator.hasNext(); ) {
            int elementCount = iterator.nextBatch(batch);
            consumer.accept(elementCount == batch.length ? batch : Arrays.copyOf(batch, elementCount));
        }
    }

    /** Returns a new bitmap of the elements that pass {@code filter}. */
    public static RoaringBitmap filterBatches(RoaringBitmap bitmap, BatchFilter filter) {
        var passed = new BitmapBuilder();
        forEachBatch(bitmap, batch -> {
            int passedCount = filter.filterElements(batch);
            for (int i = 0; i < passedCount; i++) {
                passed.addElement(batch[i]);
            }
        });
        return passed.buildBitmap();
    }

    /** Returns a new bitmap of the elements that pass {@code filter}. */
    public static RoaringBitmap filterBitmap(RoaringBitmap bitmap, IntPredicate filter) {
        return filterBatches(bitmap, batch -> {
            int passedCount = 0;
            for (int element : batch) {
                if (filter.test(element)) {
                    batch[passedCount++] = element;
                }
            }
            return passedCount;
        });
    }

    /** Groups the elements by {@code computeKey}, in ascending order of the keys. */
    public static Map<Long, RoaringBitmap> groupBitmap(RoaringBitmap bitmap, IntToLongFunction computeKey) {
        return groupBatches(bitmap, batch -> {
            var keys = new long[batch.length];
            Arrays.setAll(keys, i -> computeKey.applyAsLong(batch[i]));
            return keys;
        });
    }

    /** As {@link #groupBitmap}, with a function that returns the key of each element of a batch. */
    public static Map<Long, RoaringBitmap> groupBatches(RoaringBitmap bitmap, Function<int[], long[]> computeKeys) {
        Long2ObjectMap<BitmapBuilder> builders = new Long2ObjectOpenHashMap<>();
        forEachBatch(bitmap, batch -> {
            long[] keys = computeKeys.apply(batch);
            BitmapBuilder builder = null;
            for (int i = 0; i < batch.length; i++) {
                if (builder == null || keys[i] != keys[i - 1]) {
                    builder = builders.computeIfAbsent(keys[i], (long _) -> new BitmapBuilder());
                }
                builder.addElement(batch[i]);
            }
        });
        var groups = new TreeMap<Long, RoaringBitmap>();
        builders.forEach((key, builder) -> groups.put(key, builder.buildBitmap()));
        return groups;
    }
}
