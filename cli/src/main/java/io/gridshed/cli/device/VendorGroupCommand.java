package io.gridshed.cli.device;

import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.cli.operator.UploadCommand;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.VendorGroupStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code gridshed vendor-group}. */
@Command(
        name = "vendor-group",
        description = "Confirm the members of vendors' fixed groups.",
        subcommands = {VendorGroupCommand.ImportLists.class, VendorGroupCommand.ListGroups.class})
public final class VendorGroupCommand {
    @Command(
            name = "import",
            description =
                    "Store the vendor's list of each group in a file. A group is suspended while its enrolled members differ from its list.",
            footer =
                    "Columns: device_id, connector and vendor_group. Take the file from the vendor, with every member of each group.")
    static final class ImportLists extends UploadCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            return sendOperation(client, VendorGroupStatus.PATH);
        }
    }

    @Command(name = "list", description = "List the groups that have their vendor's list, or need it.")
    static final class ListGroups extends ListCommand<VendorGroupStatus> {
        ListGroups() {
            super(
                    VendorGroupStatus.PATH,
                    VendorGroupStatus.class,
                    "CONNECTOR",
                    "GROUP",
                    "STATE",
                    "ONLY_AT_VENDOR",
                    "ONLY_ENROLLED");
        }

        @Override
        protected void addRow(TextTable table, VendorGroupStatus group) {
            String suspension = group.hasList() ? "suspended" : "suspended, needs its list";
            table.addRow(
                    group.connector(),
                    group.vendorGroup(),
                    group.isSuspended() ? suspension : "confirmed",
                    group.foreignDeviceIds(),
                    group.unlistedDeviceIds());
        }
    }
}
