package io.gridshed.protocol.message;

/** What a node reads of a {@link DeviceStatus}, from the record or from a reusable decoder. */
public interface StatusView {
    long getAppliedEpoch();

    long getAppliedIndex();

    boolean isCurtailing();

    /** Returns false if the sender cannot tell, so that the cell keeps the opt-out state that it has. */
    default boolean isOptOutKnown() {
        return true;
    }

    /** Returns false if a connector sends the status for equipment that it cannot reach. */
    default boolean isReachable() {
        return true;
    }

    boolean isOptedOut();

    int optOutCounter();

    int powerWatts();

    /** Returns how long ago the power was measured, or 0 if the status does not say. */
    default int powerAgeMillis() {
        return 0;
    }

    default boolean hasPower() {
        return powerWatts() != DeviceStatus.UNKNOWN_POWER;
    }

    /** Returns whether {@code state} is newer than the one that the device has applied. */
    default boolean isBehind(DesiredStateView state) {
        return SequenceNumber.compareNumbers(state.getEpoch(), state.getIndex(), getAppliedEpoch(), getAppliedIndex())
                > 0;
    }
}
