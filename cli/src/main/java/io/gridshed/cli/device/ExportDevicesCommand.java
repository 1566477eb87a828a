package io.gridshed.cli.device;

import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.client.operator.ApiRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code gridshed device export}. */
@Command(name = "export", description = "Export the enrolled devices as a file that 'device import' reads.")
final class ExportDevicesCommand extends DownloadCommand {
    @Mixin
    private DeviceFilterOptions filters = new DeviceFilterOptions();

    @Override
    protected ApiRequest createRequest() {
        return filters.addFilters(ApiRequest.createRequest("GET", "/v1/device-exports"));
    }
}
