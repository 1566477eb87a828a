package io.gridshed.simulator.fleet.runtime;

/**
 * What runs on a {@link SimulatedDevice} instead of the agent. It commands the appliance, meters it and writes the
 * history through {@link DeviceHardware}, and calls {@link SimulatedDevice#wakeUp} after each input of its own. All
 * calls are on the device's event loop.
 */
interface VendorFirmware {
    /** Starts the firmware: at the first boot, and after each {@link #cutPower}. */
    void bootFirmware();

    void cutPower();

    /** Runs what is due, while the device has power. It must meter the intervals that have ended. */
    void advanceTime();

    /** Returns the reference time of the next {@link #advanceTime}, or {@link Long#MAX_VALUE}. */
    long getNextDeadlineMillis();

    /** Reports that the link went down with a reset. A silent loss shows only in {@link SimulatedDevice#isLinkUp}. */
    default void notifyLinkDown() {}

    default void notifyLinkUp() {}

    /** Reports every change of {@link SimulatedDevice#isLinkUp}, for a model that includes the link's far end. */
    default void notifyLinkChange() {}

    /** Returns whether the firmware uploads what {@link DeviceHardware#readings} holds. */
    default boolean usesReadingBuffer() {
        return true;
    }

    /** Returns whether the setting changed. Equipment without a local opt-out returns false. */
    default boolean setOptedOut(boolean isOptedOut) {
        return false;
    }
}
