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

    private static long findFailingSeed(InjectedBug bug) throws ReflectiveOperationException {
        for (long seed = 1; seed <= MAX_SEED; seed++) {
            if (LOADER.findViolations(seed).stream()
                    .anyMatch(line -> line.toString().startsWith(bug.expectedPromise + ":"))) {
                return seed;
            }
        }
        throw new AssertionError("No seed up to " + MAX_SEED + " violated " + bug.expectedPromise + " with bug=" + bug);
    }
}
