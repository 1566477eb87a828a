package io.gridshed.simulator.fleet.readings;

/** A fault in progress: a range of acknowledged intervals that a device uploads again. */
final class Resend {
    final int firstInterval;
    final int endInterval;
    final int maxChunkLength;
    final int energyOffsetWattHours;
    /** The range starts over when it is acknowledged before this time. */
    final long repeatUntilMicros;

    int nextInterval;

    Resend(int firstInterval, int endInterval, int maxChunkLength, int energyOffsetWattHours, long repeatUntilMicros) {
        this.firstInterval = firstInterval;
        this.endInterval = endInterval;
        this.maxChunkLength = maxChunkLength;
        this.energyOffsetWattHours = energyOffsetWattHours;
        this.repeatUntilMicros = repeatUntilMicros;
        nextInterval = firstInterval;
    }
}
