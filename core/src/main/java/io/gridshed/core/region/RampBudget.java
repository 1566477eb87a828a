package io.gridshed.core.region;

import io.gridshed.core.plan.proto.ReturnForecast;
import io.gridshed.core.region.proto.EventSpec;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What one event may return within any minute: the region's share of the fleet's ramp limit, less what its other events
 * return then, and at most the event's own limit. It is a function of committed state.
 *
 * @param events those of the region, with or without that of {@code spec}
 * @param stepWatts the largest load of the event that returns at once
 */
public record RampBudget(List<RegionEvent> events, EventSpec spec, double stepWatts) {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long STEP_MILLIS = 5000;

    /** Spans of this length, one step apart, contain every minute. */
    private static final long SPAN_MILLIS = MINUTE_MILLIS + STEP_MILLIS;

    /** The last lease that is due for renewal ends then. */
    private static final long MAX_CANCEL_MILLIS =
            ControlTiming.MAX_LEASE.minus(ControlTiming.RENEWAL_INTERVAL).toMillis();

    private static final long MAX_WINDOW_MILLIS = Duration.ofHours(2).toMillis();

    /** A restore window takes at most this part of the free budget. The rest is for a higher target, later events and cancels. */
    private static final double RESERVED_FRACTION = 0.5;

    /** It gets this part of the share even if none is free, so that a brief overlap does not curtail homes for hours. */
    private static final double MIN_RESERVED_FRACTION = 0.1;

    private static final double OWN_LIMIT_FRACTION = 0.8;

    /** Takes {@code stepWatts} from the event's committed forecast. */
    public RampBudget(List<RegionEvent> events, EventSpec spec) {
        this(
                events,
                spec,
                events.stream()
                        .filter(event -> event.getEventId().equals(spec.getEventId()))
                        .mapToDouble(RampBudget::getStepWatts)
                        .sum());
    }

    /** A load that returns evenly over {@code windowMillis}, in steps of up to {@code stepWatts}. */
    record Ramp(long startMillis, long windowMillis, double watts, double stepWatts) {
        long getEndMillis() {
            return startMillis + windowMillis;
        }

        double getPeakWatts() {
            return addStep(watts * SPAN_MILLIS / Math.max(SPAN_MILLIS, windowMillis));
        }

        /** Returns what returns in the span that starts at {@code fromMillis}. */
        double getSpanWatts(long fromMillis) {
            return addStep(watts * (getReturnedFraction(fromMillis + SPAN_MILLIS) - getReturnedFraction(fromMillis)));
        }

        private double addStep(double evenWatts) {
            return evenWatts == 0 ? 0 : Math.min(watts, evenWatts + stepWatts);
        }

        private double getReturnedFraction(long timeMillis) {
            return Math.clamp((double) (timeMillis - startMillis) / Math.max(1, windowMillis), 0, 1);
        }
    }

    /** Returns the shortest restore window for a load of {@code watts}. */
    public long computeWindowMillis(double watts) {
        long windowMillis = Math.max(
                ReturnLimitShares.getMinWindowMillis(spec),
                computeWindowMillis(watts, RESERVED_FRACTION * getShareWatts()));
        double freeWatts =
                getShareWatts() - sumOtherPeakWatts(new Ramp(spec.getEndMillis(), windowMillis, watts, stepWatts));
        return computeWindowMillis(
                watts,
                Math.min(
                        Math.max(RESERVED_FRACTION * freeWatts, MIN_RESERVED_FRACTION * getShareWatts()),
                        OWN_LIMIT_FRACTION * getOwnLimitWatts()));
    }

    private long computeWindowMillis(double watts, double limitWatts) {
        return watts <= Math.max(0, limitWatts)
                ? 0
                : (long)
                        Math.min((double) MAX_WINDOW_MILLIS, SPAN_MILLIS * watts / Math.max(1, limitWatts - stepWatts));
    }

    /** Sets the ramp and its excesses in {@code forecast}, which has the event's loads. */
    public void addRamp(ReturnForecast.Builder forecast) {
        Ramp ramp = events.stream()
                .filter(event -> !isOther(event) && event.getCancelMillis() != 0)
                .map(RampBudget::getCancelRamp)
                .findAny()
                .orElseGet(() -> getEndRamp(spec, (double) forecast.getFinalReturnWatts(), stepWatts));
        double leaseWatts = new Ramp(
                        0,
                        ControlTiming.MAX_LEASE_STAGGER.toMillis(),
                        (double) forecast.getPresentReturnWatts(),
                        stepWatts)
                .getPeakWatts();
        double freeWatts = Math.max(0, getShareWatts() - findOtherPeakWatts(ramp));
        forecast.setRampWattsPerMinute((long) ramp.getPeakWatts())
                .setRampExcessWattsPerMinute(
                        (long) Math.max(0, ramp.getPeakWatts() - Math.min(freeWatts, getOwnLimitWatts())))
                .setLeaseExcessWattsPerMinute(
                        (long) Math.max(0, leaseWatts - getLeaseLimitWatts((double) forecast.getPresentReturnWatts())));
    }

    /**
     * Returns the stagger with which the leases of a load of {@code watts} may expire together with those of all other
     * events, or 0 if the regular one suffices.
     */
    public long computeLeaseStaggerMillis(double watts) {
        long regularMillis = ControlTiming.LEASE_STAGGER.toMillis();
        long requiredMillis = computeWindowMillis(watts, getLeaseLimitWatts(watts));
        // Regular leases expire in another order than a restore window returns devices, so the two rates can add up.
        return 2 * requiredMillis <= regularMillis
                ? 0
                : Math.clamp(
                        Math.ceilDiv(requiredMillis, MINUTE_MILLIS) * MINUTE_MILLIS,
                        regularMillis,
                        ControlTiming.MAX_LEASE_STAGGER.toMillis());
    }

    /** Returns {@code cancel} of {@code event} with its load and, if it is limited, with the first ramp that the budget permits. */
    EventSpec scheduleCancel(RegionEvent event, EventSpec cancel, long nowMillis) {
        long watts = CommandTimes.getPlannedBeginMillis(event) > nowMillis
                        && event.periods().superseded().isEmpty()
                ? 0
                : getPresentWatts(event);
        EventSpec.Builder scheduled =
                cancel.toBuilder().clearCancelDelayMillis().setCancelReturnWatts(watts);
        if (!cancel.getIsCancelRampLimited() || watts == 0) {
            return scheduled.build();
        }
        var requested = new Ramp(nowMillis, cancel.getCancelRampMillis(), (double) watts, stepWatts);
        List<Ramp> others = listOtherRamps(new Ramp(nowMillis, MAX_CANCEL_MILLIS, 0, 0));
        double[] freeWatts = streamSpanStarts(new Ramp(nowMillis, MAX_CANCEL_MILLIS, 0, 0))
                .mapToDouble(fromMillis -> getShareWatts() - sumSpanWatts(others, fromMillis))
                .map(free -> Math.min(free, getOwnLimitWatts()))
                .toArray();
        if (isPermitted(requested, freeWatts, nowMillis)) {
            return scheduled.build();
        }
        if (event.getCancelMillis() != 0) {
            return scheduled.setCancelRampMillis(MAX_CANCEL_MILLIS).build();
        }
        Ramp ramp = findFirstRamp(requested, event.controllerState().getLeaseStaggerMillis(), freeWatts);
        return scheduled
                .setCancelDelayMillis(ramp.startMillis() - nowMillis)
                .setCancelRampMillis(ramp.getEndMillis() - nowMillis)
                .build();
    }

    /** Returns the permitted ramp that ends first, or else the longest one. */
    private static Ramp findFirstRamp(Ramp requested, long staggerMillis, double[] freeWatts) {
        long nowMillis = requested.startMillis();
        // All events need the stagger to return. If leases expire before it has passed, none can wait for another.
        long minWindowMillis =
                Math.max(requested.windowMillis(), 2 * staggerMillis > MAX_CANCEL_MILLIS ? staggerMillis : 0);
        for (long totalMillis = minWindowMillis; totalMillis < MAX_CANCEL_MILLIS; totalMillis += STEP_MILLIS) {
            for (long delayMillis = 0; delayMillis <= totalMillis - minWindowMillis; delayMillis += STEP_MILLIS) {
                var ramp = new Ramp(
                        nowMillis + delayMillis, totalMillis - delayMillis, requested.watts(), requested.stepWatts());
                if (isPermitted(ramp, freeWatts, nowMillis)) {
                    return ramp;
                }
            }
        }
        return new Ramp(nowMillis, MAX_CANCEL_MILLIS, requested.watts(), requested.stepWatts());
    }

    /** @param freeWatts by span, from the one that starts a minute before {@code nowMillis} */
    private static boolean isPermitted(Ramp ramp, double[] freeWatts, long nowMillis) {
        for (int index = (int) ((ramp.startMillis() - nowMillis) / STEP_MILLIS); index < freeWatts.length; index++) {
            if (ramp.getSpanWatts(nowMillis - MINUTE_MILLIS + index * STEP_MILLIS) > Math.max(0, freeWatts[index])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the event's part of the share if the leases of all events expire together. */
    private double getLeaseLimitWatts(double watts) {
        long otherWatts = events.stream()
                .filter(this::isOther)
                .mapToLong(RampBudget::getPresentWatts)
                .sum();
        return Math.min(getOwnLimitWatts(), getShareWatts() / (1 + otherWatts / Math.max(1, watts)));
    }

    /** Returns by how much the other events raise the peak of {@code ramp}. */
    private double findOtherPeakWatts(Ramp ramp) {
        double upperBoundWatts = sumOtherPeakWatts(ramp);
        if (upperBoundWatts + ramp.getPeakWatts() <= getShareWatts()) {
            return upperBoundWatts;
        }
        List<Ramp> others = listOtherRamps(ramp);
        return streamSpanStarts(ramp)
                .mapToDouble(fromMillis ->
                        ramp.getSpanWatts(fromMillis) + sumSpanWatts(others, fromMillis) - ramp.getPeakWatts())
                .reduce(0, Math::max);
    }

    private double sumOtherPeakWatts(Ramp ramp) {
        return listOtherRamps(ramp).stream().mapToDouble(Ramp::getPeakWatts).sum();
    }

    private static LongStream streamSpanStarts(Ramp ramp) {
        return LongStream.iterate(
                ramp.startMillis() - MINUTE_MILLIS,
                millis -> millis <= ramp.getEndMillis(),
                millis -> millis + STEP_MILLIS);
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
                .filter(event -> isOther(event) && !event.wasFinishedBy(ramp.startMillis() - SPAN_MILLIS))
                .map(event -> event.getCancelMillis() != 0
                        ? getCancelRamp(event)
                        : getEndRamp(
                                event.getSpec(),
                                (double) event.controllerState()
                                        .getReturnForecast()
                                        .getFinalReturnWatts(),
                                getStepWatts(event)))
                .filter(other -> other.startMillis() < ramp.getEndMillis() + SPAN_MILLIS
                        && ramp.startMillis() < other.getEndMillis() + SPAN_MILLIS)
                .toList();
    }

    private static Ramp getCancelRamp(RegionEvent event) {
        long startMillis = event.getCancelMillis() + event.getSpec().getCancelDelayMillis();
        return new Ramp(
                startMillis,
                Math.max(0, event.getHardEndMillis() - startMillis),
                (double) event.getSpec().getCancelReturnWatts(),
                getStepWatts(event));
    }

    /** A controlled return may reach its highest rate at any time of the restore window. */
    private static Ramp getEndRamp(EventSpec spec, double watts, double stepWatts) {
        return new Ramp(
                spec.getEndMillis(),
                spec.getRestoreWindowMillis(),
                watts
                        * Math.max(SPAN_MILLIS, spec.getRestoreWindowMillis())
                        / Math.max(SPAN_MILLIS, ReturnLimitShares.getMinWindowMillis(spec)),
                stepWatts);
    }

    private static double getStepWatts(RegionEvent event) {
        return (double) event.controllerState().getReturnForecast().getLargestGroupWatts();
    }

    private static long getPresentWatts(RegionEvent event) {
        return event.assignedDevices().isEmpty()
                ? 0
                : event.controllerState().getReturnForecast().getPresentReturnWatts();
    }

    private boolean isOther(RegionEvent event) {
        return !event.getEventId().equals(spec.getEventId());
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
