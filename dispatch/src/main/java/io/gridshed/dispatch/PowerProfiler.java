package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.dispatch.CellPower;
import io.gridshed.proto.dispatch.PowerProfile;
import io.gridshed.registry.device.DeviceRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Sums the reported power of devices, or the profiles of other nodes, into a {@link PowerProfile}. Not thread-safe. */
public final class PowerProfiler {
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
            int ratedWatts = registry.getRatedWatts(deviceIndex);
            addSums(
                    SurveyCells.clearUsageLevel(SurveyCells.findOwnCell(registry, deviceIndex, 0)),
                    ratedWatts,
                    LoadSurveyor.getControllableWatts(registry.getDeviceType(deviceIndex), ratedWatts, powerWatts));
        }
    }

    public void addProfile(PowerProfile profile) {
        profile.getCellsList()
                .forEach(sums -> addSums(sums.getCell(), sums.getRatedWatts(), sums.getControllableWatts()));
    }

    public PowerProfile toProfile() {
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
