package io.gridshed.simulator.report;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** When each device's link was down.  */
final class LinkOutages {
    /** For each device, alternating down and up times; an odd length means that the link is still down. */
    private final long[] @Nullable [] transitions;

    LinkOutages(int deviceCount) {
        transitions = new long[deviceCount][];
    }

    /** Records a transition. Those of one device must come in time order. */
    void recordState(int device, long timeMicros, boolean isUp) {
        long[] known = transitions[device];
        int length = known == null ? 0 : known.length;
        if (isUp == (length % 2 == 1)) {
            long[] extended = known == null ? new long[1] : Arrays.copyOf(known, length + 1);
            extended[length] = timeMicros;
            transitions[device] = extended;
        }
    }

    /** Returns whether the link was up from {@code startMicros} until just before {@code endMicros}. */
    boolean isUpThroughout(int device, long startMicros, long endMicros) {
        return findNextDownMicros(device, startMicros) >= endMicros;
    }

    /** Returns the first time from {@code startMicros} on at which the link was down, or {@link Long#MAX_VALUE}. */
    long findNextDownMicros(int device, long startMicros) {
        return Math.max(startMicros, findOutageStartMicros(device, startMicros));
    }

    /** Returns the start of the first outage that had not ended by {@code timeMicros}, or {@link Long#MAX_VALUE}. */
    long findOutageStartMicros(int device, long timeMicros) {
        long[] known = transitions[device];
        for (int index = 0; known != null && index < known.length; index += 2) {
            if (index + 1 == known.length || known[index + 1] > timeMicros) {
                return known[index];
            }
        }
        return Long.MAX_VALUE;
    }
}
