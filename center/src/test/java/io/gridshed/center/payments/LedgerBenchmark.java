package io.gridshed.center.payments;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.proto.payments.MeasuredRow;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.payments.PaymentWorkspace;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Books one event and its season on a record store on disk, without a network. It prints the time, and how long the entries hold the
 * center's state, which is what a cancel can wait for. The arguments are an empty directory, the number of cells, and the pages of each.
 */
public final class LedgerBenchmark implements ResultSource {
    private static final long EVENT_AND_SEASON_CENTS = 2600;

    private final LedgerFixture center;
    private final LongAdder shedWh = new LongAdder();

    private LedgerBenchmark(LedgerFixture center) {
        this.center = center;
    }

    public static void main(String[] arguments) {
        var center = new LedgerFixture(RecordStorage.createOnDisk(Path.of(arguments[0]), Throwable::printStackTrace));
        int cellCount = Integer.parseInt(arguments[1]);
        center.pageCount = Integer.parseInt(arguments[2]);
        center.setRate("default", 0, "10", "1", "25");
        center.createEvent("E1", 1);
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                LedgerFixture.getDay(1),
                LedgerFixture.getDay(2),
                300,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                45,
                1);
        center.publishRows(
                "E1",
                Maps.toMap(
                        IntStream.range(0, cellCount)
                                .mapToObj(cell -> "c" + cell)
                                .toList(),
                        _ -> new LedgerFixture.RegionalRows(parameters, List.of())));
        var source = new LedgerBenchmark(center);
        long runNumber = center.startRun(2);
        Stopwatch stopwatch = Stopwatch.createStarted();
        new PaymentWorker(
                        center.replica,
                        source,
                        new RunResources(
                                LedgerFixture.WORKERS,
                                PaymentWorkspace.DEFAULT_BUFFER_BYTES,
                                LedgerFixture::openTemporaryFile))
                .processRuns();
        PaymentRun run = center.payments.approveRun(LedgerFixture.createCaller(), runNumber);
        long rowCount = (long) cellCount * center.pageCount * Verifier.PAGE_SIZE;
        long homeCount = rowCount * 5 / 8;
        // At $10 per kWh, a Wh is a cent.
        checkState(
                run.lineCount() == 2 * homeCount
                        && run.amountCents() == source.shedWh.sum() + homeCount * EVENT_AND_SEASON_CENTS,
                "run=%s",
                run);
        List<Duration> times = center.applyTimes.stream().sorted().toList();
        System.out.printf(
                "row_count=%d line_count=%d time=%s cpu=%s entry_count=%d median=%s p99=%s max=%s%n",
                rowCount,
                run.lineCount(),
                stopwatch,
                ProcessHandle.current().info().totalCpuDuration().orElseThrow(),
                times.size(),
                times.get(times.size() / 2),
                times.get(times.size() * 99 / 100),
                times.getLast());
    }

    @Override
    public List<ResultVersion> listVersions(String eventId) {
        return center.listVersions(eventId);
    }

    @Override
    public Supplier<List<ResultRow>> readRows(PublishedManifest<RegionalManifest> version, int pageIndex) {
        return center.readRows(version, pageIndex);
    }

    @Override
    public boolean hasMeasuredRows(PublishedManifest<RegionalManifest> version) {
        return true;
    }

    /** Eight devices have five homes, and a quarter of the devices are treated. */
    @Override
    public Supplier<List<MeasuredRow>> readMeasuredRows(
            PublishedManifest<RegionalManifest> version,
            int firstPageIndex,
            int endPageIndex,
            boolean hasCurrentDeviceRows) {
        String homePrefix = "home-" + version.manifest().region() + "-";
        var random = new SplittableRandom(firstPageIndex);
        return () -> IntStream.range(firstPageIndex * Verifier.PAGE_SIZE, endPageIndex * Verifier.PAGE_SIZE)
                .mapToObj(index -> {
                    boolean isTreated = index % 8 < 2;
                    long rowShedWh = isTreated ? random.nextInt(-1000, 4000) : 0;
                    shedWh.add(rowShedWh);
                    return MeasuredRow.newBuilder()
                            .setHomeId(homePrefix + index * 5L / 8)
                            .setIsTreated(isTreated)
                            .setIsMeasured(isTreated)
                            .setShedWh(rowShedWh)
                            .setScaledShedWh(rowShedWh)
                            .setEarnsCredits(true)
                            .build();
                })
                .toList();
    }
}
