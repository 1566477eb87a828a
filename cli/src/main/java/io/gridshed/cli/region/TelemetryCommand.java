package io.gridshed.cli.region;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.client.operator.TelemetrySubscription;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "telemetry",
        description = "Print the load, shed and available MW of each region every 2 s, until Ctrl-C.")
public final class TelemetryCommand extends OperatorCommand {
    private static final String ROW_FORMAT = "%-25s  %-12s  %-28s  %-28s  %s%n";

    @Option(names = "--count", paramLabel = "N", description = "Stop after this many samples.")
    private long sampleCount = Long.MAX_VALUE;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        Checks.checkInput(sampleCount > 0, "--count=" + sampleCount + " must be positive");
        try (var subscription = new TelemetrySubscription(client)) {
            long printedCount = 0;
            while (printedCount < sampleCount && !getOut().checkError() && !System.out.checkError()) {
                Optional<TelemetrySample> sample = subscription.awaitSample();
                if (sample.isEmpty()) {
                    getErr().println("gridshed: No center node sends telemetry. Reconnecting.");
                } else {
                    printSample(sample.get(), printedCount++ == 0);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return ExitStatus.SUCCESS;
    }

    private void printSample(TelemetrySample sample, boolean isFirst) throws IOException {
        if (isJsonOutput()) {
            getOut().println(Mappers.JSON.writeValueAsString(sample));
            return;
        }
        if (isFirst) {
            getOut().printf(ROW_FORMAT, "TIME", "REGION", "LOAD (MW)", "SHED (MW)", "AVAILABLE (MW)");
        }
        sample.regions().forEach(region -> printRow(sample.time(), region.region(), region.figures()));
        printRow(sample.time(), "(total)", sample.total());
    }

    private void printRow(Instant time, String region, TelemetrySample.Figures figures) {
        getOut().printf(
                        ROW_FORMAT,
                        LocalTimes.formatTime(time.atZone(getTimes().getOutputZone())),
                        region,
                        formatFigure(figures.load()),
                        formatFigure(figures.shed()),
                        formatFigure(figures.available()));
    }

    private static String formatFigure(TelemetrySample.Figure figure) {
        return figure.mw() == null || figure.ageMs() == null
                ? "unknown (" + figure.quality() + ")"
                : String.format(Locale.ROOT, "%.3f (%s, %d s)", figure.mw(), figure.quality(), figure.ageMs() / 1000);
    }
}
