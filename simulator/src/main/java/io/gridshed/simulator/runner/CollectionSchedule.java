package io.gridshed.simulator.runner;

import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import io.gridshed.simulator.scenario.Timeline;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * Moves this process's young collections ahead of the operator's requests. With 5M devices one stops all of them for up to
 * 0.8 s, which would count toward a reach time. The servers' collections are not affected.
 */
final class CollectionSchedule implements AutoCloseable {
    private static final int MIN_DEVICE_COUNT = 1_000_000;

    /** The report compares about this much time before and after a request. */
    private static final double LEAD_SECONDS = 10;

    private static final int GARBAGE_BYTES = 1 << 18;

    private final Thread thread;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the allocation.
    private volatile byte[] garbage = new byte[0];

    CollectionSchedule(List<Double> timesSeconds, long startMicros) {
        thread = Thread.ofPlatform().name("collection-schedule").daemon().start(() -> {
            try {
                for (double seconds : timesSeconds) {
                    Timeline.sleepUntil(startMicros + Timeline.toMicros(seconds));
                    causeCollection();
                }
            } catch (InterruptedException _) {
                // The run has ended.
            }
        });
    }

    /** Returns a time before each request, unless a pause then could affect an earlier step. */
    static List<Double> listTimes(Scenario scenario, Shard shard) {
        if (scenario.deviceCount() / shard.count() < MIN_DEVICE_COUNT) {
            return List.of();
        }
        return scenario.timeline().stream()
                .filter(step -> step.action() instanceof Step.ByOperator && step.atSeconds() >= LEAD_SECONDS)
                .map(step -> step.atSeconds() - LEAD_SECONDS)
                .filter(seconds -> scenario.timeline().stream()
                        .allMatch(step -> Math.abs(step.atSeconds() - seconds) >= LEAD_SECONDS))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Fills the young generation, since {@link System#gc} would collect the whole heap. */
    private void causeCollection() {
        long initialCount = countCollections();
        while (countCollections() == initialCount) {
            garbage = new byte[GARBAGE_BYTES];
        }
    }

    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
