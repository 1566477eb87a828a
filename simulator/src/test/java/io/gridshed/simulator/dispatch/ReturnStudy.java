package io.gridshed.simulator.dispatch;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.centerstate.CellShares;
import io.gridshed.centerstate.RampShares;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.simulator.appliance.Appliance;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs an event at half of its capacity, and compares the true return of its load with its limits. */
final class ReturnStudy {
    private static final int START_SECONDS = 30;
    private static final int MINUTE_SECONDS = 60;
    private static final double REBOUND_LIMIT_RATIO = 0.5;

    /** The limits of three feeders, relative to their parts of the event's rebound limit. */
    private static final List<Double> FEEDER_LIMIT_RATIOS = List.of(0.8, 0.9, 1.0);

    enum Stop {
        END,
        CANCEL_ALL,
        CELL_LOSS
    }

    /** Peaks are means over a minute, relative to their limits. */
    record Rebound(
            double peakRatio,
            List<Double> feederPeakRatios,
            List<String> feedersWithShownExcess,
            double plannedPeakRatio,
            long comfortViolationCount,
            double windowHours,
            double returnHours) {}

    /** The true and the reported ramp are relative to the limit. */
    record Ramp(double peakRatio, double reportedExcessRatio) {}

    final ClosedLoop loop;
    private final int hourSeconds;
    private final int endSeconds;
    private final double targetWatts;

    ReturnStudy(LoopFleet fleet, int deviceCount, long seed, double eventHours, double limitHours) {
        loop = new ClosedLoop(fleet, ClosedLoop.TWO_REGIONS, deviceCount, seed);
        hourSeconds = (int) (3600 / fleet.behavior().timeFactor());
        endSeconds = START_SECONDS + (int) (eventHours * hourSeconds);
        loop.regions.values().forEach(region -> {
            region.presenceRoundCount = 10;
            region.qualifyMeters();
        });
        loop.putProgram(Program.newBuilder().setMaxEventDurationMillis((long) (limitHours * hourSeconds * 1000)));
        loop.runUntil(START_SECONDS);
        targetWatts = loop
                        .quoteCapacity(loop.createSpec("a", 1, START_SECONDS, endSeconds)
                                .build())
                        .values()
                        .stream()
                        .mapToDouble(quote -> quote.getPlan().getSustainedCapacityWatts())
                        .sum()
                / 2;
    }

    /**
     * Prints each seed's run with and without limits. Arguments: {@code rebound} or a {@link Stop}; fleet ({@code physical} or a
     * {@link FieldFleet} variant); device count; first and last seed; the event's hours; for {@code rebound} the hours of the
     * duration limit or 0, and otherwise the ramp limit per minute as a share of the target; optionally the time factor.
     */
    public static void main(String[] arguments) {
        LoopFleet fleet =
                arguments[1].equals("physical") ? LoopFleet.PHYSICAL : FieldFleet.createVariant(arguments[1], 1);
        if (arguments.length > 7) {
            fleet = fleet.withBehavior(Map.of("time_factor", Integer.parseInt(arguments[7])));
        }
        boolean isRebound = arguments[0].equals("rebound");
        double limit = Double.parseDouble(arguments[6]);
        for (long seed = Long.parseLong(arguments[3]); seed <= Long.parseLong(arguments[4]); seed++) {
            for (boolean hasLimits : List.of(true, false)) {
                var study = new ReturnStudy(
                        fleet,
                        Integer.parseInt(arguments[2]),
                        seed,
                        Double.parseDouble(arguments[5]),
                        isRebound ? limit : 0);
                Object outcome = isRebound
                        ? study.runRebound(hasLimits)
                        : study.runRamp(Stop.valueOf(arguments[0].toUpperCase(Locale.ROOT)), limit, hasLimits);
                System.out.printf(
                        "%s seed=%d target_mw=%.2f has_limits=%s %s%n",
                        String.join(" ", arguments), seed, study.targetWatts / 1e6, hasLimits, outcome);
            }
        }
    }

    Rebound runRebound(boolean hasLimits) {
        double limitWatts = REBOUND_LIMIT_RATIO * targetWatts;
        List<Double> feederLimits = FEEDER_LIMIT_RATIOS.stream()
                .map(ratio -> ratio
                        * limitWatts
                        * getNorth().devices.size()
                        / loop.streamDevices().count()
                        / LoopCell.FEEDER_COUNT)
                .toList();
        EventSpec.Builder spec = loop.createSpec("a", targetWatts, START_SECONDS, endSeconds);
        if (hasLimits) {
            var limits = FeederLimits.newBuilder();
            IntStream.range(0, feederLimits.size())
                    .forEach(i -> limits.putMaxReboundWatts("f" + i, Math.round(feederLimits.get(i))));
            getNorth().applyChange(RegistryChange.newBuilder().setPutFeederLimits(limits));
            spec.getReturnLimitsBuilder()
                    .setMaxReboundWatts((long) limitWatts)
                    .setMinWindowMillis(spec.getRestoreWindowMillis());
            lengthenWindow(spec, ReturnForecast::getReboundWindowMillis);
        }
        double plannedWatts = streamForecasts(spec)
                .mapToDouble(ReturnForecast::getPeakReboundWatts)
                .sum();
        loop.submitEvent(spec);
        loop.runUntil(endSeconds + 1);
        int returnSeconds = endSeconds;
        double peakWatts = 0;
        var feederRatios = new double[feederLimits.size()];
        for (int seconds = endSeconds; seconds < returnSeconds + hourSeconds; seconds += MINUTE_SECONDS) {
            double[] before = measureFeederWattHours();
            loop.runUntil(seconds + MINUTE_SECONDS + 1);
            double[] after = measureFeederWattHours();
            Arrays.setAll(
                    feederRatios, i -> Math.max(feederRatios[i], 60 * (after[i] - before[i]) / feederLimits.get(i)));
            peakWatts = Math.max(peakWatts, -loop.getTrueShedWatts(seconds, seconds + MINUTE_SECONDS));
            returnSeconds = loop.streamDevices().anyMatch(device -> device.isCurtailed)
                    ? seconds + MINUTE_SECONDS
                    : returnSeconds;
        }
        return new Rebound(
                peakWatts / limitWatts,
                Doubles.asList(feederRatios),
                getNorth().getEvent("a").controllerState().getReturnForecast().getFeederExcessesList().stream()
                        .map(FeederExcess::getFeeder)
                        .toList(),
                plannedWatts / limitWatts,
                loop.streamDevices()
                        .filter(device -> device.appliance.hasViolatedComfort())
                        .count(),
                spec.getRestoreWindowMillis() / 1000.0 / hourSeconds,
                (double) (returnSeconds - endSeconds) / hourSeconds);
    }

    /** Divides the target between two events, which stop together. */
    Ramp runRamp(Stop stop, double limitRatio, boolean hasLimit) {
        double limitWatts = limitRatio * targetWatts;
        loop.rampShares = hasLimit
                ? RampShares.splitLimit(
                        (long) limitWatts, Maps.transformValues(loop.regions, region -> (double) region.devices.size()))
                : Map.of();
        List<String> eventIds = List.of("a", "b");
        for (String eventId : eventIds) {
            int startSeconds = START_SECONDS + 20 * eventIds.indexOf(eventId);
            EventSpec.Builder spec = loop.createSpec(
                    eventId, targetWatts / 2, startSeconds, stop == Stop.END ? endSeconds : endSeconds + 900);
            lengthenWindow(spec, ReturnForecast::getRampWindowMillis);
            loop.submitEvent(spec);
            loop.runUntil(startSeconds + 20);
        }
        loop.runUntil(endSeconds);
        if (stop == Stop.CANCEL_ALL) {
            eventIds.forEach(eventId -> loop.cancelEvent(eventId, 0));
        } else if (stop == Stop.CELL_LOSS) {
            loop.streamDevices().forEach(device -> device.isOnline = false);
        }
        loop.runUntil(endSeconds + 20);
        List<CellEvent> events = loop.regions.values().stream()
                .flatMap(region -> eventIds.stream().map(region::getEvent))
                .toList();
        double excessWatts = events.stream()
                .map(event -> event.controllerState().getReturnForecast())
                .mapToDouble(forecast -> (double)
                        (stop == Stop.CELL_LOSS
                                ? forecast.getLeaseExcessWattsPerMinute()
                                : forecast.getRampExcessWattsPerMinute()))
                .sum();
        int lastSeconds = endSeconds
                + 300
                + (int) ((events.stream()
                                        .mapToLong(CellEvent::getHardEndMillis)
                                        .max()
                                        .orElseThrow()
                                - loop.getNowMillis())
                        / 1000);
        loop.runUntil(lastSeconds + 2 * MINUTE_SECONDS);
        double peakWatts = 0;
        for (int seconds = endSeconds; seconds < lastSeconds; seconds += ClosedLoop.SAMPLE_SECONDS) {
            peakWatts = Math.max(
                    peakWatts,
                    loop.getTrueShedWatts(seconds - MINUTE_SECONDS, seconds)
                            - loop.getTrueShedWatts(seconds, seconds + MINUTE_SECONDS));
        }
        return new Ramp(peakWatts / limitWatts, excessWatts / limitWatts);
    }

    private void lengthenWindow(EventSpec.Builder spec, ToLongFunction<ReturnForecast> getWindowMillis) {
        spec.setRestoreWindowMillis(
                streamForecasts(spec).mapToLong(getWindowMillis).reduce(spec.getRestoreWindowMillis(), Math::max));
    }

    /** Quotes each region's share, as the center does. */
    private Stream<ReturnForecast> streamForecasts(EventSpec.Builder spec) {
        long totalWatts = spec.getTargetWatts();
        return CellShares.splitTarget(
                        totalWatts, CellShares.computeShareWeights(totalWatts, loop.quoteCapacity(spec.build())))
                .entrySet()
                .stream()
                .map(share -> loop.regions
                        .get(share.getKey())
                        .planner
                        .quoteCapacity(
                                spec.clone()
                                        .setTargetWatts(share.getValue())
                                        .setTotalTargetWatts(totalWatts)
                                        .setRampShareWattsPerMinute(loop.rampShares.getOrDefault(share.getKey(), 0L))
                                        .build(),
                                loop.getNowMillis()))
                .map(quote -> quote.getPlan().getReturnForecast());
    }

    /** Returns the energy above the baseline on each feeder of the first region. */
    private double[] measureFeederWattHours() {
        var wattHours = new double[LoopCell.FEEDER_COUNT];
        for (int i = 0; i < getNorth().devices.size(); i++) {
            Appliance appliance = getNorth().devices.get(i).appliance;
            wattHours[i % LoopCell.FEEDER_COUNT] +=
                    appliance.getEnergyWattHours() - appliance.getBaselineEnergyWattHours();
        }
        return wattHours;
    }

    private LoopCell getNorth() {
        return loop.regions.get("north");
    }
}
