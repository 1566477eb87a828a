package io.gridshed.cli.operator;

import io.gridshed.cli.common.FileOptions;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that sends a CSV file to the center. */
public abstract class UploadCommand extends OperatorCommand {
    @Parameters(paramLabel = "FILE", description = "A CSV file in UTF-8.")
    private Path file = Path.of("");

    @Mixin
    private FileOptions options = new FileOptions();

    @Option(names = "--mapping-name", paramLabel = "NAME", description = "A mapping that 'mapping set' has saved.")
    private @Nullable String mappingName;

    @Option(names = "--dry-run", description = "Check the file and count its changes, but change nothing.")
    private boolean isDryRun;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "Repeating the file with this key completes the import, and has no further effect (default: random).")
    private String idempotencyKey = UUID.randomUUID().toString();

    protected final ApiRequest createRequest(String path) {
        ApiRequest request = options.createUpload(path, file, idempotencyKey);
        printProgress("Uploading and checking " + file + ". Idempotency key: " + idempotencyKey);
        return request.withQuery("mapping_name", mappingName).withQuery("dry_run", isDryRun);
    }

    protected final void printProgress(String line) {
        getErr().println(line);
        getErr().flush();
    }

    /** Uploads the file to a route that answers with one {@link OperationResponse}, prints that, and returns the exit status. */
    protected final int sendOperation(OperatorClient client, String path) throws IOException {
        OperationResponse response = client.sendRequest(createRequest(path), OperationResponse.class);
        printResult(
                response,
                out -> TextTable.ofFields()
                        .addField("Outcome", response.outcome())
                        .addField("Detail", response.detail())
                        .addField("In effect in", response.effectiveRegions())
                        .addField("PENDING in", response.pendingRegions())
                        .printTable(out));
        return ChangeCommand.getExitStatus(response.outcome());
    }
}
