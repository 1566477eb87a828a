package io.gridshed.simulator.check;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;

/**
 * P5: an appliance is never curtailed after the expiry of its newest curtailment, and no expiry lies beyond one lease
 * or the event's hard end.
 */
final class ExpiryChecker extends PromiseChecker {
    private static final long MAX_LEASE_MICROS = 15 * 60 * RunFacts.MICROS_PER_SECOND;

    private final long[] reportedExpiryMicros;
    /** When each device last applied a curtailment. One that has already expired ends the running one at that time. */
    private final long[] appliedMicros;

    ExpiryChecker(RunFacts facts) {
        super(Promise.P5, facts);
        reportedExpiryMicros = new long[facts.devices.getCount()];
        appliedMicros = new long[facts.devices.getCount()];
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
        if (row.kind() == DeviceLogKind.APPLIED && command != null && command.isCurtailment()) {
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

    @Override
    void finishCheck() {
        for (int device = 0; device < reportedExpiryMicros.length; device++) {
            if (facts.deviceStates.isCurtailing[device]) {
                checkUnexpired(device, facts.endMicros, 0, 0);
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
