package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceKey;
import io.gridshed.protocol.credential.DeviceCredentials;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys that the center has sent, because they derive from another region's secret. Only pages with such a device take memory. */
public record DeliveredKeys(DeviceTable table) {
    private static final List<DeviceField> WORDS = List.of(
            DeviceField.DELIVERED_KEY_WORD_0,
            DeviceField.DELIVERED_KEY_WORD_1,
            DeviceField.DELIVERED_KEY_WORD_2,
            DeviceField.DELIVERED_KEY_WORD_3);

    /** Ignores a key that is not the present one of a known device. */
    public void putKey(DeviceKey key) {
        int deviceIndex = table.getDeviceIds().findIndex(key.getDeviceId());
        if (deviceIndex != DeviceIdTable.NOT_FOUND
                && key.getKeyGeneration() == table.getValue(DeviceField.KEY_GENERATION, deviceIndex)
                && key.getKey().size() == DeviceCredentials.KEY_LENGTH) {
            ByteBuffer bytes = key.getKey().asReadOnlyByteBuffer();
            WORDS.forEach(word -> table.setValue(word, deviceIndex, bytes.getInt()));
            // Written last, so that no other thread finds a key whose words are still zero.
            table.setValue(DeviceField.DELIVERED_KEY_GENERATION, deviceIndex, key.getKeyGeneration() + 1);
        }
    }

    byte @Nullable [] findKey(int deviceIndex, int keyGeneration) {
        if (table.getValue(DeviceField.DELIVERED_KEY_GENERATION, deviceIndex) != keyGeneration + 1) {
            return null;
        }
        ByteBuffer key = ByteBuffer.allocate(DeviceCredentials.KEY_LENGTH);
        WORDS.forEach(word -> key.putInt(table.getValue(word, deviceIndex)));
        // A rotation raises the generation before it replaces the words.
        return table.getValue(DeviceField.KEY_GENERATION, deviceIndex) == keyGeneration ? key.array() : null;
    }
}
