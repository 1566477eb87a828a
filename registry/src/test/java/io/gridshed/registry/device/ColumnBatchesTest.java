package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.registry.format.Bitmaps;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.roaringbitmap.RoaringBitmap;

/** Snapshots contain these bitmaps and pages, so each batch operation must give the bytes of its loop over single elements. */
class ColumnBatchesTest {
    private static final int PAGE_SIZE = 1 << 14;
    private static final int PAGE_COUNT = 9;
    private static final int[] VALUE_BOUNDS = {1, 2, 256, 300, Integer.MAX_VALUE};

    @Property(tries = 60)
    void readsFiltersAndGroupsAsSingleReadsDo(@ForAll long seed) {
        IntColumn column = createColumn(seed);
        var random = new SplittableRandom(~seed);
        RoaringBitmap indexes = createIndexes(random);
        int minValue = random.nextInt(3);
        long maxValue = random.nextBoolean() ? minValue : Long.MAX_VALUE;

        int[] unordered = random.ints(500, 0, 2 * PAGE_COUNT * PAGE_SIZE).toArray();
        assertThat(column.getValues(unordered))
                .isEqualTo(Arrays.stream(unordered).map(column::getValue).toArray());
        assertSameBytes(
                column.filterByRange(indexes, minValue, maxValue),
                indexes,
                index -> column.getValue(index) >= minValue && column.getValue(index) <= maxValue);
        var groups = Bitmaps.groupBitmap(indexes, index -> column.getValue(index) % 3);
        for (long key : new long[] {0, 1, 2}) {
            assertSameBytes(
                    groups.getOrDefault(key, new RoaringBitmap()), indexes, index -> column.getValue(index) % 3 == key);
        }
    }

    @Property(tries = 60)
    void addsAsSingleWritesDo(@ForAll long seed, @ForAll boolean isIncrement, @ForAll boolean hasSnapshot) {
        IntColumn column = createColumn(seed);
        IntColumn expected = createColumn(seed);
        IntColumn snapshot = hasSnapshot ? column.createSnapshot() : createColumn(seed);
        RoaringBitmap indexes = createIndexes(new SplittableRandom(~seed));
        int difference = isIncrement ? 1 : -1;

        column.addToValues(indexes, difference);

        assertSamePages(snapshot, expected);
        indexes.forEach((int index) -> expected.setValue(index, Math.max(0, expected.getValue(index) + difference)));
        assertSamePages(column, expected);
    }

    private static void assertSameBytes(RoaringBitmap actual, RoaringBitmap indexes, IntPredicate filter) {
        var expected = new RoaringBitmap();
        indexes.stream().filter(filter).forEach(expected::add);
        assertThat(Bitmaps.encodeBitmap(actual).toByteArray())
                .isEqualTo(Bitmaps.encodeBitmap(expected).toByteArray());
    }

    private static void assertSamePages(IntColumn actual, IntColumn expected) {
        assertThat(actual.streamPageStarts().toArray())
                .isEqualTo(expected.streamPageStarts().toArray());
        expected.streamPageStarts()
                .forEach(start -> assertThat(actual.encodePage(start).toByteArray())
                        .isEqualTo(expected.encodePage(start).toByteArray()));
    }

    /** Returns a column with uniform pages and pages of each width. */
    private static IntColumn createColumn(long seed) {
        var random = new SplittableRandom(seed);
        var column = new IntColumn();
        for (int page = 0; page < PAGE_COUNT; page++) {
            int offset = random.nextInt(2);
            int bound = VALUE_BOUNDS[random.nextInt(VALUE_BOUNDS.length)];
            column.setValues(
                    page * PAGE_SIZE,
                    random.ints(PAGE_SIZE, 0, bound)
                            .map(value -> bound == 1 ? offset : value)
                            .toArray(),
                    PAGE_SIZE);
        }
        return column;
    }

    /** Returns indexes within and beyond the column, at a density for either kind of container. */
    private static RoaringBitmap createIndexes(SplittableRandom random) {
        double density = Math.pow(0.5, random.nextInt(10));
        return RoaringBitmap.bitmapOf(IntStream.range(0, (PAGE_COUNT + 2) * PAGE_SIZE)
                .filter(_ -> random.nextDouble() < density)
                .toArray());
    }
}
