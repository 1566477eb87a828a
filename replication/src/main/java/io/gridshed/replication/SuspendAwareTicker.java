package io.gridshed.replication;

import com.google.common.base.Ticker;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The monotonic clock, plus the time for which the machine has been suspended since the process started. Deadlines
 * that other nodes rely on must pass during a suspension, in which Linux stops the monotonic clock.
 *
 * <p>At a resume the kernel advances the wall clock and the uptime. The first is cheap to read, and the second tells a
 * suspension from a step of the wall clock. Thread-safe.
 */
public final class SuspendAwareTicker extends Ticker {
    public static final Ticker SYSTEM = createSystemTicker();

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Twice the resolution of the uptime. */
    private static final long TOLERANCE_NANOS = Duration.ofMillis(20).toNanos();

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMillis;
    private final LongSupplier uptimeNanos;
    private final long initialUptimeOffsetNanos;
    private volatile long wallOffsetNanos;
    private volatile long suspendedNanos;

    SuspendAwareTicker(LongSupplier monotonicNanos, LongSupplier wallMillis, LongSupplier uptimeNanos) {
        this.monotonicNanos = monotonicNanos;
        this.wallMillis = wallMillis;
        this.uptimeNanos = uptimeNanos;
        // Of two samples, this takes the one that a delay between its reads has raised less.
        long firstOffsetNanos = readUptimeOffsetNanos();
        initialUptimeOffsetNanos = Math.min(firstOffsetNanos, readUptimeOffsetNanos());
    }

    @Override
    public long read() {
        long nowNanos = monotonicNanos.getAsLong();
        if (Math.abs(wallMillis.getAsLong() * NANOS_PER_MILLI - nowNanos - wallOffsetNanos) > TOLERANCE_NANOS) {
            measureSuspension();
        }
        return nowNanos + suspendedNanos;
    }

    private synchronized void measureSuspension() {
        long startNanos = monotonicNanos.getAsLong();
        long wallNanos = wallMillis.getAsLong() * NANOS_PER_MILLI;
        long uptime = uptimeNanos.getAsLong();
        long endNanos = monotonicNanos.getAsLong();
        long measuredNanos = uptime - endNanos - initialUptimeOffsetNanos;
        if (measuredNanos - suspendedNanos > TOLERANCE_NANOS) {
            suspendedNanos = measuredNanos;
        }
        // A delay between the reads lowers the result, so the next call then measures again.
        if (endNanos - startNanos < TOLERANCE_NANOS / 2) {
            wallOffsetNanos = wallNanos - startNanos;
        }
    }

    private long readUptimeOffsetNanos() {
        long nowNanos = monotonicNanos.getAsLong();
        return uptimeNanos.getAsLong() - nowNanos;
    }

    /** The file stays open, so that a process at its limit of open files can still read it. */
    private static Ticker createSystemTicker() {
        try {
            var file = new RandomAccessFile("/proc/uptime", "r");
            var _ = parseUptimeNanos(file);
            return new SuspendAwareTicker(System::nanoTime, System::currentTimeMillis, () -> readUptimeNanos(file));
        } catch (IOException _) {
            return Ticker.systemTicker();
        }
    }

    /** Returns 0, which shows no suspension, while the file is unreadable, as after a restart of lxcfs. */
    static long readUptimeNanos(RandomAccessFile file) {
        try {
            return parseUptimeNanos(file);
        } catch (IOException _) {
            return 0;
        }
    }

    private static long parseUptimeNanos(RandomAccessFile file) throws IOException {
        file.seek(0);
        var buffer = new byte[64];
        var line = new String(buffer, 0, Math.max(0, file.read(buffer)), StandardCharsets.US_ASCII);
        Double seconds = Doubles.tryParse(line.substring(0, Math.max(0, line.indexOf(' '))));
        if (seconds == null) {
            throw new IOException("/proc/uptime has line='" + line + "'");
        }
        return (long) (seconds * 1e9);
    }
}
