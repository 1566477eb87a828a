package io.gridshed.center.payments;

import com.google.common.base.Stopwatch;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.server.store.RecordStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Books one event on a record store on disk, without a network, and prints how long its entries hold the center's state, which is what a
 * cancel can wait for. The arguments are an empty directory and the number of homes.
 */
public final class LedgerBenchmark {
    private LedgerBenchmark() {}

    public static void main(String[] arguments) {
        var center = new LedgerFixture(RecordStorage.createOnDisk(Path.of(arguments[0]), Throwable::printStackTrace));
        center.setRate("default", 0, "1.5", "1", "25");
        center.createEvent("E1", 1);
        center.publishResult(
                "E1",
                IntStream.range(0, Integer.parseInt(arguments[1]))
                        .mapToObj(index -> "d%d h%d %d".formatted(index, index, index % 5000 - 1000))
                        .toArray(String[]::new));
        Stopwatch stopwatch = Stopwatch.createStarted();
        PaymentRun run = center.completeAndApproveRun(2);
        List<Duration> times = center.applyTimes.stream().sorted().toList();
        System.out.printf(
                "line_count=%d time=%s entry_count=%d median=%s p99=%s max=%s%n",
                run.lineCount(),
                stopwatch,
                times.size(),
                times.get(times.size() / 2),
                times.get(times.size() * 99 / 100),
                times.getLast());
        stopwatch.reset().start();
        System.out.printf(
                "total_cents=%d lookup_time=%s%n",
                center.payments.getEarnings("h4000", null).totalCents(), stopwatch);
    }
}
