package io.gridshed.cli.results;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.settlement.results.SummedLoad;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code gridshed settlement}. */
@Command(
        name = "settlement",
        description = "Export and verify the performance of market resources.",
        subcommands = {SettlementCommand.ExportSettlement.class, SettlementCommand.VerifySettlement.class})
public final class SettlementCommand {
    private static final String DOCUMENT_FILE = "settlement.json";
    private static final String SIGNATURE_FILE = "settlement.sig";
    private static final String HOURS_FILE = "performance.csv";
    private static final List<String> COLUMNS = List.of(
            "event_id",
            "resource",
            "zone",
            "method",
            "hour_start",
            "event_seconds",
            "baseline_wh",
            "load_wh",
            "loss_factor",
            "performance_wh",
            "committed_wh",
            "performance_factor");

    @Command(name = "export", description = "Write the signed hourly performance of a market's resources in an event.")
    static final class ExportSettlement extends OperatorCommand {
        @Parameters(paramLabel = "EVENT_ID")
        private String eventId = "";

        @Option(
                names = "--market",
                paramLabel = "pjm|caiso|ercot",
                required = true,
                description = "The market whose resources are exported.")
        private Market market = Market.PJM;

        @Option(names = "--output", paramLabel = "DIR", required = true, description = "A new or empty directory.")
        private Path outputDirectory = Path.of("");

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            SignedManifest signed = client.sendRequest(
                    ApiRequest.createRequest("GET", MarketSettlement.PATH, eventId, market)
                            .withAttemptTimeout(ResultRequest.PUBLICATION_TIMEOUT),
                    SignedManifest.class);
            MarketSettlement settlement = Mappers.JSON.readValue(signed.document(), MarketSettlement.class);
            try (var output = new OutputDirectory(outputDirectory)) {
                Files.writeString(output.getStagingDirectory().resolve(DOCUMENT_FILE), signed.document());
                Files.write(
                        output.getStagingDirectory().resolve(SIGNATURE_FILE),
                        HexFormat.of().parseHex(signed.signature()));
                Files.write(output.getStagingDirectory().resolve(HOURS_FILE), formatHours(settlement));
                output.commitFiles();
            }
            printResult(settlement, out -> {
                var table = new TextTable(List.of(
                        "RESOURCE",
                        "METHOD",
                        "HOMES",
                        "DEVICES",
                        "MEASURED_DEVICES",
                        "PERFORMANCE_MWH",
                        "COMMITTED_MWH"));
                for (MarketSettlement.Performance performance : settlement.resources()) {
                    table.addRow(
                            performance.resource().name(),
                            performance.resource().method(),
                            performance.homeCount(),
                            performance.deviceCount(),
                            performance.regions().values().stream()
                                    .mapToInt(SummedLoad::measuredDeviceCount)
                                    .sum(),
                            formatMwh(performance.hours().stream()
                                    .mapToLong(MarketSettlement.Hour::performanceWh)
                                    .sum()),
                            formatMwh(performance.hours().stream()
                                    .mapToLong(MarketSettlement.Hour::committedWh)
                                    .sum()));
                }
                table.printTable(out);
                settlement.resources().stream()
                        .filter(performance -> performance.splitHomeIds() != null)
                        .forEach(performance -> out.printf(
                                "SPLIT HOMES, not in the figures of %s: %d homes have devices in several cells. %s lists them.%n",
                                performance.resource().name(),
                                requireNonNull(performance.splitHomeIds()).size(),
                                DOCUMENT_FILE));
                out.printf(
                        "The customers' result, version %d, has %s MWh for the whole event.%n",
                        settlement.customerResult().version(),
                        formatMwh(settlement.customerResult().shedWh()));
            });
            return ExitStatus.SUCCESS;
        }

        private static String formatMwh(long wattHours) {
            return BigDecimal.valueOf(wattHours, 6).toPlainString();
        }
    }

    @Command(
            name = "verify",
            description = "Check, without a cluster, that the center signed an export and that no file has changed.")
    static final class VerifySettlement implements Callable<Integer> {
        @Parameters(paramLabel = "DIR")
        private Path directory = Path.of("");

        @Option(
                names = "--public-key",
                paramLabel = "FILE",
                required = true,
                description = "The cluster's results-public.pem.")
        private Path publicKeyFile = Path.of("");

        @Spec
        private @Nullable CommandSpec spec;

        @Override
        public Integer call() throws IOException {
            var signed = new SignedManifest(
                    Files.readString(directory.resolve(DOCUMENT_FILE)),
                    HexFormat.of().formatHex(Files.readAllBytes(directory.resolve(SIGNATURE_FILE))));
            PrintWriter out = requireNonNull(spec).commandLine().getOut();
            if (KeyFiles.readPublicKeysBySite(publicKeyFile).get(ClusterConfig.CENTER).stream()
                    .noneMatch(signed::verifySignature)) {
                out.println("FAILED: " + directory.resolve(DOCUMENT_FILE) + " does not have the center's signature");
                return ExitStatus.FAILURE;
            }
            byte[] expectedHours = formatHours(Mappers.JSON.readValue(signed.document(), MarketSettlement.class));
            if (!Arrays.equals(expectedHours, Files.readAllBytes(directory.resolve(HOURS_FILE)))) {
                out.println("FAILED: " + directory.resolve(HOURS_FILE) + " differs from " + DOCUMENT_FILE);
                return ExitStatus.FAILURE;
            }
            out.println("The center signed these figures.");
            return ExitStatus.SUCCESS;
        }
    }

    private static byte[] formatHours(MarketSettlement settlement) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var csv = new CsvWriter(output, COLUMNS)) {
            for (MarketSettlement.Performance performance : settlement.resources()) {
                MarketResource resource = performance.resource();
                for (MarketSettlement.Hour hour : performance.hours()) {
                    csv.addText(settlement.eventId())
                            .addText(resource.name())
                            .addText(Strings.nullToEmpty(resource.zone()))
                            .addText(String.valueOf(resource.method()))
                            .addText(hour.start().toString())
                            .addNumber(hour.eventSeconds())
                            .addNumber(hour.baselineWh())
                            .addNumber(hour.loadWh())
                            .addText(String.valueOf(resource.lossFactor()))
                            .addNumber(hour.performanceWh())
                            .addNumber(hour.committedWh())
                            .addText(Objects.toString(hour.performanceFactor(), ""))
                            .endRow();
                }
            }
        }
        return output.toByteArray();
    }
}
