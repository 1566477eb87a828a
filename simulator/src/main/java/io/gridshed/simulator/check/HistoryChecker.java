package io.gridshed.simulator.check;

import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks a history against every {@link Promise}, reading each file once. Memory grows with the number of devices and
 * of their distinct commands, not with the number of rows. A malformed history throws {@link
 * io.gridshed.files.format.InvalidInputException}.
 */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks a history directory. {@code progressListener} is called from several threads. */
    public static CheckReport checkHistory(HistoryReader history, Consumer<String> progressListener) {
        return checkHistory(new DirectoryHistory(history, progressListener));
    }

    public static CheckReport checkHistory(HistorySource history) {
        var facts = new RunFacts(history);
        List<PromiseChecker> checkers = List.of(
                new AppliedOrderChecker(facts),
                new SequenceUniquenessChecker(facts),
                new RequestDurabilityChecker(facts),
                new CancelDeliveryChecker(facts),
                new ExpiryChecker(facts),
                new ExemptionChecker(facts),
                new ReadingCountChecker(facts),
                new ResultVersionChecker(facts),
                new RegionAutonomyChecker(facts),
                new RefusalChecker(facts),
                new ScopeChecker(facts));
        var missingCases = new MissingCases(facts);
        history.forEachRecord(HistoryFile.ROUNDS, round -> {
            missingCases.addRound(round);
            checkers.forEach(checker -> checker.checkRound(round));
        });
        history.forEachRow(HistoryTables.DEVICE_LOG, row -> {
            int device = facts.devices.getIndex(row.deviceId());
            for (PromiseChecker checker : checkers) {
                checker.checkDeviceRow(device, row);
            }
            facts.deviceStates.applyRow(device, row, facts);
            facts.vendorQueues.applyRow(device, row);
        });
        history.forEachRecord(HistoryFile.RESULT_ROWS, row -> checkers.forEach(checker -> checker.checkResultRow(row)));
        checkers.forEach(PromiseChecker::finishCheck);
        return new CheckReport(checkers.stream()
                .map(checker -> checker.getResult(missingCases))
                .toList());
    }
}
