package io.gridshed.core.region;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** Filters device bitmaps, and converts them to and from the bytes that protobuf messages hold. */
public final class Bitmaps {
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

    /** Returns a new bitmap of the elements that pass {@code filter}. */
    public static RoaringBitmap filterBitmap(RoaringBitmap bitmap, IntPredicate filter) {
        if (bitmap.isEmpty()) {
            return new RoaringBitmap();
        }
        RoaringBitmapWriter<RoaringBitmap> writer =
                RoaringBitmapWriter.writer().constantMemory().get();
        bitmap.forEach((int element) -> {
            if (filter.test(element)) {
                writer.add(element);
            }
        });
        return writer.get();
    }
}
