package io.gridshed.cli.device;

import io.gridshed.api.operator.Exemption;
import io.gridshed.api.operator.OperationResponse;
import io.gridshed.api.operator.OperatorClient;
import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code gridshed exemption}. */
@Command(
        name = "exemption",
        description = "List and remove the exemptions and opt-outs that 'device exempt' and 'device opt-out' add.",
        subcommands = {ExemptionCommand.ListExemptions.class, ExemptionCommand.Remove.class})
public final class ExemptionCommand {
    @Command(name = "list", description = "List the exemptions and opt-outs in force.")
    static final class ListExemptions extends ListCommand<Exemption> {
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
                    "REASON");
        }

        @Override
        protected void addRow(TextTable table, Exemption exemption) {
            table.addRow(
                    exemption.exemptionId(),
                    exemption.kind(),
                    exemption.deviceCount(),
                    exemption.homeCount(),
                    exemption.eventId(),
                    exemption.until(),
                    exemption.principal(),
                    exemption.site(),
                    exemption.reason());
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
