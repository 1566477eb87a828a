package io.gridshed.cli.device;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code gridshed device list}. It prints one page, since the registry has millions of devices. */
@Command(name = "list", description = "List the first 1,000 matching devices. 'device export' writes all of them.")
final class ListDevicesCommand extends OperatorCommand {
    @Mixin
    private DeviceFilterOptions filters = new DeviceFilterOptions();

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
        Page<DeviceDetails> page = client.getPage(
                filters.addFilters(ApiRequest.createRequest("GET", "/v1/devices")),
                DeviceDetails.class,
                new PageRequest(null, PageRequest.MAX_LIMIT));
        printResult(page.items(), out -> {
            var table = new TextTable(List.of("DEVICE", "HOME", "REGION", "TYPE", "RATED_KW", "FEEDER", "PROGRAM"));
            for (DeviceDetails device : page.items()) {
                table.addRow(
                        device.deviceId(),
                        device.homeId(),
                        device.region(),
                        device.deviceType(),
                        device.ratedKw(),
                        device.feeder(),
                        device.program());
            }
            table.printTable(out);
        });
        if (page.nextCursor() != null) {
            getErr().println("More devices match. Narrow the list, or use 'device export'.");
        }
        return ExitStatus.SUCCESS;
    }
}
