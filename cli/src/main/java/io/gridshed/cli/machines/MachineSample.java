package io.gridshed.cli.machines;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counters of one machine at one time, each cumulative and of one of the names below.
 *
 * @param counters a sample has either those of the operating system, or those of one node
 * @param nodeId null for the counters of the operating system
 */
record MachineSample(
        @JsonProperty("time_us") long timeMicros, @Nullable String nodeId, Map<String, Long> counters) {
    /** The states of the machine's cores, in clock ticks. */
    static final List<String> CPU_STATES = List.of("computing", "kernel", "disk", "host", "idle");

    /** Datagrams that found their socket's receive buffer full. */
    static final String SOCKET_DROPS = "socket_drops";

    /** Packets that an interface dropped instead of sending them. */
    static final String LINK_DROPS = "link_drops";

    /** The time for which threads of the measured processes waited for a core. */
    static final String RUNNABLE_MILLIS = "runnable_ms";

    /** Precedes the name of a group of threads, whose time on a core is counted in milliseconds. */
    static final String THREAD_PREFIX = "thread.";

    static final String CONFIRMATIONS = "confirmations";
    static final String PUSHES = "pushes";
}
