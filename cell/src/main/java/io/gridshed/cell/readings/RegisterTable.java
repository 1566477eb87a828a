package io.gridshed.cell.readings;

import com.google.protobuf.ByteString;
import io.gridshed.proto.readings.DeviceRegisters;
import io.gridshed.proto.readings.RegisterBatch;
import io.gridshed.settlement.readings.RegisterSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.BinaryOperator;

/** The readings log's encoded {@link RegisterSet}s, by device index. Only the apply thread uses it. */
final class RegisterTable {
    private final Int2ObjectMap<ByteString> registersByDevice = new Int2ObjectOpenHashMap<>();

    /** Returns the merged sets in the order of {@code batch}. */
    RegisterBatch mergeBatch(RegisterBatch batch, int formatVersion) {
        BinaryOperator<RegisterSet> merge = formatVersion > 4 ? RegisterSet::mergeWith : RegisterSet::mergeAsVersion4;
        var merged = RegisterBatch.newBuilder();
        for (DeviceRegisters additions : batch.getRegistersList()) {
            int deviceIndex = additions.getDeviceIndex();
            if (!additions.getRegisters().isEmpty()) {
                registersByDevice.put(
                        deviceIndex,
                        merge.apply(
                                        RegisterSet.parseBytes(
                                                getRegisters(deviceIndex).getRegisters()),
                                        RegisterSet.parseBytes(additions.getRegisters()))
                                .toBytes());
            }
            merged.addRegisters(getRegisters(deviceIndex));
        }
        return merged.build();
    }

    RegisterTable copyTable() {
        var copy = new RegisterTable();
        copy.registersByDevice.putAll(registersByDevice);
        return copy;
    }

    List<DeviceRegisters> listRegisters() {
        return registersByDevice
                .keySet()
                .intStream()
                .sorted()
                .mapToObj(this::getRegisters)
                .toList();
    }

    void restoreRegisters(List<DeviceRegisters> devices) {
        registersByDevice.clear();
        devices.forEach(device -> registersByDevice.put(device.getDeviceIndex(), device.getRegisters()));
    }

    private DeviceRegisters getRegisters(int deviceIndex) {
        return DeviceRegisters.newBuilder()
                .setDeviceIndex(deviceIndex)
                .setRegisters(registersByDevice.getOrDefault(deviceIndex, ByteString.EMPTY))
                .build();
    }
}
