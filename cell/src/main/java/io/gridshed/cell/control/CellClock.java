package io.gridshed.cell.control;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.ClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Region time on one node: the monotonic clock plus an offset.
 *
 * <p>A valid clock only slews, so a step of the host's wall clock cannot move a lease. An invalid one serves no device,
 * and may step. One thread calls {@link #applySamples}; any thread reads. The class performs no I/O.
 */
public final class CellClock {
    /** The limit of each of the two corrections. With 200 ppm of oscillator error, both stay below the agent's 1,000. */
    private static final double MAX_SLEW_RATE = 250e-6;

    /** A correction aims to remove its error within this duration, and stops after it. */
    private static final long SLEW_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long AGREEMENT_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long MAX_SKEW_MILLIS = ControlTiming.MAX_SERVER_SKEW.toMillis();
    private static final double NANOS_PER_MILLI = 1e6;

    /** Another voter's reading, taken at about {@code sampleNanos} of this node's monotonic clock. */
    public record Sample(ClockReading reading, long sampleNanos) {
        double getAgeMillis(long nowNanos) {
            // Readings are rounded down, by half a millisecond on average.
            return (nowNanos - sampleNanos) / NANOS_PER_MILLI + 0.5;
        }
    }

    /** What {@link #applySamples} concluded. */
    public enum Verdict {
        /** The clock agrees with a majority. */
        AGREED,
        /** Too few voters answered. The previous verdict stands for up to a minute. */
        UNDECIDED,
        /** The clock has been set for the first time, and is valid once a majority agrees. */
        INITIALIZED,
        /** The clock disagreed with its peers or with the log. It is invalid until a majority agrees again. */
        SKEWED
    }

    private record Anchor(long originNanos, double originMillis, double slewRate, boolean isAgreed) {
        double getTimeMillis(long nowNanos) {
            long elapsedNanos = nowNanos - originNanos;
            return originMillis + (elapsedNanos + slewRate * Math.min(elapsedNanos, SLEW_NANOS)) / NANOS_PER_MILLI;
        }
    }

    private final TimeSource timeSource;
    private final boolean isVoter;
    private final AtomicBoolean isElapsedTimeInDoubt = new AtomicBoolean();
    private int voterCount;
    private int majorityCount;
    private volatile @Nullable Anchor anchor;

    /** Null from the node's start until the other sites have answered or timed out. */
    private volatile SiteComparison.@Nullable Outcome comparison;

    /** @param voterCount the voters of the cell, this node included if {@code isVoter} */
    public CellClock(TimeSource timeSource, int voterCount, boolean isVoter) {
        this.timeSource = timeSource;
        this.isVoter = isVoter;
        setVoterCount(voterCount);
    }

    /** Only the thread that calls {@link #applySamples} may call this. */
    void setVoterCount(int newVoterCount) {
        voterCount = newVoterCount;
        majorityCount = newVoterCount / 2 + 1;
    }

    /** Returns region time, or the wall clock until region time is set. */
    public long getTimeMillis() {
        Anchor current = anchor;
        return current == null
                ? timeSource.getEpochMillis()
                : (long) current.getTimeMillis(timeSource.getMonotonicNanos());
    }

    /** Returns whether a majority agreed recently, no other site contradicts it, and the clock is not behind the log. */
    public boolean isValid(long loggedTimeMillis) {
        Anchor current = anchor;
        long nowNanos = timeSource.getMonotonicNanos();
        return current != null
                && current.isAgreed()
                && comparison instanceof SiteComparison.Uncontradicted
                && nowNanos - current.originNanos() < AGREEMENT_TIMEOUT_NANOS
                && current.getTimeMillis(nowNanos) >= loggedTimeMillis - MAX_SKEW_MILLIS;
    }

    /** Returns whether the cell started with wall clocks behind its log, so that the length of its outage is unknown. */
    public boolean isElapsedTimeInDoubt() {
        return isElapsedTimeInDoubt.get();
    }

    /** Call this once the doubt is committed to the log. */
    public void clearDoubt() {
        isElapsedTimeInDoubt.set(false);
    }

    public ClockReading readClock(long loggedTimeMillis) {
        ClockReading.Builder reading = ClockReading.newBuilder()
                .setWallMillis(timeSource.getEpochMillis())
                .setIsValid(isValid(loggedTimeMillis))
                .setIsConfirmed(isConfirmed());
        if (anchor != null) {
            reading.setRegionMillis(getTimeMillis());
        }
        return reading.build();
    }

    /**
     * Sets, checks and slews the clock.
     *
     * @param samples at most one from each other voter
     * @param loggedTimeMillis the highest time in the log, which this node must have caught up with
     */
    public Verdict applySamples(List<Sample> samples, long loggedTimeMillis) {
        long nowNanos = timeSource.getMonotonicNanos();
        List<Double> wallTimes = new ArrayList<>();
        List<Double> regionTimes = new ArrayList<>();
        List<Double> validTimes = new ArrayList<>();
        for (Sample sample : samples) {
            double ageMillis = sample.getAgeMillis(nowNanos);
            wallTimes.add(sample.reading().getWallMillis() + ageMillis);
            if (sample.reading().hasRegionMillis()) {
                regionTimes.add(sample.reading().getRegionMillis() + ageMillis);
                if (sample.reading().getIsValid()) {
                    validTimes.add(regionTimes.getLast());
                }
            }
        }
        if (isVoter) {
            wallTimes.add((double) timeSource.getEpochMillis());
        }
        Anchor current = anchor;
        if (current == null) {
            return initializeClock(validTimes, wallTimes, loggedTimeMillis, nowNanos);
        }
        double ownMillis = current.getTimeMillis(nowNanos);
        if (isVoter) {
            regionTimes.add(ownMillis);
        }
        long agreeingCount = regionTimes.stream()
                .filter(timeMillis -> Math.abs(timeMillis - ownMillis) <= MAX_SKEW_MILLIS)
                .count();
        boolean isBehindLog = ownMillis < loggedTimeMillis - MAX_SKEW_MILLIS;
        if (agreeingCount >= majorityCount && !isBehindLog) {
            // The first term keeps the cell together even while the second is at its limit.
            double slewRate = computeSlewRate(getUpperMedian(regionTimes) - ownMillis)
                    + computeSlewRate(getUpperMedian(wallTimes) - ownMillis);
            anchor = new Anchor(nowNanos, ownMillis, slewRate, true);
            return Verdict.AGREED;
        }
        if (agreeingCount == regionTimes.size() && !isBehindLog) {
            return Verdict.UNDECIDED;
        }
        double targetMillis = regionTimes.size() >= majorityCount ? getUpperMedian(regionTimes) : ownMillis;
        anchor = new Anchor(nowNanos, Math.max(targetMillis, (double) loggedTimeMillis), 0, false);
        return Verdict.SKEWED;
    }

    /** Returns whether other sites have agreed since the cell started. The monotonic clock then outranks them. */
    boolean isConfirmed() {
        return comparison instanceof SiteComparison.Uncontradicted(boolean isConfirmed) && isConfirmed;
    }

    /** Returns whether a peer with a confirmed time agrees with this clock. */
    boolean isConfirmedByPeer(List<Sample> samples) {
        long nowNanos = timeSource.getMonotonicNanos();
        return samples.stream()
                .anyMatch(sample -> sample.reading().getIsConfirmed()
                        && sample.reading().getIsValid()
                        && Math.abs(sample.reading().getRegionMillis()
                                        + sample.getAgeMillis(nowNanos)
                                        - getTimeMillis())
                                <= MAX_SKEW_MILLIS);
    }

    /** Returns whether other sites contradict this clock, which is then invalid. */
    boolean isContradicted() {
        SiteComparison.Outcome current = comparison;
        return current != null && !(current instanceof SiteComparison.Uncontradicted);
    }

    /** Returns the time of the other sites, if only {@code loggedTimeMillis} keeps this clock from taking it. */
    OptionalLong findTimeBehindLog(long loggedTimeMillis) {
        return comparison instanceof SiteComparison.Outvoted(long timeMillis) && timeMillis < loggedTimeMillis
                ? OptionalLong.of(timeMillis)
                : OptionalLong.empty();
    }

    /** Takes the time of the sites that outvoted this clock, unless the log is ahead of it. */
    void applyComparison(SiteComparison.Outcome outcome, long loggedTimeMillis) {
        comparison = outcome;
        if (outcome instanceof SiteComparison.Outvoted(long timeMillis) && timeMillis >= loggedTimeMillis) {
            anchor = new Anchor(timeSource.getMonotonicNanos(), (double) timeMillis, 0, false);
            clearDoubt();
        }
    }

    private Verdict initializeClock(
            List<Double> validTimes, List<Double> wallTimes, long loggedTimeMillis, long nowNanos) {
        if (validTimes.isEmpty() && !isMedianDetermined(wallTimes)) {
            return Verdict.UNDECIDED;
        }
        double timeMillis = getUpperMedian(validTimes.isEmpty() ? wallTimes : validTimes);
        isElapsedTimeInDoubt.set(validTimes.isEmpty() && timeMillis < loggedTimeMillis - MAX_SKEW_MILLIS);
        anchor = new Anchor(nowNanos, Math.max(timeMillis, (double) loggedTimeMillis), 0, false);
        return Verdict.INITIALIZED;
    }

    /**
     * Returns whether the wall clocks of the voters that did not answer could move the cell's median by at most the
     * maximum skew. Otherwise one wrong clock could set region time, and a logged time cannot be taken back.
     */
    private boolean isMedianDetermined(List<Double> wallTimes) {
        if (wallTimes.size() < majorityCount) {
            return false;
        }
        List<Double> sorted = wallTimes.stream().sorted().toList();
        int medianIndex = voterCount / 2;
        int missingCount = voterCount - sorted.size();
        return sorted.get(medianIndex) - sorted.get(medianIndex - missingCount) <= MAX_SKEW_MILLIS;
    }

    private static double computeSlewRate(double errorMillis) {
        return Math.clamp(errorMillis * NANOS_PER_MILLI / SLEW_NANOS, -MAX_SLEW_RATE, MAX_SLEW_RATE);
    }

    /** Of two middle values this takes the later, because a late clock can only shorten a curtailment. */
    static double getUpperMedian(List<Double> times) {
        return times.stream().sorted().toList().get(times.size() / 2);
    }
}
