package io.gridshed.simulator.check;

import io.gridshed.registry.format.EnumNames;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Checks one promise while the history streams past. The hooks are called in the order of their declaration. Only {@link
 * #checkDeviceRow} is called concurrently, and then for different devices.
 */
abstract class PromiseChecker {
    private static final int MAX_SAMPLE_COUNT = 5;

    final RunFacts facts;
    private final Promise promise;
    private final LongAdder caseCount = new LongAdder();
    private final LongAdder undecidedCount = new LongAdder();
    private final AtomicLong violationCount = new AtomicLong();
    private final Queue<String> samples = new ConcurrentLinkedQueue<>();

    PromiseChecker(Promise promise, RunFacts facts) {
        this.promise = promise;
        this.facts = facts;
    }

    void checkRound(RoundRecord round) {}

    /** {@link RunFacts#deviceStates} shows the device as it was before {@code row}. */
    void checkDeviceRow(int device, DeviceLogRow row) {}

    void checkResultRow(ResultRowRecord row) {}

    void finishCheck() {}

    /** Counts one case, and a violation unless {@code isSatisfied}. */
    final void checkCase(boolean isSatisfied, Supplier<String> violation) {
        caseCount.increment();
        if (!isSatisfied) {
            reportViolation(violation);
        }
    }

    /** Counts a reachable device that had been sent no release when the history ended, before its time limit. */
    final void countUndecidedCase() {
        undecidedCount.increment();
    }

    final void reportViolation(Supplier<String> violation) {
        if (violationCount.incrementAndGet() <= MAX_SAMPLE_COUNT) {
            samples.add(violation.get());
        }
    }

    final CheckReport.PromiseResult getResult(MissingCases missingCases) {
        return new CheckReport.PromiseResult(
                promise,
                promise.getStatement(),
                facts.claimedPromises.contains(promise.name()),
                caseCount.sum() > 0 ? null : missingCases.findReason(promise).orElse(null),
                caseCount.sum(),
                violationCount.get(),
                undecidedCount.sum(),
                List.copyOf(samples));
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
