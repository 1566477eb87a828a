package io.gridshed.cli.device;

import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code gridshed device credentials}. */
@Command(
        name = "credentials",
        description = "Export keys and bootstrap addresses for installation, of all devices or the named ones.")
final class CredentialsCommand extends DownloadCommand {
    @Mixin
    private DeviceSelection selection = new DeviceSelection();

    @Option(names = "--region", paramLabel = "NAME", description = "Only the devices of this region.")
    private @Nullable String region;

    @Override
    protected ApiRequest createRequest() throws IOException {
        List<String> deviceIds = selection.readDeviceIds();
        return ApiRequest.createRequest("POST", OperatorClient.CREDENTIAL_EXPORTS_PATH)
                .withJson(new CredentialsRequest(region, deviceIds.isEmpty() ? null : deviceIds));
    }
}
