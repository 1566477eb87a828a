package io.gridshed.client.operator;

/** Where an event is in its life. */
public enum EventState {
    SCHEDULED,
    ACTIVE,
    /** In a step of 0 MW. A region also stays paused while it lacks the contact with the center that it needs to resume. */
    PAUSED,
    /** Past its end; devices are returning over the restore window. */
    RESTORING,
    ENDED,
    CANCELLED;

    public static EventState computeState(long nowMillis, long startMillis, long endMillis, long hardEndMillis) {
        if (nowMillis < startMillis) {
            return SCHEDULED;
        }
        return nowMillis < endMillis ? ACTIVE : nowMillis < hardEndMillis ? RESTORING : ENDED;
    }
}
