package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The load of one simulator process from the start of the timeline to its end. Scheduling lag is the time from a
 * timer's deadline, or a delayed datagram's due time, to its processing. A pass that leaves input unread adds one
 * sample: the time since the sockets were last empty.
 *
 * @param cpuSeconds of the whole process, with garbage collection and history compression
 * @param socketDropCount datagrams that a full send buffer refused
 * @param comfortViolationCount appliances whose comfort limit a command crossed
 * @param comfortCrossingCount water heaters that a draw took below their limit only because a curtailment had left them colder
 * @param timeFactor appliance seconds per wall second
 */
public record SimulatorRecord(
        @JsonProperty("end_us") long endMicros,
        int deviceCount,
        int threadCount,
        @JsonProperty("elapsed_s") double elapsedSeconds,
        @JsonProperty("cpu_s") double cpuSeconds,
        @JsonProperty("scheduling_lag_p50_ms") double lagP50Millis,
        @JsonProperty("scheduling_lag_p99_ms") double lagP99Millis,
        @JsonProperty("scheduling_lag_max_ms") double lagMaxMillis,
        long sentDatagramCount,
        long receivedDatagramCount,
        long socketDropCount,
        int comfortViolationCount,
        int comfortCrossingCount,
        double timeFactor) {}
