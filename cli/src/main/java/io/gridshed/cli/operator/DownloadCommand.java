package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that writes a CSV response to standard output or to a new file. */
public abstract class DownloadCommand extends OperatorCommand {
    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "A new CSV file that only its owner can read (default: standard output).")
    private @Nullable Path outputFile;

    protected abstract ApiRequest createRequest() throws IOException;

    @Override
    protected final int runCommand(OperatorClient client) throws IOException {
        ApiRequest request = createRequest();
        if (outputFile == null) {
            try (var text = new InputStreamReader(client.openResponse(request), UTF_8)) {
                text.transferTo(getOut());
            }
        } else {
            OutputFiles.writeNewFile(outputFile, output -> {
                try (InputStream body = client.openResponse(request)) {
                    body.transferTo(output);
                }
            });
            getErr().println("Wrote " + outputFile);
        }
        return ExitStatus.SUCCESS;
    }
}
