package io.gridshed.simulator.check;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.ListMultimap;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RunCells;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The devices of one partition under dense indexes. Immutable after construction. */
final class DeviceFacts {
    /**
     * Shared by all devices with equal attributes.
     *
     * @param regions the device's first region, and every region to which it may have been moved
     * @param moves the requests that may have moved it, in the order in which they were first sent
     */
    record Attributes(
            List<String> regions,
            List<Move> moves,
            String feeder,
            String substation,
            String transport,
            String vendorCloud,
            boolean isExempt,
            boolean isOptedOut) {
        /** Returns whether the device is behind an adapter, which may turn one desired state into several commands. */
        boolean isEquipment() {
            return transport.equals(ConnectorConfig.OCPP_KIND) || transport.equals(ConnectorConfig.VENDOR_CLOUD_KIND);
        }

        String getConnectorName() {
            return vendorCloud.isEmpty() ? transport : vendorCloud;
        }

        /** Returns when the first move was sent, or {@link RunFacts#NEVER}. */
        long getFirstMoveMicros() {
            return moves.isEmpty() ? RunFacts.NEVER : moves.getFirst().sentMicros();
        }
    }

    /**
     * @param destinations the cell, or every cell of the region if the history does not name it
     * @param acknowledgedMicros {@link RunFacts#NEVER} if no attempt was acknowledged
     */
    record Move(List<String> destinations, long sentMicros, long acknowledgedMicros) {}

    private final DeviceIdTable deviceIds = new DeviceIdTable();
    private final List<Attributes> attributes = new ArrayList<>();

    /** Has no device. */
    DeviceFacts() {}

    DeviceFacts(HistorySource source, ListMultimap<String, OperatorRecord> attemptsByRequestId, RunCells cells) {
        Interner<Attributes> interner = Interners.newStrongInterner();
        source.forEachRow(
                HistoryTables.DEVICES,
                row -> addDevice(
                        row.deviceId(),
                        interner.intern(new Attributes(
                                row.cell().isEmpty() ? cells.listCells(row.region()) : List.of(row.cell()),
                                List.of(),
                                row.feeder(),
                                row.substation(),
                                row.transport(),
                                row.vendorCloud(),
                                row.isExempt(),
                                row.isOptedOut()))));
        if (attributes.isEmpty()) {
            throw new InvalidInputException("devices.csv is missing or has no rows");
        }
        for (Collection<OperatorRecord> request : attemptsByRequestId.asMap().values()) {
            OperatorRecord attempt = request.iterator().next();
            String destination = attempt.destinationRegion();
            if (destination == null
                    || request.stream().allMatch(other -> other.outcome() == OperatorRecord.Outcome.REFUSED)) {
                continue;
            }
            Optional<OperatorRecord> acknowledgement = request.stream()
                    .filter(other -> other.outcome() == OperatorRecord.Outcome.ACKNOWLEDGED)
                    .min(Comparator.comparingLong(OperatorRecord::receivedMicros));
            for (int device : findIndexes(attempt.deviceIds())) {
                var move = new Move(
                        acknowledgement
                                .map(other -> other.destinationCells().get(getDeviceId(device)))
                                .map(List::of)
                                .orElseGet(() -> cells.listCells(destination)),
                        attempt.sentMicros(),
                        acknowledgement.map(OperatorRecord::receivedMicros).orElse(RunFacts.NEVER));
                Attributes old = attributes.get(device);
                List<String> regions = Stream.concat(old.regions().stream(), move.destinations().stream())
                        .distinct()
                        .toList();
                attributes.set(
                        device,
                        interner.intern(new Attributes(
                                regions,
                                Stream.concat(old.moves().stream(), Stream.of(move))
                                        .toList(),
                                old.feeder(),
                                old.substation(),
                                old.transport(),
                                old.vendorCloud(),
                                old.isExempt(),
                                old.isOptedOut())));
            }
        }
    }

    private void addDevice(String deviceId, Attributes deviceAttributes) {
        if (!DeviceIdTable.isValidId(deviceId) || deviceIds.addId(deviceId) != attributes.size()) {
            throw new InvalidInputException("devices.csv: device_id=" + deviceId + " is repeated or invalid");
        }
        attributes.add(deviceAttributes);
    }

    int getCount() {
        return attributes.size();
    }

    int getIndex(String deviceId) {
        int index = deviceIds.findIndex(deviceId);
        if (index == DeviceIdTable.NOT_FOUND) {
            throw new InvalidInputException(
                    "The history names device_id=" + deviceId + ", which is not in devices.csv");
        }
        return index;
    }

    /** Leaves out the devices of other partitions. */
    int[] findIndexes(List<String> ids) {
        return ids.stream()
                .mapToInt(deviceIds::findIndex)
                .filter(index -> index != DeviceIdTable.NOT_FOUND)
                .toArray();
    }

    String getDeviceId(int device) {
        return deviceIds.getId(device);
    }

    Attributes getAttributes(int device) {
        return attributes.get(device);
    }

    /** Returns the regions that may have owned the device at some time in the closed period. */
    List<String> findOwners(int device, long fromMicros, long toMicros) {
        Attributes current = attributes.get(device);
        if (current.moves().isEmpty()) {
            return current.regions();
        }
        long lastSentMicros = current.moves().stream()
                .filter(move -> move.acknowledgedMicros() < fromMicros)
                .mapToLong(Move::sentMicros)
                .max()
                .orElse(0);
        return Stream.concat(
                        current.regions().stream().limit(lastSentMicros == 0 ? 1 : 0),
                        current.moves().stream()
                                .filter(move ->
                                        move.sentMicros() <= toMicros && move.acknowledgedMicros() >= lastSentMicros)
                                .flatMap(move -> move.destinations().stream()))
                .distinct()
                .toList();
    }

    List<String> getRegions(int device) {
        return attributes.get(device).regions();
    }
}
