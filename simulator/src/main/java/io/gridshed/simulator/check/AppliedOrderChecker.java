package io.gridshed.simulator.check;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;

/** P1: applied sequence numbers never fall, and no curtailment starts under a superseded command. Behind a vendor, sent ones never fall. */
final class AppliedOrderChecker extends PromiseChecker {
    AppliedOrderChecker(RunFacts facts) {
        super(Promise.P1, facts);
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        DeviceStates states = facts.deviceStates;
        LoggedCommand command = row.command();
        boolean isOutdated = command != null && states.compareWithApplied(device, command) < 0;
        if (facts.vendorQueues.containsDevice(device)) {
            if (row.kind() == DeviceLogKind.TRANSMITTED) {
                checkCase(
                        !facts.vendorQueues.isSentOutOfOrder(device, row),
                        () -> describeRow(row) + ": sent to the vendor after a newer command");
            }
        } else if (row.kind() == DeviceLogKind.APPLIED) {
            checkCase(!isOutdated, () -> describeRow(row) + ": older than " + describeApplied(device));
        } else if (row.kind() == DeviceLogKind.CURTAILMENT_STARTED) {
            boolean isReleased = !states.holdsCurtailment[device] && states.expiresAtMicros[device] != 0;
            checkCase(
                    !isOutdated && !isReleased, () -> describeRow(row) + ": superseded by " + describeApplied(device));
        }
    }

    private String describeApplied(int device) {
        return "the applied epoch=%d index=%d"
                .formatted(facts.deviceStates.appliedEpoch[device], facts.deviceStates.appliedIndex[device]);
    }
}
