package io.gridshed.cellstate.selection;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** A CRC-32C over the sets of a round. It depends on their members, and not on their representation. */
final class RoundChecksum {
    private static final int WORDS_PER_CONTAINER = 1024;

    private final CRC32C crc = new CRC32C();
    private final long[] words = new long[WORDS_PER_CONTAINER + 1];
    private final ByteBuffer bytes =
            ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private long setCount;

    void addSurvey(List<RoaringBitmap> planes, Holdout holdout) {
        planes.forEach(this::addSet);
        addSet(holdout.minimumDevices());
        addSet(holdout.emergencyDevices());
    }

    /** Returns the checksum of the surveys, followed by these sets. */
    int computeValue(RoaringBitmap added, RoaringBitmap released) {
        addSet(added);
        addSet(released);
        return (int) crc.getValue();
    }

    /** Adds each non-empty range of 65,536 indexes as a bitmap, followed by the numbers of the set and the range. */
    private void addSet(RoaringBitmap devices) {
        for (ContainerPointer pointer = devices.getContainerPointer();
                pointer.getContainer() != null;
                pointer.advance()) {
            if (pointer.getCardinality() > 0) {
                Arrays.fill(words, 0);
                pointer.getContainer().copyBitmapTo(words, 0);
                words[WORDS_PER_CONTAINER] = (setCount << Character.SIZE) | pointer.key();
                bytes.clear().asLongBuffer().put(words);
                crc.update(bytes);
            }
        }
        setCount++;
    }
}
