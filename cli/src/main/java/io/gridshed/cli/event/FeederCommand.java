package io.gridshed.cli.event;

import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.FeederLimit;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code gridshed feeder}. */
@Command(
        name = "feeder",
        description = "Import and list the rebound limits of feeders.",
        subcommands = {FeederCommand.ImportLimits.class, FeederCommand.ListLimits.class})
public final class FeederCommand {
    private static final String PATH = "/v1/feeders";

    @Command(
            name = "import",
            description =
                    "Set the limits of the feeders in a file, and keep all others. A file with a defect changes nothing.",
            footer = "Columns: feeder and max_rebound_mw. The value none removes a limit.")
    static final class ImportLimits extends UploadCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            return sendOperation(client, PATH);
        }
    }

    @Command(name = "list", description = "List the feeders that have a limit.")
    static final class ListLimits extends ListCommand<FeederLimit> {
        ListLimits() {
            super(PATH, FeederLimit.class, "FEEDER", "MAX_REBOUND_MW");
        }

        @Override
        protected void addRow(TextTable table, FeederLimit limit) {
            table.addRow(limit.feeder(), limit.maxReboundMw());
        }
    }
}
