package io.gridshed.cli.device;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed exemption}. */
@Command(
        name = "exemption",
        description = "Import a medical list; list and remove exemptions and opt-outs.",
        subcommands = {
            ExemptionCommand.ListExemptions.class,
            ExemptionCommand.Remove.class,
            ExemptionImportCommand.class
        })
public final class ExemptionCommand {
    @Command(name = "list", description = "List the exemptions and opt-outs in force.")
    static final class ListExemptions extends ListCommand<Exemption> {
        @Option(names = "--search", paramLabel = "TEXT", description = "Part of an identifier or of a reason.")
        private @Nullable String search;

        ListExemptions() {
            super(
                    "/v1/exemptions",
                    Exemption.class,
                    "EXEMPTION",
                    "KIND",
                    "DEVICES",
                    "HOMES",
                    "EVENT",
                    "UNTIL",
                    "PRINCIPAL",
                    "SITE",
                    "PENDING_IN",
                    "REASON");
        }

        @Override
        protected void addRow(TextTable table, Exemption exemption) {
            table.addRow(
                    exemption.exemptionId(),
                    exemption.kind(),
                    describeIds(exemption.deviceIds(), exemption.deviceCount()),
                    describeIds(exemption.homeIds(), exemption.homeCount()),
                    exemption.eventId(),
                    exemption.until(),
                    exemption.principal(),
                    exemption.site(),
                    exemption.pendingRegions(),
                    exemption.reason());
        }

        @Override
        protected ApiRequest addFilters(ApiRequest request) {
            return request.withQuery("search", search);
        }

        private static @Nullable String describeIds(@Nullable List<String> ids, @Nullable Integer count) {
            if (ids == null || count == null) {
                return null;
            }
            return count == 1 ? ids.getFirst() : ids.getFirst() + " and " + (count - 1) + " more";
        }
    }

    @Command(name = "remove", description = "Remove one exemption or opt-out. Others that cover the same devices stay.")
    static final class Remove extends ChangeCommand {
        @Parameters(paramLabel = "EXEMPTION_ID")
        private String exemptionId = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.removeExemption(idempotencyKey, exemptionId);
        }
    }
}
