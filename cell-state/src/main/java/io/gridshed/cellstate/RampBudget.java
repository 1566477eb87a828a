package io.gridshed.cellstate;

import static io.gridshed.cellstate.Ramp.MINUTE_MILLIS;
import static io.gridshed.cellstate.Ramp.SPAN_MILLIS;
import static io.gridshed.cellstate.Ramp.STEP_MILLIS;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.registry.format.StateVersion;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What one event may return within any minute: the region's share of the fleet's ramp limit, less what its other events
 * return then, and at most the event's own limit. It is a function of committed state.
 */
public final class RampBudget {
    /** The last lease that is due for renewal ends then. */
    private static final long MAX_CANCEL_MILLIS =
            ControlTiming.MAX_LEASE.minus(ControlTiming.RENEWAL_INTERVAL).toMillis();

    private static final long MAX_WINDOW_MILLIS = Duration.ofHours(2).toMillis();

    /** A restore window takes at most this part of the free budget. The rest is for a higher target, later events and cancels. */
    private static final double RESERVED_FRACTION = 0.5;

    /** It gets this part of a limit even if none is free, so that a brief overlap does not curtail homes for hours. */
    private static final double MIN_RESERVED_FRACTION = 0.1;

    private static final double OWN_LIMIT_FRACTION = 0.8;

    private final List<EventRamp> events;
    private final EventSpec spec;

    /** @param events those of the cell, with or without that of {@code spec} */
    RampBudget(List<CellEvent> events, EventSpec spec) {
        this.events = events.stream().map(EventRamp::new).toList();
        this.spec = spec;
    }

    public RampBudget(CellState state, EventSpec spec) {
        events = state.getEventHistory().getUnsealedEvents().getRamps();
        this.spec = spec;
    }

    /** Returns the shortest restore window for the final load of {@code forecast}. */
    public long computeWindowMillis(ReturnForecast forecast) {
        Ramp ramp = Ramp.fromEnd(spec.toBuilder().clearReturnLimits().build(), forecast);
        long windowMillis =
                Math.max(ReturnLimitShares.getMinWindowMillis(spec), computeWindowMillis(ramp, getShareWatts()));
        return computeWindowMillis(
                ramp, getShareWatts() - sumOtherPeakWatts(ramp.withWindow(ramp.startMillis(), windowMillis)));
    }

    private long computeWindowMillis(Ramp ramp, double freeWatts) {
        // A load that fits in one minute returns at once, and so has no time to decay.
        if (ramp.watts() <= computeReleaseLimitWatts(freeWatts, 0)) {
            return 0;
        }
        double evenWatts = computeReleaseLimitWatts(freeWatts, ramp.getPeakDecayWatts()) - ramp.stepWatts();
        return (long) Math.min((double) MAX_WINDOW_MILLIS, SPAN_MILLIS * ramp.watts() / Math.max(1, evenWatts));
    }

    private double computeReleaseLimitWatts(double freeWatts, double decayWatts) {
        return Math.min(
                Math.max(RESERVED_FRACTION * (freeWatts - decayWatts), MIN_RESERVED_FRACTION * getShareWatts()),
                Math.max(
                        OWN_LIMIT_FRACTION * (getOwnLimitWatts() - decayWatts),
                        MIN_RESERVED_FRACTION * getOwnLimitWatts()));
    }

    /** Sets the ramp and its excesses in {@code forecast}, which has the event's loads. */
    public void addRamp(ReturnForecast.Builder forecast) {
        ReturnForecast loads = forecast.build();
        Ramp ramp = events.stream()
                .filter(own -> !isOther(own) && own.event.getCancelMillis() != 0)
                .map(EventRamp::getRamp)
                .findAny()
                .orElseGet(() -> Ramp.fromEnd(spec, loads));
        double leaseLimitWatts = getLeaseLimitWatts((double) loads.getPresentReturnWatts());
        double leaseWatts = selectLeaseRamp(loads, leaseLimitWatts).getPeakWatts();
        double freeWatts = Math.max(0, getShareWatts() - findOtherPeakWatts(ramp));
        forecast.setRampWattsPerMinute((long) ramp.getPeakWatts())
                .setRampExcessWattsPerMinute(
                        (long) Math.max(0, ramp.getPeakWatts() - Math.min(freeWatts, getOwnLimitWatts())))
                .setLeaseExcessWattsPerMinute((long) Math.max(0, leaseWatts - leaseLimitWatts));
    }

    /**
     * Returns the stagger with which the leases of the present load of {@code forecast} may expire together with those of all
     * other events, or 0 if the regular one suffices.
     */
    public long computeLeaseStaggerMillis(ReturnForecast forecast) {
        double limitWatts = getLeaseLimitWatts((double) forecast.getPresentReturnWatts());
        Ramp regular = createLeaseRamp(forecast, ControlTiming.LEASE_STAGGER.toMillis());
        // Regular leases expire in another order than a restore window returns devices, so the two rates can add up.
        Ramp doubled = regular.withWindow(regular.startMillis(), regular.windowMillis() / 2);
        return doubled.getPeakWatts() <= limitWatts
                ? 0
                : selectLeaseRamp(forecast, limitWatts).windowMillis();
    }

    /** Returns the first stagger that keeps {@code limitWatts}, or else the best. A wider one begins earlier, within more decay. */
    private static Ramp selectLeaseRamp(ReturnForecast forecast, double limitWatts) {
        return LongStream.rangeClosed(
                        ControlTiming.LEASE_STAGGER.toMinutes(), ControlTiming.MAX_LEASE_STAGGER.toMinutes())
                .mapToObj(minuteCount -> createLeaseRamp(forecast, minuteCount * MINUTE_MILLIS))
                .min(Comparator.comparingDouble(ramp -> Math.max(limitWatts, ramp.getPeakWatts())))
                .orElseThrow();
    }

    /** Returns the expiry of the leases if the cell is lost at time 0, just before their renewal. */
    private static Ramp createLeaseRamp(ReturnForecast forecast, long staggerMillis) {
        return Ramp.fromPresent(forecast, 0).withWindow(MAX_CANCEL_MILLIS - staggerMillis, staggerMillis);
    }

    /** Returns {@code cancel} of {@code event} with its load and, if it is limited, with the first ramp that the budget permits. */
    EventSpec scheduleCancel(CellEvent event, EventSpec cancel, long nowMillis, StateVersion version) {
        ReturnForecast forecast = CommandTimes.getPlannedBeginMillis(event) > nowMillis
                        && event.periods().superseded().isEmpty()
                ? ReturnForecast.getDefaultInstance()
                : EventRamp.getPresentForecast(event);
        EventSpec.Builder scheduled =
                cancel.toBuilder().clearCancelDelayMillis().setCancelReturnWatts(forecast.getPresentReturnWatts());
        if (!cancel.getIsCancelRampLimited() || forecast.getPresentReturnWatts() == 0) {
            return scheduled.build();
        }
        Ramp requested = Ramp.fromPresent(forecast, nowMillis).withWindow(nowMillis, cancel.getCancelRampMillis());
        Ramp longest = requested.withWindow(nowMillis, MAX_CANCEL_MILLIS);
        List<Ramp> others = listOtherRamps(longest);
        double shareWatts = getShareWatts() - sumRunningDecayWatts();
        double[] freeWatts = longest.streamSpanStarts()
                .mapToDouble(fromMillis -> shareWatts - sumSpanWatts(others, fromMillis))
                .map(free -> Math.min(free, getOwnLimitWatts()))
                .toArray();
        if (isPermitted(requested, freeWatts, nowMillis)) {
            return scheduled.build();
        }
        if (event.getCancelMillis() != 0) {
            return scheduled.setCancelRampMillis(MAX_CANCEL_MILLIS).build();
        }
        Ramp ramp = findFirstRamp(requested, event.controllerState().getLeaseStaggerMillis(), freeWatts, version);
        return scheduled
                .setCancelDelayMillis(ramp.startMillis() - nowMillis)
                .setCancelRampMillis(ramp.getEndMillis() - nowMillis)
                .build();
    }

    /** Returns the decay that begins if the other running events are cancelled too. No schedule could postpone it then. */
    private double sumRunningDecayWatts() {
        return events.stream()
                .filter(other -> isOther(other) && other.event.isRunning())
                .mapToDouble(other -> Ramp.fromPresent(EventRamp.getPresentForecast(other.event), 0)
                        .getPeakDecayWatts())
                .sum();
    }

    /** Returns the permitted ramp that ends first, or else the one that exceeds the budget least. */
    private static Ramp findFirstRamp(Ramp requested, long staggerMillis, double[] freeWatts, StateVersion version) {
        long nowMillis = requested.startMillis();
        // All events need the stagger to return. If leases expire before it has passed, none can wait for another.
        long minWindowMillis =
                Math.max(requested.windowMillis(), 2 * staggerMillis > MAX_CANCEL_MILLIS ? staggerMillis : 0);
        for (long totalMillis = minWindowMillis; totalMillis < MAX_CANCEL_MILLIS; totalMillis += STEP_MILLIS) {
            for (long delayMillis = 0; delayMillis <= totalMillis - minWindowMillis; delayMillis += STEP_MILLIS) {
                Ramp ramp = requested.withWindow(nowMillis + delayMillis, totalMillis - delayMillis);
                if (isPermitted(ramp, freeWatts, nowMillis)) {
                    return ramp;
                }
            }
        }
        if (version.isVersion5()) {
            return requested.withWindow(nowMillis, MAX_CANCEL_MILLIS);
        }
        return LongStream.iterate(0, millis -> millis < MAX_CANCEL_MILLIS, millis -> millis + STEP_MILLIS)
                .filter(delayMillis -> delayMillis == 0 || delayMillis <= MAX_CANCEL_MILLIS - minWindowMillis)
                .mapToObj(delayMillis -> requested.withWindow(nowMillis + delayMillis, MAX_CANCEL_MILLIS - delayMillis))
                .min(Comparator.comparingDouble(
                        ramp -> streamExcessWatts(ramp, freeWatts, nowMillis).reduce(0, Math::max)))
                .orElseThrow();
    }

    private static boolean isPermitted(Ramp ramp, double[] freeWatts, long nowMillis) {
        return streamExcessWatts(ramp, freeWatts, nowMillis).allMatch(watts -> watts <= 0);
    }

    /**
     * Streams by how much {@code ramp} exceeds the budget in each span from its first release on. No schedule lowers an earlier decay.
     *
     * @param freeWatts by span, from the one that starts a minute before {@code nowMillis}
     */
    private static DoubleStream streamExcessWatts(Ramp ramp, double[] freeWatts, long nowMillis) {
        return IntStream.range((int) ((ramp.startMillis() - nowMillis) / STEP_MILLIS), freeWatts.length)
                .mapToDouble(index -> ramp.getSpanWatts(nowMillis - MINUTE_MILLIS + index * STEP_MILLIS)
                        - Math.max(0, freeWatts[index]));
    }

    /** Returns the event's part of the share if the leases of all events expire together. */
    private double getLeaseLimitWatts(double watts) {
        long otherWatts = 0;
        for (EventRamp other : events) {
            otherWatts += isOther(other) ? other.presentReturnWatts : 0;
        }
        return Math.min(getOwnLimitWatts(), getShareWatts() / (1 + otherWatts / Math.max(1, watts)));
    }

    /** Returns by how much the other events raise the peak of {@code ramp}. */
    private double findOtherPeakWatts(Ramp ramp) {
        double upperBoundWatts = sumOtherPeakWatts(ramp);
        double peakWatts = ramp.getPeakWatts();
        if (upperBoundWatts + peakWatts <= getShareWatts()) {
            return upperBoundWatts;
        }
        List<Ramp> others = listOtherRamps(ramp);
        return ramp.streamSpanStarts()
                .mapToDouble(fromMillis -> ramp.getSpanWatts(fromMillis) + sumSpanWatts(others, fromMillis) - peakWatts)
                .reduce(0, Math::max);
    }

    private double sumOtherPeakWatts(Ramp ramp) {
        double watts = 0;
        for (EventRamp other : events) {
            watts += isOther(other) && other.overlaps(ramp) ? other.getPeakWatts() : 0;
        }
        return watts;
    }

    private static double sumSpanWatts(List<Ramp> ramps, long fromMillis) {
        double watts = 0;
        for (Ramp ramp : ramps) {
            watts += ramp.getSpanWatts(fromMillis);
        }
        return watts;
    }

    /** Returns the ramps of the other events that have a minute in common with {@code ramp}. */
    private List<Ramp> listOtherRamps(Ramp ramp) {
        return events.stream()
                .filter(other -> isOther(other) && other.overlaps(ramp))
                .map(EventRamp::getRamp)
                .toList();
    }

    private boolean isOther(EventRamp other) {
        return other.eventId.hashCode() != spec.getEventId().hashCode() || !other.eventId.equals(spec.getEventId());
    }

    private double getShareWatts() {
        return spec.getRampShareWattsPerMinute() == 0
                ? Double.POSITIVE_INFINITY
                : (double) spec.getRampShareWattsPerMinute();
    }

    private double getOwnLimitWatts() {
        return ReturnLimitShares.getRampLimitWatts(spec);
    }
}
