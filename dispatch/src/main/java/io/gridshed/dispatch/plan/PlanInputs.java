package io.gridshed.dispatch.plan;

import io.gridshed.proto.plan.TracePoint;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;

/**
 * The state of an event and its fleet from which a plan starts. Devices are measured by their rated power.
 *
 * @param targetFractions the target in each step, relative to the event's peak target
 * @param reuseSegmentIndex the segment of the selection order before which rounds reuse released devices
 * @param windowFractions the rotation windows to choose from. The first is kept unless another is clearly better.
 * @param measuredWatts the shed once the commands in flight have settled
 * @param measurementErrorWatts its standard error; infinite if there is no measurement
 * @param wasSustainable whether the previous plan held the same target
 */
@SuppressWarnings("ArrayRecordComponent") // Inputs are never compared, and no array is modified.
public record PlanInputs(
        PlanGrid grid,
        long hourMillis,
        double[] targetFractions,
        List<TypeInputs> types,
        int reuseSegmentIndex,
        List<Double> windowFractions,
        CommandLimit commandLimit,
        double measuredWatts,
        double measurementErrorWatts,
        boolean wasSustainable) {
    /** The limit on commanded load. */
    @FunctionalInterface
    public interface CommandLimit {
        /** @param rotatedWatts the nominal load of the devices that the plan has rotated */
        double computeLimitWatts(double peakWatts, double rotatedWatts, double reboundWatts);
    }

    /**
     * The devices of one type.
     *
     * @param knownLoadUntilMillis after this time, {@code forecast} is only an assumption
     * @param trace the event's own, up to the present
     * @param minimumLoadRatio the least load ratio that counts as nominal load
     * @param commandedRatio the commanded load relative to the nominal one, by the hours in the event
     * @param segmentWatts the unused devices in each consecutive segment of the selection order
     * @param lateWatts by step, the devices that have become eligible since the plan's start, as when a rest ends
     */
    public record TypeInputs(
            DeviceType type,
            TypeModel model,
            LoadForecast forecast,
            long knownLoadUntilMillis,
            List<TracePoint> trace,
            int candidateCount,
            double candidateRatedWatts,

            double minimumLoadRatio,
            DoubleUnaryOperator commandedRatio,
            double[] segmentWatts,
            double[] lateWatts,
            Rotation rotation) {}

    /**
     * When duration limits remove devices. Each array is indexed by step.
     *
     * @param assignedSurvival the share of the assigned devices that remain
     * @param reusableWatts the released devices that could still be curtailed
     * @param getAdditionSurvivals for a rotation window, and by the step in which unused devices are added, the share of them that remain
     * @param displacedFraction the share of the unused devices that another event curtails
     * @param displacedMillis for how long it has done so, on average
     */
    public record Rotation(
            double[] assignedSurvival,
            double[] reusableWatts,
            DoubleFunction<double[][]> getAdditionSurvivals,
            double displacedFraction,
            long displacedMillis) {}
}
