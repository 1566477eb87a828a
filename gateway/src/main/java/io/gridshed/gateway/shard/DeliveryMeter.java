package io.gridshed.gateway.shard;

import java.util.stream.IntStream;

/**
 * Compares a node's confirmations with its <em>samples</em>: first pushes to devices that are probably online. It learns the
 * distribution of their round trips, and from it predicts when they would be confirmed without loss. Not thread-safe.
 */
final class DeliveryMeter {
    static final int INTERVAL_MILLIS = 20;

    /** About 5 s. */
    private static final int INTERVAL_COUNT = 256;

    /** A later confirmation probably answers a retransmission, and says nothing of the present rate. */
    private static final int AGE_COUNT = 1000 / INTERVAL_MILLIS;

    /** A window grows until it expects enough confirmations, but not beyond this. */
    private static final int MAX_WINDOW_INTERVAL_COUNT = 20;

    /** The time over which the share of samples among all datagrams is measured. */
    private static final int SHARE_INTERVAL_COUNT = 300 / INTERVAL_MILLIS;

    /** A sample that is unanswered at this age, plus the queue delay, counts as lost. */
    private static final int MATURE_AGE = 360 / INTERVAL_MILLIS;

    private static final double SEND_RATE_WEIGHT = 0.25;
    private static final double MIN_SAMPLE_SHARE = 0.25;
    private static final double SHARE_DECAY_PER_INTERVAL = 0.98;

    private static final int PRIOR_MEDIAN_AGE = 260 / INTERVAL_MILLIS;

    /** By age: the distribution that is assumed until samples have reached it. It errs toward long round trips. */
    private static final double[] PRIOR_PROBABILITIES = IntStream.range(0, AGE_COUNT)
            .mapToDouble(age -> computePriorTail(age) - (age + 1 < AGE_COUNT ? computePriorTail(age + 1) : 0))
            .toArray();

    private static final double PRIOR_SAMPLE_COUNT = 20;
    private static final double HISTORY_DECAY_PER_INTERVAL = 0.98;

    /** Random loss does not explain why fewer than an eighth of this many samples are confirmed. */
    private static final int MIN_GROUP_SAMPLE_COUNT = 16;

    private static final int MIN_BURST_GAP_INTERVAL_COUNT = 500 / INTERVAL_MILLIS;
    private static final int ANSWERED_FRACTION_DIVISOR = 8;
    private static final int MAX_BASE_DELAY_MILLIS = 200;
    private static final int MAX_QUEUE_DELAY_MILLIS = 3000;

    /** The confirmations of the last intervals. */
    final class Window {
        private final int minIntervalCount;
        private final int minExpectedCount;
        private int intervalCount;
        private int confirmedCount;
        private double expectedCount;

        private Window(int minMillis, int minExpectedCount) {
            minIntervalCount = minMillis / INTERVAL_MILLIS;
            intervalCount = minIntervalCount;
            this.minExpectedCount = minExpectedCount;
        }

        int getConfirmedCount() {
            return confirmedCount;
        }

        /** Returns how many confirmations there would have been without any loss. */
        double getExpectedCount() {
            return expectedCount;
        }

        /** Converts a count of samples in this window to all datagrams per millisecond. */
        double toDatagramRate(double sampleCount) {
            return sampleCount == 0 ? 0 : sampleCount / lastSampleShare / (intervalCount * INTERVAL_MILLIS);
        }

        private void updateMatureSums() {
            confirmedCount = 0;
            expectedCount = 0;
            intervalCount = 0;
            int sendingCount = 0;
            for (int age = MATURE_AGE + queueDelayMillis / INTERVAL_MILLIS; age < INTERVAL_COUNT && isShort(); age++) {
                confirmedCount += answeredCounts[getPosition(age)];
                expectedCount += answeredShares[MATURE_AGE + intervalCount++] * sampleCounts[getPosition(age)];
                sendingCount += sampleCounts[getPosition(age)] > 0 ? 1 : 0;
            }
            intervalCount = Math.max(1, sendingCount);
        }

        private boolean isShort() {
            return intervalCount < minIntervalCount
                    || (intervalCount < MAX_WINDOW_INTERVAL_COUNT && expectedCount < minExpectedCount);
        }

        private void updateSums() {
            confirmedCount = 0;
            expectedCount = 0;
            intervalCount = 0;
            while (isShort()) {
                int position = getPosition(intervalCount++);
                confirmedCount += confirmedCounts[position];
                expectedCount += expectedCounts[position];
            }
        }
    }

    /** The first follows a change at once, and the second has little noise. */
    final Window fastWindow = new Window(40, 16);

    final Window preciseWindow = new Window(80, 120);

    /** Its intervals are those in which the samples were sent. They have had time for an answer, so a pause does not affect it. */
    final Window matureWindow = new Window(120, 200);

    /** By interval, as rings. The first three describe what was sent in it, and the others what arrived in it. */
    private final int[] datagramCounts = new int[INTERVAL_COUNT];

    private final int[] sampleCounts = new int[INTERVAL_COUNT];
    private final int[] answeredCounts = new int[INTERVAL_COUNT];
    private final int[] confirmedCounts = new int[INTERVAL_COUNT];
    private final double[] expectedCounts = new double[INTERVAL_COUNT];

    /** By age in intervals, with older bursts fading: the samples that reached it, and those that were confirmed at it. */
    private final double[] reachedByAge = new double[AGE_COUNT];

    private final double[] confirmedByAge = new double[AGE_COUNT];

    /** By age: the share of the confirmations that has arrived. */
    private final double[] answeredShares = new double[AGE_COUNT];

    private boolean isLearning = true;
    private long intervalNumber;
    private long lastSampleIntervalNumber = Long.MIN_VALUE;
    private double baseDelayMillis = MAX_BASE_DELAY_MILLIS;
    private double lastSampleShare = 1;
    private boolean isSampling;
    private double sendRate;
    private int queueDelayMillis;

    DeliveryMeter(long nowMillis) {
        intervalNumber = Math.floorDiv(nowMillis, INTERVAL_MILLIS);
    }

    long getIntervalEndMillis() {
        return (intervalNumber + 1) * INTERVAL_MILLIS;
    }

    /** @param datagramCount all that were paced, the samples included */
    void recordSent(long sentMillis, int datagramCount, int sampleCount) {
        int position = getPosition(Math.min(computeAge(sentMillis), INTERVAL_COUNT - 1));
        datagramCounts[position] += datagramCount;
        sampleCounts[position] += sampleCount;
        lastSampleIntervalNumber = sampleCount > 0 ? intervalNumber : lastSampleIntervalNumber;
    }

    void recordConfirmation(long sentMillis) {
        int age = computeAge(sentMillis);
        if (age < AGE_COUNT + queueDelayMillis / INTERVAL_MILLIS) {
            confirmedCounts[getPosition(0)]++;
        }
        if (age < AGE_COUNT && isLearning) {
            confirmedByAge[age]++;
        }
        if (age < INTERVAL_COUNT) {
            int position = getPosition(age);
            if (++answeredCounts[position] == sampleCounts[position] / ANSWERED_FRACTION_DIVISOR + 1
                    && sampleCounts[position] >= MIN_GROUP_SAMPLE_COUNT) {
                baseDelayMillis = Math.min(baseDelayMillis, (double) age * INTERVAL_MILLIS);
            }
        }
    }

    /** Updates the results, and starts the next interval. */
    void endInterval() {
        boolean isActive = lastSampleIntervalNumber > intervalNumber - INTERVAL_COUNT - MAX_WINDOW_INTERVAL_COUNT;
        if (isActive) {
            expectedCounts[getPosition(0)] = predictConfirmations();
            if (sampleCounts[getPosition(0)] > 0) {
                double intervalRate = (double) datagramCounts[getPosition(0)] / INTERVAL_MILLIS;
                sendRate += SEND_RATE_WEIGHT * (intervalRate - sendRate);
            }
            fastWindow.updateSums();
            preciseWindow.updateSums();
            updateSampleShare();
            queueDelayMillis = Math.clamp((long) (findUnansweredMillis() - baseDelayMillis), 0, MAX_QUEUE_DELAY_MILLIS);
            matureWindow.updateMatureSums();
        }
        // Routes change, so the least delay is forgotten at a millisecond per second.
        baseDelayMillis = Math.min(MAX_BASE_DELAY_MILLIS, baseDelayMillis + INTERVAL_MILLIS / 1000.0);
        intervalNumber++;
        int position = getPosition(0);
        datagramCounts[position] = 0;
        sampleCounts[position] = 0;
        answeredCounts[position] = 0;
        confirmedCounts[position] = 0;
        expectedCounts[position] = 0;
    }

    /** Call this between two intervals. Round trips during congestion say nothing of later ones. */
    void setLearning(boolean isLearning) {
        this.isLearning = isLearning;
    }

    /** Returns whether samples are a large part of the recent datagrams. The others say nothing about the link. */
    boolean isSampling() {
        return isSampling;
    }

    /** Returns the recent datagrams per millisecond, without the pauses. */
    double getSendRate() {
        return sendRate;
    }

    /** Returns whether the interval that has just ended had mostly samples. */
    boolean hasJustSampled() {
        return 2 * sampleCounts[getPosition(1)] > datagramCounts[getPosition(1)];
    }

    /** Returns by how much the round trips now exceed their least value. It keeps growing while nothing is confirmed. */
    int getQueueDelayMillis() {
        return queueDelayMillis;
    }

    private double predictConfirmations() {
        double decay = isLearning ? HISTORY_DECAY_PER_INTERVAL : 1;
        double expectedCount = 0;
        double totalProbability = 0;
        for (int age = 0; age < AGE_COUNT; age++) {
            int sampleCount = sampleCounts[getPosition(age)];
            reachedByAge[age] = decay * (reachedByAge[age] + (isLearning ? sampleCount : 0));
            confirmedByAge[age] *= decay;
            double probability = (confirmedByAge[age] + PRIOR_PROBABILITIES[age] * PRIOR_SAMPLE_COUNT)
                    / (reachedByAge[age] + PRIOR_SAMPLE_COUNT);
            expectedCount += probability * sampleCount;
            totalProbability += probability;
            answeredShares[age] = totalProbability;
        }
        for (int age = 0; age < AGE_COUNT; age++) {
            answeredShares[age] /= totalProbability;
        }
        return expectedCount / totalProbability;
    }

    private void updateSampleShare() {
        double datagramCount = 0;
        double sampleCount = 0;
        for (int age = 0; age < SHARE_INTERVAL_COUNT; age++) {
            datagramCount += datagramCounts[getPosition(age)];
            sampleCount += sampleCounts[getPosition(age)];
        }
        isSampling = sampleCount > MIN_SAMPLE_SHARE * datagramCount;
        // The confirmations that arrive now are those of earlier samples, so a share that falls takes effect slowly.
        lastSampleShare = isSampling
                ? Math.max(sampleCount / datagramCount, lastSampleShare * SHARE_DECAY_PER_INTERVAL)
                : lastSampleShare;
    }

    /** Returns the age of the last burst's oldest group of samples that, like all later ones, is nearly unanswered. */
    private int findUnansweredMillis() {
        int unansweredAge = 0;
        int sampleCount = 0;
        int answeredCount = 0;
        int groupAge = 0;
        int lastSampleAge = INTERVAL_COUNT;
        for (int age = 0; age < INTERVAL_COUNT && age - lastSampleAge < MIN_BURST_GAP_INTERVAL_COUNT; age++) {
            lastSampleAge = sampleCounts[getPosition(age)] > 0 ? age : lastSampleAge;
            groupAge = sampleCount == 0 ? age : groupAge;
            sampleCount += sampleCounts[getPosition(age)];
            answeredCount += answeredCounts[getPosition(age)];
            if (sampleCount >= MIN_GROUP_SAMPLE_COUNT) {
                if (answeredCount > sampleCount / ANSWERED_FRACTION_DIVISOR) {
                    break;
                }
                unansweredAge = groupAge;
                sampleCount = 0;
                answeredCount = 0;
            }
        }
        return unansweredAge * INTERVAL_MILLIS;
    }

    /** The log-logistic distribution with shape 2. */
    private static double computePriorTail(int age) {
        return 1 / (1 + Math.pow((double) age / PRIOR_MEDIAN_AGE, 2));
    }

    /** One shard's clock reading may precede another's end of the interval, but never the other way round. */
    private int computeAge(long timeMillis) {
        return Math.clamp(intervalNumber - Math.floorDiv(timeMillis, INTERVAL_MILLIS), 0, INTERVAL_COUNT);
    }

    private int getPosition(int age) {
        return (int) (intervalNumber - age) & (INTERVAL_COUNT - 1);
    }
}
