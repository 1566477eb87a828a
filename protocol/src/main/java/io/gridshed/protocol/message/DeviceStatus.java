package io.gridshed.protocol.message;

/**
 * What a device reports about itself in every sync.
 *
 * @param appliedSequenceNumber the highest sequence number stored durably; it confirms that state
 * @param isCurtailing whether the appliance has been told to curtail and not yet to stop
 * @param isOptedOut the local opt-out state
 * @param optOutCounter the durable count of changes of {@code isOptedOut}; the report with the highest counter wins
 * @param energyJoules the meter's running total of net consumption, in watt-seconds; it falls during export
 * @param uptimeMillis the device's monotonic time since boot at which it read the meter. Mean power between two reports
 *     is the quotient of the differences, whatever the network delay. It falls after a reboot.
 * @param powerWatts the present net consumption, or {@link #UNKNOWN_POWER}, under which {@code energyJoules} has no
 *     meaning either
 */
public record DeviceStatus(
        SequenceNumber appliedSequenceNumber,
        boolean isCurtailing,
        boolean isOptedOut,
        int optOutCounter,
        long energyJoules,
        long uptimeMillis,
        int powerWatts)
        implements StatusView {
    /** The power of a device that has no meter, or whose meter does not answer. It is never treated as 0. */
    public static final int UNKNOWN_POWER = Integer.MIN_VALUE;

    public DeviceStatus {
        Limits.checkRange("optOutCounter", optOutCounter, 0, Integer.MAX_VALUE);
        Limits.checkTime("uptimeMillis", uptimeMillis);
    }

    @Override
    public long getAppliedEpoch() {
        return appliedSequenceNumber.epoch();
    }

    @Override
    public long getAppliedIndex() {
        return appliedSequenceNumber.index();
    }
}
