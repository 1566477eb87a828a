package io.gridshed.cell.control;

import static io.gridshed.cell.control.SiteComparison.compareTimes;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cell.control.SiteComparison.Outvoted;
import io.gridshed.cell.control.SiteComparison.Tied;
import io.gridshed.cell.control.SiteComparison.Uncontradicted;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiteComparisonTest {
    private static final long RIGHT = ManualTimeSource.START_MILLIS - 300_000;
    private static final long WRONG = ManualTimeSource.START_MILLIS;

    @Test
    void unreachableSitesContradictNothing() {
        assertThat(compareTimes(WRONG, RIGHT, Map.of(), 5)).isEqualTo(new Uncontradicted(false));
    }

    @Test
    void theCenterOrAMajorityOfSitesConfirms() {
        assertThat(compareTimes(RIGHT, RIGHT, Map.of("center", RIGHT + 1500), 5))
                .isEqualTo(new Uncontradicted(true));
        assertThat(compareTimes(RIGHT, RIGHT, Map.of("south", RIGHT), 5)).isEqualTo(new Uncontradicted(false));
        assertThat(compareTimes(RIGHT, RIGHT, Map.of("center", WRONG, "south", RIGHT), 3))
                .isEqualTo(new Uncontradicted(true));
    }

    @Test
    void oneSiteAgainstAnotherIsUndecidedUntilTheWallClocksAreRepaired() {
        assertThat(compareTimes(WRONG, WRONG, Map.of("center", RIGHT), 2)).isEqualTo(new Tied());
        assertThat(compareTimes(WRONG, RIGHT, Map.of("center", RIGHT), 2)).isEqualTo(new Outvoted(RIGHT));
    }

    @Test
    void twoSitesOutvoteTheCell() {
        assertThat(compareTimes(WRONG, WRONG, Map.of("center", RIGHT, "south", RIGHT), 5))
                .isEqualTo(new Outvoted(RIGHT));
    }

    @Test
    void clockIsInvalidUntilComparedAndNeverStepsBelowTheLog() {
        var clock = new CellClock(new ManualTimeSource(), 1, true);
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        assertThat(clock.isValid(0)).isFalse();

        clock.applyComparison(new Outvoted(RIGHT), WRONG);
        assertThat(clock.isValid(WRONG)).isFalse();
        assertThat(clock.getTimeMillis()).isEqualTo(WRONG);
        assertThat(clock.findTimeBehindLog(WRONG)).hasValue(RIGHT);

        clock.applyComparison(new Outvoted(RIGHT), RIGHT);
        clock.applySamples(List.of(), RIGHT);
        clock.applyComparison(new Uncontradicted(true), RIGHT);
        assertThat(clock.isValid(RIGHT)).isTrue();
        assertThat(clock.getTimeMillis()).isEqualTo(RIGHT);
    }
}
