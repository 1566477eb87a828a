package io.gridshed.simulator.deterministic.runtime;

import io.gridshed.registry.time.TimeSource;
import java.util.HashSet;
import java.util.Set;

/** A simulated server machine: its clocks, its outgoing links and its speed. It outlives its processes. */
public final class Host implements TimeSource {
    private static final double MAX_OSCILLATOR_ERROR = 200e-6;
    private static final long MAX_WALL_CLOCK_ERROR_MILLIS = 300;
    private static final double DELAY_SPIKE_PROBABILITY = 0.01;

    final EventQueue queue;
    final SeededRandom random;
    private final String id;
    private final String site;
    private final long latencyMicros;
    private final long originNanos;
    private final double nanosPerMicro;
    private final Set<Host> unreachableHosts = new HashSet<>();
    private long wallClockErrorMillis;
    private long slownessMicros;
    private boolean hasPreviousRelease;

    /** @param latencyMicros the mean delay of a message from this host */
    public Host(String id, String site, long latencyMicros, EventQueue queue, SeededRandom random) {
        this.id = id;
        this.site = site;
        this.latencyMicros = latencyMicros;
        this.queue = queue;
        this.random = random;
        // The origin is arbitrary. Some monotonic clocks overflow during the run.
        originNanos = random.drawBoolean(0.2) ? Long.MAX_VALUE - random.nextLong(300_000_000_000L) : random.nextLong();
        nanosPerMicro = 1000 * (1 + random.nextDouble(-MAX_OSCILLATOR_ERROR, MAX_OSCILLATOR_ERROR));
        wallClockErrorMillis = random.nextLong(-MAX_WALL_CLOCK_ERROR_MILLIS, MAX_WALL_CLOCK_ERROR_MILLIS);
    }

    public String getId() {
        return id;
    }

    public String getSite() {
        return site;
    }

    @Override
    public long getEpochMillis() {
        return queue.getNowMicros() / 1000 + wallClockErrorMillis;
    }

    @Override
    public long getMonotonicNanos() {
        return originNanos + (long) ((queue.getNowMicros() - EventQueue.START_MICROS) * nanosPerMicro);
    }

    public void stepWallClock(long offsetMillis) {
        wallClockErrorMillis += offsetMillis;
    }

    /** Sets whether messages from this host to {@code destination} are lost. The other direction is unaffected. */
    public void setLinkBlocked(Host destination, boolean isBlocked) {
        if (isBlocked) {
            unreachableHosts.add(destination);
        } else {
            unreachableHosts.remove(destination);
        }
    }

    /** Adds up to {@code micros} to each message from or to this host, and to each log entry that it applies. */
    public void setSlownessMicros(long micros) {
        slownessMicros = micros;
    }

    public long drawSlownessMicros() {
        return slownessMicros == 0 ? 0 : random.nextLong(slownessMicros);
    }

    boolean canReach(Host destination) {
        return unreachableHosts.isEmpty() || !unreachableHosts.contains(destination);
    }

    /** Delays are independent, so messages overtake each other. A spike can outlast the send window. */
    long drawDelayMicros(Host destination) {
        long spikeMicros =
                random.drawBoolean(DELAY_SPIKE_PROBABILITY) ? random.nextLong(300 * EventQueue.MILLISECOND) : 0;
        return random.nextLong(2 * latencyMicros)
                + spikeMicros
                + drawSlownessMicros()
                + destination.drawSlownessMicros();
    }

    /** Returns whether the host's next process is one of the previous release. */
    public boolean hasPreviousRelease() {
        return hasPreviousRelease;
    }

    public void installRelease(boolean isPrevious) {
        hasPreviousRelease = isPrevious;
    }
}
