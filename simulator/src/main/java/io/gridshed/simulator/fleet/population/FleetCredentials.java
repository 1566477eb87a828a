package io.gridshed.simulator.fleet.population;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.SignedBytes;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The credentials of the devices that one process runs, from the output of {@code device credentials}. */
public final class FleetCredentials {
    private static final List<String> COLUMNS = List.of("device_id", "key", "bootstrap_nodes");

    private final RankedBitSet requiredDevices;

    // By a device's rank among the required ones.
    private final byte[] keys;
    private final byte[] cellIndexes;
    private final @Nullable NodeList[] bootstrapNodes;

    private final Map<String, NodeList> nodeLists = new HashMap<>();

    /** The distinct values of the column {@code cell}. */
    private final List<String> cells = new ArrayList<>();

    private FleetCredentials(int deviceCount, IntPredicate isRequired) {
        requiredDevices = new RankedBitSet(deviceCount, isRequired);
        bootstrapNodes = new NodeList[requiredDevices.countBelow(deviceCount)];
        cellIndexes = new byte[bootstrapNodes.length];
        keys = new byte[Math.multiplyExact(bootstrapNodes.length, DeviceCredentials.KEY_LENGTH)];
    }

    /** Reads the rows of the devices that satisfy {@code isRequired}, and ignores all others. */
    public static FleetCredentials readFile(Path file, Population population, IntPredicate isRequired)
            throws IOException {
        var credentials = new FleetCredentials(population.getDeviceCount(), isRequired);
        try (CsvReader reader = CsvReader.openReader(file, COLUMNS)) {
            Column deviceId = reader.getColumn("device_id");
            Column key = reader.getColumn("key");
            Column nodes = reader.getColumn("bootstrap_nodes");
            Column cell = reader.getColumn("cell");
            while (reader.nextRow()) {
                int device = population.findDevice(deviceId.getText());
                if (device < 0 || !credentials.requiredDevices.containsNumber(device)) {
                    continue;
                }
                int rank = credentials.requiredDevices.countBelow(device);
                if (credentials.bootstrapNodes[rank] != null) {
                    throw deviceId.createError("is repeated");
                }
                credentials.setCell(device, cell.getOptionalText());
                try {
                    var row = new DeviceCredentials(
                            deviceId.getText(),
                            HexFormat.of().parseHex(key.getText()),
                            credentials.nodeLists.computeIfAbsent(nodes.getText(), NodeList::parseNodes));
                    System.arraycopy(
                            row.key(),
                            0,
                            credentials.keys,
                            rank * DeviceCredentials.KEY_LENGTH,
                            DeviceCredentials.KEY_LENGTH);
                    credentials.bootstrapNodes[rank] = row.bootstrapNodes();
                } catch (IllegalArgumentException e) {
                    throw reader.createError("invalid key or bootstrap_nodes: " + e.getMessage());
                }
            }
        }
        for (int device = 0; device < population.getDeviceCount(); device++) {
            if (credentials.requiredDevices.containsNumber(device)
                    && credentials.bootstrapNodes[credentials.requiredDevices.countBelow(device)] == null) {
                throw new InvalidInputException("%s: device_id=%s has no credentials; enroll the fleet first"
                        .formatted(file, Population.formatDeviceId(device)));
            }
        }
        return credentials;
    }

    /** Returns the hosts of all bootstrap nodes. */
    public List<String> listHosts() {
        return nodeLists.values().stream()
                .flatMap(list -> list.getNodes().stream())
                .map(NodeAddress::host)
                .distinct()
                .sorted()
                .toList();
    }

    public DeviceCredentials getCredentials(int device) {
        checkArgument(requiredDevices.containsNumber(device), "device=%s does not run in this process", device);
        int rank = requiredDevices.countBelow(device);
        return new DeviceCredentials(
                Population.formatDeviceId(device),
                Arrays.copyOfRange(
                        keys, rank * DeviceCredentials.KEY_LENGTH, (rank + 1) * DeviceCredentials.KEY_LENGTH),
                Objects.requireNonNull(bootstrapNodes[rank]));
    }

    /** Returns the site that first owns the device. */
    public String resolveCell(int device, Population population) {
        String cell = cells.get(cellIndexes[requiredDevices.countBelow(device)]);
        return cell.isEmpty() ? population.getRegion(device) : cell;
    }

    private void setCell(int device, String cell) {
        if (!cells.contains(cell)) {
            cells.add(cell);
        }
        cellIndexes[requiredDevices.countBelow(device)] = SignedBytes.checkedCast(cells.indexOf(cell));
    }
}
