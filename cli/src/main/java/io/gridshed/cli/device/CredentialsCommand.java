package io.gridshed.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gridshed.api.operator.ApiRequest;
import io.gridshed.api.operator.Checks;
import io.gridshed.api.operator.CredentialsRequest;
import io.gridshed.api.operator.OperatorClient;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code gridshed device credentials}. */
@Command(
        name = "credentials",
        description = "Export keys and bootstrap addresses for installation, of all devices or the named ones.")
final class CredentialsCommand extends OperatorCommand {
    @Mixin
    private DeviceSelection selection = new DeviceSelection();

    @Option(names = "--region", paramLabel = "NAME", description = "Only the devices of this region.")
    private @Nullable String region;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "A new CSV file that only its owner can read (default: standard output).")
    private @Nullable Path outputFile;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        List<String> deviceIds = selection.readDeviceIds();
        ApiRequest request = ApiRequest.createRequest("POST", OperatorClient.CREDENTIAL_EXPORTS_PATH)
                .withJson(new CredentialsRequest(region, deviceIds.isEmpty() ? null : deviceIds));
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
        Path temporaryFile = Files.createTempFile(directory, ".credentials-", ".tmp");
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
