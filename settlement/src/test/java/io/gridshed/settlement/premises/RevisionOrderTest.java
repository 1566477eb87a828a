package io.gridshed.settlement.premises;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares sums of three 5-minute values with those that 44df8a5a stored, which have only their highest revision. */
class RevisionOrderTest {
    private static final int STATUS = ValueStatus.createStatus(ValueStatus.ACTUAL, 0, 1);
    private static final List<List<Integer>> ALL_REVISIONS =
            Lists.cartesianProduct(Collections.nCopies(3, List.of(1, 2, 3)));

    @Test
    void countsOrReportsEverySumWithANewerPart() {
        for (List<Integer> stored : ALL_REVISIONS) {
            for (List<Integer> added : ALL_REVISIONS) {
                if (IntStream.range(0, 3).anyMatch(part -> added.get(part) > stored.get(part))) {
                    assertThat(isRepeated(STATUS, stored, added))
                            .as("stored=%s, added=%s", stored, added)
                            .isFalse();
                }
            }
        }
    }

    @Test
    void repeatsTheSameSum() {
        assertThat(ALL_REVISIONS).allMatch(revisions -> isRepeated(STATUS, revisions, revisions));
    }

    @Test
    void repeatsAnOlderSumIfTheStoredValueIsKnownToHaveOneRevision() {
        for (boolean isSum : List.of(false, true)) {
            int status = ValueStatus.markOneRevision(STATUS, isSum);
            assertThat(ALL_REVISIONS).allMatch(added -> isRepeated(status, List.of(3, 3, 3), added));
        }
    }

    @Test
    @ExpectedToFail(value = "An old sum looks like a row of a 15-minute meter", withExceptions = AssertionError.class)
    void countsOrReportsAWholeRowThatIsNewerThanAPart() {
        assertThat(isRepeated(STATUS, List.of(3, 1, 1), List.of(2, 2, 2), /* isSum= */ false))
                .isFalse();
    }

    private static boolean isRepeated(int storedStatus, List<Integer> stored, List<Integer> added) {
        return isRepeated(storedStatus, stored, added, /* isSum= */ true);
    }

    private static boolean isRepeated(int storedStatus, List<Integer> stored, List<Integer> added, boolean isSum) {
        var register = RegisterValues.collectSeries(0, _ -> new SeriesValues(0, 1));
        register.net().addValue(0, sumWattHours(stored), storedStatus, computeRank(stored), 1);
        boolean isMixed = added.stream().distinct().count() > 1;
        int status = isMixed ? ValueStatus.markMixedRevisions(STATUS) : ValueStatus.markOneRevision(STATUS, isSum);
        List<PartRevision> parts = IntStream.range(0, isMixed ? 3 : 0)
                .mapToObj(part -> new PartRevision(300 * part, 300 * part + 300, added.get(part)))
                .toList();
        var value = new RevisionOrder.Value(0, sumWattHours(added), status, Collections.max(added), parts);
        return switch (RevisionOrder.compareValue(register, Channel.NET, value, 900)) {
            case SUPERSEDED, EQUAL_WITH_NEWER_PART -> true;
            case BY_RANK ->
                register.net().addValue(0, value.wattHours(), status, computeRank(added), 2)
                        == SeriesValues.Effect.REPEATED;
            case CONFLICTING_PARTS, UNKNOWN_PARTS, DIFFERENT_KINDS -> false;
        };
    }

    private static long computeRank(List<Integer> revisions) {
        return SeriesValues.computeRank(STATUS, Collections.max(revisions), /* isCorrection= */ false, 0);
    }

    /** Each combination of revisions has another sum. */
    private static int sumWattHours(List<Integer> revisions) {
        return 100 * revisions.get(0) + 10 * revisions.get(1) + revisions.get(2);
    }
}
