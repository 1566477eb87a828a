package io.gridshed.simulator.check;

import io.gridshed.protocol.message.Command;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.List;

/**
 * P4: once a cancel is acknowledged for a region, no reply to a later request and no later push carries the event's
 * curtailment, no device applies one after the delivery window, and every reachable device that holds one applies a
 * newer state within {@link RunFacts#RELEASE_TIMEOUT_MICROS}. One that has applied the release returns by the acknowledged hard end.
 */
final class CancelDeliveryChecker extends PromiseChecker {
    private static final long DELIVERY_WINDOW_MICROS = Command.DELIVERY_WINDOW_MILLIS * 1000;

    /** Whether a state newer than the applied one has entered the device's link since that last came up. */
    private final boolean[] hasNewerInTransit;

    private final boolean[] isReported;

    /** By when each device that is curtailed, and has applied a release of a cancelled event, must return; or 0. */
    private final long[] returnMicros;

    /** The consecutive releases of its event that each curtailed device has applied, in one epoch and region. */
    private final byte[] releaseCounts;

    CancelDeliveryChecker(RunFacts facts) {
        super(Promise.P4, facts);
        hasNewerInTransit = new boolean[facts.devices.getCount()];
        isReported = new boolean[facts.devices.getCount()];
        releaseCounts = new byte[facts.devices.getCount()];
        returnMicros = new long[facts.devices.getCount()];
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        checkRelease(device, row.timeMicros() - row.lagMicros());
        trackReturn(device, row);
        LoggedCommand command = row.command();
        switch (row.kind()) {
            case TRANSMITTED -> {
                if (command != null) {
                    hasNewerInTransit[device] |= facts.deviceStates.compareWithApplied(device, command) > 0;
                    checkTimeliness(device, row, command, RunFacts.TRANSIT_MICROS + row.lagMicros());
                }
            }
            case APPLIED -> {
                if (command != null) {
                    // A curtailment may arrive after the release that superseded it was sent, and lost.
                    hasNewerInTransit[device] &= command.isCurtailment() && isAfterCancel(row, command);
                    checkTimeliness(device, row, command, DELIVERY_WINDOW_MICROS + RunFacts.TRANSIT_MICROS);
                }
            }

            case LINK_UP -> hasNewerInTransit[device] = false;
            default -> {}
        }
    }

    @Override
    void finishDevices() {
        for (int device = 0; device < hasNewerInTransit.length; device++) {
            checkRelease(device, facts.endMicros);
            checkReturn(device, facts.endMicros - RunFacts.TRANSIT_MICROS);
            EventFacts event = facts.deviceStates.curtailmentEvent[device];
            if (event != null
                    && facts.deviceStates.holdsCurtailment[device]
                    && !hasNewerInTransit[device]
                    && facts.isContactCutShort(
                            device, event.getCancelAcknowledgedMicros(facts.devices.getRegions(device)))) {
                countUndecidedCase();
            }
        }
    }

    private void trackReturn(int device, DeviceLogRow row) {
        LoggedCommand command = row.command();
        EventFacts event = facts.deviceStates.curtailmentEvent[device];
        if (row.kind() == DeviceLogKind.CURTAILMENT_ENDED
                || row.kind() == DeviceLogKind.REBOOTED
                || row.kind() == DeviceLogKind.APPLIED) {
            checkReturn(device, row.timeMicros() - row.lagMicros());
        }
        if (row.kind() == DeviceLogKind.APPLIED
                && command != null
                && !command.isCurtailment()
                && event != null
                && event.equals(facts.findEvent(command.eventId()))
                && facts.deviceStates.isCurtailing[device]) {
            List<String> regions = facts.devices.getRegions(device);
            if (regions.size() > 1
                    || facts.deviceStates.compareWithApplied(
                                    device, new LoggedCommand(command.epoch(), 0, "", false, 0, ""))
                            > 0) {
                releaseCounts[device] = 1;
            } else if (facts.deviceStates.compareWithApplied(device, command) > 0) {
                releaseCounts[device]++;
            }
            long hardEndMicros = event.findCancelHardEndMicros(regions, releaseCounts[device]);
            returnMicros[device] = hardEndMicros == RunFacts.NEVER
                    ? 0
                    : Math.max(hardEndMicros, row.timeMicros()) + RunFacts.SERVER_SKEW_MICROS;
        } else if (row.kind() == DeviceLogKind.APPLIED) {
            releaseCounts[device] = 0;
        }
    }

    private void checkReturn(int device, long nowMicros) {
        long dueMicros = returnMicros[device];
        returnMicros[device] = 0;
        if (dueMicros != 0) {
            checkCase(
                    nowMicros <= dueMicros,
                    () ->
                            "device_id=%s has its release, but is curtailed at time_us=%d, after the hard end of the cancel"
                                    .formatted(facts.devices.getDeviceId(device), nowMicros));
        }
    }

    private boolean isAfterCancel(DeviceLogRow row, LoggedCommand command) {
        EventFacts event = facts.findEvent(command.eventId());
        return event != null && row.timeMicros() > event.cancelSentMicros;
    }

    private void checkTimeliness(int device, DeviceLogRow row, LoggedCommand command, long toleranceMicros) {
        // A token names no event. It releases the curtailment that the device applied last.
        EventFacts event =
                command.isToken() ? facts.deviceStates.curtailmentEvent[device] : facts.findEvent(command.eventId());
        if (event == null || row.timeMicros() <= event.cancelSentMicros) {
            return;
        }
        long cancelMicros = event.getCancelAcknowledgedMicros(facts.devices.getRegions(device));
        if (cancelMicros == RunFacts.NEVER) {
            return;
        }
        boolean isLate = facts.vendorQueues.containsDevice(device)
                ? row.kind() == DeviceLogKind.TRANSMITTED
                        && row.timeMicros() - row.lagMicros()
                                > facts.vendorQueues.findAcceptanceDeadline(device, cancelMicros)
                : row.requestSentMicros() > cancelMicros || row.timeMicros() > cancelMicros + toleranceMicros;
        checkCase(
                !(command.isCurtailment() && isLate),
                () -> "%s request_sent_us=%d: a curtailment after the cancel acknowledged at received_us=%d"
                        .formatted(describeRow(row), row.requestSentMicros(), cancelMicros));
    }

    private void checkVendorRelease(int device, long nowMicros) {
        EventFacts event = facts.vendorQueues.findCurtailingEvent(device);
        if (event != null
                && !isReported[device]
                && facts.vendorQueues.isReleaseOverdue(
                        device, event.getCancelAcknowledgedMicros(facts.devices.getRegions(device)), nowMicros)) {
            isReported[device] = true;
            reportViolation(
                    () -> "The vendor of device_id=%s was sent no release within 60 s of the cancel of event_id=%s"
                            .formatted(facts.devices.getDeviceId(device), event.eventId));
        }
    }

    private void checkRelease(int device, long nowMicros) {
        if (facts.vendorQueues.containsDevice(device)) {
            checkVendorRelease(device, nowMicros);
            return;
        }
        DeviceStates states = facts.deviceStates;
        EventFacts event = states.curtailmentEvent[device];
        if (event == null
                || !states.holdsCurtailment[device]
                || isReported[device]
                || nowMicros - RunFacts.RELEASE_TIMEOUT_MICROS < event.cancelSentMicros) {
            return;
        }
        List<String> regions = facts.findReleasingRegions(device, nowMicros);
        long deadlineMicros = facts.findReleaseDeadline(regions, device, event.getCancelAcknowledgedMicros(regions));
        if (nowMicros < deadlineMicros) {
            return;
        }
        isReported[device] = true;
        checkCase(
                false,
                () -> "device_id=%s was online for 60 s until time_us=%d, but %s after the cancel of event_id=%s"
                        .formatted(
                                facts.devices.getDeviceId(device),
                                deadlineMicros,
                                hasNewerInTransit[device] ? "applied no release" : "was sent nothing",
                                event.eventId));
    }
}
