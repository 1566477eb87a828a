package io.gridshed.settlement.results;

import static io.gridshed.settlement.verification.Verifier.PAGE_SIZE;

import com.google.common.collect.ImmutableListMultimap;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

    /** Streams the first index of every page in which {@code devices} has one. */
    static Stream<Integer> streamFirstIndexes(RoaringBitmap devices) {
        return LongStream.iterate(
                        devices.nextValue(0),
                        deviceIndex -> deviceIndex >= 0,
                        deviceIndex -> devices.nextValue(getFirstIndex((int) deviceIndex) + PAGE_SIZE))
                .mapToObj(deviceIndex -> getFirstIndex((int) deviceIndex));
    }

    /** Lists each item, in order, under the first index of every page in which it has a device. */
    static <T> ImmutableListMultimap<Integer, T> indexByPage(List<T> items, Function<T, RoaringBitmap> getDevices) {
        ImmutableListMultimap.Builder<Integer, T> index = ImmutableListMultimap.builder();
        for (T item : items) {
            streamFirstIndexes(getDevices.apply(item)).forEachOrdered(firstIndex -> index.put(firstIndex, item));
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
