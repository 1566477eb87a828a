package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.fleet.settings.ClockSettings;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.random.WeightedChoice;

/**
 * A device's monotonic clock, which is the only one that its agent can read.
 *
 * @param zeroMicros the reference time at which it reads 0
 * @param millisPerMicro its rate
 */
public record DeviceClock(long zeroMicros, double millisPerMicro) {
    /** Draws the drift and the offset of {@code device}. */
    static DeviceClock drawClock(
            long seed,
            int device,
            ClockSettings settings,
            WeightedChoice<ClockSettings.OffsetClass> offsetClasses,
            long originMillis) {
        var random = new RandomStream(seed, device, "clock");
        double driftPpm = settings.deviceDriftPpmMax() * (2 * random.nextDouble() - 1);
        double offsetSeconds =
                offsetClasses.chooseItem(random.nextDouble()).offsetSeconds().drawValue(random);
        return new DeviceClock(originMillis * 1000 - (long) (offsetSeconds * 1e6), (1 + driftPpm / 1e6) / 1000);
    }

    public long toDeviceMillis(long referenceMicros) {
        return (long) Math.floor((double) (referenceMicros - zeroMicros) * millisPerMicro);
    }

    /** Returns the reference time at which this clock starts to read {@code deviceMillis}. */
    public long toReferenceMicros(long deviceMillis) {
        return zeroMicros + (long) Math.ceil((double) deviceMillis / millisPerMicro);
    }
}
