package io.gridshed.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InjectedBugTest {
    /** A change of the product changes every seed's run, so the tests search instead of naming a seed. */
    private static final int MAX_SEED = 1000;

    private static final BugInjectingClassLoader LOADER = new BugInjectingClassLoader();

    private static final int WORKER_COUNT = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 3);
    private static final Queue<SeedWorker> IDLE_WORKERS = new ConcurrentLinkedQueue<>();

    @AfterAll
    static void stopWorkers() {
        IDLE_WORKERS.forEach(SeedWorker::close);
    }

    @ParameterizedTest
    @EnumSource
    void checkerCatchesBugInSeedThatPassesWithoutIt(InjectedBug bug) throws Exception {
        for (InjectedBug.Patch patch : bug.patches) {
            // Without this, the patch of a renamed class would never be applied.
            LOADER.loadClass("io.gridshed." + patch.className());
        }
        long seed = findFailingSeed(bug);
        System.out.printf("bug=%s first_seed=%d%n", bug, seed);

        assertThat(LOADER.findViolations(seed)).isEmpty();
    }

    /** Returns the seed that last found {@code bug}. An outdated one only lengthens the search; copy the printed one. */
    private static int getFirstSeed(InjectedBug bug) {
        return switch (bug) {
            case RELEASE_TOKEN_FOR_CURTAILMENT -> 1;
            case EXPIRY_BY_WALL_CLOCK -> 2;
            case NO_DEDUPLICATION_OF_READINGS -> 2;
            case NO_REVISION_CHECK_ON_ROUNDS -> 74;
            case ROUNDS_IGNORE_EXEMPTIONS -> 10;
            case ACKNOWLEDGEMENT_BEFORE_COMMIT -> 45;
            case ROUNDS_IGNORE_SCOPE -> 20;
            case EVENT_ACCEPTED_WITHOUT_QUOTE -> 22;
            case NO_READ_BARRIER -> 109;
            case SEQUENCE_NUMBER_ONLY_IN_MEMORY -> 164;
            case ROUNDS_DEPEND_ON_CENTER -> 209;
            case NO_RESTART_RULE -> 818;
        };
    }

    /** Returns the first seed from {@link #getFirstSeed} on that finds {@code bug}, whatever the number of workers. */
    private static long findFailingSeed(InjectedBug bug) throws Exception {
        if (SeedWorker.isBugCaught(LOADER, bug, getFirstSeed(bug))) {
            return getFirstSeed(bug);
        }
        var nextOffset = new AtomicInteger(1);
        var foundOffset = new AtomicInteger(MAX_SEED);
        Callable<Integer> search = () -> {
            SeedWorker idleWorker = IDLE_WORKERS.poll();
            SeedWorker worker = idleWorker == null ? new SeedWorker() : idleWorker;
            for (int offset = nextOffset.getAndIncrement();
                    offset < foundOffset.get();
                    offset = nextOffset.getAndIncrement()) {
                if (worker.runSeed(bug, getSeed(bug, offset))) {
                    foundOffset.accumulateAndGet(offset, Math::min);
                }
            }
            IDLE_WORKERS.add(worker);
            return foundOffset.get();
        };
        try (var executor = Executors.newFixedThreadPool(WORKER_COUNT)) {
            for (Future<Integer> result : executor.invokeAll(Collections.nCopies(WORKER_COUNT, search))) {
                result.get();
            }
        }
        assertThat(foundOffset).as("the seeds that missed bug=%s", bug).hasValueLessThan(MAX_SEED);
        return getSeed(bug, foundOffset.get());
    }

    private static long getSeed(InjectedBug bug, int offset) {
        return (getFirstSeed(bug) - 1L + offset) % MAX_SEED + 1;
    }
}
