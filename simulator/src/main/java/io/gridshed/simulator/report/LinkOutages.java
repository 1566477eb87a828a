package io.gridshed.simulator.report;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** When each device's link was down. Threads may record different devices concurrently. */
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
        long[] known = transitions[device];
        for (int index = 0; known != null && index < known.length; index += 2) {
            if (known[index] < endMicros && (index + 1 == known.length || known[index + 1] > startMicros)) {
                return false;
            }
        }
        return true;
    }
}
