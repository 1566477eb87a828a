package io.gridshed.gateway.shard;

import java.util.ArrayList;
import java.util.List;
/** Prefetches for all its tasks before it runs the first. Reusable, and not thread-safe. */
final class TaskBatch {
    private final List<Runnable> tasks = new ArrayList<>(Worker.BATCH_SIZE);

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
    private long prefetchChecksum;

    void addTask(Runnable task) {
        tasks.add(task);
    }

    void runTasks() {
        for (int index = 0; index < tasks.size(); index++) {
            if (tasks.get(index) instanceof PrefetchingTask task) {
                prefetchChecksum += task.prefetchState();
            }
        }
        tasks.forEach(Runnable::run);
        tasks.clear();
    }
}
