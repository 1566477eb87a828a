package io.gridshed.simulator.fleet;

import io.gridshed.simulator.fleet.link.DatagramCounts;
import io.gridshed.simulator.history.ReferenceClock;
import java.time.Duration;

/** This process's cumulative counters at one time. */
record SimulatorLoad(long timeMicros, Duration cpuTime, DatagramCounts datagrams) {
    static SimulatorLoad measureNow(DatagramCounts datagrams) {
        return new SimulatorLoad(ReferenceClock.getMicros(), measureCpuTime(), datagrams);
    }

    static Duration measureCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
