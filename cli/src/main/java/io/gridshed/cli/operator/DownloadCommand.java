package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
            writeFile(client, request, outputFile);
        }
        return ExitStatus.SUCCESS;
    }

    /** Writes to a temporary file, which has owner-only permissions, so that a failed export leaves no partial file. */
    private void writeFile(OperatorClient client, ApiRequest request, Path file) throws IOException {
        Checks.checkInput(!Files.exists(file), "--output=" + file + " already exists");
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        Checks.checkInput(Files.isDirectory(directory), "The directory of --output=" + file + " does not exist");
        Path temporaryFile = Files.createTempFile(directory, ".export-", ".tmp");
        try {
            try (InputStream body = client.openResponse(request);
                    OutputStream output = Files.newOutputStream(temporaryFile)) {
                body.transferTo(output);
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        getErr().println("Wrote " + file);
    }
}
