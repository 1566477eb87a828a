package io.gridshed.simulator.check;

import com.google.common.collect.Range;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.util.List;

/**
 * P10: an event submitted and answered while a region is cut off is refused for that region, a refusal is final, and
 * what was refused has no round and no command.
 */
final class RefusalChecker extends PromiseChecker {
    RefusalChecker(RunFacts facts) {
        super(Promise.P10, facts);
    }

    @Override
    void checkRound(RoundRecord round) {
        if (isRefused(round.eventId(), List.of(round.region()))) {
            reportViolation(() -> describeRound(round) + ": the event was refused");
        }
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        LoggedCommand command = row.command();
        if (command != null && isRefused(command.eventId(), facts.devices.getRegions(device))) {
            reportViolation(() -> describeRow(row) + ": the event was refused");
        }
    }

    @Override
    void finishRun(DeviceFindings findings) {
        for (OperatorRecord attempt : facts.attempts) {
            if (attempt.outcome() == OperatorRecord.Outcome.REFUSED) {
                checkCase(
                        facts.attemptsByRequestId.get(attempt.requestId()).stream()
                                .noneMatch(other -> RunFacts.isCommitted(other)
                                        && other.receivedMicros() > attempt.sentMicros()
                                        && !RunFacts.isOvertakenAmend(other, attempt)),
                        () -> "request_id=" + attempt.requestId() + " took effect although it was refused");
            } else if (attempt.action().equals(OperatorRecord.SUBMIT_EVENT) && RunFacts.isCommitted(attempt)) {
                facts.faults.getSites().forEach(region -> checkSubmit(attempt, region));
            }
        }
    }

    private void checkSubmit(OperatorRecord attempt, String region) {
        EventFacts event = attempt.eventId() == null ? null : facts.findEvent(attempt.eventId());
        Range<Long> request = Range.closed(facts.getFirstSentMicros(attempt), attempt.receivedMicros());
        if (event == null || !facts.faults.getCutOffPeriods(region).encloses(request)) {
            return;
        }
        boolean isInScope = event.scopeRegion == null
                ? attempt.scope() == null || attempt.scope().isTextual()
                : event.scopeRegion.equals(facts.cells.getRegion(region));
        // Only an event for all regions may run in a region's other cells.
        boolean runsInPart = event.scopeRegion != null && facts.cells.isSplit(event.scopeRegion);
        checkCase(
                !attempt.effectiveRegions().contains(region)
                        && (!isInScope || (attempt.refusedRegions().contains(region) && !runsInPart)),
                () -> describeAttempt(attempt) + " was not refused for the cut-off region=" + region);
    }

    private boolean isRefused(String eventId, List<String> regions) {
        EventFacts event = facts.findEvent(eventId);
        return event != null
                && (event.mayBeAccepted() ? event.refusedRegions.containsAll(regions) : event.hasRefusedSubmit);
    }
}
