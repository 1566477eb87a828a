package io.gridshed.simulator.check;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;

/**
 * Every curtailment names an event that the operator had submitted and goes to a device in that event's scope, and no
 * appliance curtails without one. Refused events are left to {@link RefusalChecker}.
 */
final class ScopeChecker extends PromiseChecker {
    ScopeChecker(RunFacts facts) {
        super(Promise.SCOPE, facts);
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        LoggedCommand command = row.command();
        if (row.kind() == DeviceLogKind.CURTAILMENT_STARTED) {
            checkCase(
                    facts.deviceStates.expiresAtMicros[device] != 0,
                    () -> describeRow(row) + ": no curtailment was applied");
        } else if (command != null
                && command.isCurtailment()
                && (row.kind() == DeviceLogKind.TRANSMITTED || row.kind() == DeviceLogKind.APPLIED)) {
            checkCommand(device, row, command);
        }
    }

    private void checkCommand(int device, DeviceLogRow row, LoggedCommand command) {
        EventFacts event = facts.findEvent(command.eventId());
        if (event != null && event.hasRefusedSubmit && !event.mayBeAccepted()) {
            return;
        }
        if (event == null || row.timeMicros() < event.submitSentMicros) {
            reportViolation(() -> describeRow(row) + ": no such event had been submitted");
            return;
        }
        DeviceFacts.Attributes attributes = facts.devices.getAttributes(device);
        checkCase(
                (event.scopeRegion == null
                                || attributes.regions().stream()
                                        .map(facts.cells::getRegion)
                                        .anyMatch(event.scopeRegion::equals))
                        && (event.scopeFeeder == null || event.scopeFeeder.equals(attributes.feeder()))
                        && (event.scopeSubstation == null
                                || attributes.substation().isEmpty()
                                || event.scopeSubstation.equals(attributes.substation())),
                () -> "%s: regions=%s substation=%s feeder=%s is outside the event's scope"
                        .formatted(
                                describeRow(row), attributes.regions(), attributes.substation(), attributes.feeder()));
    }
}
