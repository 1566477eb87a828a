package io.gridshed.simulator.check;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.RoundRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks a history against every {@link Promise}. Partitions of the devices are checked separately, on any thread or machine, so
 * memory grows with a partition and not with the fleet. A malformed history throws {@link InvalidInputException}. Thread-safe.
 */
public final class HistoryChecker {
    private final RunFacts runFacts;

    /** Reads the small files of {@code history}, and none of its devices' rows. */
    public HistoryChecker(HistorySource history) {
        runFacts = new RunFacts(history);
    }

    public static CheckReport checkHistory(HistorySource history) {
        var checker = new HistoryChecker(history);
        return checker.finishCheck(history.listPartitions().parallelStream()
                .map(checker::checkPartition)
                .reduce(DeviceFindings::addFindings)
                .orElseThrow(() -> new InvalidInputException("The history has no devices")));
    }

    /** @param partition one of {@link HistorySource#listPartitions} */
    public DeviceFindings checkPartition(HistorySource partition) {
        var facts = new RunFacts(runFacts, partition);
        List<PromiseChecker> checkers = createCheckers(facts);
        var missingCases = new MissingCases(facts);
        partition.forEachRecord(HistoryFile.ROUNDS, round -> {
            if (!round.addedDeviceIds().isEmpty()) {
                missingCases.addRound(round);
                checkers.forEach(checker -> checker.addRoundDevices(round));
            }
        });
        Set<String> commandedEventIds = new HashSet<>();
        partition.forEachRow(HistoryTables.DEVICE_LOG, row -> {
            int device = facts.devices.getIndex(row.deviceId());
            for (PromiseChecker checker : checkers) {
                checker.checkDeviceRow(device, row);
            }
            facts.deviceStates.applyRow(device, row, facts);
            facts.vendorQueues.applyRow(device, row);
            if (row.command() != null) {
                commandedEventIds.add(row.command().eventId());
            }
        });
        Map<ResultVersionKey, Double> totals = new HashMap<>();
        partition.forEachRecord(HistoryFile.RESULT_ROWS, row -> {
            totals.merge(ResultVersionKey.fromRow(row), requireNonNullElse(row.shedWattHours(), 0.0), Double::sum);
            checkers.forEach(checker -> checker.checkResultRow(row));
        });
        checkers.forEach(PromiseChecker::finishDevices);
        return new DeviceFindings(
                facts.attempts.stream()
                        .mapToLong(attempt -> facts.devices.findIndexes(attempt.deviceIds()).length)
                        .sum(),
                checkers.stream().map(PromiseChecker::getTally).toList(),
                commandedEventIds,
                totals.entrySet().stream()
                        .collect(Collectors.toMap(entry -> entry.getKey().toString(), Map.Entry::getValue)),
                missingCases.findReason(Promise.P6).isEmpty());
    }

    /** Runs the checks that concern no single device. {@code findings} are those of all partitions. */
    public CheckReport finishCheck(DeviceFindings findings) {
        long unknownCount = runFacts.attempts.stream()
                        .mapToLong(attempt -> attempt.deviceIds().size())
                        .sum()
                - findings.namedDeviceCount();
        if (unknownCount != 0) {
            throw new InvalidInputException(
                    "operator.jsonl has " + unknownCount + " device_ids that are not among the history's devices");
        }
        List<PromiseChecker> checkers = createCheckers(runFacts);
        var missingCases = new MissingCases(runFacts);
        missingCases.addFindings(findings);
        for (RoundRecord round : runFacts.source.readRoundSummaries()) {
            missingCases.addRound(round);
            checkers.forEach(checker -> checker.checkRound(round));
        }
        checkers.forEach(checker -> checker.finishRun(findings));
        return new CheckReport(checkers.stream()
                .map(checker -> checker.getResult(findings, missingCases))
                .toList());
    }

    private static List<PromiseChecker> createCheckers(RunFacts facts) {
        return List.of(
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
    }
}
