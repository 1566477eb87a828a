package io.gridshed.connector.api;

import io.gridshed.protocol.message.Reading;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One device on a {@link CellLink}. Thread-safe, and no method blocks. */
public interface AttachedDevice {
    DeviceProfile getProfile();

    /**
     * Returns what may be written to the equipment now. Call it at the socket write, and never queue its result.
     *
     * <p>It is empty before the first read barrier, and for a curtailment whose send window has ended. The
     * link then reads the state again, and calls the listener. A removed device has a release.
     */
    Optional<Directive> findDirective();

    /** Returns the newest directive, however old. Use it to plan, and never to send a curtailment. */
    Optional<Directive> findLastDirective();

    /** Reports that the equipment has accepted {@code directive}. */
    void confirmDirective(Directive directive);

    /** Reports that the equipment is no longer under the curtailment that it has accepted, although no directive has ended it. */
    void withdrawConfirmation();

    /** Returns the curtailment that the equipment is under now, by the confirmations of this process or an earlier one. */
    Optional<Directive> findRunningCurtailment();

    /** Returns the region time at which the equipment was last reachable before this attachment, or 0. */
    long getEarlierContactMillis();

    /**
     * Returns how many devices the registry has in the device's fixed group, with those that were removed or are in another region. It
     * is 0 without a group, and before the first directive.
     */
    int getVendorGroupSize();

    /**
     * Reports a new measurement. The cell uses it until its age is 60 s plus the device's {@code refresh_s}.
     *
     * @param isCurtailing whether the appliance was under a curtailment when it was measured
     */
    void reportPower(int powerWatts, boolean isCurtailing, long ageMillis);

    /** Reports a measurement that has just been taken. */
    default void reportPower(int powerWatts, boolean isCurtailing) {
        reportPower(powerWatts, isCurtailing, 0);
    }

    /**
     * Sets whether a command would reach the equipment, which is true after the attachment. The cell selects no device
     * that has been unreachable for 60 s. Directives keep arriving.
     */
    void setReachable(boolean isReachable);

    /**
     * Sets why the adapter would not curtail the equipment, or the empty string. Meanwhile no event selects the device, and
     * {@code device show} prints the reason.
     */
    void setExclusion(String reason);

    /** Reports the resident's present opt-out state. Until the first report, the cell keeps the state that it has. */
    void setOptedOut(boolean isOptedOut);

    /**
     * Reports the opt-out state at a region time. The report with the latest time wins, whichever process made it. The result completes
     * when an opt-out is durable.
     */
    CompletableFuture<Void> reportOptOut(boolean isOptedOut, long timeMillis);

    /**
     * Completes when {@code readings} are durable. Readings that the cell rejects for good are dropped and counted. The
     * first value of an interval is kept, so a repetition must have the same values.
     *
     * @param readings in ascending order; there may be gaps, or none
     */
    CompletableFuture<Void> storeReadings(List<Reading> readings);

    /** Returns the device's durable registers after a merge with {@code additions}, which may be empty. */
    CompletableFuture<RegisterSet> mergeRegisters(RegisterSet additions);

    /** Returns false once the attachment has ended, which is before the listener is told. */
    boolean isAttached();

    /** Ends the attachment, without a call of the listener. */
    void detachDevice();
}
