package io.gridshed.dispatch;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.RampBudget;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides which devices of a controlled return to release ahead of their restore times. It only releases, so without it, as
 * without a leader, every device still returns by its own command.
 */
final class ReturnController {
    private static final double MARGIN_STANDARD_ERRORS = 1.5;

    /** The schedule of the assigned devices is summed over this many equal parts of the remaining window. */
    private static final int BUCKET_COUNT = 4096;

    private final CellState state;
    private final FleetModel fleet;
    private final DispatchSettings settings;
    private final CellEvent event;
    private final EventSpec spec;
    private final List<ResponseTrace> traces;
    private final DueTimes dueTimes;
    private final long nowMillis;

    /** @param traces those of {@code event}, with a point at {@code nowMillis} */
    ReturnController(
            CellState state,
            FleetModel fleet,
            DispatchSettings settings,
            CellEvent event,
            List<ResponseTrace> traces,
            long nowMillis) {
        this.state = state;
        this.fleet = fleet;
        this.settings = settings;
        this.event = event;
        this.traces = traces;
        this.nowMillis = nowMillis;
        spec = event.getSpec();
        dueTimes = DueTimes.fromSpec(spec, settings);
    }

    /** Adds the releases and the updated forecast to {@code entry}, which has the present measurement. */
    void controlReturn(RoundEntry.Builder entry) {
        RoundMeasurement measurement =
                entry.getControllerState().getReboundMeasurementsList().getLast();
        ReturnForecast.Builder forecast = updateForecast(measurement);
        if (event.getCancelMillis() == 0
                && nowMillis < dueTimes.getHardEndMillis()
                && !event.assignedDevices().isEmpty()) {
            entry.setReleasedDevices(Bitmaps.encodeBitmap(
                    ReturnLimitShares.isControlled(spec)
                            ? selectReleases(measurement, findHeldDevices(forecast))
                            : findDevicesDueByLimit()));
        }
        entry.getControllerStateBuilder().setReturnForecast(forecast);
    }

    private ReturnForecast.Builder updateForecast(RoundMeasurement measurement) {
        ReturnForecast.Builder forecast = event.controllerState().getReturnForecast().toBuilder();
        if (event.getCancelMillis() > Measurements.getNewest(event).getTimeMillis()) {
            forecastCancel(forecast);
        }
        double provenWatts = -measurement.getShedWatts()
                - 1.96 * measurement.getStandardErrorWatts()
                - measurement.getUnobservedWatts();
        forecast.setMeasuredReboundWatts(Math.max(forecast.getMeasuredReboundWatts(), (long) provenWatts))
                .setPeakReboundWatts(Math.max(forecast.getPeakReboundWatts(), forecast.getMeasuredReboundWatts()))
                .setReboundExcessWatts((long)
                        Math.max(0, forecast.getPeakReboundWatts() - ReturnLimitShares.getReboundLimitWatts(spec)));
        return event.assignedDevices().isEmpty() ? forecast.clearLeaseExcessWattsPerMinute() : forecast;
    }

    /** A cancel keeps no rebound limit, since it renews no lease. */
    private void forecastCancel(ReturnForecast.Builder forecast) {
        new RampBudget(state, spec).addRamp(forecast);
        EventSpec cancelled = spec.toBuilder()
                .clearReturnLimits()
                .setEndMillis(event.getCancelMillis())
                .setRestoreWindowMillis(Math.max(0, event.getHardEndMillis() - event.getCancelMillis()))
                .build();
        ReturnModel model = replayTraces(cancelled.getEndMillis() - 1);
        var peaks = new WindowPeaks(state, settings, cancelled, event.selectedDevices(), model);
        double peakWatts = peaks.getPeakWatts(cancelled.getRestoreWindowMillis());
        forecast.setPeakReboundWatts((long) peakWatts)
                .clearFeederExcesses()
                .addAllFeederExcesses(FeederShare.listExcesses(
                        FeederShare.listShares(
                                state,
                                settings,
                                event.getEventId(),
                                cancelled,
                                () -> ExpectedSelection.fromEndedEvent(
                                        event, Math.min(spec.getEndMillis(), event.getCancelMillis())),
                                model),
                        cancelled,
                        peaks,
                        peakWatts));
    }

    /** Returns the devices whose feeder's window has not reached them. Each fit of the model to the measured rebound revises those
     * windows. For the first half hour little is measured, so only part of each limit counts. */
    private RoaringBitmap findHeldDevices(ReturnForecast.Builder forecast) {
        var held = new RoaringBitmap();
        if (state.getFeederLimits().isEmpty()) {
            return held;
        }
        ReturnModel model = replayTraces(spec.getEndMillis());
        var peaks = new WindowPeaks(state, settings, spec, event.selectedDevices(), model);
        List<FeederShare> feeders = FeederShare.listShares(
                state,
                settings,
                event.getEventId(),
                spec,
                () -> ExpectedSelection.fromEndedEvent(event, spec.getEndMillis()),
                model);
        double trustedFraction = Math.min(
                1,
                0.5
                        + (double) (nowMillis - spec.getEndMillis())
                                / settings.previewInterval().toMillis());
        for (FeederShare feeder : feeders) {
            DueTimes feederTimes =
                    dueTimes.withWindow(peaks.findWindowMillis(trustedFraction * feeder.getRegionLimitWatts()));
            held.or(Bitmaps.filterBitmap(
                    feeder.devices(), deviceIndex -> getDueMillis(feederTimes, deviceIndex) > nowMillis));
        }
        // No feeder is measured, so a later fit cannot show that an earlier excess did not occur.
        List<FeederExcess> excesses = FeederShare.selectLargest(Stream.concat(
                forecast.getFeederExcessesList().stream(),
                FeederShare.listExcesses(feeders, spec, peaks, (double) forecast.getPeakReboundWatts()).stream()));
        forecast.clearFeederExcesses().addAllFeederExcesses(excesses);
        return held;
    }

    /** Without these releases, the devices of one round would return together at a duration limit within the restore window. */
    private RoaringBitmap findDevicesDueByLimit() {
        RoaringBitmap limited = RoaringBitmap.or(state.getLimitCohorts(spec.getEventId())
                .headMap(dueTimes.getHardEndMillis())
                .values()
                .iterator());
        return Bitmaps.filterBitmap(
                RoaringBitmap.and(limited, event.assignedDevices()),
                deviceIndex -> getDueMillis(dueTimes, deviceIndex) <= nowMillis);
    }

    /** Returns the devices that are due, and those that can go early. None can while the shed is unknown. */
    private RoaringBitmap selectReleases(RoundMeasurement measurement, RoaringBitmap held) {
        RoaringBitmap assigned = event.assignedDevices();
        RoaringBitmap due =
                Bitmaps.filterBitmap(assigned, deviceIndex -> getDueMillis(dueTimes, deviceIndex) <= nowMillis);
        RoaringBitmap releasable = RoaringBitmap.andNot(assigned, RoaringBitmap.or(due, held));
        long[] sortedMillis = releasable.stream()
                .mapToLong(deviceIndex -> getDueMillis(dueTimes, deviceIndex))
                .sorted()
                .toArray();
        long countPerRound = Math.ceilDiv(
                getFinalCount() * settings.roundInterval().toMillis(),
                Math.max(1, ReturnLimitShares.getMinWindowMillis(spec)));
        int maxCount = (int) Math.min(
                sortedMillis.length, countPerRound - due.getCardinality() - countExcessReleases(countPerRound));
        double limitWatts = ReturnLimitShares.getReboundLimitWatts(spec);
        if (maxCount <= 0 || (Double.isFinite(limitWatts) && !measurement.hasShedWatts())) {
            return due;
        }
        long maxDueMillis = Double.isFinite(limitWatts)
                ? findReleasableDueMillis(measurement, limitWatts, sortedMillis[0], sortedMillis[maxCount - 1])
                : sortedMillis[maxCount - 1];
        return RoaringBitmap.or(
                due,
                Bitmaps.filterBitmap(releasable, deviceIndex -> getDueMillis(dueTimes, deviceIndex) <= maxDueMillis));
    }

    /** Returns by how many devices recent rounds exceeded {@code countPerRound}, as one does that releases a larger group. */
    private long countExcessReleases(long countPerRound) {
        long releasedCount = 0;
        long excessCount = 0;
        for (AssignmentChange change : event.changes().reversed()) {
            if (change.timeMillis() < spec.getEndMillis()) {
                break;
            }
            releasedCount += change.releasedDevices().getCardinality();
            long roundCount = Math.round((double) (nowMillis - change.timeMillis())
                    / settings.roundInterval().toMillis());
            excessCount = Math.max(excessCount, releasedCount - countPerRound * Math.max(1, roundCount));
        }
        return excessCount;
    }

    /** The model predicts how the shed changes, and the measurement gives its level. */
    private long findReleasableDueMillis(
            RoundMeasurement measurement, double limitWatts, long minDueMillis, long maxDueMillis) {
        ReturnModel model = replayTraces(nowMillis);
        double shedWatts = measurement.getShedWatts()
                + measurement.getSilentWatts()
                - MARGIN_STANDARD_ERRORS * measurement.getStandardErrorWatts()
                - ReturnModel.EFFECT_MARGIN_RATIO * computeUnsettledWatts();
        long[] boundariesMillis = LongStream.concat(
                        LongStream.of(nowMillis + settings.roundInterval().toMillis()),
                        Arrays.stream(model.createBoundaries(
                                dueTimes.getHardEndMillis(),
                                ApplianceTimes.getReboundMillis(nowMillis - spec.getStartMillis(), settings))))
                .sorted()
                .distinct()
                .toArray();
        return model.findReleasableDueMillis(
                createSchedule(),
                boundariesMillis,
                ReturnPlanner.AIMED_LIMIT_FRACTION * limitWatts + shedWatts - model.computeShedWatts(),
                minDueMillis - 1,
                maxDueMillis);
    }

    /** Returns the load of recent releases that appliances and meters may not show yet. */
    private double computeUnsettledWatts() {
        double delayMillis = ApplianceTimes.getResponseTimeoutMillis(settings)
                + settings.presenceTimeout().toMillis() / 2.0;
        double deviceCount = event.changes().reversed().stream()
                .takeWhile(change -> nowMillis - change.timeMillis() < delayMillis)
                .mapToDouble(change -> change.releasedDevices().getCardinality()
                        * (1 - Math.pow((nowMillis - change.timeMillis()) / delayMillis, 2)))
                .sum();
        // A steady rate of releases adds as much load as earlier ones give back, so its delay hides nothing.
        double steadyFraction =
                2.0 / 3 * Math.min(delayMillis, (double) (nowMillis - spec.getEndMillis())) / dueTimes.windowMillis();
        return Math.max(0, deviceCount / getFinalCount() - steadyFraction)
                * event.controllerState().getReturnForecast().getPresentReturnWatts();
    }

    private ReturnModel.Schedule createSchedule() {
        DeviceRegistry registry = state.getRegistry();
        double bucketMillis = (double) (dueTimes.getHardEndMillis() - nowMillis) / BUCKET_COUNT;
        // By type, the rated power that is due in each bucket or a later one.
        var remainingWatts = new double[DeviceType.ALL.size()][BUCKET_COUNT + 1];
        var hasLimits = new boolean[DeviceType.ALL.size()];
        event.assignedDevices().forEach((int deviceIndex) -> {
            if (state.getShadows().getCurtailmentEndMillis(deviceIndex) > nowMillis) {
                int type = registry.getDeviceType(deviceIndex).ordinal();
                long bucket = (long) ((getDueMillis(dueTimes, deviceIndex) - nowMillis) / bucketMillis);
                remainingWatts[type][Math.clamp(bucket, 0, BUCKET_COUNT - 1)] += registry.getRatedWatts(deviceIndex);
                hasLimits[type] |= state.getShadows().getLimitEndMillis(deviceIndex) < dueTimes.getHardEndMillis();
            }
        });
        for (double[] watts : remainingWatts) {
            for (int bucket = BUCKET_COUNT - 1; bucket >= 0; bucket--) {
                watts[bucket] += watts[bucket + 1];
            }
        }
        return new ReturnModel.Schedule() {
            @Override
            public double getRemainingFraction(DeviceType type, long timeMillis) {
                double[] watts = remainingWatts[type.ordinal()];
                return watts[Math.clamp((long) Math.ceil((timeMillis - nowMillis) / bucketMillis), 0, BUCKET_COUNT)]
                        / Math.max(1, watts[0]);
            }

            @Override
            public boolean isOldestFirst(DeviceType type) {
                return hasLimits[type.ordinal()];
            }
        };
    }

    private long getDueMillis(DueTimes times, int deviceIndex) {
        return times.getDueMillis(
                event.periods().offsets(), deviceIndex, state.getShadows().getLimitEndMillis(deviceIndex));
    }

    /** Returns the number of devices that were assigned at the end, and at least 1. */
    private int getFinalCount() {
        return Math.max(1, event.rounds().getLast().assignedCount());
    }

    private ReturnModel replayTraces(long timeMillis) {
        return ReturnModel.replayTraces(
                traces,
                fleet::getTypeModel,
                timeMillis,
                settings.previewInterval().toMillis());
    }
}
