package io.gridshed.agent.platform;

import io.gridshed.protocol.message.SequenceNumber;

/**
 * All that the agent must remember across a reboot, apart from its readings.
 *
 * @param hasEnded whether the curtailment with this sequence number has expired or was ended by an opt-out, so that it
 *     never resumes
 */
public record DurableState(SequenceNumber sequenceNumber, boolean hasEnded, boolean isOptedOut, int optOutCounter) {
    public static final DurableState FACTORY_NEW = new DurableState(SequenceNumber.ZERO, false, false, 0);
}
