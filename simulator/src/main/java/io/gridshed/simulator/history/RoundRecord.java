package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The devices that one committed round of one region added to an event or released from it.
 *
 * @param eventRevision the operator-visible revision that the round was computed from
 * @param epoch with {@code index}, the sequence number that the round gave to its devices
 * @param committedMicros region time of the round's log entry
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
        List<String> releasedDeviceIds) {}
