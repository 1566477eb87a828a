package io.gridshed.connector.api;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.SequenceNumber;
import org.jspecify.annotations.Nullable;

/**
 * All that the equipment should hold: one curtailment with an absolute end, or none. The link has applied the device
 * protocol's rules to it. Thus a release with a later {@code release_at} is the running curtailment with an earlier end,
 * and an expired curtailment is none, under the same sequence number.
 *
 * @param curtailment null for the appliance's own schedule
 * @param startMillis the region time at which the curtailment starts; 0 for immediately
 * @param endMillis the region time at which the equipment must end the curtailment by itself
 * @param isShortening whether this is a release that ends the running curtailment later. It must never start one.
 */
public record Directive(
        SequenceNumber sequenceNumber,
        String eventId,
        Action.@Nullable Curtailment curtailment,
        ComfortLimit comfortLimit,
        long startMillis,
        long endMillis,
        boolean isShortening) {
    public Directive(
            SequenceNumber sequenceNumber,
            String eventId,
            Action.@Nullable Curtailment curtailment,
            ComfortLimit comfortLimit,
            long startMillis,
            long endMillis) {
        this(sequenceNumber, eventId, curtailment, comfortLimit, startMillis, endMillis, /* isShortening= */ false);
    }

    public static Directive createRelease(SequenceNumber sequenceNumber, String eventId) {
        return new Directive(sequenceNumber, eventId, null, ComfortLimit.APPLIANCE_DEFAULT, 0, 0);
    }

    public boolean isCurtailment() {
        return curtailment != null;
    }
}
