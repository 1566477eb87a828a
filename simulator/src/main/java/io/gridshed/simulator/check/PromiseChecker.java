package io.gridshed.simulator.check;

import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Checks one promise while the history streams past. Each partition has an instance, which gets the hooks up to {@link
 * #finishDevices} in the order of their declaration. One more, without devices, gets the others. Not thread-safe.
 */
abstract class PromiseChecker {
    static final int MAX_SAMPLE_COUNT = 5;

    final RunFacts facts;
    private final Promise promise;
    private final List<String> samples = new ArrayList<>();
    private long caseCount;
    private long undecidedCount;
    private long violationCount;

    PromiseChecker(Promise promise, RunFacts facts) {
        this.promise = promise;
        this.facts = facts;
    }

    /** {@code round} adds some of the partition's devices. */
    void addRoundDevices(RoundRecord round) {}

    /** {@link RunFacts#deviceStates} shows the device as it was before {@code row}. */
    void checkDeviceRow(int device, DeviceLogRow row) {}

    void checkResultRow(ResultRowRecord row) {}

    void finishDevices() {}

    /** {@code round} lists no devices. */
    void checkRound(RoundRecord round) {}

    void finishRun(DeviceFindings findings) {}

    /** Counts one case, and a violation unless {@code isSatisfied}. */
    final void checkCase(boolean isSatisfied, Supplier<String> violation) {
        caseCount++;
        if (!isSatisfied) {
            reportViolation(violation);
        }
    }

    /** Counts a reachable device that had been sent no release when the history ended, before its time limit. */
    final void countUndecidedCase() {
        undecidedCount++;
    }

    final void reportViolation(Supplier<String> violation) {
        if (++violationCount <= MAX_SAMPLE_COUNT) {
            samples.add(violation.get());
        }
    }

    final DeviceFindings.Tally getTally() {
        return new DeviceFindings.Tally(caseCount, violationCount, undecidedCount, List.copyOf(samples));
    }

    final CheckReport.PromiseResult getResult(DeviceFindings findings, MissingCases missingCases) {
        DeviceFindings.Tally tally = getTally().addTally(findings.tallies().get(promise.ordinal()));
        return new CheckReport.PromiseResult(
                promise,
                promise.getStatement(),
                facts.claimedPromises.contains(promise.name()),
                tally.caseCount() > 0 ? null : missingCases.findReason(promise).orElse(null),
                tally.caseCount(),
                tally.violationCount(),
                tally.undecidedCount(),
                tally.samples());
    }

    /** Names a row by the columns under which it can be found in the device log. */
    static String describeRow(DeviceLogRow row) {
        String text = "time_us=%d device_id=%s kind=%s"
                .formatted(row.timeMicros(), row.deviceId(), EnumNames.formatConstant(row.kind()));
        LoggedCommand command = row.command();
        return command == null
                ? text
                : "%s epoch=%d index=%d event_id=%s"
                        .formatted(text, command.epoch(), command.index(), command.eventId());
    }

    static String describeAttempt(OperatorRecord attempt) {
        return "%s request_id=%s event_id=%s event_revision=%s received_us=%d"
                .formatted(
                        attempt.action(),
                        attempt.requestId(),
                        attempt.eventId(),
                        attempt.eventRevision(),
                        attempt.receivedMicros());
    }

    static String describeRound(RoundRecord round) {
        return "round=%d of event_id=%s in region=%s, committed_us=%d"
                .formatted(round.roundNumber(), round.eventId(), round.region(), round.committedMicros());
    }
}
