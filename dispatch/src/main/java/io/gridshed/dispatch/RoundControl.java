package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRound;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Decides one round: applies the controller's correction within the limit on commanded load, and raises alarms. */
final class RoundControl {
    /** Reachable devices released per unreachable one whose lease ends. Their rebound is imputed to the latter. */
    private static final double PROXY_RELEASE_FRACTION = 0.2;

    /** Commanded load varies with the controls' power, so devices are released only above this multiple of the limit. */
    private static final double LIMIT_RELEASE_RATIO = 1.05;

    /** A shed that differs from the target by this share of it, and by this many standard errors, is off target. */
    private static final double OFF_TARGET_FRACTION = 0.1;

    private static final double OFF_TARGET_STANDARD_ERRORS = 1;

    /** The center moves smaller parts of a share between cells. */
    private static final double UNFOLLOWED_FRACTION = 0.02;

    /** Ordinary outages of home links stay well below this share of the shed. */
    private static final double SILENT_ALARM_FRACTION = 0.05;

    private final CellEvent event;
    private final RoundInputs inputs;
    private final RoaringBitmap busyDevices;
    private final DispatchSettings settings;
    private final long nowMillis;
    private final double targetWatts;
    private final double retainedWatts;
    private final double lostFraction;
    private final CommandedLoad load;
    private final RoundDecision decision;
    private final ControllerState.Builder controllerState;
    private final RoundMeasurement.Builder measurement;

    /** @param busyDevices those that another event curtails until this one begins. They are supply, but are not added yet. */
    RoundControl(
            CellEvent event, RoundInputs inputs, RoaringBitmap busyDevices, DispatchSettings settings, long nowMillis) {
        this.busyDevices = busyDevices;
        this.event = event;
        this.inputs = inputs;
        this.settings = settings;
        this.nowMillis = nowMillis;
        List<StratumSample> samples = inputs.samples();
        controllerState = inputs.learnedState().toBuilder().setTimeMillis(nowMillis);
        targetWatts = RoundSchedule.getAssignmentTargetWatts(
                event.getSpec(), controllerState.getLeadMillis(), nowMillis, settings);
        retainedWatts = new TargetChanges(event, settings).computeRetainedWatts(nowMillis);
        double limitWatts = CommandedLoad.computeLimitWatts(event, nowMillis, settings);
        double maximumAllowanceWatts = CommandedLoad.computeRotationAllowanceWatts(
                event.getSpec(),
                (double) event.getSpec().getTargetWatts(),
                inputs.sumRotatedWatts(nowMillis),
                Double.POSITIVE_INFINITY);
        load = new CommandedLoad(
                inputs.getIndex().getStrata(),
                samples,
                inputs.responses(),
                limitWatts + Math.min(maximumAllowanceWatts, inputs.settling().reboundWatts()));
        // Missing reports hide the rebound. That stops additions, but must not release devices.
        double releaseLimitWatts = limitWatts + maximumAllowanceWatts;
        decision = new RoundDecision(inputs.pools(), inputs.supply(), inputs.responses());
        measurement = RoundMeasurement.newBuilder()
                .setTimeMillis(nowMillis)
                .setTargetWatts(RoundSchedule.getTargetWatts(event.getSpec(), nowMillis))
                .setCommandedWatts(load.getAssignedWatts())
                .setCommandLimitWatts(load.getLimitWatts())
                .setCurtailedCount(samples.stream()
                        .mapToInt(sample -> sample.curtailedCount)
                        .sum())
                .setControlCount((int) samples.stream()
                        .mapToLong(sample -> sample.controlPower.getCount())
                        .sum());
        var contacts = MissedContacts.fromSamples(samples);
        contacts.describeContacts(measurement);
        lostFraction = contacts.estimateLostFraction(event, nowMillis, settings);
        if (targetWatts == 0) {
            decision.releaseFraction(1);
        } else if (load.getAssignedWatts() > LIMIT_RELEASE_RATIO * releaseLimitWatts) {
            decision.releaseFraction(1 - releaseLimitWatts / load.getAssignedWatts());
        }
        inputs.estimate().ifPresentOrElse(this::controlShed, this::controlUnknownShed);
        raiseAlarms();
    }

    /** The result includes the busy devices that the event will take at its begin. */
    RoaringBitmap takeAdditions() {
        return decision.takeAdditions(inputs.getIndex());
    }

    /** Without a target, as after a start was postponed, unreachable devices are released too. */
    RoaringBitmap takeReleases() {
        return targetWatts == 0
                ? event.assignedDevices()
                : RoaringBitmap.or(decision.takeReleases(inputs.getIndex()), inputs.withdrawn());
    }

    ControllerState getControllerState() {
        return controllerState.build();
    }

    RoundMeasurement getMeasurement() {
        return measurement.build();
    }

    /** Returns whether the minimum on and off times keep the shed from a target that amends have changed. */
    boolean isLimitedByAmends() {
        return retainedWatts > UNFOLLOWED_FRACTION * targetWatts
                || (measurement.getShortfallWatts() > UNFOLLOWED_FRACTION * targetWatts
                        && !inputs.pools().lowered().isEmpty());
    }

    private void controlShed(ShedEstimate estimate) {
        var controller = new FeedbackController(
                settings,
                event.controllerState(),
                estimate,
                inputs.settling(),
                targetWatts,
                LargeDecrease.computeExcessWatts(event, nowMillis, settings),
                nowMillis);
        boolean isLimited = targetWatts > 0 && applyCorrection(controller);
        double deferredWatts = decision.getAddedWatts(inputs.getIndex(), busyDevices);
        controllerState.setHasDeferredAdditions(deferredWatts > 0);
        controller.saveState(controllerState, decision.getAdjustmentWatts() - deferredWatts);
        // Additions that may still settle count in full, so that the center moves no share because of a delay.
        double capacityWatts = Math.max(
                0,
                controller.getPresentShedWatts()
                        + controller.getSettlingWatts()
                        + inputs.supply().getCapacityWatts());
        double deliverableWatts = capacityWatts;
        if (isLimited) {
            measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_COMMAND_LIMIT);
            deliverableWatts = Math.max(0, controller.getForecastWatts() + decision.getAdjustmentWatts());
        }
        // Control presumes that silent devices shed, so that a network outage curtails no further homes. Status does
        // not.
        double silentWatts = estimate.silentWatts();
        double shedWatts = controller.getPresentShedWatts() - silentWatts;
        double silentFraction = silentWatts / Math.max(1, silentWatts + Math.abs(shedWatts));
        measurement
                .setShedWatts(shedWatts)
                .setSilentWatts(silentWatts)
                .setSilentFraction(silentFraction)
                .setEstimatedWatts((1 - silentFraction) * estimate.estimatedWatts())
                .setSettlingWatts(controller.getSettlingWatts())
                .setStandardErrorWatts(controller.getStandardErrorWatts())
                .setUnobservedWatts(controller.getUnreportedWatts()
                        + computeHiddenWatts()
                        + lostFraction
                                * Math.max(0, shedWatts + inputs.settling().reboundWatts())
                        + OpenLoopStrata.computeMarginWatts(inputs.samples())
                        + silentWatts)
                .setCapacityWatts(capacityWatts)
                .setPausedWatts(decision.getYieldWatts(inputs.pools().paused()))
                .setShortfallWatts(Math.max(0, event.getSpec().getTargetWatts() - deliverableWatts));
    }

    /** A thermostat whose meter is dead sheds as much as the others, and one that is switched off reports the same. */
    private double computeHiddenWatts() {
        return inputs.hiddenRatio()
                * IntStream.range(0, inputs.samples().size())
                        .filter(i -> inputs.getIndex().getStrata().getDeviceType(i) == DeviceType.THERMOSTAT)
                        .mapToDouble(i -> inputs.samples().get(i).curtailedCount
                                * inputs.responses().get(i).additionWatts())
                        .sum();
    }

    /** Returns whether the limit on commanded load reduced the correction. */
    private boolean applyCorrection(FeedbackController controller) {
        double headroomWatts = load.getLimitWatts() - load.getAssignedWatts();
        for (int i = 0; i < inputs.samples().size(); i++) {
            StratumSample sample = inputs.samples().get(i);
            decision.releaseDevices(i, (int) Math.round(PROXY_RELEASE_FRACTION * sample.expiringCount));
            headroomWatts +=
                    RoaringBitmap.andCardinality(sample.overdueDevices, inputs.withdrawn()) * load.getDeviceWatts(i, 0);
        }
        // Later rounds replace the part of a rotation that takes effect later. Replacing it now would overshoot in
        // every round.
        double distantWatts = decision.getRotatingWatts(inputs.settling()::getDistantReleaseFraction);
        double requestedWatts = targetWatts - decision.getAdjustmentWatts() - distantWatts;
        double correctionWatts = controller.getCorrectionWatts(requestedWatts, inputs.eventHours());
        if (correctionWatts < 0) {
            decision.releaseWatts(
                    -Math.min(0, controller.getCorrectionWatts(requestedWatts + retainedWatts, inputs.eventHours())));
        }
        return correctionWatts > 0
                && !RoundSchedule.isHandingOver(event)
                && decision.addWatts(correctionWatts, load, headroomWatts);
    }

    /**
     * Without an estimate the round adds only what earlier rounds deferred, and releases only for a lower target.
     * The last known capacity holds while the reports return after a restart.
     * After that, the capacity is the expected shed of the curtailments that have not expired.
     */
    private void controlUnknownShed() {
        RoundMeasurement previous = event.rounds().getLast().measurement();
        double expectedWatts = 0;
        for (int i = 0; i < inputs.samples().size(); i++) {
            expectedWatts += inputs.samples().get(i).countPossiblyCurtailed()
                    * inputs.responses().get(i).additionWatts();
        }
        double surplusWatts = Math.min(expectedWatts, previous.getTargetWatts())
                - targetWatts
                - retainedWatts
                + decision.getAdjustmentWatts();
        if (previous.getTargetWatts() > targetWatts && surplusWatts > 0) {
            decision.releaseWatts(surplusWatts);
        } else if (event.controllerState().getHasDeferredAdditions()) {
            expectedWatts += addDeferredDevices();
        }
        measurement.setPausedWatts(decision.getYieldWatts(inputs.pools().paused()));
        long sinceMillis = nowMillis - settings.presenceTimeout().toMillis();
        boolean isLasting = event.rounds().reversed().stream()
                .map(EventRound::measurement)
                .takeWhile(earlier -> !earlier.hasShedWatts())
                .anyMatch(earlier -> earlier.getTimeMillis() <= sinceMillis);
        if (!isLasting) {
            measurement.setCapacityWatts(previous.getCapacityWatts()).setShortfallWatts(previous.getShortfallWatts());
            return;
        }
        double capacityWatts = Math.min(expectedWatts, previous.getCapacityWatts());
        measurement
                .setCapacityWatts(capacityWatts)
                .setShortfallWatts(Math.max(0, event.getSpec().getTargetWatts() - capacityWatts));
    }

    /** Completes the first selection, counting every assigned device as curtailed. Returns the expected shed of the additions. */
    private double addDeferredDevices() {
        double missingWatts = targetWatts - decision.getYieldWatts(event.assignedDevices());
        if (missingWatts <= 0) {
            return 0;
        }
        var _ = decision.addWatts(missingWatts, load, load.getLimitWatts() - load.getAssignedWatts());
        RoaringBitmap additions = decision.takeAdditions(inputs.getIndex());
        // After a restart no device is available until it reports, so the additions stay deferred.
        controllerState.setHasDeferredAdditions(
                additions.isEmpty() || RoaringBitmap.intersects(additions, busyDevices));
        return decision.getYieldWatts(additions);
    }

    private void raiseAlarms() {
        if (inputs.responses().stream().anyMatch(StratumResponse::isSuspended)) {
            measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_NO_REPORTED_LOAD);
        }
        if (inputs.hasDeadMeters()) {
            measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_DEAD_METERS);
        }
        if (measurement.getSilentFraction() + lostFraction > SILENT_ALARM_FRACTION) {
            measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT);
        }
        if (!measurement.hasShedWatts()) {
            measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_SHED_UNKNOWN);
        }
        double dueWatts = measurement.getTargetWatts();
        double toleranceWatts = Math.max(
                OFF_TARGET_FRACTION * dueWatts, OFF_TARGET_STANDARD_ERRORS * measurement.getStandardErrorWatts());
        if (dueWatts > 0 && Math.abs(measurement.getShedWatts() - dueWatts) > toleranceWatts) {
            long previousMillis = event.controllerState().getDeviationStartMillis();
            long startMillis = previousMillis == 0 ? nowMillis : previousMillis;
            controllerState.setDeviationStartMillis(startMillis);
            if (measurement.hasShedWatts()
                    && nowMillis - startMillis > ApplianceTimes.getResponseTimeoutMillis(settings)) {
                measurement.addAlarms(DispatchAlarm.DISPATCH_ALARM_OFF_TARGET);
            }
        }
    }
}
