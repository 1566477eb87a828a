package io.gridshed.simulator.check;

import com.google.common.collect.Range;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.Objects;

/**
 * P5: an appliance is never curtailed after the expiry of its newest curtailment, and no expiry lies beyond one lease
 * or the hard end of its occurrence.
 */
final class ExpiryChecker extends PromiseChecker {
    private static final long MAX_LEASE_MICROS = 15 * 60 * RunFacts.MICROS_PER_SECOND;

    private static final long MAX_LEAD_MICROS = 10 * 60 * RunFacts.MICROS_PER_SECOND;
    private static final long MAX_DELIVERY_MICROS = 11 * RunFacts.MICROS_PER_SECOND;

    private final long[] reportedExpiryMicros;

    /** When each device began to curtail for its present event. */
    private final long[] beganMicros;
    /** When each device last applied a curtailment. One that has already expired ends the running one at that time. */
    private final long[] appliedMicros;

    ExpiryChecker(RunFacts facts) {
        super(Promise.P5, facts);
        reportedExpiryMicros = new long[facts.devices.getCount()];
        appliedMicros = new long[facts.devices.getCount()];
        beganMicros = new long[facts.devices.getCount()];
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        LoggedCommand command = row.command();
        if (facts.deviceStates.isCurtailing[device] || row.kind() == DeviceLogKind.CURTAILMENT_STARTED) {
            checkUnexpired(
                    device,
                    row.timeMicros(),
                    row.lagMicros(),
                    row.kind() == DeviceLogKind.CURTAILMENT_ENDED ? appliedMicros[device] : 0);
        }
        if (row.kind() == DeviceLogKind.CURTAILMENT_STARTED) {
            beganMicros[device] = row.timeMicros();
        } else if (row.kind() == DeviceLogKind.CURTAILMENT_ENDED) {
            checkEndedInGaps(device, row.timeMicros() - row.lagMicros());
        }
        if (row.kind() == DeviceLogKind.APPLIED && command != null && command.isCurtailment()) {
            if (facts.deviceStates.isCurtailing[device]) {
                checkEndedInGaps(device, row.timeMicros() - row.lagMicros());
            }
            if (!Objects.equals(facts.findEvent(command.eventId()), facts.deviceStates.curtailmentEvent[device])) {
                beganMicros[device] = row.timeMicros();
            }
            appliedMicros[device] = row.timeMicros();
        }
        if (row.kind() == DeviceLogKind.TRANSMITTED && command != null && command.isCurtailment()) {
            EventFacts event = facts.findEvent(command.eventId());
            long earliestSendMicros =
                    Math.max(row.requestSentMicros(), row.timeMicros() - RunFacts.TRANSIT_MICROS - row.lagMicros());
            long hardEndMicros = event == null || !event.mayBeAccepted()
                    ? RunFacts.NEVER
                    : event.findHardEndMicros(facts.devices.getRegions(device), earliestSendMicros);
            long limitMicros =
                    Math.min(hardEndMicros, row.timeMicros() + MAX_LEASE_MICROS + RunFacts.SERVER_SKEW_MICROS);
            checkCase(
                    command.expiresAtMicros() > 0 && command.expiresAtMicros() <= limitMicros,
                    () -> "%s: expires_at_us=%d is not within the lease and hard end, which allow %d"
                            .formatted(describeRow(row), command.expiresAtMicros(), limitMicros));
        }
    }

    /**
     * A curtailment that began before a gap, or earlier in it than the lead of slow appliances, must end within the restore window.
     * Checks the held command from {@code appliedMicros} to {@code endMicros}, against the gaps that existed when it was sent.
     */
    private void checkEndedInGaps(int device, long endMicros) {
        EventFacts event = facts.deviceStates.curtailmentEvent[device];
        if (event == null || event.committedAttempts.isEmpty()) {
            return;
        }
        long sentMicros = appliedMicros[device] - MAX_DELIVERY_MICROS;
        for (Range<Long> gap : event.steps
                .findCertainGaps(facts.devices.getRegions(device), sentMicros)
                .asRanges()) {
            long returnMicros = gap.lowerEndpoint() + event.maxRestoreWindowMicros + RunFacts.SERVER_SKEW_MICROS;
            long deadlineMicros = Math.max(returnMicros, appliedMicros[device]);
            long nextBeginMicros =
                    Math.max(gap.lowerEndpoint(), gap.upperEndpoint() - MAX_LEAD_MICROS) - RunFacts.SERVER_SKEW_MICROS;
            if (event.startMicros < gap.lowerEndpoint()
                    && deadlineMicros < gap.upperEndpoint()
                    && beganMicros[device] < nextBeginMicros) {
                checkCase(
                        endMicros <= deadlineMicros,
                        () ->
                                "device_id=%s is curtailed for event_id=%s at time_us=%d, although a gap began at time_us=%d"
                                        .formatted(
                                                facts.devices.getDeviceId(device),
                                                event.eventId,
                                                endMicros,
                                                gap.lowerEndpoint()));
            }
        }
    }

    @Override
    void finishDevices() {
        for (int device = 0; device < reportedExpiryMicros.length; device++) {
            if (facts.deviceStates.isCurtailing[device]) {
                checkUnexpired(device, facts.endMicros, 0, 0);
                checkEndedInGaps(device, facts.endMicros);
            }
        }
    }

    private void checkUnexpired(int device, long nowMicros, long lagMicros, long earliestEndMicros) {
        long expiresAtMicros = facts.deviceStates.expiresAtMicros[device];
        // A curtailment without any command has no expiry; the scope check reports it.
        if (expiresAtMicros == reportedExpiryMicros[device]) {
            return;
        }
        boolean isUnexpired = nowMicros <= Math.max(expiresAtMicros, earliestEndMicros) + lagMicros;
        if (!isUnexpired) {
            reportedExpiryMicros[device] = expiresAtMicros;
        }
        checkCase(
                isUnexpired,
                () -> "device_id=%s is curtailed at time_us=%d, after expires_at_us=%d"
                        .formatted(facts.devices.getDeviceId(device), nowMicros, expiresAtMicros));
    }
}
