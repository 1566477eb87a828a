package io.gridshed.center.devices;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.SpellingCheck;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.VendorGroupTable;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.VendorGroupStatus;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.VendorGroupLists;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.IdentifierColumn;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Imports the vendors' lists of the members of their fixed groups, and compares them with the registry. */
public record VendorGroupService(NodeContext context, CenterSettings settings, CenterReplica replica) {
    private static final int MAX_ROW_COUNT = 40_000;

    /** The lists are one log entry. */
    private static final int MAX_LIST_BYTES = 3_000_000;

    private static final int MAX_LISTED_COUNT = 20;

    /** Replaces the lists of the groups in the file, and keeps all others. */
    public OperationResponse importLists(FileUpload upload) throws IOException {
        replica.requireVersion7("Importing the lists of vendors' groups");
        FileUpload.Options options = upload.getOptions();
        VendorGroupLists lists = readLists(upload);
        if (options.isDryRun()) {
            return OperationResponse.createDryRun(
                    options.caller().requestId(), "Dry run: nothing was changed. " + describeLists(lists));
        }
        var runner = new RequestRunner(replica);
        Decision decision = runner.commitRequest(
                options.caller(),
                "import_vendor_groups",
                List.of(
                        options.fileName(),
                        Lists.transform(
                                lists.getGroupsList(),
                                list -> List.of(formatKey(list.getGroup()), List.copyOf(list.getDeviceIdsList())))),
                operation -> operation.setImportVendorGroups(lists));
        OperationResponse response = runner.awaitDelivery(decision, settings.deliveryTimeout());
        return new OperationResponse(
                response.outcome(),
                response.requestId(),
                (Strings.nullToEmpty(response.detail()) + " " + describeLists(lists)).strip(),
                null,
                null,
                response.effectiveRegions(),
                response.pendingRegions(),
                response.refusedRegions());
    }

    public Page<VendorGroupStatus> listGroups(PageRequest page) {
        String cursor = Strings.nullToEmpty(page.cursor());
        int separatorIndex = cursor.indexOf('/');
        VendorGroup previous = VendorGroups.createGroup(
                cursor.substring(0, Math.max(0, separatorIndex)), cursor.substring(separatorIndex + 1));
        return replica.readCurrentState(state -> Page.collectPage(
                state.getVendorGroups().streamComparisons(previous),
                page.limit(),
                comparison -> formatKey(comparison.group()),
                comparison -> new VendorGroupStatus(
                        comparison.group().getConnector(),
                        comparison.group().getName(),
                        comparison.isSuspended(),
                        comparison.hasList(),
                        limitIds(comparison.foreignIds()),
                        limitIds(comparison.unlistedIds()))));
    }

    private String describeLists(VendorGroupLists lists) {
        List<String> suspended = replica.readCurrentState(state -> lists.getGroupsList().stream()
                .map(state.getVendorGroups()::compareList)
                .filter(VendorGroupTable.Comparison::isSuspended)
                .map(comparison -> formatKey(comparison.group()))
                .toList());
        String confirmed = "%d of %d lists equal the enrolled members."
                .formatted(lists.getGroupsCount() - suspended.size(), lists.getGroupsCount());
        return suspended.isEmpty()
                ? confirmed
                : confirmed + " The others suspend their groups, such as " + limitIds(suspended)
                        + "; 'vendor-group list' has the differences.";
    }

    private VendorGroupLists readLists(FileUpload upload) throws IOException {
        List<String> connectors = context.config().connectors().stream()
                .filter(connector -> connector.getExpiryEnforcer() == ExpiryEnforcer.VENDOR)
                .map(ConnectorConfig::name)
                .toList();
        Map<VendorGroup, Set<String>> idsByGroup = new LinkedHashMap<>();
        CsvReader reader = upload.openReader(List.of("device_id", "connector", "vendor_group"));
        Column deviceIds = reader.getColumn("device_id");
        Column connectorNames = reader.getColumn("connector");
        Column groupNames = reader.getColumn("vendor_group");
        var groupSpellings = new SpellingCheck(reader, IdentifierColumn.VENDOR_GROUP);
        for (int rowCount = 0; reader.nextRow(); rowCount++) {
            if (rowCount == MAX_ROW_COUNT) {
                throw reader.createError(
                        "the file has more than " + MAX_ROW_COUNT + " rows; split it between two groups");
            }
            String connector = connectorNames.getChoice(connectors, name -> name);
            String deviceId = DeviceFileParser.checkIdentifier(deviceIds, deviceIds.getText());
            // A vendor's export also has the devices that it commands singly.
            if (!groupNames.isEmpty()) {
                groupSpellings.addId(DeviceFileParser.readName(groupNames));
                idsByGroup
                        .computeIfAbsent(
                                VendorGroups.createGroup(connector, DeviceFileParser.readName(groupNames)),
                                _ -> new LinkedHashSet<>())
                        .add(deviceId);
            }
        }
        groupSpellings.checkDirectory(
                replica.readCurrentState(CenterState::getDirectory), /* includesRemoved= */ false);
        VendorGroupLists.Builder builder = VendorGroupLists.newBuilder();
        idsByGroup.forEach(
                (group, ids) -> builder.addGroupsBuilder().setGroup(group).addAllDeviceIds(ids));
        VendorGroupLists lists = builder.build();
        if (idsByGroup.isEmpty()) {
            throw reader.createError("no row has a vendor_group");
        }
        if (lists.getSerializedSize() > MAX_LIST_BYTES) {
            throw reader.createError(
                    "the lists have more than " + MAX_LIST_BYTES + " bytes; split the file between two groups");
        }
        return lists;
    }

    /** A connector's name has no slash. */
    private static String formatKey(VendorGroup group) {
        return group.getConnector() + "/" + group.getName();
    }

    private static List<String> limitIds(List<String> ids) {
        return ids.stream().limit(MAX_LISTED_COUNT).toList();
    }
}
