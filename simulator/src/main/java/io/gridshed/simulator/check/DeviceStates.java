package io.gridshed.simulator.check;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import org.jspecify.annotations.Nullable;

/** Each device as its log rows so far show it.  */
final class DeviceStates {
    final long[] appliedEpoch;
    final long[] appliedIndex;

    /** Whether the newest applied command is a curtailment. */
    final boolean[] holdsCurtailment;

    /** The event of the newest applied curtailment, if the operator's requests name it. */
    final @Nullable EventFacts[] curtailmentEvent;

    /** The expiry of the newest applied curtailment, or 0. A release does not extend it. */
    final long[] expiresAtMicros;

    /** When the device applied its newest curtailment, or 0 if it has rebooted since. */
    final long[] curtailmentAppliedMicros;

    final boolean[] isCurtailing;

    /** Since when the device has been running with its link up, or {@link RunFacts#NEVER} while it is not. */
    final long[] onlineSinceMicros;

    private final long[] lastRowMicros;

    DeviceStates(int deviceCount) {
        appliedEpoch = new long[deviceCount];
        appliedIndex = new long[deviceCount];
        holdsCurtailment = new boolean[deviceCount];
        curtailmentEvent = new EventFacts[deviceCount];
        expiresAtMicros = new long[deviceCount];
        curtailmentAppliedMicros = new long[deviceCount];
        isCurtailing = new boolean[deviceCount];
        onlineSinceMicros = new long[deviceCount];
        lastRowMicros = new long[deviceCount];
    }

    /** Compares {@code command}'s sequence number with the highest that the device has applied. */
    int compareWithApplied(int device, LoggedCommand command) {
        return command.compareSequence(appliedEpoch[device], appliedIndex[device]);
    }

    void applyRow(int device, DeviceLogRow row, RunFacts facts) {
        if (row.timeMicros() < lastRowMicros[device]) {
            throw new InvalidInputException("The device log is not in time order: " + PromiseChecker.describeRow(row)
                    + " follows time_us=" + lastRowMicros[device]);
        }
        lastRowMicros[device] = row.timeMicros();
        switch (row.kind()) {
            case APPLIED -> applyCommand(device, row, facts);
            case CURTAILMENT_STARTED -> isCurtailing[device] = true;
            case CURTAILMENT_ENDED -> isCurtailing[device] = false;
            case REBOOTED -> {
                // The log does not say how long a reboot takes, so the device is offline until it shows otherwise.
                curtailmentAppliedMicros[device] = 0;
                isCurtailing[device] = false;
                onlineSinceMicros[device] = RunFacts.NEVER;
            }
            case LINK_DOWN -> onlineSinceMicros[device] = RunFacts.NEVER;
            case LINK_UP -> onlineSinceMicros[device] = row.timeMicros();
            case TRANSMITTED, CONFIRMED, OPTED_OUT, OPTED_IN -> {}
        }
    }

    private void applyCommand(int device, DeviceLogRow row, RunFacts facts) {
        LoggedCommand command = row.command();
        if (command == null) {
            throw new InvalidInputException("The device log has no command in " + PromiseChecker.describeRow(row));
        }
        if (compareWithApplied(device, command) > 0) {
            appliedEpoch[device] = command.epoch();
            appliedIndex[device] = command.index();
        }
        onlineSinceMicros[device] = Math.min(onlineSinceMicros[device], row.timeMicros());
        holdsCurtailment[device] = command.isCurtailment();
        if (command.isCurtailment()) {
            curtailmentEvent[device] = facts.findEvent(command.eventId());
            expiresAtMicros[device] = command.expiresAtMicros();
            curtailmentAppliedMicros[device] = row.timeMicros();
        }
    }
}
