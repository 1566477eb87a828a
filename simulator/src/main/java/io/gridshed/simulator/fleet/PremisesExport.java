package io.gridshed.simulator.fleet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.readings.MeterImportReport;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.readings.MeterDetails;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.Household;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.PremisesMeterSettings;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes the premises meters of a running fleet as the two files that a utility would import. */
public record PremisesExport(Population population, Path directory) {
    public static final String METER_FILE = "meters.csv";
    public static final String READINGS_FILE = "meter-readings.csv";
    private static final int HOMES_PER_STEP = 1000;

    /** Returns null if the scenario has no premises meters. */
    public @Nullable PremisesMeterSettings findSettings() {
        return population.getDefinition().fleet().premisesMeters();
    }

    /** Writes every meter, and its readings from the start of the devices' history. The readings replace earlier ones atomically. */
    public synchronized void writeFiles(Fleet fleet) throws IOException {
        PremisesMeterSettings settings = requireNonNull(findSettings());
        long intervalMillis = 1000L * settings.intervalSeconds();
        long endMillis = (ReferenceClock.getMicros() / 1000 - (long) (1000 * settings.delaySeconds()))
                / intervalMillis
                * intervalMillis;
        var formatter = new RowFormatter(population, settings, fleet.listPremisesTruths(endMillis), endMillis);
        List<List<Integer>> homes = List.copyOf(IntStream.range(0, population.getDeviceCount())
                .boxed()
                .collect(Collectors.groupingBy(population::getHome, TreeMap::new, Collectors.toList()))
                .values());
        Path partialFile = Files.createDirectories(directory).resolve(READINGS_FILE + ".partial");
        try (Writer meters = Files.newBufferedWriter(directory.resolve(METER_FILE));
                Writer readings = Files.newBufferedWriter(partialFile)) {
            meters.write("meter_id,home_id,account_id\n");
            for (int home = 0; home < homes.size(); home++) {
                meters.write("m" + home + ",h" + home + ",a" + home + "\n");
            }
            meters.flush();
            readings.write("meter_id,interval_start,interval_seconds,energy_wh\n");
            for (List<List<Integer>> step : Lists.partition(homes, HOMES_PER_STEP)) {
                for (String rows :
                        step.parallelStream().map(formatter::formatRows).toList()) {
                    readings.write(rows);
                }
            }
        }
        Files.move(partialFile, directory.resolve(READINGS_FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Writes and imports both files, and returns the report of the readings. */
    public synchronized ReadingFileReport importFiles(Fleet fleet, OperatorClient client) throws IOException {
        writeFiles(fleet);
        var _ = client.sendUpload(createUpload(MeterDetails.PATH, METER_FILE), MeterImportReport.class, _ -> {});
        return client.sendUpload(
                createUpload(ReadingFileReport.IMPORT_PATH, READINGS_FILE), ReadingFileReport.class, _ -> {});
    }

    private ApiRequest createUpload(String path, String fileName) {
        return ApiRequest.createRequest("POST", path)
                .withQuery("file_name", fileName)
                .withIdempotencyKey(UUID.randomUUID().toString())
                .withFile(MediaTypes.CSV, directory.resolve(fileName));
    }

    /** Adds the history of a home's devices, their energy in the run, and the rest of the household. Thread-safe. */
    private static final class RowFormatter {
        private final Population population;
        private final List<PremisesTruth> truths;
        private final long originMillis;
        private final long intervalMillis;
        private final long firstInterval;
        private final ApplianceModel appliances;
        private final Household household;
        private final List<String> intervalFields;

        RowFormatter(Population population, PremisesMeterSettings settings, List<PremisesTruth> truths, long endMillis)
                throws IOException {
            this.population = population;
            this.truths = truths;
            FleetDefinition definition = population.getDefinition();
            originMillis = truths.isEmpty() ? endMillis : truths.getFirst().originMillis();
            intervalMillis = 1000L * settings.intervalSeconds();
            firstInterval = Math.floorDiv(
                    originMillis - (long) (3_600_000 * definition.telemetry().historyHours()), intervalMillis);
            appliances = population.createApplianceModel(originMillis);
            household = new Household(
                    definition.seed(),
                    originMillis,
                    definition.behavior(),
                    settings.otherLoadKwMean(),
                    settings.solarFraction());
            intervalFields = LongStream.range(firstInterval, endMillis / intervalMillis)
                    .mapToObj(interval -> "," + Instant.ofEpochMilli(interval * intervalMillis) + ","
                            + settings.intervalSeconds() + ",")
                    .toList();
        }

        String formatRows(List<Integer> devices) {
            int home = population.getHome(devices.getFirst());
            List<Appliance> models = devices.stream()
                    .filter(device -> !population.isPermanentlyOffline(device))
                    .map(device -> appliances.createAppliance(
                            device, population.getType(device), population.getRegion(device)))
                    .toList();
            var rows = new StringBuilder();
            for (int offset = 0; offset < intervalFields.size(); offset++) {
                long startMillis = (firstInterval + offset) * intervalMillis;
                double wattHours = household.getNetWattHours(home, startMillis, startMillis + intervalMillis)
                        + sumHistory(models, startMillis)
                        + sumRun(home, firstInterval + offset);
                rows.append('m')
                        .append(home)
                        .append(intervalFields.get(offset))
                        .append(Math.round(wattHours))
                        .append('\n');
            }
            return rows.toString();
        }

        /** The history is defined on the devices' grid. */
        private double sumHistory(List<Appliance> models, long startMillis) {
            int seconds = population.getDefinition().telemetry().intervalSeconds();
            long endMillis = Math.min(startMillis + intervalMillis, originMillis);
            double wattHours = 0;
            for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += 1000L * seconds) {
                for (Appliance model : models) {
                    wattHours += model.getTrueHistoryWatts(timeMillis, seconds)
                            * (double) Math.min(1000L * seconds, endMillis - timeMillis)
                            / 3_600_000;
                }
            }
            return wattHours;
        }

        private double sumRun(int home, long interval) {
            double wattHours = 0;
            for (PremisesTruth truth : truths) {
                int offset = (int) (interval - truth.originMillis() / intervalMillis);
                List<Double> values =
                        offset < 0 ? null : truth.wattHoursByHome().get(home);
                wattHours += values == null ? 0 : values.get(offset);
            }
            return wattHours;
        }
    }
}
