package io.gridshed.simulator.fleet;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.FleetUsageRecord;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Running simulated devices. All methods are thread-safe. Times are on
 * {@link io.gridshed.simulator.history.ReferenceClock}. If an event loop has failed, every method throws.
 */
public interface Fleet extends Closeable {
    /**
     * Blocks until every running device is connected and has uploaded its history, until only slow devices remain,
     * or until no device has made progress for {@code stallTimeout}. Calls {@code listener} about once a second.
     *
     * @return the last progress, which tells whether the fleet is ready
     */
    default FleetProgress awaitReady(Duration stallTimeout, Consumer<FleetProgress> listener)
            throws InterruptedException {
        return ReadinessWait.awaitReady(this, stallTimeout, listener);
    }

    FleetProgress getProgress();

    /** Returns the cumulative CPU time of this process and traffic of its devices. */
    FleetUsageRecord measureUsage();

    /** Starts random link outages, and the measurement of CPU time and scheduling lag. Call it at time 0. */
    void startTimeline();

    /**
     * Starts a step. It returns once all its devices have been scheduled, without waiting for {@code spread_s}.
     *
     * @param stepIndex the step's index in the timeline, which seeds its random choices
     * @param saveAs the name under which later steps find the selected devices, or the held messages
     */
    void runStep(DeviceStep step, int stepIndex, @Nullable String saveAs);

    /** Resolves the selector of an operator step. The parameters are as in {@link #runStep}. */
    List<String> selectDeviceIds(DeviceSelector selector, int stepIndex, @Nullable String saveAs);

    /** Tells later selectors that an operator has moved devices. The agents follow the server's redirect. */
    void recordMove(List<String> deviceIds, String destinationRegion);

    /**
     * Logs from now on each reply that repeats a state which was confirmed before {@code sentMicros}. Call it just
     * before each attempt of a cancel, amend or exemption.
     */
    void recordOperatorChange(long sentMicros);

    /** Logs the readings acknowledged so far, so that the history shows what a result requested next must contain. */
    void logAcknowledgedReadings();

    /** Sets what the event loops call with each device identifier and state that a device applies. It must not block. */
    void setStateListener(BiConsumer<String, DesiredState> listener);

    /** Returns the event's state as of the last few milliseconds. */
    EventTruth getEventTruth(String eventId);

    /** Returns the energy behind the premises meters up to {@code endMillis}, which has passed. A home can be in several parts. */
    List<PremisesTruth> listPremisesTruths(long endMillis);

    /** Stops all devices and completes the fleet's history files. */
    @Override
    void close() throws IOException;
}
