package io.gridshed.registry.format;

import java.util.Arrays;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Builds a bitmap from ascending elements, several times faster than {@link RoaringBitmap#add(int)} and with the same
 * containers, on which snapshots depend. The library's own writer scans 8 kB per container, which is slow for sparse sets.
 */
final class BitmapBuilder {
    private static final int MAX_ARRAY_COUNT = 4096;
    private static final int WORDS_PER_CONTAINER = 1024;

    private final RoaringBitmap bitmap = new RoaringBitmap();
    private char[] offsets = new char[16];
    private int offsetCount;
    private int containerKey;

    void addElement(int element) {
        if (element >>> Character.SIZE != containerKey) {
            appendContainer();
            containerKey = element >>> Character.SIZE;
        }
        if (offsetCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 4 * offsetCount);
        }
        offsets[offsetCount++] = (char) element;
    }

    RoaringBitmap buildBitmap() {
        appendContainer();
        return bitmap;
    }

    private void appendContainer() {
        if (offsetCount > MAX_ARRAY_COUNT) {
            var words = new long[WORDS_PER_CONTAINER];
            for (int i = 0; i < offsetCount; i++) {
                words[offsets[i] >>> 6] |= 1L << offsets[i];
            }
            bitmap.append((char) containerKey, new BitmapContainer(words, offsetCount));
        } else if (offsetCount > 0) {
            bitmap.append((char) containerKey, new ArrayContainer(Arrays.copyOf(offsets, offsetCount)));
        }
        offsetCount = 0;
    }
}
