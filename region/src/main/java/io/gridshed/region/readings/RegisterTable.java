package io.gridshed.region.readings;

import io.gridshed.core.readings.proto.BoundaryRegister;
import io.gridshed.core.readings.proto.RegisterBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The readings log's boundary registers, by device index. Only the apply thread uses it. */
final class RegisterTable {
    private final LongArrayList boundaryMillis = new LongArrayList();
    private final LongArrayList energyWattHours = new LongArrayList();
    private final BitSet interpolatedDevices = new BitSet();

    /** Keeps the first register of each device's latest boundary, and returns the kept ones in the order of {@code batch}. */
    RegisterBatch mergeBatch(RegisterBatch batch) {
        var kept = RegisterBatch.newBuilder();
        for (BoundaryRegister register : batch.getRegistersList()) {
            mergeRegister(register);
            kept.addRegisters(getRegister(register.getDeviceIndex()));
        }
        return kept.build();
    }

    RegisterTable copyTable() {
        var copy = new RegisterTable();
        copy.boundaryMillis.addAll(boundaryMillis);
        copy.energyWattHours.addAll(energyWattHours);
        copy.interpolatedDevices.or(interpolatedDevices);
        return copy;
    }

    List<BoundaryRegister> listRegisters() {
        return IntStream.range(0, boundaryMillis.size())
                .filter(deviceIndex -> boundaryMillis.getLong(deviceIndex) != 0)
                .mapToObj(this::getRegister)
                .toList();
    }

    void restoreRegisters(List<BoundaryRegister> registers) {
        boundaryMillis.clear();
        energyWattHours.clear();
        interpolatedDevices.clear();
        registers.forEach(this::mergeRegister);
    }

    private void mergeRegister(BoundaryRegister register) {
        int deviceIndex = register.getDeviceIndex();
        while (boundaryMillis.size() <= deviceIndex) {
            boundaryMillis.add(0);
            energyWattHours.add(0);
        }
        if (register.getBoundaryMillis() > boundaryMillis.getLong(deviceIndex)) {
            boundaryMillis.set(deviceIndex, register.getBoundaryMillis());
            energyWattHours.set(deviceIndex, register.getEnergyWattHours());
            interpolatedDevices.set(deviceIndex, register.getIsInterpolated());
        }
    }

    private BoundaryRegister getRegister(int deviceIndex) {
        return BoundaryRegister.newBuilder()
                .setDeviceIndex(deviceIndex)
                .setBoundaryMillis(boundaryMillis.getLong(deviceIndex))
                .setEnergyWattHours(energyWattHours.getLong(deviceIndex))
                .setIsInterpolated(interpolatedDevices.get(deviceIndex))
                .build();
    }
}
