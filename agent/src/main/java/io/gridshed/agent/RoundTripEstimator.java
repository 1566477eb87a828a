package io.gridshed.agent;

/** The retransmission timeout of RFC 6298. Every retransmission is a new request, so no sample is ambiguous. */
final class RoundTripEstimator {
    private static final int MAX_SAMPLE_MILLIS = 5_000;
    private static final int CONGESTED_MILLIS = 400;

    private int smoothedMillis;
    private int variationMillis;

    void addSample(long roundTripMillis) {
        int sampleMillis = Math.clamp(roundTripMillis, 1, MAX_SAMPLE_MILLIS);
        if (smoothedMillis == 0) {
            smoothedMillis = sampleMillis;
            variationMillis = sampleMillis / 2;
        } else if (smoothedMillis > CONGESTED_MILLIS && sampleMillis < smoothedMillis / 3) {
            // Congestion has ended. At one sample per keepalive, the usual gain would take minutes to follow.
            smoothedMillis = 2 * sampleMillis;
            variationMillis = sampleMillis;
        } else {
            variationMillis = (3 * variationMillis + Math.abs(smoothedMillis - sampleMillis)) / 4;
            smoothedMillis = (7 * smoothedMillis + sampleMillis + 4) / 8;
        }
    }

    /** Returns 0 before the first sample. */
    int getSmoothedMillis() {
        return smoothedMillis;
    }

    int getTimeoutMillis() {
        return smoothedMillis + 4 * variationMillis;
    }

    void transferState(AgentRecords records) {
        smoothedMillis = records.transferInt(smoothedMillis);
        variationMillis = records.transferInt(variationMillis);
    }
}
