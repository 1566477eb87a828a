package io.gridshed.gateway.shard;

import io.gridshed.protocol.session.SlotRecords;
import java.util.Arrays;

/** Keeps each slot of a shard in exactly one {@link PushState}, with a bitmap for each state that waits for a turn. */
final class PushQueues {
    /** What the present command of a device waits for. */
    enum PushState {
        /** Nothing: it is confirmed, or left to the device's next sync. */
        IDLE,
        /** Its confirmation or timeout. */
        SENT,
        /** Its primary, in a {@link StandbyQueue}. */
        DEFERRED_RELEASE,
        DEFERRED_CURTAILMENT,
        /** This and the following wait for their turn. */
        FIRST_RELEASE,
        FIRST_CURTAILMENT,
        REPEATED_RELEASE,
        REPEATED_CURTAILMENT,
        /** This and the next go to a device that is probably offline. */
        OFFLINE_RELEASE,
        OFFLINE_CURTAILMENT
    }

    private static final PushState[] STATES = PushState.values();

    private final SlotRecords records;
    private final SlotSet[] slotsByState =
            Arrays.stream(STATES).map(_ -> new SlotSet()).toArray(SlotSet[]::new);

    PushQueues(SlotRecords records) {
        this.records = records;
    }

    PushState getState(int slot) {
        return STATES[records.getInt(slot, SessionRecord.PUSH_STATE)];
    }

    void setState(int slot, PushState state) {
        PushState previous = getState(slot);
        if (isQueued(previous)) {
            getSlots(previous).removeSlot(slot);
        }
        records.setField(slot, SessionRecord.PUSH_STATE, state.ordinal());
        if (isQueued(state)) {
            getSlots(state).addSlot(slot);
        }
    }

    /** Returns the slots that wait for a turn in {@code state}. The caller must not modify the result. */
    SlotSet getSlots(PushState state) {
        return slotsByState[state.ordinal()];
    }

    private static boolean isQueued(PushState state) {
        return state.compareTo(PushState.FIRST_RELEASE) >= 0;
    }
}
