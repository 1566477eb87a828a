package io.gridshed.simulator.verification;

import com.google.common.base.Splitter;
import com.google.common.math.Stats;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.EventFacts;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Verifies 3-hour events that never took place, so that all shed is error. Each randomization draws {@code controlCount}
 * controls, and the other devices, at least as many, are treated.
 *
 * @param dates share the randomizations equally
 */
record PlaceboStudy(
        PlaceboHomes homes,
        List<LocalDate> dates,
        List<LocalDate> holidays,
        int minimumControlCount,
        int methodVersion) {
    enum Equipment {
        NONE,
        SOLAR,
        BATTERY
    }

    /** @param relativeError the credited shed as a share of the treated devices' expected absolute energy */
    record Outcome(Stats relativeError, double coveredFraction) {}

    private record Trial(double relativeError, boolean isCovered) {}

    /**
     * Arguments: readings file, time zone, dates, holidays, control counts, randomization count, minimum_control_count and
     * method version. Lists have commas.
     */
    public static void main(String[] arguments) throws IOException {
        var study = new PlaceboStudy(
                PlaceboHomes.readFile(Path.of(arguments[0]), ZoneId.of(arguments[1])),
                Splitter.on(',')
                        .splitToStream(arguments[2])
                        .map(LocalDate::parse)
                        .toList(),
                Splitter.on(',')
                        .splitToStream(arguments[3])
                        .map(LocalDate::parse)
                        .toList(),
                Integer.parseInt(arguments[6]),
                Integer.parseInt(arguments[7]));
        for (Equipment equipment : Equipment.values()) {
            for (String controlCount : Splitter.on(',').split(arguments[4])) {
                Outcome outcome =
                        study.runTrials(equipment, Integer.parseInt(controlCount), Integer.parseInt(arguments[5]));
                System.out.printf(
                        "%s, %s controls: bias %+.2f%% +- %.2f, covered %.1f%%%n",
                        equipment,
                        controlCount,
                        100 * outcome.relativeError.mean(),
                        100 * AccuracyStudy.Outcome.computeStandardError(outcome.relativeError),
                        100 * outcome.coveredFraction);
            }
        }
    }

    Outcome runTrials(Equipment equipment, int controlCount, int randomizationCount) {
        PlaceboHomes equipped = switch (equipment) {
            case NONE -> homes;
            case SOLAR -> homes.addSolarPanels();
            case BATTERY -> homes.meterSelfConsumingBatteries();
        };
        String deviceType = equipment == Equipment.BATTERY ? Participant.BATTERY_TYPE : "thermostat";
        var random = new SplittableRandom((equipment + " " + controlCount).hashCode());
        List<Trial> trials = new ArrayList<>();
        for (LocalDate date : dates) {
            Instant start = date.atTime(equipment == Equipment.SOLAR ? 13 : 16, 0)
                    .atZone(homes.timeZone())
                    .toInstant();
            List<DeviceReadings> devices = equipped.createDevices(2 * controlCount, start);
            ReadingLoader loader = cacheBlocks(new InMemoryReadings(devices));
            trials.addAll(random.splits(Math.ceilDiv(randomizationCount, dates.size())).toList().parallelStream()
                    .map(draws -> runTrial(
                            createParameters(start), drawArms(devices.size(), controlCount, deviceType, draws), loader))
                    .toList());
        }
        return new Outcome(
                Stats.of(trials.stream().mapToDouble(Trial::relativeError)),
                (double) trials.stream().filter(Trial::isCovered).count() / trials.size());
    }

    private static Trial runTrial(
            VerificationParameters parameters, List<Participant> participants, ReadingLoader loader) {
        InMemoryResult result = InMemoryResult.computeResult(parameters, participants, loader);
        ResultTotals totals = result.summary().computeTotals();
        // The mean of both arms is the same in every randomization, so dividing by it adds no bias.
        double meanEnergyWh = Stats.of(result.rows().stream().mapToLong(row -> Math.abs(row.meteredWh())))
                .mean();
        return new Trial(
                (double) totals.shedWh() / (double) totals.treatedCount() / meanEnergyWh,
                totals.shedLowWh() <= 0 && 0 <= totals.shedHighWh());
    }

    private static List<Participant> drawArms(
            int deviceCount, int controlCount, String deviceType, RandomGenerator random) {
        List<Boolean> isTreated = new ArrayList<>(Collections.nCopies(deviceCount, true));
        Collections.fill(isTreated.subList(0, controlCount), false);
        Collections.shuffle(isTreated, random);
        return IntStream.range(0, deviceCount)
                .mapToObj(index ->
                        Participant.createUnregistered("d" + index, index, deviceType, 0, isTreated.get(index)))
                .toList();
    }

    private VerificationParameters createParameters(Instant start) {
        return new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                start,
                start.plus(Duration.ofHours(3)),
                homes.intervalSeconds(),
                homes.timeZone(),
                holidays,
                List.of(),
                VerificationParameters.MAX_LOOK_BACK_DAYS,
                minimumControlCount,
                methodVersion == 1 ? null : methodVersion,
                methodVersion == 1 ? null : EventFacts.NONE,
                /* source= */ null);
    }

    private static ReadingLoader cacheBlocks(ReadingLoader loader) {
        Map<List<Object>, Optional<ReadingBlock>> blocks = new ConcurrentHashMap<>();
        return (firstIndex, endIndex, intervals) -> blocks.computeIfAbsent(
                        List.of(firstIndex, endIndex, intervals),
                        _ -> Optional.ofNullable(loader.loadReadings(firstIndex, endIndex, intervals)))
                .orElse(null);
    }
}
