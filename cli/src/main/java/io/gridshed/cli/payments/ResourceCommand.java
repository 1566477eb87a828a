package io.gridshed.cli.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.gridshed.cli.common.FileOptions;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.ResourceRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.Checks;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed resource}. */
@Command(
        name = "resource",
        description = "Set and list the resources that are registered with markets.",
        subcommands = {
            ResourceCommand.SetResource.class,
            ResourceCommand.ListResources.class,
            ResourceCommand.ExportMembers.class
        })
public final class ResourceCommand {
    @Command(
            name = "set",
            description =
                    "Define a resource, or change its terms and members. An option that is left out keeps its value.")
    static final class SetResource extends ChangeCommand {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Option(
                names = "--from",
                paramLabel = "TIME",
                description = "The change applies to events that start from this time (default: now).")
        private @Nullable String from;

        @Option(names = "--market", paramLabel = "pjm|caiso|ercot", description = "Required for a new resource.")
        private @Nullable Market market;

        @Option(names = "--zone", paramLabel = "NAME", description = "The market's zone, which exports repeat.")
        private @Nullable String zone;

        @Option(
                names = "--method",
                paramLabel = "NAME",
                description = "With --market: another of its baselines, such as caiso_5_in_10.")
        private @Nullable BaselineMethod method;

        @Option(
                names = "--loss-factor",
                paramLabel = "FACTOR",
                description = "Multiplies the measured reduction, such as 1.06 (initially 1).")
        private @Nullable BigDecimal lossFactor;

        @Option(
                names = "--commitment-mw",
                paramLabel = "MW",
                description = "The reduction that the market expects (initially 0).")
        private @Nullable BigDecimal commitmentMw;

        @Option(
                names = "--source",
                paramLabel = "devices|premises",
                description = "The meters that measure the resource (initially devices).")
        private @Nullable MeterSource source;

        @Option(
                names = "--add-homes",
                paramLabel = "FILE",
                description = "A CSV file with a home_id column. These homes leave any other resource.")
        private @Nullable Path addedHomesFile;

        @Option(names = "--remove-homes", paramLabel = "FILE", description = "A CSV file with a home_id column.")
        private @Nullable Path removedHomesFile;

        @Mixin
        private FileOptions fileOptions = new FileOptions();

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) throws IOException {
            var resource = new MarketResource(
                    name,
                    getTimes().parseDateOrTime("--from", from),
                    market,
                    zone,
                    method,
                    lossFactor,
                    commitmentMw,
                    source);
            List<ResourceRequest> requests = Lists.newArrayList(new ResourceRequest(resource, null, null, null));
            var withoutTerms = new MarketResource(name, resource.from(), null, null, null, null, null, null);
            for (List<String> homeIds : readHomeBatches(addedHomesFile)) {
                client.sendRequest(
                        createRequest(new ResourceRequest(withoutTerms, homeIds, null, /* dryRun= */ true)),
                        OperationResponse.class);
                requests.add(new ResourceRequest(withoutTerms, homeIds, null, null));
            }
            for (List<String> homeIds : readHomeBatches(removedHomesFile)) {
                client.sendRequest(
                        createRequest(new ResourceRequest(withoutTerms, null, homeIds, /* dryRun= */ true)),
                        OperationResponse.class);
                requests.add(new ResourceRequest(withoutTerms, null, homeIds, null));
            }
            OperationResponse response = client.sendChange(idempotencyKey, createRequest(requests.getFirst()));
            for (int index = 1; index < requests.size() && response.outcome() == Outcome.ACKNOWLEDGED; index++) {
                String batchKey = UUID.nameUUIDFromBytes((idempotencyKey + " " + index).getBytes(UTF_8))
                        .toString();
                client.sendRequest(
                        createRequest(requests.get(index)).withIdempotencyKey(batchKey), OperationResponse.class);
            }
            return response;
        }

        private static ApiRequest createRequest(ResourceRequest body) {
            return ApiRequest.createRequest("POST", MarketResource.PATH).withJson(body);
        }

        private List<List<String>> readHomeBatches(@Nullable Path file) throws IOException {
            if (file == null) {
                return List.of();
            }
            Set<String> homeIds = new LinkedHashSet<>();
            try (CsvReader reader = fileOptions.openReader(file, List.of("home_id"), null)) {
                Column homeId = reader.getColumn("home_id");
                while (reader.nextRow()) {
                    homeIds.add(homeId.getText());
                }
            }
            Checks.checkInput(!homeIds.isEmpty(), file + ": no home follows the header");
            return Lists.partition(List.copyOf(homeIds), ResourceRequest.MAX_HOME_COUNT);
        }
    }

    @Command(name = "list", description = "List the dated terms of all resources.")
    static final class ListResources extends ListCommand<MarketResource> {
        ListResources() {
            super(
                    MarketResource.PATH,
                    MarketResource.class,
                    "RESOURCE",
                    "FROM",
                    "MARKET",
                    "ZONE",
                    "METHOD",
                    "LOSS_FACTOR",
                    "COMMITMENT_MW",
                    "SOURCE");
        }

        @Override
        protected void addRow(TextTable table, MarketResource resource) {
            table.addRow(
                    resource.name(),
                    resource.from(),
                    resource.market(),
                    resource.zone(),
                    resource.method(),
                    resource.lossFactor(),
                    resource.commitmentMw(),
                    resource.source());
        }
    }

    @Command(name = "members", description = "Write the present homes of a resource as CSV.")
    static final class ExportMembers extends DownloadCommand {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        protected ApiRequest createRequest() {
            return ApiRequest.createRequest("GET", MarketResource.MEMBERS_PATH, name);
        }
    }
}
