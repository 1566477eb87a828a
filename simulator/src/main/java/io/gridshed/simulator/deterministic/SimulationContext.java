package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.deterministic.model.ReferenceModel;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.time.Instant;

/** What all parts of one simulation share. */
record SimulationContext(
        SimulationParameters parameters,
        EventQueue queue,
        SeededRandom random,
        RunObserver observer,
        SimulationHistory history,
        ReferenceModel model) {
    long getNowMicros() {
        return queue.getNowMicros();
    }

    /** Returns whether faults are still injected. Afterwards the system must converge. */
    boolean hasFaults() {
        return getNowMicros() < EventQueue.START_MICROS + parameters.faultMicros();
    }

    /** Runs {@code action} at random times while faults are injected, but not in the first {@code delayMicros}. */
    void repeatDuringFaults(long delayMicros, long meanGapMicros, Runnable action) {
        queue.scheduleTask(delayMicros + (long) (-meanGapMicros * StrictMath.log(1 - random.nextDouble())), () -> {
            if (hasFaults()) {
                action.run();
                repeatDuringFaults(0, meanGapMicros, action);
            }
        });
    }

    /** Runs {@code recovery} after a random duration up to {@code maxMicros}, or when faults stop if that is earlier. */
    void scheduleRecovery(long minMicros, long maxMicros, Runnable recovery) {

        queue.scheduleTask(Math.min(random.drawLogUniform(minMicros, maxMicros), getRemainingFaultMicros()), recovery);
    }

    /** Returns the longest duration of a fault. */
    long getMaxOutageMicros() {
        return parameters.faultMicros() * 3 / 4;
    }

    long getRemainingFaultMicros() {
        return EventQueue.START_MICROS + parameters.faultMicros() - getNowMicros();
    }

    Instant getNow() {
        return Instant.ofEpochMilli(getNowMicros() / 1000);
    }
}
