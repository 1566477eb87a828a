package io.gridshed.agent;

import java.util.SplittableRandom;

/** One direction of the {@code poor_cellular} link of scenarios/uneven-storm.yaml. */
final class PoorLink {
    private static final double LOSS = 0.22;
    private static final double LOSS_AFTER_LOSS = 0.5;
    private static final double LOSS_AFTER_DELIVERY = LOSS * (1 - LOSS_AFTER_LOSS) / (1 - LOSS);
    private static final int MEDIAN_DELAY_MILLIS = 450;

    /** Puts the 99th percentile of the log-normal delay at 5 s. */
    private static final double DELAY_SIGMA = Math.log(5000.0 / MEDIAN_DELAY_MILLIS) / 2.326;

    private static final int BYTES_PER_MILLISECOND = 3;
    private static final int IP_AND_UDP_HEADER_BYTES = 28;

    private final SplittableRandom random;
    private boolean wasLoss;

    PoorLink(SplittableRandom random) {
        this.random = random;
    }

    boolean drawLoss() {
        wasLoss = random.nextDouble() < (wasLoss ? LOSS_AFTER_LOSS : LOSS_AFTER_DELIVERY);
        return wasLoss;
    }

    int drawDelayMillis(int datagramLength) {
        return (datagramLength + IP_AND_UDP_HEADER_BYTES) / BYTES_PER_MILLISECOND
                + (int) (MEDIAN_DELAY_MILLIS * Math.exp(DELAY_SIGMA * random.nextGaussian()));
    }
}
