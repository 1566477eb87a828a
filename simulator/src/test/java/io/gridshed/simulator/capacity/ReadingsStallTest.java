package io.gridshed.simulator.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six voters and three non-voters, with the production agent, gateway and upload queues. All durations are simulated time. */
class ReadingsStallTest implements ModelHooks {
    private static final int DEVICE_COUNT = 3000;
    private static final int INTERVAL_SECONDS = 60;
    private static final int SAMPLE_SECONDS = 20;

    /** Three times the idle load. */
    private static final double LOG_BYTES_PER_SECOND = 3000;

    private final LimitedReadingsLog log = new LimitedReadingsLog(LOG_BYTES_PER_SECOND);
    private boolean isReleasedFirmware;
    private long acknowledgedCount;

    /** After 900 s every device has a backlog. A fraction above 0 is a slow log instead of a stopped one. */
    @ParameterizedTest
    @CsvSource({"15, 0, true", "90, 0, true", "90, 0, false", "240, 0.05, true", "240, 0.2, true", "900, 0, true"})
    void returnsToTheIdleRateWithinAMinute(int stallSeconds, double capacityFraction, boolean isReleasedFirmware) {
        this.isReleasedFirmware = isReleasedFirmware;
        var cell = new ModelCell(
                CapacityParameters.parseOverrides(Map.of("device_count", DEVICE_COUNT, "scale", 1, "node_count", 9)),
                CapacityExperiment.createHomeNetwork(),
                INTERVAL_SECONDS,
                this);
        var run = new ExperimentRun(cell);
        cell.runFor(3 * INTERVAL_SECONDS);
        long appendedBytes = log.appendedBytes;
        double idleRate = measureDatagramRate(run, INTERVAL_SECONDS);
        double idleBytesPerSecond = (double) (log.appendedBytes - appendedBytes) / INTERVAL_SECONDS;
        assertThat(LOG_BYTES_PER_SECOND / idleBytesPerSecond).isBetween(2.0, 4.0);

        log.bytesPerSecond = capacityFraction * LOG_BYTES_PER_SECOND;
        double peakRate = 0;
        for (int seconds = 0; seconds < stallSeconds; seconds += SAMPLE_SECONDS) {
            peakRate = Math.max(peakRate, measureDatagramRate(run, Math.min(SAMPLE_SECONDS, stallSeconds - seconds)));
        }
        log.bytesPerSecond = LOG_BYTES_PER_SECOND;
        double recoveryRate = measureDatagramRate(run, 60);
        double recoveredRate = measureDatagramRate(run, SAMPLE_SECONDS);
        cell.runFor(100);

        assertThat(recoveredRate).isLessThan(1.1 * idleRate);
        assertThat(peakRate).isLessThan((isReleasedFirmware ? 1.6 : 1.1) * idleRate);
        assertThat(recoveryRate).isLessThan(1.6 * idleRate);
        assertThat((double) log.appendedReadingCount).isLessThan(1.2 * log.getCommittedReadingCount());
        // The first whole interval ends after two, and the newest two readings may await their sync or its reply.
        long completedIntervalCount = cell.getNowMillis() / 1000 / INTERVAL_SECONDS;
        assertThat(acknowledgedCount).isGreaterThan(DEVICE_COUNT * (completedIntervalCount - 3));
    }

    /** The log has spare bandwidth. Its latency rises from 0 once the nodes have measured it. */
    @ParameterizedTest
    @CsvSource({"4, 4", "4, 8"})
    void drainsBacklogsWhileLatencyIsIndependentOfLoad(double minLatencySeconds, double maxLatencySeconds) {
        checkBacklogsDrain(random -> minLatencySeconds + (maxLatencySeconds - minLatencySeconds) * random.nextDouble());
    }

    /** An entry waits for two fsyncs, each of which is slow or immediate, whatever the entry's size. */
    @ParameterizedTest
    @CsvSource({"0.5, 4", "0.25, 4", "0.75, 4", "0.5, 6"})
    void drainsBacklogsWhileOnlySomeFsyncsAreSlow(double slowFraction, double delaySeconds) {
        checkBacklogsDrain(random -> delaySeconds
                * random.doubles(2).filter(value -> value < slowFraction).count());
    }

    private void checkBacklogsDrain(ToDoubleFunction<RandomGenerator> drawLatencySeconds) {
        log.bytesPerSecond = 100e6;
        var cell = new ModelCell(
                CapacityParameters.parseOverrides(Map.of("device_count", 1500, "scale", 1, "node_count", 6)),
                CapacityExperiment.createHomeNetwork(),
                300,
                new ModelHooks() {
                    @Override
                    public ReadingSink createSink(ModelCell cell, ModelNode node, ReadingSink defaultSink) {
                        return log.createSink(cell, node);
                    }
                });
        cell.runFor(60);
        cell.homes.forEach(home -> home.disconnectLink(/* addsBacklog= */ true));
        cell.homes.subList(0, 100).forEach(ModelHome::reconnectLink);
        cell.runFor(20);

        log.latencySeconds = () -> drawLatencySeconds.applyAsDouble(cell.random);
        List<ModelHome> homes = cell.homes.subList(100, cell.homes.size());
        for (int index = 0; index < homes.size(); index++) {
            cell.scheduleAction(30.0 * index / homes.size(), homes.get(index)::reconnectLink);
        }
        cell.runFor(120);

        assertThat(homes.stream()
                        .filter(home -> home.drainedMillis == ModelHome.NEVER)
                        .count())
                .isZero();
        assertThat((double) log.appendedReadingCount).isLessThan(1.2 * log.getCommittedReadingCount());
    }

    @Override
    public ReadingSink createSink(ModelCell cell, ModelNode node, ReadingSink defaultSink) {
        return log.createSink(cell, node);
    }

    /** The firmware of 44df8a5a ignores a suspension unless it has a backlog, and then a stalled log grants none. */
    @Override
    public FromNode filterMessage(FromNode message) {
        if (isReleasedFirmware
                && message instanceof FromNode.SyncResponse response
                && response.reply() instanceof SyncReply.Current current
                && current.uploadCredit().equals(new UploadCredit(0, 60_000))) {
            var reply = new SyncReply.Current(
                    current.regionTimeMillis(),
                    current.command(),
                    UploadCredit.NONE,
                    current.nodeList(),
                    current.requestIntervalMillis(),
                    current.storedRange());
            return new FromNode.SyncResponse(
                    response.sessionNumber(), response.session(), response.requestNumber(), reply);
        }
        return message;
    }

    @Override
    public void recordAcknowledgement(int deviceIndex, long firstIntervalStartMillis, int readingCount) {
        for (int index = 0; index < readingCount; index++) {
            long startMillis = firstIntervalStartMillis + 1000L * INTERVAL_SECONDS * index;
            assertThat(log.hasReading(deviceIndex, startMillis)).isTrue();
        }
        acknowledgedCount += readingCount;
    }

    private static double measureDatagramRate(ExperimentRun run, int seconds) {
        run.measureRates("sample", seconds);
        return run.figures.getOrDefault("sample_datagrams_per_s", Double.NaN);
    }
}
