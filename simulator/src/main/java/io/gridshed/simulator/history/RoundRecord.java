package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The devices that one committed round of one region added to an event or released from it.
 *
 * @param eventRevision the operator-visible revision that the round was computed from
 * @param epoch with {@code index}, the sequence number that the round gave to its devices
 * @param committedMicros region time of the round's log entry
 * @param addedCount all devices that the round added, of which a part of a history lists only its own
 */
public record RoundRecord(
        String eventId,
        String region,
        int roundNumber,
        long eventRevision,
        long epoch,
        long index,
        @JsonProperty("committed_us") long committedMicros,
        List<String> addedDeviceIds,
        List<String> releasedDeviceIds,
        int addedCount) {
    public RoundRecord {
        addedCount = Math.max(addedCount, addedDeviceIds.size());
    }

    /** Describes a round with all its devices. */
    public RoundRecord(
            String eventId,
            String region,
            int roundNumber,
            long eventRevision,
            long epoch,
            long index,
            long committedMicros,
            List<String> addedDeviceIds,
            List<String> releasedDeviceIds) {
        this(
                eventId,
                region,
                roundNumber,
                eventRevision,
                epoch,
                index,
                committedMicros,
                addedDeviceIds,
                releasedDeviceIds,
                0);
    }

    /** Returns the same round, listing only these of its devices. */
    public RoundRecord withDevices(List<String> addedIds, List<String> releasedIds) {
        return new RoundRecord(
                eventId,
                region,
                roundNumber,
                eventRevision,
                epoch,
                index,
                committedMicros,
                addedIds,
                releasedIds,
                addedCount);
    }
}
