package io.gridshed.cli.device;

import io.gridshed.cli.operator.ChangeCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.SavedMapping;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Mappers;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code gridshed mapping}. */
@Command(
        name = "mapping",
        description = "Save column mappings, which imports can then name.",
        subcommands = {
            MappingCommand.SetMapping.class,
            MappingCommand.RemoveMapping.class,
            MappingCommand.ListMappings.class
        })
public final class MappingCommand {
    @Command(name = "set", description = "Save a mapping, or replace it.")
    static final class SetMapping extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "NAME")
        private String name = "";

        @Parameters(index = "1", paramLabel = "FILE", description = "As for --mapping.")
        private Path file = Path.of("");

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            ApiRequest request = ApiRequest.createRequest("PUT", "/v1/mappings/{}", name);
            return client.sendChange(idempotencyKey, request.withJson(Mappers.readYamlFile(file, ColumnMapping.class)));
        }
    }

    @Command(name = "remove", description = "Remove a saved mapping.")
    static final class RemoveMapping extends ChangeCommand {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        protected OperationResponse sendChange(OperatorClient client, String idempotencyKey) {
            return client.sendChange(idempotencyKey, ApiRequest.createRequest("DELETE", "/v1/mappings/{}", name));
        }
    }

    @Command(name = "list", description = "List the saved mappings.")
    static final class ListMappings extends ListCommand<SavedMapping> {
        ListMappings() {
            super("/v1/mappings", SavedMapping.class, "NAME", "MAPPING");
        }

        @Override
        protected void addRow(TextTable table, SavedMapping saved) {
            table.addRow(saved.name(), Mappers.JSON.valueToTree(saved.mapping()).toString());
        }
    }
}
