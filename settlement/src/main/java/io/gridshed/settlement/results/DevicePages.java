package io.gridshed.settlement.results;

import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.ImmutableListMultimap;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Addresses the devices of one page of a result by their slot, the offset from the page's first device index. */
final class DevicePages {
    private DevicePages() {}

    static int countPages(RoaringBitmap devices) {
        return devices.isEmpty() ? 0 : devices.last() / PAGE_SIZE + 1;
    }

    /** Returns the first index of the page of {@code deviceIndex}. */
    static int getFirstIndex(int deviceIndex) {
        return deviceIndex / PAGE_SIZE * PAGE_SIZE;
    }

    /** Lists each item, in order, under the first index of every page in which it has a device. */
    static <T> ImmutableListMultimap<Integer, T> indexByPage(List<T> items, Function<T, RoaringBitmap> getDevices) {
        ImmutableListMultimap.Builder<Integer, T> index = ImmutableListMultimap.builder();
        for (T item : items) {
            PeekableIntIterator iterator = getDevices.apply(item).getIntIterator();
            while (iterator.hasNext()) {
                int firstIndex = getFirstIndex(iterator.peekNext());
                index.put(firstIndex, item);
                iterator.advanceIfNeeded(firstIndex + PAGE_SIZE);
            }
        }
        return index.build();
    }

    static void forEachSlot(RoaringBitmap devices, int firstIndex, IntConsumer action) {
        PeekableIntIterator iterator = devices.getIntIterator();
        iterator.advanceIfNeeded(firstIndex);
        while (iterator.hasNext() && iterator.peekNext() < firstIndex + PAGE_SIZE) {
            action.accept(iterator.next() - firstIndex);
        }
    }
}
