package io.gridshed.simulator.fleet.runtime;

import io.gridshed.agent.AgentTable;
import io.gridshed.agent.platform.DurableState;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.fleet.readings.DeviceReadings;
import io.gridshed.simulator.fleet.readings.ReadingContext;
import io.gridshed.simulator.fleet.truth.MeteredAppliance;
import io.gridshed.simulator.fleet.truth.ShedLedger;
import io.gridshed.simulator.history.PartitionWriter;

/** The part of a device that survives a reboot: appliance, meter, clock and storage, as its agent sees them. */
abstract class DeviceHardware implements AgentTable.Device {
    private static final int JOULES_PER_WATT_HOUR = 3600;

    final GroupContext context;
    final DeviceClock clock;
    final MeteredAppliance meter;
    final DeviceReadings readings;
    final DeviceRecorder recorder;
    /** The first boot, or {@link Long#MAX_VALUE} once the link has gone down, which keeps its start out of the slowest times. */
    long bootMicros = Long.MAX_VALUE;

    private final int deviceNumber;
    private final String region;
    private DurableState durableState = DurableState.FACTORY_NEW;
    private boolean hasConnected;
    private boolean hasUploadedHistory;

    DeviceHardware(GroupContext context, int deviceNumber, String region, Appliance appliance, DeviceClock clock) {
        this.context = context;
        this.clock = clock;
        this.deviceNumber = deviceNumber;
        this.region = region;
        meter = new MeteredAppliance(appliance);
        PartitionWriter rows = context.log().addDevice(deviceNumber, region);
        readings = new DeviceReadings(context.readings(), rows, deviceNumber, appliance);
        recorder = new DeviceRecorder(context.log(), context.loop(), rows, deviceNumber);
    }

    /**
     * Buffers the readings of the intervals that ended between the origin and the first boot.
     *
     * @return the meter's total in joules at {@code readings.getRecordedUntilMillis()}
     */
    final long meterElapsedIntervals() {
        ReadingContext grid = context.readings();
        long startWattHours = 0;
        for (int interval = 0;
                hasMeter() && interval < grid.toInterval(context.loop().getNowMillis());
                interval++) {
            meter.advanceTo(grid.toStartMillis(interval + 1));
            long endWattHours = Math.round(meter.getAppliance().getReportedWattHours());
            readings.appendReading(new Reading(
                    grid.toStartMillis(interval), (int) (endWattHours - startWattHours), 0, SequenceNumber.ZERO));
            startWattHours = endWattHours;
        }
        return startWattHours * JOULES_PER_WATT_HOUR;
    }

    final long getDeviceMillis() {
        return clock.toDeviceMillis(context.loop().getNowMicros());
    }

    @Override
    public final DeviceCredentials getCredentials() {
        return context.agents().credentials.getCredentials(deviceNumber);
    }

    @Override
    public final void startCurtailment(long nowMillis, DesiredState state) {
        advanceAppliance();
        meter.startCurtailment(state, openLedger(state));
        recorder.logCurtailmentStarted(state);
    }

    @Override
    public final void endCurtailment(long nowMillis) {
        advanceAppliance();
        meter.endCurtailment();
        recorder.logCurtailmentEnded();
    }

    @Override
    public final long readEnergyJoules(long timeMillis) {
        meter.advanceTo(clock.toReferenceMicros(timeMillis) / 1000);
        return Math.round(meter.getAppliance().getReportedWattHours() * JOULES_PER_WATT_HOUR);
    }

    @Override
    public final int readPowerWatts(long nowMillis) {
        advanceAppliance();
        return (int) Math.rint(meter.getAppliance().getReportedWatts());
    }

    @Override
    public final boolean hasMeter() {
        return meter.getAppliance().hasMeter();
    }

    @Override
    public final DurableState loadState() {
        return durableState;
    }

    @Override
    public final void storeState(DurableState state) {
        durableState = state;
    }

    @Override
    public final long getRecordedUntilMillis() {
        return readings.getRecordedUntilMillis();
    }

    @Override
    public final void rewindReadings(long timeMillis) {
        readings.rewindReadings(timeMillis);
    }

    @Override
    public final void appendReading(Reading reading) {
        readings.appendReading(reading);
    }

    @Override
    public final int getBufferedReadingCount() {
        return readings.getUploadCount();
    }

    @Override
    public final ReadingChunk peekReadings(int maxReadingCount) {
        return readings.peekReadings(maxReadingCount);
    }

    @Override
    public final void removeReadings(long firstIntervalStartMillis, int readingCount) {
        recorder.recordAcknowledgedReadings(readings.removeReadings(
                firstIntervalStartMillis, readingCount, context.loop().getNowMicros()));
        countUploadedHistory();
    }

    @Override
    public final void discardReadings(long firstIntervalStartMillis, int readingCount) {
        var _ = readings.removeReadings(
                firstIntervalStartMillis, readingCount, context.loop().getNowMicros());
        countUploadedHistory();
    }

    @Override
    public final void onStateApplied(long nowMillis, DesiredState state) {
        if (recorder.logApplied(state) && state.isCurtailment()) {
            openLedger(state).incrementAddedCount();
        }
    }

    @Override
    public final void onTokenApplied(long nowMillis, ReleaseToken token) {
        recorder.logTokenApplied(token);
    }

    @Override
    public final void onSyncCompleted(long nowMillis) {
        recorder.recordCompletedSync();
        if (!hasConnected) {
            hasConnected = true;
            context.readiness().addConnected(context.loop().getNowMicros() - bootMicros);
            countUploadedHistory();
        }
    }

    /** Advances the appliance to the present. The agent must have metered the intervals that have ended. */
    final void advanceAppliance() {
        meter.advanceTo(context.loop().getNowMillis());
    }

    private ShedLedger openLedger(DesiredState state) {
        return context.ledgers()
                .openLedger(state.eventId(), region, context.loop().getNowMillis());
    }

    private void countUploadedHistory() {
        if (!hasUploadedHistory && !readings.hasPendingHistory()) {
            hasUploadedHistory = true;
            context.readiness().addHistoryUploaded(context.loop().getNowMicros() - bootMicros);
        }
    }
}
