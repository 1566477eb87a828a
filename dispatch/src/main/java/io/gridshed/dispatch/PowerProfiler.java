package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.dispatch.CellPower;
import io.gridshed.proto.dispatch.PowerProfile;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Comparator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Sums the reported power of devices, or the profiles of other nodes, into a {@link PowerProfile}. Not thread-safe. */
public final class PowerProfiler {
    private static final int BATCH_SIZE = 1024;

    private final IntArrayList pendingDevices = new IntArrayList();
    private final IntArrayList pendingWatts = new IntArrayList();
    private final DeviceRegistry registry;
    private final BitSet usedDevices;
    private final Int2ObjectMap<CellPower.Builder> sumsByCell = new Int2ObjectOpenHashMap<>();

    public PowerProfiler(CellState state) {
        registry = state.getRegistry();
        usedDevices = BitSetUtil.bitsetOf(RoaringBitmap.or(state.getEvents().stream()
                .filter(event -> event.getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .map(event -> event.periods().devices())
                .iterator()));
    }

    /** Ignores a device that an unfinished event has used, since its power says nothing about the others'. */
    public void addDevice(int deviceIndex, int powerWatts) {
        if (!usedDevices.get(deviceIndex)) {
            pendingDevices.add(deviceIndex);
            pendingWatts.add(powerWatts);
            if (pendingDevices.size() == BATCH_SIZE) {
                addPendingDevices();
            }
        }
    }

    private void addPendingDevices() {
        int[] deviceIndexes = pendingDevices.toIntArray();
        int[] cells = SurveyCells.findOwnCells(registry, deviceIndexes, _ -> 0);
        int[] types = registry.getValues(DeviceField.DEVICE_TYPE, deviceIndexes);
        int[] ratedWatts = registry.getValues(DeviceField.RATED_WATTS, deviceIndexes);
        for (int i = 0; i < cells.length; i++) {
            addSums(
                    SurveyCells.clearUsageLevel(cells[i]),
                    ratedWatts[i],
                    LoadSurveyor.getControllableWatts(
                            DeviceType.ALL.get(types[i]), ratedWatts[i], pendingWatts.getInt(i)));
        }
        pendingDevices.clear();
        pendingWatts.clear();
    }

    public void addProfile(PowerProfile profile) {
        profile.getCellsList()
                .forEach(sums -> addSums(sums.getCell(), sums.getRatedWatts(), sums.getControllableWatts()));
    }

    public PowerProfile toProfile() {
        addPendingDevices();
        var profile = PowerProfile.newBuilder();
        sumsByCell.values().stream()
                .sorted(Comparator.comparingInt(CellPower.Builder::getCell))
                .forEach(profile::addCells);
        return profile.build();
    }

    private void addSums(int cell, long ratedWatts, long controllableWatts) {
        CellPower.Builder sums = sumsByCell.computeIfAbsent(
                cell, (int key) -> CellPower.newBuilder().setCell(key));
        sums.setRatedWatts(sums.getRatedWatts() + ratedWatts)
                .setControllableWatts(sums.getControllableWatts() + controllableWatts);
    }
}
