package io.gridshed.replication.raft;

import com.google.common.base.Stopwatch;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.ReplicatedLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Compares the two designs of the read barrier, on three replicas in one process. */
final class RaftLogBenchmark {
    private static final int SAMPLE_COUNT = 1000;
    private static final Duration PAUSE = Duration.ofMillis(3);

    private RaftLogBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory("raft-benchmark");
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            for (int round = 0; round < 4; round++) {
                System.out.println(round == 0 ? "Warm-up" : "Round " + round);
                for (int node : new int[] {leader, (leader + 1) % 3}) {
                    ReplicatedLog log = group.getLog(node);
                    String role = node == leader ? "leader" : "follower";
                    measureBarrier("no-op entry, " + role, () -> log.appendEntry(new byte[0]));
                    measureBarrier("quorum read, " + role, log::readBarrier);
                }
            }
            for (int round = 0; round < 5; round++) {
                measureFailover(group);
            }
        } finally {
            DurableFiles.deleteTree(directory);
        }
    }

    private static void measureBarrier(String name, Supplier<CompletableFuture<?>> barrier)
            throws InterruptedException {
        double[] latencyMillis = new double[SAMPLE_COUNT];
        Duration cpuBefore = getCpuTime();
        for (int i = 0; i < SAMPLE_COUNT; i++) {
            Thread.sleep(PAUSE);
            var stopwatch = Stopwatch.createStarted();
            barrier.get().join();
            latencyMillis[i] = stopwatch.elapsed().toNanos() / 1e6;
        }
        Arrays.sort(latencyMillis);
        System.out.printf(
                "  %-22s p50 %5.2f ms, p99 %6.2f ms, CPU of all replicas %.2f ms%n",
                name,
                latencyMillis[SAMPLE_COUNT / 2],
                latencyMillis[SAMPLE_COUNT * 99 / 100],
                getCpuTime().minus(cpuBefore).toNanos() / 1e6 / SAMPLE_COUNT);
    }

    private static void measureFailover(TestGroup group) {
        int leader = group.awaitLeader();
        ReplicatedLog survivor = group.getLog((leader + 1) % 3);
        ReplicatedLog stopping = group.getLog(leader);
        var stopwatch = Stopwatch.createStarted();
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> group.stopNodes(leader));
        while (stopping.getStatus().isReady()) {
            Thread.onSpinWait();
        }
        survivor.readBarrier().join();
        Duration barrierTime = stopwatch.elapsed();
        long term = survivor.getStatus().term();
        do {
            survivor.appendEntry(new byte[0]).join();
        } while (survivor.getStatus().term() == term);
        System.out.printf(
                "Leader stopped: first barrier after %d ms, first commit of the next term after %d ms%n",
                barrierTime.toMillis(), stopwatch.elapsed().toMillis());
        stopped.join();
        group.startNodes(leader);
        group.awaitReady(leader);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
