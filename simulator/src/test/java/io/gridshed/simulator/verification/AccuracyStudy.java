package io.gridshed.simulator.verification;

import com.google.common.math.Stats;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.appliance.DeviceTypeSettings;
import io.gridshed.simulator.appliance.LoadModel;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Compares {@code control_group} totals with the appliance models' truth over many seeds, without a cluster. The fleet
 * has the device mix and region sizes of {@code scenarios/peak-event.yaml}, with one stratum per region and type.
 *
 * @param eventSeconds the length of the curtailment, which starts with the window
 * @param historyDayCount 0 for a new deployment, in which no device has a profile
 */
record AccuracyStudy(LoadModel loadModel, int deviceCount, int eventSeconds, int intervalSeconds, int historyDayCount) {
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");
    private static final double TREATED_FRACTION = 0.3;

    /** The share of treated devices that confirm the command and ignore it. */
    private static final double INERT_FRACTION = 0.05;

    private static final double[] CUMULATIVE_REGION_FRACTIONS = {0.36, 0.66, 0.87, 1};
    private static final double[] CUMULATIVE_TYPE_FRACTIONS = {0.55, 0.85, 0.90, 1};
    private static final Map<DeviceType, DeviceTypeSettings> DEVICE_TYPES = Map.of(
            DeviceType.THERMOSTAT, new DeviceTypeSettings(0.55, 1.6, 0.32, 0.1, 1.0),
            DeviceType.WATER_HEATER, new DeviceTypeSettings(0.30, 4, 4, 0.1, 0.08),
            DeviceType.BATTERY, new DeviceTypeSettings(0.05, 0, 0.32, 0.1, 1.0),
            DeviceType.EV_CHARGER, new DeviceTypeSettings(0.10, 6.4, 6.4, 0.1, 0.05));

    /** @param inertShare the mean shed credited to a device that did nothing, relative to the true mean of all */
    record Trial(double trueShedWh, ResultTotals totals, double inertShare) {
        double computeRelativeError() {
            return totals.shedWh() / trueShedWh - 1;
        }

        boolean isCovered() {
            return totals.shedLowWh() <= trueShedWh && trueShedWh <= totals.shedHighWh();
        }
    }

    record Outcome(Stats relativeError, Stats roundingShare, Stats inertShare, long coveredCount) {
        static double computeStandardError(Stats values) {
            return values.sampleStandardDeviation() / Math.sqrt((double) values.count());
        }
    }

    /** Arguments: load model, device count, event and interval in seconds, days of history, and seed count. */
    public static void main(String[] arguments) {
        var study = new AccuracyStudy(
                LoadModel.valueOf(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]),
                Integer.parseInt(arguments[4]));
        Outcome outcome = study.runTrials(Integer.parseInt(arguments[5]));
        System.out.printf(
                "%s: bias %+.2f%% +- %.2f, standard deviation %.2f%%, range %+.2f%% to %+.2f%%, rounding %+.2f%%, covered %d of %d, inert devices earn %+.1f%% +- %.1f%n",
                study,
                100 * outcome.relativeError.mean(),
                100 * Outcome.computeStandardError(outcome.relativeError),
                100 * outcome.relativeError.sampleStandardDeviation(),
                100 * outcome.relativeError.min(),
                100 * outcome.relativeError.max(),
                100 * outcome.roundingShare.mean(),
                outcome.coveredCount,
                outcome.relativeError.count(),
                100 * outcome.inertShare.mean(),
                100 * Outcome.computeStandardError(outcome.inertShare));
    }

    Outcome runTrials(int seedCount) {
        List<Trial> trials = LongStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToObj(this::runTrial)
                .toList();
        return new Outcome(
                summarizeTrials(trials, Trial::computeRelativeError),
                summarizeTrials(trials, trial -> trial.totals.roundingErrorWh() / trial.trueShedWh),
                summarizeTrials(trials, Trial::inertShare),
                trials.stream().filter(Trial::isCovered).count());
    }

    private Trial runTrial(long seed) {
        var model =
                new ApplianceModel(loadModel, DEVICE_TYPES, BehaviorSettings.DEFAULT, null, seed, START.toEpochMilli());
        var random = new SplittableRandom(seed);
        List<Participant> participants = new ArrayList<>();
        List<DeviceReadings> readings = new ArrayList<>();
        BitSet inertDevices = new BitSet();
        double trueShedWh = 0;
        for (int index = 0; index < deviceCount; index++) {
            DeviceType type = DeviceType.ALL.get(drawIndex(random, CUMULATIVE_TYPE_FRACTIONS));
            int stratum = drawIndex(random, CUMULATIVE_REGION_FRACTIONS) * DeviceType.ALL.size() + type.ordinal();
            boolean isTreated = random.nextDouble() < TREATED_FRACTION;
            inertDevices.set(index, isTreated && random.nextDouble() < INERT_FRACTION);
            Appliance appliance = model.createAppliance(index, type);
            if (isTreated && !inertDevices.get(index)) {
                appliance.startCurtailment(createAction(type), ComfortLimit.APPLIANCE_DEFAULT);
            }
            participants.add(Participant.createUnregistered(
                    seed + "-" + index, index, type.getExternalName(), stratum, isTreated));
            readings.add(meterAppliance(appliance).buildReadings(index));
            trueShedWh += appliance.getBaselineEnergyWattHours() - appliance.getEnergyWattHours();
        }

        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                START,
                START.plusSeconds((long) countWindowIntervals() * intervalSeconds),
                intervalSeconds,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                historyDayCount,
                VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT);
        InMemoryResult result = InMemoryResult.computeResult(parameters, participants, new InMemoryReadings(readings));
        double inertShedWh = inertDevices.stream()
                .mapToDouble(index -> (double) result.rows().get(index).shedWh())
                .sum();
        ResultTotals totals = result.summary().computeTotals();
        return new Trial(
                trueShedWh, totals, inertShedWh / inertDevices.cardinality() / (trueShedWh / totals.treatedCount()));
    }

    /** Reads the window on each earlier day, then runs the appliance through it, rounding as an energy counter does. */
    private DeviceReadings.Builder meterAppliance(Appliance appliance) {
        var readings = new DeviceReadings.Builder();
        long intervalMillis = intervalSeconds * 1000L;
        for (int daysAgo = historyDayCount; daysAgo > 0; daysAgo--) {
            for (int interval = 0; interval < countWindowIntervals(); interval++) {
                int offset = interval - daysAgo * 24 * 3600 / intervalSeconds;
                int wattHours =
                        appliance.getHistoryWattHours(START.toEpochMilli() + offset * intervalMillis, intervalSeconds);
                readings.acceptReading(offset, wattHours, ReadingFlags.PRESENT);
            }
        }
        long previousCounter = 0;
        for (int interval = 0; interval < countWindowIntervals(); interval++) {
            long endMillis = (interval + 1) * intervalMillis;
            if (endMillis > eventSeconds * 1000L) {
                appliance.advanceTo(START.toEpochMilli() + eventSeconds * 1000L);
                appliance.endCurtailment();
            }
            appliance.advanceTo(START.toEpochMilli() + endMillis);
            long counter = Math.round(appliance.getEnergyWattHours());
            readings.acceptReading(interval, (int) (counter - previousCounter), ReadingFlags.PRESENT);
            previousCounter = counter;
        }
        return readings;
    }

    private int countWindowIntervals() {
        return Math.ceilDiv(eventSeconds, intervalSeconds);
    }

    static Action.Curtailment createAction(DeviceType type) {
        return switch (type) {
            case THERMOSTAT -> new Action.SetpointOffset(20);
            case WATER_HEATER -> new Action.WaterHeaterShed();
            case BATTERY -> new Action.BatteryDischarge(3000);
            case EV_CHARGER -> new Action.ChargingLimit(0);
        };
    }

    private static int drawIndex(SplittableRandom random, double[] cumulativeFractions) {
        double draw = random.nextDouble();
        int index = 0;
        while (draw >= cumulativeFractions[index]) {
            index++;
        }
        return index;
    }

    private static Stats summarizeTrials(List<Trial> trials, ToDoubleFunction<Trial> measure) {
        return Stats.of(trials.stream().mapToDouble(measure));
    }
}
