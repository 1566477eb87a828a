package io.gridshed.core.results;

import static io.gridshed.core.verification.Verifier.PAGE_SIZE;

import java.util.function.IntConsumer;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Addresses the devices of one page of a result by their slot, the offset from the page's first device index. */
final class DevicePages {
    private DevicePages() {}

    static void forEachSlot(RoaringBitmap devices, int firstIndex, IntConsumer action) {
        PeekableIntIterator iterator = devices.getIntIterator();
        iterator.advanceIfNeeded(firstIndex);
        while (iterator.hasNext() && iterator.peekNext() < firstIndex + PAGE_SIZE) {
            action.accept(iterator.next() - firstIndex);
        }
    }
}
