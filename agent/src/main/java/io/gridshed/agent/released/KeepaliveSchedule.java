package io.gridshed.agent.released;

/**
 * Decides when idle sessions sync. Each device has a random phase, so that devices that reconnect together do not stay
 * synchronized, and its sessions take turns.
 */
final class KeepaliveSchedule {
    private final int phaseMillis;

    KeepaliveSchedule(AgentRuntime runtime) {
        phaseMillis = runtime.random.nextInt(Integer.MAX_VALUE);
    }

    /** Returns the session's next turn, which is at most {@code intervalMillis} away. */
    long getNextTurnMillis(int sessionIndex, int sessionCount, int intervalMillis, long nowMillis) {
        long turnMillis = (long) phaseMillis + intervalMillis * sessionIndex / sessionCount;
        return nowMillis + intervalMillis - Math.floorMod(nowMillis - turnMillis, intervalMillis);
    }
}
