package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.proto.dispatch.CellPower;
import io.gridshed.proto.dispatch.PowerProfile;
import io.gridshed.protocol.message.DeviceType;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Controllable power relative to rated power, according to a {@link PowerProfile}. Immutable. */
final class PowerRatios {
    private final Int2DoubleMap ratiosByCell = new Int2DoubleOpenHashMap();
    private final double[] ratedWattsByClass = new double[SurveyCells.CLASS_COUNT];
    private final double[] controllableWattsByClass = new double[SurveyCells.CLASS_COUNT];

    PowerRatios(PowerProfile profile) {
        for (CellPower sums : profile.getCellsList()) {
            ratiosByCell.put(sums.getCell(), (double) sums.getControllableWatts() / Math.max(1, sums.getRatedWatts()));
            ratedWattsByClass[SurveyCells.getClassIndex(sums.getCell())] += (double) sums.getRatedWatts();
            controllableWattsByClass[SurveyCells.getClassIndex(sums.getCell())] += (double) sums.getControllableWatts();
        }
    }

    /** Returns the ratio of the cell's class and size level or, if the profile has none, of its class. */
    double getRatio(int cell) {
        int classIndex = SurveyCells.getClassIndex(cell);
        if (SurveyCells.getTelemetry(classIndex) == Telemetry.NONE) {
            return getTypeRatio(SurveyCells.getDeviceType(classIndex));
        }
        return ratiosByCell.getOrDefault(SurveyCells.clearUsageLevel(cell), getClassRatio(classIndex));
    }

    /** Returns whether {@code older} misstates the controllable power of these classes by over {@code fraction} of it. */
    boolean differsFrom(PowerRatios older, double fraction) {
        double errorWatts = IntStream.range(0, SurveyCells.CLASS_COUNT)
                .mapToDouble(i -> Math.abs(getClassRatio(i) - older.getClassRatio(i)) * ratedWattsByClass[i])
                .sum();
        return errorWatts > fraction * Arrays.stream(controllableWattsByClass).sum();
    }

    /** Returns the ratio of the type's measured devices or, without any, the type's assumed duty. */
    private double getTypeRatio(DeviceType type) {
        double ratedWatts = 0;
        double controllableWatts = 0;
        for (int i = 0; i < SurveyCells.CLASS_COUNT; i++) {
            if (SurveyCells.getDeviceType(i) == type && SurveyCells.getTelemetry(i) != Telemetry.NONE) {
                ratedWatts += ratedWattsByClass[i];
                controllableWatts += controllableWattsByClass[i];
            }
        }
        return ratedWatts == 0 ? StratumResponse.getMinimumDutyFraction(type) : controllableWatts / ratedWatts;
    }

    private double getClassRatio(int classIndex) {
        return controllableWattsByClass[classIndex] / Math.max(1, ratedWattsByClass[classIndex]);
    }
}
