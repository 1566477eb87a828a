package io.gridshed.dispatch.plan;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/** The simulated devices of one type that an event has used, in cohorts by their addition or their release. Not thread-safe. */
final class TypeCohorts {
    private static final double NEGLIGIBLE_WATTS = 1e-6;
    private static final double REPAID_FRACTION = 0.999;
    private static final int COARSE_COHORT_COUNT = 8;

    /** Devices that were added together, and are still curtailed. */
    static final class Curtailed {
        double ratedWatts;
        /** By step of a plan, a value proportional to the devices that their duration limit has not yet removed. */
        double[] survival = {};
        /** The value of {@link #survival} that {@link #ratedWatts} corresponds to. */
        double lastSurvival;

        double ageHours;

        private double demandHours;
        private double deferredHours;

        Curtailed copyState() {
            var copy = new Curtailed();
            copy.ratedWatts = ratedWatts;
            copy.survival = survival;
            copy.lastSurvival = lastSurvival;
            copy.ageHours = ageHours;
            copy.demandHours = demandHours;
            copy.deferredHours = deferredHours;
            return copy;
        }
    }

    /** Devices that were released together. Energies are as of the release, and {@code retainedRatio} is what has not leaked since. */
    private record Released(
            double ratedWatts, double deferredHours, double recoveryHours, double repaidHours, double retainedRatio) {}

    /** The mean shed over an interval. */
    record Shed(double curtailedWatts, double releasedWatts) {
        double getTotalWatts() {
            return curtailedWatts + releasedWatts;
        }
    }

    /** @param effectiveHours the energy that a power of 1 has stored by the interval's end, net of the leak */
    record Interval(double hours, double loadRatio, double retainedRatio, double effectiveHours) {
        static Interval fromHours(TypeResponse response, double hours, double loadRatio) {
            double leakedRatio = -Math.expm1(-response.leakPerHour() * hours);
            return new Interval(hours, loadRatio, 1 - leakedRatio, leakedRatio / response.leakPerHour());
        }
    }

    final TypeResponse response;
    /** Oldest first. */
    final List<Curtailed> curtailed = new ArrayList<>();

    private final List<Released> released = new ArrayList<>();
    // The releases since the last interval, which become one cohort.
    private double releasingWatts;
    private double releasingWattHours;

    TypeCohorts(TypeResponse response) {
        this.response = response;
    }

    TypeCohorts copyState() {
        var copy = new TypeCohorts(response);
        curtailed.forEach(cohort -> copy.curtailed.add(cohort.copyState()));
        copy.released.addAll(released);
        copy.releasingWatts = releasingWatts;
        copy.releasingWattHours = releasingWattHours;
        return copy;
    }

    /** Returns a copy in which cohorts of similar age are merged, for a simulation that is repeated many times. */
    TypeCohorts copyCoarseState() {
        TypeCohorts copy = copyState();
        List<Curtailed> parts = copy.curtailed.stream()
                .filter(cohort -> cohort.ratedWatts > NEGLIGIBLE_WATTS)
                .toList();
        double toleranceHours =
                parts.stream().mapToDouble(cohort -> cohort.ageHours).max().orElse(0) / COARSE_COHORT_COUNT;
        copy.curtailed.clear();
        for (Curtailed part : parts) {
            Curtailed last = Iterables.getLast(copy.curtailed, null);
            if (last == null || Math.abs(last.ageHours - part.ageHours) > toleranceHours / 2) {
                copy.curtailed.add(part);
                continue;
            }
            last.ratedWatts += part.ratedWatts;
            last.ageHours += (part.ageHours - last.ageHours) * part.ratedWatts / last.ratedWatts;
            last.demandHours += (part.demandHours - last.demandHours) * part.ratedWatts / last.ratedWatts;
            last.deferredHours = response.getDeferredHours(last.demandHours);
        }
        return copy;
    }

    /** Returns the energy that the curtailed devices would draw again if they were released now. */
    double getPaybackWattHours() {
        return response.gain()
                * response.paybackRatio()
                * curtailed.stream()
                        .mapToDouble(cohort -> cohort.ratedWatts * cohort.deferredHours)
                        .sum();
    }

    /** Returns the energy that the released devices have yet to draw again. */
    double getUnpaidWattHours() {
        return response.gain()
                * (response.paybackRatio() * releasingWattHours
                        + released.stream()
                                .mapToDouble(cohort -> cohort.ratedWatts()
                                        * cohort.retainedRatio()
                                        * (cohort.deferredHours() - cohort.repaidHours()))
                                .sum());
    }

    /** Returns the rated power of the released devices that still rebound. */
    double getReleasedRatedWatts() {
        return releasingWatts
                + released.stream().mapToDouble(Released::ratedWatts).sum();
    }

    /** Returns a cohort that is not yet among {@link #curtailed}. Another event may have deferred {@code demandHours} of it. */
    Curtailed createCohort(double ratedWatts, double demandHours) {
        var cohort = new Curtailed();
        cohort.ratedWatts = ratedWatts;
        cohort.demandHours = demandHours;
        cohort.deferredHours = response.getDeferredHours(demandHours);
        return cohort;
    }

    double getCurtailedRatedWatts() {
        double watts = 0;
        for (Curtailed cohort : curtailed) {
            watts += cohort.ratedWatts;
        }
        return watts;
    }

    void releaseWatts(Curtailed cohort, double ratedWatts) {
        cohort.ratedWatts -= ratedWatts;
        releasingWatts += ratedWatts;
        releasingWattHours += ratedWatts * cohort.deferredHours;
    }

    void releaseFraction(double fraction) {
        curtailed.forEach(cohort -> releaseWatts(cohort, fraction * cohort.ratedWatts));
    }

    /** Releases the devices that have been curtailed longest, as a round does, and returns those parts of their cohorts. */
    List<Curtailed> releaseOldest(double ratedWatts) {
        List<Curtailed> parts = new ArrayList<>();
        double remainingWatts = ratedWatts;
        for (int i = 0; i < curtailed.size() && remainingWatts > 0; i++) {
            Curtailed part = curtailed.get(i).copyState();
            part.ratedWatts = Math.min(remainingWatts, part.ratedWatts);
            releaseWatts(curtailed.get(i), part.ratedWatts);
            remainingWatts -= part.ratedWatts;
            parts.add(part);
        }
        return parts;
    }

    Shed advanceAll(Interval interval) {
        curtailed.removeIf(cohort -> cohort.ratedWatts < NEGLIGIBLE_WATTS);
        double curtailedWatts = 0;
        for (Curtailed cohort : curtailed) {
            curtailedWatts += advanceCohort(cohort, interval);
        }
        return new Shed(curtailedWatts, -advanceReleased(interval));
    }

    /** Returns the cohort's mean shed: the energy that it newly deferred, and that which leaked. */
    double advanceCohort(Curtailed cohort, Interval interval) {
        cohort.ageHours += interval.hours();
        double retainedHours = cohort.deferredHours * interval.retainedRatio();
        cohort.demandHours =
                cohort.demandHours * interval.retainedRatio() + interval.loadRatio() * interval.effectiveHours();
        cohort.deferredHours = response.getDeferredHours(cohort.demandHours);
        return cohort.ratedWatts * response.gain() * (cohort.deferredHours - retainedHours) / interval.effectiveHours();
    }

    /** Returns the mean rebound. */
    private double advanceReleased(Interval interval) {
        if (releasingWattHours > NEGLIGIBLE_WATTS) {
            released.add(new Released(
                    releasingWatts, response.paybackRatio() * releasingWattHours / releasingWatts, 0, 0, 1));
        }
        releasingWatts = 0;
        releasingWattHours = 0;
        double drawableHours = response.getHeadroomRatio(interval.loadRatio()) * interval.hours();
        double halfRetainedRatio = Math.sqrt(interval.retainedRatio());
        double wattHours = 0;
        for (int i = 0; i < released.size(); i++) {
            Released cohort = released.get(i);
            double middleRatio = Math.max(NEGLIGIBLE_WATTS, cohort.retainedRatio() * halfRetainedRatio);
            double recoveryHours = cohort.recoveryHours() + drawableHours / middleRatio;
            double repaidHours = TypeResponse.getRepaidHours(recoveryHours, cohort.deferredHours());
            wattHours += cohort.ratedWatts() * (repaidHours - cohort.repaidHours()) * middleRatio;
            released.set(
                    i,
                    new Released(
                            cohort.ratedWatts(),
                            cohort.deferredHours(),
                            recoveryHours,
                            repaidHours,
                            middleRatio * halfRetainedRatio));
        }
        released.removeIf(cohort -> cohort.repaidHours() > REPAID_FRACTION * cohort.deferredHours());
        return response.gain() * wattHours / interval.hours();
    }
}
