package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverrunModelTest {
    /** The window ends at 60 s, and the overrun's last interval has its middle at 90 s. */
    @ParameterizedTest
    @CsvSource({
        "E1, 50, 20, 90, 30, true",
        "E1, 50, 20, 89, 30, false",
        "E1, 50, 20, 89, 29, true",
        "E1, 50, 19, 55, 30, true",
        "E1, 61, 20, 200, 30, false",
        "E2, 50, 20, 200, 30, false"
    })
    void allowsAnOverrunOnlyUntilTheConfirmationOfAReleaseInTheWindow(
            String curtailingEventId,
            long releaseSeconds,
            long observedLogIndex,
            long confirmedSeconds,
            long cutIndex,
            boolean isOverrunExpected) {
        var overruns = new OverrunModel();
        overruns.addCommand("north", "d0", 10, 5000, curtailingEventId, "");
        overruns.addCommand("north", "d0", 20, 1000 * releaseSeconds, "", "");
        overruns.addConfirmation("north", "d0", observedLogIndex, 30, 1000 * confirmedSeconds);

        assertThat(overruns.mayOverrun("north", "d0", "E1", cutIndex, 60_000, 90_000))
                .isEqualTo(isOverrunExpected);
    }

    @ParameterizedTest
    @CsvSource({"false, 200, true", "true, 200, false", "false, 80, false"})
    void takesAnotherEventsRampAsNoEvidence(
            boolean isDisplacementConfirmed, long endSeconds, boolean isOverrunExpected) {
        var overruns = new OverrunModel();
        overruns.addCommand("north", "d0", 10, 5000, "E1", "");
        overruns.addCommand("north", "d0", 20, 10_000, "E2", "");
        overruns.addConfirmation("north", "d0", isDisplacementConfirmed ? 20 : 10, 21, 11_000);
        overruns.addCommand("north", "d0", 30, 12_000, "", "E2");
        overruns.addConfirmation("north", "d0", 30, 31, 13_000);
        overruns.addCommand("north", "d0", 40, 1000 * endSeconds, "", "");
        overruns.addConfirmation("north", "d0", 40, 41, 1000 * endSeconds);

        assertThat(overruns.mayOverrun("north", "d0", "E1", 50, 60_000, 90_000)).isEqualTo(isOverrunExpected);
    }

    @ParameterizedTest
    @CsvSource({"20, false", "30, true"})
    void takesADisplacementThatIsConfirmedAfterTheRampAsEvidence(long observedLogIndex, boolean isOverrunExpected) {
        var overruns = new OverrunModel();
        overruns.addCommand("north", "d0", 10, 5000, "E1", "");
        overruns.addCommand("north", "d0", 20, 10_000, "E2", "");
        overruns.addCommand("north", "d0", 30, 12_000, "", "E2");
        overruns.addConfirmation("north", "d0", observedLogIndex, 31, 13_000);

        assertThat(overruns.mayOverrun("north", "d0", "E1", 50, 60_000, 90_000)).isEqualTo(isOverrunExpected);
    }
}
