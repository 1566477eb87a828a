package io.gridshed.cli.device;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.HomeDetails;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code gridshed home}. */
@Command(name = "home", description = "Look up a home.", subcommands = HomeCommand.Show.class)
public final class HomeCommand {
    @Command(
            name = "show",
            description = "Show a home's exemptions, and what each of its devices is doing and until when.")
    static final class Show extends OperatorCommand {
        @Parameters(paramLabel = "HOME_ID")
        private String homeId = "";

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            HomeDetails home =
                    client.sendRequest(ApiRequest.createRequest("GET", "/v1/homes/{}", homeId), HomeDetails.class);
            printResult(home, out -> printHome(home, out));
            return ExitStatus.SUCCESS;
        }

        private void printHome(HomeDetails home, PrintWriter out) {
            LocalTimes times = getTimes()
                    .selectRegions(
                            home.devices().stream().map(DeviceDetails::region).toList());
            TextTable fields = TextTable.ofFields().addField("Home", home.homeId());
            ShowCommand.addExemptions(fields, home.exemptions());
            fields.addField(
                    "Opted out at home",
                    home.devices().stream()
                            .filter(device ->
                                    device.live() != null && device.live().isOptedOutLocally())
                            .map(DeviceDetails::deviceId)
                            .toList());
            fields.printTable(out, times);
            out.println();
            var table = new TextTable(List.of("DEVICE", "TYPE", "REGION", "STATE", "EVENT", "UNTIL", "ACTION"));
            for (DeviceDetails device : home.devices()) {
                DeviceDetails.Live live = device.live();
                DeviceDetails.Curtailment curtailment = live == null ? null : live.curtailment();
                table.addRow(
                        device.deviceId(),
                        device.deviceType(),
                        device.region(),
                        ShowCommand.describeState(device),
                        curtailment == null ? null : curtailment.eventId(),
                        curtailment == null ? null : curtailment.until(),
                        curtailment == null ? null : curtailment.action());
            }
            table.printTable(out, times);
        }
    }
}
