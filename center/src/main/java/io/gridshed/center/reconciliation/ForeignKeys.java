package io.gridshed.center.reconciliation;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.Outbox;
import io.gridshed.proto.cell.DeviceKey;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RestoreDepartures;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.server.node.NodeContext;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the keys that a region needs and cannot derive: those of its present and former devices that were issued in
 * another region. Not thread-safe.
 */
final class ForeignKeys {
    private final DeviceKeyDeriver centerDeriver;
    private final Supplier<DeviceKeyDeriver> regionDeriver;
    private volatile boolean lacksSecret;

    ForeignKeys(NodeContext context, String region) {
        List<Secret> secrets = context.secrets().readDeviceSecrets();
        centerDeriver = new DeviceKeyDeriver(secrets);
        // A new region is in the configuration only after its links have been created.
        regionDeriver = Suppliers.memoize(() -> {
            String holder = DeviceKeyDeriver.getHolder(context.config().getCellIndex(region));
            return new DeviceKeyDeriver(
                    secrets.stream().map(secret -> secret.deriveSecret(holder)).toList());
        });
    }

    /** Lists the keys for {@code message}, which was built from {@code items}. */
    List<DeviceKey> listKeys(DeviceDirectory directory, List<OutboxItem> items, RegistryChange message) {
        DeviceKeyDeriver deriver = regionDeriver.get();
        // The directory is read in place of the packed records, which would have to be decoded.
        Stream<DeviceKey> enrolledKeys = items.stream()
                .filter(OutboxItem::hasEnrolledDevices)
                .flatMapToInt(item -> IntStream.concat(
                        Bitmaps.decodeBitmap(item.getEnrolledDevices()).stream(),
                        Outbox.listCommittedRecords(item).stream()
                                .mapToInt(record -> directory.findDeviceIndex(record.getDeviceId()))))
                .filter(index -> !deriver.hasSecret(directory.getKeyGeneration(index)))
                .mapToObj(index -> deriveKey(directory.getDeviceId(index), directory.getKeyGeneration(index)));
        Stream<DeviceKey> otherKeys = streamRecords(message)
                .filter(record -> !deriver.hasSecret(record.getKeyGeneration()))
                .map(record -> deriveKey(record.getDeviceId(), record.getKeyGeneration()));
        return Stream.concat(enrolledKeys, otherKeys).toList();
    }

    /** Returns whether another center node has issued a key of a secret that this process has not read. Any thread may call it. */
    boolean lacksSecret() {
        return lacksSecret;
    }

    private DeviceKey deriveKey(String deviceId, int keyGeneration) {
        if (!centerDeriver.hasSecret(keyGeneration)) {
            lacksSecret = true;
            throw new IllegalStateException("This node lacks the secret of key_generation=" + keyGeneration
                    + ". Install its bundle, and restart it.");
        }
        return DeviceKey.newBuilder()
                .setDeviceId(deviceId)
                .setKeyGeneration(keyGeneration)
                .setKey(ByteString.copyFrom(centerDeriver.deriveKey(deviceId, keyGeneration)))
                .build();
    }

    private static Stream<DeviceRecord> streamRecords(RegistryChange change) {
        return Streams.concat(
                change.getBatch().getChangesList().stream().flatMap(ForeignKeys::streamRecords),
                change.getEnrollDevices().getDevicesList().stream(),
                change.getRedirectDevices().getDevicesList().stream(),
                change.getAdoptDevices().getRecordsList().stream().map(TransferRecord::getDevice),
                change.getRestoreDepartures().getDeparturesList().stream().map(RestoreDepartures.Departure::getDevice));
    }
}
