package io.gridshed.dispatch.plan;

/**
 * The steps of a plan: equal ones up to the event's end, and then equal ones through the restore window and the rebound.
 *
 * @param eventStepCount the number of steps before {@code endMillis}
 */
public record PlanGrid(long startMillis, long endMillis, long reboundEndMillis, int eventStepCount) {
    private static final int MAXIMUM_EVENT_STEP_COUNT = 48;
    private static final int REBOUND_STEP_COUNT = 20;

    /** Returns a grid whose steps are no shorter than {@code roundMillis}, unless the event is. */
    public static PlanGrid createGrid(
            long startMillis, long endMillis, long restoreWindowMillis, long reboundMillis, long roundMillis) {
        long durationMillis = Math.max(1, endMillis - startMillis);
        return new PlanGrid(
                endMillis - durationMillis,
                endMillis,
                endMillis + restoreWindowMillis + Math.max(REBOUND_STEP_COUNT, reboundMillis),
                Math.clamp(durationMillis / roundMillis, 1, MAXIMUM_EVENT_STEP_COUNT));
    }

    public int getStepCount() {
        return eventStepCount + REBOUND_STEP_COUNT;
    }

    /** {@code step} may be the step count, for the end of the last step. */
    public long getStartMillis(int step) {
        return step <= eventStepCount
                ? startMillis + (endMillis - startMillis) * step / eventStepCount
                : endMillis + (reboundEndMillis - endMillis) * (step - eventStepCount) / REBOUND_STEP_COUNT;
    }

    public long getMiddleMillis(int step) {
        return getStartMillis(step) + getDurationMillis(step) / 2;
    }

    long getDurationMillis(int step) {
        return getStartMillis(step + 1) - getStartMillis(step);
    }
}
