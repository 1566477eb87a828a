package io.gridshed.cell.readings;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.node.CommandBursts;
import io.gridshed.server.readings.proto.FaultyMeterList;
import io.gridshed.server.readings.proto.FaultyMeterRequest;
import io.gridshed.server.readings.proto.MeterServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.settlement.readings.MeterDiagnosis;
import io.gridshed.settlement.readings.MeterSurvey;
import io.gridshed.settlement.readings.MeterSurveyor;
import io.gridshed.settlement.readings.ReadingSource;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Surveys the region's meters in the background on every voter, so that a round only tests a bit and a new leader has
 * the result at once. It also lists the faulty meters.
 */
final class MeterMonitor extends MeterServiceGrpc.MeterServiceImplBase {
    static final Duration POLL_PERIOD = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(MeterMonitor.class);

    /** The pause after a survey, as a multiple of its duration. Surveys thus take 0.5% of one core. */
    private static final int PAUSE_FACTOR = 200;

    /** The same, once a backlog, an import or a correction has changed the history. */
    private static final int CHANGED_HISTORY_PAUSE_FACTOR = 20;

    private static final Duration MAX_PAUSE = Duration.ofMinutes(30);

    /** A change of readings older than this is not a current upload. */
    private static final Duration HISTORY_AGE = Duration.ofHours(2);

    private final ControlPlane control;
    private final ReadingSource readings;
    private final CellObservations observations;
    private final TimeSource timeSource;

    private volatile @Nullable MeterSurvey survey;
    private long surveyEndNanos;
    private long surveyDurationNanos;
    private long surveyedIndex;
    private long polledIndex;

    MeterMonitor(ControlPlane control, ReadingSource readings, CellObservations observations, TimeSource timeSource) {
        this.control = control;
        this.readings = readings;
        this.observations = observations;

        this.timeSource = timeSource;
    }

    /**
     * Call this every {@link #POLL_PERIOD}, from one thread at a time. While history keeps arriving, as in a reconnect
     * storm, the survey waits for up to {@link #MAX_PAUSE}.
     */
    void surveyMetersIfDue(long readingsIndex) {
        if (!control.isClockValid()) {
            return;
        }
        long nowMillis = control.getRegionTimeMillis();
        long historyIndex = readings.getLastChangeIndex(
                nowMillis - MeterSurveyor.WINDOW.toMillis(), nowMillis - HISTORY_AGE.toMillis());
        long startNanos = timeSource.getMonotonicNanos();
        boolean isDue = survey == null || startNanos - surveyEndNanos >= getPauseNanos(historyIndex);
        polledIndex = readingsIndex;
        if (isDue && !CommandBursts.PROCESS.isPaused()) {

            MeterSurvey result = MeterSurveyor.surveyMeters(
                    control.getState().getRegistry(),
                    readings,
                    readingsIndex,
                    nowMillis,
                    CommandBursts.PROCESS::awaitTurn);
            observations.local().setDisqualifiedDevices(result.copyDisqualifiedDevices());
            observations.local().setDevicesWithHistory(result.copyDevicesWithHistory());
            surveyedIndex = readingsIndex;
            surveyEndNanos = timeSource.getMonotonicNanos();
            surveyDurationNanos = surveyEndNanos - startNanos;
            if (result.countDisqualifiedDevices() != countDisqualifiedDevices()) {
                LOG.info(
                        "Surveyed the meters: disqualified_count={} duration_ms={}",
                        result.countDisqualifiedDevices(),
                        Duration.ofNanos(surveyDurationNanos).toMillis());
            }
            survey = result;
        }
    }

    int countDisqualifiedDevices() {
        MeterSurvey current = survey;
        return current == null ? 0 : current.countDisqualifiedDevices();
    }

    @Override
    public void listFaultyMeters(FaultyMeterRequest request, StreamObserver<FaultyMeterList> observer) {
        RpcResponses.sendResponse(observer, () -> listMeters(request));
    }

    private long getPauseNanos(long historyIndex) {
        if (historyIndex > polledIndex) {
            return MAX_PAUSE.toNanos();
        }
        int factor = historyIndex <= surveyedIndex ? PAUSE_FACTOR : CHANGED_HISTORY_PAUSE_FACTOR;
        return Math.min(MAX_PAUSE.toNanos(), factor * surveyDurationNanos);
    }

    private FaultyMeterList listMeters(FaultyMeterRequest request) {
        MeterSurvey current = survey;
        if (current == null) {
            throw Status.UNAVAILABLE
                    .withDescription("The node has not surveyed its meters yet")
                    .asRuntimeException();
        }
        DeviceRegistry registry = control.getState().getRegistry();
        RoaringBitmap implausible =
                observations.findImplausiblePower(request.getFirstDeviceIndex(), request.getLimit());
        var list = FaultyMeterList.newBuilder();
        for (int deviceIndex = request.getFirstDeviceIndex();
                deviceIndex < registry.getDeviceCount() && list.getMetersCount() < request.getLimit();
                deviceIndex++) {
            Optional<MeterDiagnosis> diagnosis = current.findDiagnosis(deviceIndex);
            if ((diagnosis.isPresent() || implausible.contains(deviceIndex)) && registry.isOwned(deviceIndex)) {
                list.addMetersBuilder()
                        .setDeviceIndex(deviceIndex)
                        .setDeviceId(registry.getDeviceId(deviceIndex))
                        .setDiagnosis(diagnosis
                                .orElse(MeterDiagnosis.POWER_OUT_OF_RANGE)
                                .ordinal())
                        .setIsDisqualified(observations.local().isDisqualified(deviceIndex));
            }
        }
        return list.build();
    }
}
