package io.gridshed.cli.results;

import static io.gridshed.cli.results.ResultText.formatKilowattHours;
import static io.gridshed.files.format.Checks.checkInput;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.results.VersionHistory.RegionalChange;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.ResultRow;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "diff", description = "Print, as CSV, each device that differs between two versions, and why.")
final class DiffCommand extends OperatorCommand {
    private static final List<String> COLUMNS = List.of(
            "region",
            "device_id",
            "causes",
            "previous_shed_wh",
            "shed_wh",
            "difference_wh",
            "previous_rebound_wh",
            "rebound_wh",
            "previous_flags",
            "flags");

    @Parameters(paramLabel = "EVENT_ID")
    private String eventId = "";

    @Option(names = "--from", paramLabel = "N", description = "The earlier version (default: the one before --to).")
    private @Nullable Integer earlierOption;

    @Option(names = "--to", paramLabel = "N", description = "The later version (default: the newest).")
    private @Nullable Integer laterOption;

    private long changeCount;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        VersionHistory history = VersionHistory.fetchHistory(new ResultsClient(client), eventId);
        ResultVersion later = history.getVersion(laterOption);
        EventManifest manifest = later.event().manifest();
        int earlierNumber = earlierOption == null ? history.getPreviousNumber(manifest.version()) : earlierOption;
        checkInput(
                earlierNumber >= 0 && earlierNumber <= manifest.version(),
                "--from=%d must be from 0 to the later version, %d".formatted(earlierNumber, manifest.version()));
        String earlierShed = earlierNumber == 0
                ? "0.000 kWh"
                : describeShed(
                        history.getVersion(earlierNumber).event().manifest().totals());
        getErr().printf(
                        "Version %d to %d: %s to %s. %s%n",
                        earlierNumber,
                        manifest.version(),
                        earlierShed,
                        describeShed(manifest.totals()),
                        manifest.reason());
        Iterator<RegionalChange> changes =
                history.streamChanges(earlierNumber, later).iterator();
        printResult(Map.of("changes", changes), _ -> printChanges(changes, System.out));
        return ExitStatus.SUCCESS;
    }

    private static String describeShed(ResultTotals totals) {
        return formatKilowattHours(totals.shedWh()) + " kWh" + ResultText.describeCoverage(totals.coverage());
    }

    private void printChanges(Iterator<RegionalChange> changes, OutputStream output) {
        try (CsvWriter csv = new CsvWriter(output, COLUMNS)) {
            changes.forEachRemaining(change -> printChange(csv, change));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        getErr().println(changeCount + " devices changed.");
    }

    private void printChange(CsvWriter csv, RegionalChange regional) {
        ResultRow before = regional.change().before();
        ResultRow after = regional.change().after();
        try {
            csv.addText(regional.region())
                    .addText(after.participant().deviceId())
                    .addText(ResultText.joinWords(regional.change().causes()))
                    .addNumber(before == null ? 0 : before.shedWh())
                    .addNumber(after.shedWh())
                    .addNumber(regional.change().computeShedDifferenceWh())
                    .addNumber(before == null ? 0 : before.reboundWh())
                    .addNumber(after.reboundWh())
                    .addText(before == null ? "" : ResultText.joinWords(before.flags()))
                    .addText(ResultText.joinWords(after.flags()))
                    .endRow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        changeCount++;
    }
}
