package io.gridshed.simulator.deterministic;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.gridshed.agent.platform.DevicePlatform;
import io.gridshed.agent.platform.MemoryStorage;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.model.ReadingModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What survives a device's reboot: its appliance, meter and storage. It writes the device's part of the history. */
abstract class HomeHardware extends MemoryStorage implements DevicePlatform {
    static final int RATED_WATTS = 4000;
    private static final int CURTAILED_WATTS = 300;

    final SimulationContext context;
    final String deviceId;

    private final int normalWatts;
    private final NavigableMap<Long, Reading> unacknowledgedReadings = new TreeMap<>();
    private final RangeMap<Long, String> curtailedMicros = TreeRangeMap.create();
    private final Set<Long> uncurtailedIntervalStarts = new HashSet<>();
    private final ByteWriter commandBuffer = new ByteWriter(PayloadWriter.MAX_DESIRED_STATE_LENGTH);
    private DesiredState appliedState = DesiredState.createIdle(SequenceNumber.ZERO);
    private boolean isAppliedFromToken;
    private boolean hasChangedLocally;
    private boolean wasCurtailedAtLastCommand;
    private @Nullable DesiredState runningCurtailment;
    private long energyMillijoules;
    private long meteredMillis;
    private long unauthorizedFromMillis = Long.MAX_VALUE;

    /** @param startMillis the device's clock at the start of the run */
    HomeHardware(SimulationContext context, String deviceId, long startMillis) {
        super(SimulationParameters.READING_INTERVAL_SECONDS);
        this.context = context;
        this.deviceId = deviceId;
        meteredMillis = startMillis;
        normalWatts = context.random().nextInt(RATED_WATTS / 2, RATED_WATTS);
    }

    final boolean isCurtailed() {
        return runningCurtailment != null;
    }

    /** Returns the event of each of the appliance's curtailments so far, by time in microseconds. */
    final Map<Range<Long>, String> listCurtailments() {
        return curtailedMicros.subRangeMap(Range.atMost(context.getNowMicros())).asMapOfRanges();
    }

    final DesiredState getAppliedState() {
        return appliedState;
    }

    /** Returns whether the device has applied {@code state} or its release token, and nothing since. */
    final boolean hasApplied(DesiredState state) {
        return appliedState.equals(
                isAppliedFromToken ? ReleaseToken.fromState(state).toState() : state);
    }

    /** Returns whether the device is opted out, or has rebooted or opted out since it applied its state. */
    final boolean hasChangedLocally() {
        return hasChangedLocally || loadState().isOptedOut();
    }

    final boolean wasCurtailedAtLastCommand() {
        return wasCurtailedAtLastCommand;
    }

    final boolean hasReadingBefore(long timeMillis) {
        return !unacknowledgedReadings.headMap(timeMillis).isEmpty();
    }

    /** Returns whether the device's reading of the interval has a status, and no curtailed second. */
    final boolean hasReportedNoCurtailment(long intervalStartMillis) {
        return uncurtailedIntervalStarts.contains(intervalStartMillis);
    }

    /** Sets from which interval on the device has sent its readings only with a revoked key. */
    final void setUnauthorizedFromMillis(long timeMillis) {
        unauthorizedFromMillis = timeMillis;
    }

    final void recordRow(DeviceLogKind kind, @Nullable DesiredState state, long requestSentMicros) {
        appendRow(kind, state == null ? null : LoggedCommand.fromState(state, commandBuffer), requestSentMicros);
    }

    final void recordToken(DeviceLogKind kind, ReleaseToken token) {
        appendRow(kind, LoggedCommand.fromToken(token, commandBuffer), 0);
    }

    private void appendRow(DeviceLogKind kind, @Nullable LoggedCommand command, long requestSentMicros) {
        if (kind == DeviceLogKind.APPLIED) {
            hasChangedLocally = false;
            wasCurtailedAtLastCommand = isCurtailed();
        } else if (kind == DeviceLogKind.REBOOTED
                || kind == DeviceLogKind.OPTED_OUT
                || kind == DeviceLogKind.OPTED_IN) {
            hasChangedLocally = true;
        }
        context.history()
                .appendRow(
                        HistoryTables.DEVICE_LOG,
                        new DeviceLogRow(context.getNowMicros(), deviceId, kind, command, requestSentMicros));
    }

    @Override
    public final void startCurtailment(long nowMillis, DesiredState state) {
        endCurtailment(nowMillis);
        runningCurtailment = state;
        curtailedMicros.put(Range.atLeast(context.getNowMicros()), state.eventId());
        context.observer().countCase(Coverage.CURTAILMENT_STARTED);
        recordRow(DeviceLogKind.CURTAILMENT_STARTED, state, 0);
    }

    @Override
    public final void endCurtailment(long nowMillis) {
        advanceMeter(nowMillis);
        if (runningCurtailment != null) {
            recordRow(DeviceLogKind.CURTAILMENT_ENDED, runningCurtailment, 0);
            runningCurtailment = null;
            curtailedMicros.remove(Range.atLeast(context.getNowMicros()));
        }
    }

    @Override
    public final long readEnergyJoules(long timeMillis) {
        advanceMeter(timeMillis);
        return energyMillijoules / 1000;
    }

    @Override
    public final int readPowerWatts(long nowMillis) {
        return isCurtailed() ? CURTAILED_WATTS : normalWatts;
    }

    @Override
    public final void onStateApplied(long nowMillis, DesiredState state) {
        context.observer()
                .countCaseIf(
                        isCurtailed()
                                && state.eventRevision() == appliedState.eventRevision()
                                && state.eventId().equals(appliedState.eventId())
                                && state.expiresAtMillis() > appliedState.expiresAtMillis(),
                        Coverage.LEASE_RENEWED);
        appliedState = state;
        isAppliedFromToken = false;
        recordRow(DeviceLogKind.APPLIED, state, 0);
    }

    @Override
    public final void onTokenApplied(long nowMillis, ReleaseToken token) {
        context.observer().countCaseIf(isCurtailed(), Coverage.CURTAILMENT_RELEASED_BY_TOKEN);
        appliedState = token.toState();
        isAppliedFromToken = true;
        recordToken(DeviceLogKind.APPLIED, token);
    }

    @Override
    public final void appendReading(Reading reading) {
        super.appendReading(reading);
        unacknowledgedReadings.put(reading.intervalStartMillis(), reading);
        if (reading.curtailedSeconds() == 0 && reading.appliedSequenceNumber().epoch() != 0) {
            uncurtailedIntervalStarts.add(reading.intervalStartMillis());
        }
    }

    @Override
    public final void removeReadings(long firstIntervalStartMillis, int readingCount) {
        super.removeReadings(firstIntervalStartMillis, readingCount);
        int intervalSeconds = SimulationParameters.READING_INTERVAL_SECONDS;
        Collection<Reading> readings = unacknowledgedReadings
                .subMap(firstIntervalStartMillis, firstIntervalStartMillis + 1000L * intervalSeconds * readingCount)
                .values();
        for (Reading reading : readings) {
            context.observer().countCase(Coverage.READING_ACKNOWLEDGED);
            if (reading.intervalStartMillis() >= unauthorizedFromMillis) {
                context.observer().reportViolation("device_id=" + deviceId + " uploaded a reading with a revoked key");
            }
            var key = new ReadingModel.Key(deviceId, reading.intervalStartMillis());
            context.observer()
                    .checkModelCase(
                            Promise.P7,
                            context.model().readings.mayBeCommitted(key, reading.energyWattHours()),
                            () -> key + " was acknowledged before any replica applied it");
            context.model()
                    .readings
                    .addUpload(
                            key,
                            new ReadingModel.Upload(
                                    reading.energyWattHours(),
                                    context.getNowMicros(),
                                    findCurtailingEvent(reading.intervalStartMillis() * 1000)));
        }

        readings.clear();
    }

    @Override
    public final void discardReadings(long firstIntervalStartMillis, int readingCount) {
        context.observer().reportViolation("device_id=" + deviceId + " was told to discard valid readings");
        super.removeReadings(firstIntervalStartMillis, readingCount);
    }

    private @Nullable String findCurtailingEvent(long intervalStartMicros) {
        Map.Entry<Range<Long>, String> period = curtailedMicros.getEntry(intervalStartMicros);
        long endMicros = intervalStartMicros + SimulationParameters.READING_INTERVAL_SECONDS * EventQueue.SECOND;
        return period != null && period.getKey().contains(endMicros) ? period.getValue() : null;
    }

    private void advanceMeter(long timeMillis) {
        checkState(timeMillis >= meteredMillis, "timeMillis=%s is before meteredMillis=%s", timeMillis, meteredMillis);
        energyMillijoules += (timeMillis - meteredMillis) * readPowerWatts(timeMillis);
        meteredMillis = timeMillis;
    }
}
