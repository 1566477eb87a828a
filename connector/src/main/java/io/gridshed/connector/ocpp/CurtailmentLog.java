package io.gridshed.connector.ocpp;

import io.gridshed.protocol.message.SequenceNumber;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The last profiles that a charger has accepted on this connection, for the status fields of its readings. */
final class CurtailmentLog {
    private static final int MAX_CHANGE_COUNT = 16;

    private record ProfileChange(
            long timeMillis,
            SequenceNumber sequenceNumber,
            @Nullable ChargingProfile profile) {}

    /** The newest first. */
    private final ArrayDeque<ProfileChange> changes = new ArrayDeque<>();

    void addChange(long timeMillis, SequenceNumber sequenceNumber, @Nullable ChargingProfile profile) {
        changes.addFirst(new ProfileChange(timeMillis, sequenceNumber, profile));
        if (changes.size() > MAX_CHANGE_COUNT) {
            changes.removeLast();
        }
    }

    @Nullable
    ChargingProfile findActiveProfile(long nowMillis) {
        ChargingProfile profile = changes.isEmpty() ? null : changes.getFirst().profile();
        return profile != null && profile.isActiveAt(nowMillis) ? profile : null;
    }

    SequenceNumber findSequenceNumber(long timeMillis) {
        return changes.stream()
                .filter(change -> change.timeMillis() < timeMillis)
                .map(ProfileChange::sequenceNumber)
                .findFirst()
                .orElse(SequenceNumber.ZERO);
    }

    int countCurtailedSeconds(long startMillis, long endMillis) {
        long curtailedMillis = 0;
        long replacedMillis = endMillis;
        for (ProfileChange change : changes) {
            ChargingProfile profile = change.profile();
            if (profile != null) {
                curtailedMillis += Math.max(
                        0,
                        Math.min(replacedMillis, profile.endMillis())
                                - Math.max(startMillis, Math.max(change.timeMillis(), profile.startMillis())));
            }
            replacedMillis = Math.min(replacedMillis, change.timeMillis());
        }
        return (int) (curtailedMillis / 1000);
    }
}
