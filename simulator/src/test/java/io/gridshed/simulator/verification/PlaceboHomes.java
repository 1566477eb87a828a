package io.gridshed.simulator.verification;

import io.gridshed.files.csv.CsvReader;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.verification.DeviceReadings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The readings of homes that no event curtailed, in Wh by interval start. */
record PlaceboHomes(List<NavigableMap<Instant, Integer>> loads, int intervalSeconds, ZoneId timeZone) {
    private static final int BATTERY_WATTS = 5000;
    private static final int BATTERY_WATT_HOURS = 10_000;

    static PlaceboHomes readFile(Path file, ZoneId timeZone) throws IOException {
        Map<String, NavigableMap<Instant, Integer>> loads = new TreeMap<>();
        int intervalSeconds = 0;
        try (CsvReader reader =
                CsvReader.openReader(file, List.of("device_id", "interval_start", "interval_seconds", "energy_wh"))) {
            while (reader.nextRow()) {
                intervalSeconds = (int) reader.getColumn("interval_seconds").getLong();
                loads.computeIfAbsent(reader.getColumn("device_id").getText(), _ -> new TreeMap<>())
                        .put(reader.getColumn("interval_start").getInstant(timeZone), (int)
                                reader.getColumn("energy_wh").getLong());
            }
        }
        return new PlaceboHomes(List.copyOf(loads.values()), intervalSeconds, timeZone);
    }

    /** Returns three weeks of hourly loads with log-normal factors per home and per day. The last day is half as high again. */
    static PlaceboHomes generateHomes(int homeCount, LocalDate lastDate) {
        var random = new SplittableRandom(1);
        List<NavigableMap<Instant, Integer>> loads = new ArrayList<>();
        while (loads.size() < homeCount) {
            NavigableMap<Instant, Integer> load = new TreeMap<>();
            double homeWatts = 1000 * Math.exp(random.nextGaussian(0, 0.5));
            for (int daysAgo = 0; daysAgo <= 21; daysAgo++) {
                double dayWatts = homeWatts * Math.exp(random.nextGaussian(0, 0.3)) * (daysAgo == 0 ? 1.5 : 1);
                for (int hour = 0; hour < 24; hour++) {
                    load.put(lastDate.minusDays(daysAgo).atTime(hour, 0).toInstant(ZoneOffset.UTC), (int)
                            (dayWatts * random.nextDouble(0.5, 1.5)));
                }
            }
            loads.add(load);
        }
        return new PlaceboHomes(loads, 3600, ZoneOffset.UTC);
    }

    /** Gives every second home 2 to 6 kW of solar panels. All homes share each day's cloud cover. */
    PlaceboHomes addSolarPanels() {
        var random = new SplittableRandom(2);
        List<NavigableMap<Instant, Integer>> netLoads = new ArrayList<>();
        for (NavigableMap<Instant, Integer> load : loads) {
            double peakWh = netLoads.size() % 2 == 0 ? random.nextDouble(2000, 6000) * intervalSeconds / 3600 : 0;
            netLoads.add(new TreeMap<>(load));
            netLoads.getLast().replaceAll((start, wattHours) -> {
                ZonedDateTime time = start.atZone(timeZone);
                double elevation = Math.max(0, Math.sin(Math.PI * (time.getHour() + time.getMinute() / 60.0 - 6) / 14));
                double clearness = new SplittableRandom(time.toLocalDate().toEpochDay()).nextDouble(0.4, 1);
                return wattHours - (int) (peakWh * elevation * clearness * random.nextDouble(0.9, 1));
            });
        }
        return new PlaceboHomes(netLoads, intervalSeconds, timeZone);
    }

    /** Returns the readings of batteries that charge from 09:00 to 14:00, and from 15:00 supply their home until empty. */
    PlaceboHomes meterSelfConsumingBatteries() {
        List<NavigableMap<Instant, Integer>> batteries = new ArrayList<>();
        for (NavigableMap<Instant, Integer> load : loads) {
            batteries.add(new TreeMap<>(load));
            int storedWh = 0;
            for (Map.Entry<Instant, Integer> reading : batteries.getLast().entrySet()) {
                int hour = reading.getKey().atZone(timeZone).getHour();
                int limitWh = BATTERY_WATTS * intervalSeconds / 3600;
                int requestedWh =
                        hour >= 15 ? -Math.min(limitWh, reading.getValue()) : hour >= 9 && hour < 14 ? limitWh : 0;
                reading.setValue(Math.clamp(requestedWh, -storedWh, BATTERY_WATT_HOURS - storedWh));
                storedWh += reading.getValue();
            }
        }
        return new PlaceboHomes(batteries, intervalSeconds, timeZone);
    }

    /** Repeats all homes until there are at least {@code minimumCount} devices. */
    List<DeviceReadings> createDevices(int minimumCount, Instant windowStart) {
        List<DeviceReadings> devices = new ArrayList<>();
        for (NavigableMap<Instant, Integer> load : loads) {
            var builder = new DeviceReadings.Builder();
            load.forEach((start, wattHours) -> builder.acceptReading(
                    (int) (Duration.between(windowStart, start).toSeconds() / intervalSeconds),
                    wattHours,
                    ReadingFlags.PRESENT));
            DeviceReadings home = builder.buildReadings(0);
            for (int copy = 0; copy < Math.ceilDiv(minimumCount, loads.size()); copy++) {
                devices.add(new DeviceReadings(devices.size(), home.intervalOffsets(), home.energyWh(), home.flags()));
            }
        }
        return devices;
    }
}
