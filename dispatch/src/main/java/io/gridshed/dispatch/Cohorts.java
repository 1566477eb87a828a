package io.gridshed.dispatch;

import io.gridshed.proto.observation.CohortAggregate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The curtailed or the released devices of one stratum, grouped by the time since they entered that state. */
final class Cohorts {
    /** Devices older than this many periods share the last cohort. */
    static final int PERIOD_COUNT = 96;

    /** Neighbouring cohorts are pooled until they have this many reports, or as many as there are devices to impute. */
    private static final int SUFFICIENT_REPORT_COUNT = 100;

    private final long periodMillis;
    private final Moments[] reports =
            Stream.generate(Moments::new).limit(PERIOD_COUNT).toArray(Moments[]::new);
    private final int[] unreportedCounts = new int[PERIOD_COUNT];
    private final double[] totalAgeMillis = new double[PERIOD_COUNT];

    /** An estimate of shed, and the variance that imputation adds to it. */
    record Shed(double watts, double variance) {}

    Cohorts(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void addReport(long ageMillis, int powerWatts) {
        reports[addAge(ageMillis)].addValue(powerWatts);
    }

    /** Adds a device that is in this state but has not reported its power in it recently. */
    void addUnreportedDevice(long ageMillis) {
        unreportedCounts[addAge(ageMillis)]++;
    }

    void addAggregates(List<CohortAggregate> cohorts) {
        for (CohortAggregate cohort : cohorts) {
            reports[cohort.getPeriodIndex()].addSums(cohort.getReports());
            unreportedCounts[cohort.getPeriodIndex()] += cohort.getUnreportedCount();
            totalAgeMillis[cohort.getPeriodIndex()] += cohort.getTotalAgeMillis();
        }
    }

    /** Returns the cohorts that are not empty. */
    List<CohortAggregate> toAggregates() {
        return IntStream.range(0, PERIOD_COUNT)
                .filter(period -> countDevices(period) > 0)
                .mapToObj(period -> CohortAggregate.newBuilder()
                        .setPeriodIndex(period)
                        .setReports(reports[period].toSums())
                        .setUnreportedCount(unreportedCounts[period])
                        .setTotalAgeMillis(totalAgeMillis[period])
                        .build())
                .toList();
    }

    /** Returns 0 for an empty cohort. */
    long getMeanAgeMillis(int periodIndex) {
        return (long) (totalAgeMillis[periodIndex] / Math.max(1, countDevices(periodIndex)));
    }

    /** Makes every device of one cohort count as having reported {@code powerWatts}. */
    void replaceReports(int periodIndex, double powerWatts) {
        reports[periodIndex].replaceValues(countDevices(periodIndex), powerWatts);
        unreportedCounts[periodIndex] = 0;
    }

    Moments getReports(int periodIndex) {
        return reports[periodIndex];
    }

    /** Returns the size of one cohort, including its devices without a report. */
    int countDevices(int periodIndex) {
        return (int) reports[periodIndex].getCount() + unreportedCounts[periodIndex];
    }

    /**
     * Returns the shed of all these devices against {@code controlWatts}. A device without a report is taken to draw
     * the mean power of the nearest cohorts, or to shed {@code defaultShedWatts} if no cohort has a report.
     */
    Shed estimateShed(double controlWatts, double defaultShedWatts) {
        double watts = 0;
        double variance = 0;
        for (int period = 0; period < PERIOD_COUNT; period++) {
            watts += reports[period].getCount() * (controlWatts - reports[period].getMean());
            double unreportedCount = unreportedCounts[period];
            if (unreportedCount > 0) {
                Moments donors = poolReports(period, Math.min(SUFFICIENT_REPORT_COUNT, unreportedCounts[period]));
                if (donors.getCount() == 0) {
                    watts += unreportedCount * defaultShedWatts;
                } else {
                    watts += unreportedCount * (controlWatts - donors.getMean());
                    variance += donors.getVariance() * unreportedCount * (1 + unreportedCount / donors.getCount());
                }
            }
        }
        return new Shed(watts, variance);
    }

    private Moments poolReports(int centerPeriod, int minimumCount) {
        var pool = new Moments();
        pool.addMoments(reports[centerPeriod]);
        for (int distance = 1; distance < PERIOD_COUNT && pool.getCount() < minimumCount; distance++) {
            if (centerPeriod - distance >= 0) {
                pool.addMoments(reports[centerPeriod - distance]);
            }
            if (centerPeriod + distance < PERIOD_COUNT) {
                pool.addMoments(reports[centerPeriod + distance]);
            }
        }
        return pool;
    }

    /** Returns the index of the device's cohort. */
    private int addAge(long ageMillis) {
        int periodIndex = Math.clamp(ageMillis / periodMillis, 0, PERIOD_COUNT - 1);
        totalAgeMillis[periodIndex] += (double) ageMillis;
        return periodIndex;
    }
}
