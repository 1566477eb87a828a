package io.gridshed.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InjectedBugTest {
    /** A change of the product changes every seed's run, so the tests search instead of naming a seed. */
    private static final int MAX_SEED = 1000;

    private static final BugInjectingClassLoader LOADER = new BugInjectingClassLoader();

    @ParameterizedTest
    @EnumSource
    void checkerCatchesBugInSeedThatPassesWithoutIt(InjectedBug bug) throws ReflectiveOperationException {
        for (InjectedBug.Patch patch : bug.patches) {
            // Without this, the patch of a renamed class would never be applied.
            LOADER.loadClass("io.gridshed." + patch.className());
        }
        InjectedBug.setActiveBug(bug);
        long seed = findFailingSeed(bug);
        System.out.printf("bug=%s first_seed=%d%n", bug, seed);

        InjectedBug.setActiveBug(null);
        assertThat(LOADER.findViolations(seed)).isEmpty();
    }

    /** Returns the seed that last found {@code bug}. An outdated one only lengthens the search; copy the printed one. */
    private static int getFirstSeed(InjectedBug bug) {
        return switch (bug) {
            case RELEASE_TOKEN_FOR_CURTAILMENT -> 1;
            case EXPIRY_BY_WALL_CLOCK -> 2;
            case NO_DEDUPLICATION_OF_READINGS -> 2;
            case NO_REVISION_CHECK_ON_ROUNDS -> 6;
            case ROUNDS_IGNORE_EXEMPTIONS -> 5;
            case ACKNOWLEDGEMENT_BEFORE_COMMIT -> 26;
            case ROUNDS_IGNORE_SCOPE -> 14;
            case EVENT_ACCEPTED_WITHOUT_QUOTE -> 20;
            case NO_READ_BARRIER -> 49;
            case SEQUENCE_NUMBER_ONLY_IN_MEMORY -> 66;
            case ROUNDS_DEPEND_ON_CENTER -> 84;
            case NO_RESTART_RULE -> 196;
        };
    }

    private static long findFailingSeed(InjectedBug bug) throws ReflectiveOperationException {
        for (int offset = 0; offset < MAX_SEED; offset++) {
            long seed = (getFirstSeed(bug) - 1L + offset) % MAX_SEED + 1;
            if (LOADER.findViolations(seed).stream()
                    .anyMatch(line -> line.toString().startsWith(bug.expectedPromise + ":"))) {
                return seed;
            }
        }
        throw new AssertionError("No seed up to " + MAX_SEED + " violated " + bug.expectedPromise + " with bug=" + bug);
    }
}
