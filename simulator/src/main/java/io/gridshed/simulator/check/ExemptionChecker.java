package io.gridshed.simulator.check;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.Arrays;
import java.util.List;

/**
 * P6: a device that is exempt or opted out at its region is sent no curtailment and applies none, and if it is reachable and holds one, it applies a release in time. A device that opts
 * out locally stops curtailing at once, and applies and starts none until it opts in.
 */
final class ExemptionChecker extends PromiseChecker {
    /** Since when the region has acknowledged the device's exemption or opt-out. */
    private final long[] exemptSinceMicros;

    /** When the center first answered the device's exemption while no site was cut off, also with {@code pending}. */
    private final long[] committedMicros;

    private final long[] optedOutSinceMicros;

    /** Whether a release newer than the applied command has entered the device's link. */
    private final boolean[] hasReleaseInTransit;

    private final boolean[] isReported;

    ExemptionChecker(RunFacts facts) {
        super(Promise.P6, facts);
        exemptSinceMicros = new long[facts.devices.getCount()];
        optedOutSinceMicros = new long[facts.devices.getCount()];
        hasReleaseInTransit = new boolean[facts.devices.getCount()];
        isReported = new boolean[facts.devices.getCount()];
        Arrays.fill(optedOutSinceMicros, RunFacts.NEVER);
        Arrays.setAll(exemptSinceMicros, device -> {
            DeviceFacts.Attributes attributes = facts.devices.getAttributes(device);
            return attributes.isExempt() || attributes.isOptedOut() ? 0 : RunFacts.NEVER;
        });
        committedMicros = exemptSinceMicros.clone();
        facts.attempts.stream()
                .filter(attempt -> attempt.action().equals(OperatorRecord.SET_EXEMPTION))
                .forEach(this::addExemption);
    }

    private void addExemption(OperatorRecord attempt) {
        for (int device : facts.devices.findIndexes(attempt.deviceIds())) {
            if (RunFacts.isCommitted(attempt)
                    && facts.faults.areConnected(
                            List.copyOf(facts.faults.getSites()),
                            attempt.sentMicros(),
                            attempt.receivedMicros() + RunFacts.RELEASE_TIMEOUT_MICROS)) {
                committedMicros[device] = Math.min(committedMicros[device], attempt.receivedMicros());
            }
            if (attempt.outcome() == OperatorRecord.Outcome.ACKNOWLEDGED
                    || facts.devices.getRegions(device).stream()
                            .allMatch(region -> RunFacts.isEffectiveIn(attempt, region))) {
                exemptSinceMicros[device] = Math.min(exemptSinceMicros[device], attempt.receivedMicros());
            }
        }
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        checkStopped(device, row.timeMicros() - row.lagMicros());
        checkReleased(device, row.timeMicros() - row.lagMicros());
        LoggedCommand command = row.command();
        boolean isCurtailment = command != null && command.isCurtailment();
        switch (row.kind()) {
            case OPTED_OUT -> optedOutSinceMicros[device] = Math.min(optedOutSinceMicros[device], row.timeMicros());
            case OPTED_IN -> optedOutSinceMicros[device] = RunFacts.NEVER;
            case TRANSMITTED -> {
                hasReleaseInTransit[device] |=
                        command != null && !isCurtailment && facts.deviceStates.compareWithApplied(device, command) > 0;
                checkExempt(device, row, isCurtailment, RunFacts.TRANSIT_MICROS + row.lagMicros());
            }
            case APPLIED -> {
                hasReleaseInTransit[device] = false;
                checkExempt(device, row, isCurtailment, 0);
            }

            default -> {}
        }
        boolean isObeyed = row.kind() == DeviceLogKind.CURTAILMENT_STARTED
                || (row.kind() == DeviceLogKind.APPLIED && isCurtailment);
        if (optedOutSinceMicros[device] != RunFacts.NEVER) {
            checkCase(!isObeyed, () -> describeRow(row) + ": opted out since time_us=" + optedOutSinceMicros[device]);
        }
    }

    @Override
    void finishDevices() {
        for (int device = 0; device < optedOutSinceMicros.length; device++) {
            checkStopped(device, facts.endMicros);
            checkReleased(device, facts.endMicros);
            if (facts.deviceStates.holdsCurtailment[device]
                    && !hasReleaseInTransit[device]
                    && facts.isContactCutShort(device, exemptSinceMicros[device])) {
                countUndecidedCase();
            }
        }
    }

    private void checkExempt(int device, DeviceLogRow row, boolean isCurtailment, long toleranceMicros) {
        long sinceMicros = exemptSinceMicros[device];
        if (sinceMicros != RunFacts.NEVER
                && (row.requestSentMicros() > sinceMicros || row.timeMicros() > sinceMicros + toleranceMicros)) {
            checkCase(
                    !isCurtailment,
                    () -> describeRow(row) + ": exempt or opted out since "
                            + (sinceMicros == 0 ? "the start" : "received_us=" + sinceMicros));
        }
    }

    private void checkVendorRelease(int device, long nowMicros) {
        if (!isReported[device] && facts.vendorQueues.isReleaseOverdue(device, committedMicros[device], nowMicros)) {
            isReported[device] = true;
            reportViolation(() -> "The vendor of device_id=%s was sent no release within 60 s of its exemption"
                    .formatted(facts.devices.getDeviceId(device)));
        }
    }

    private void checkReleased(int device, long nowMicros) {
        if (facts.vendorQueues.containsDevice(device)) {
            checkVendorRelease(device, nowMicros);
            return;
        }
        if (!facts.deviceStates.holdsCurtailment[device]
                || isReported[device]
                || nowMicros - RunFacts.RELEASE_TIMEOUT_MICROS < exemptSinceMicros[device]) {
            return;
        }
        long deadlineMicros = facts.findReleaseDeadline(
                facts.findReleasingRegions(device, nowMicros), device, exemptSinceMicros[device]);
        if (nowMicros < deadlineMicros) {
            return;
        }
        isReported[device] = true;
        checkCase(
                false,
                () -> "device_id=%s was online for 60 s until time_us=%d, but %s no release after its exemption"
                        .formatted(
                                facts.devices.getDeviceId(device),
                                deadlineMicros,
                                hasReleaseInTransit[device] ? "applied" : "was sent"));
    }

    /** The exemption of a charger, or of a vendor's device, is acknowledged only once it has confirmed its release, or its lease has expired. */
    private void checkEquipmentStopped(int device, long nowMicros) {
        long sinceMicros = exemptSinceMicros[device];
        if (nowMicros > sinceMicros && facts.devices.getAttributes(device).isEquipment()) {
            checkCase(
                    !facts.deviceStates.isCurtailing[device],
                    () ->
                            "device_id=%s is curtailed at time_us=%d, after its exemption was acknowledged at received_us=%d"
                                    .formatted(facts.devices.getDeviceId(device), nowMicros, sinceMicros));
        }
    }

    private void checkStopped(int device, long nowMicros) {
        checkEquipmentStopped(device, nowMicros);
        long sinceMicros = optedOutSinceMicros[device];
        if (facts.deviceStates.isCurtailing[device] && nowMicros - RunFacts.TRANSIT_MICROS > sinceMicros) {
            reportViolation(() -> "device_id=%s is curtailed at time_us=%d, after its opt-out at time_us=%d"
                    .formatted(facts.devices.getDeviceId(device), nowMicros, sinceMicros));
        }
    }
}
