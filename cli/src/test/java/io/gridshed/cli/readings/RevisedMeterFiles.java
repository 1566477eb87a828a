package io.gridshed.cli.readings;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A seeded true series per meter, and files of every format that have it among earlier revisions and duplicates. */
final class RevisedMeterFiles {
    private static final ZoneOffset MARKET_OFFSET = ZoneOffset.ofHours(10);
    private static final List<String> FORMATS = List.of("csv", "wide", "espi", "cmep", "nem12");
    private static final List<Integer> INTERVAL_SECONDS = List.of(300, 900, 1800, 3600);
    private static final int GRID_SECONDS = 900;
    private static final int DAY_COUNT = 2;
    private static final int NEWEST_REVISION = 3;
    private static final int MISSING = -1;

    private final Random random;
    private final int seed;
    private final List<Block> blocks = new ArrayList<>();

    /**
     * @param readingCount the sum of the counted, repeated, conflicted and missing readings that the report must have
     * @param hiddenCount its new values that an earlier file's older gap in the other direction hides
     * @param hidesValue whether one of its new gaps hides an earlier file's newer value of the other direction
     */
    record Upload(String options, String text, int readingCount, int hiddenCount, boolean hidesValue) {}

    /** One revision of a day of one channel. */
    private record Block(
            String meterId, boolean isExport, LocalDate day, int revision, int seconds, List<Integer> wattHours) {
        long getStartSeconds(int index) {
            return day.atStartOfDay(MARKET_OFFSET).toEpochSecond() + (long) index * seconds;
        }

        List<Object> getKey(boolean isExportKey) {
            return List.of(meterId, day, isExportKey);
        }

        /** Counts the readings beside which {@code other} has a gap of an older revision. */
        int countHiddenReadings(Block other) {
            long valueCount = IntStream.range(0, wattHours.size())
                    .filter(index -> wattHours.get(index) != MISSING && other.wattHours.get(index) == MISSING)
                    .count();
            return other.revision < revision ? (int) valueCount / Math.max(1, GRID_SECONDS / seconds) : 0;
        }

        Instant getRevisionTime() {
            return Instant.parse("2026-01-01T00:00:00Z").plusSeconds(3600L * revision);
        }

        String formatKilowattHours(int index) {
            return wattHours.get(index) == MISSING
                    ? ""
                    : BigDecimal.valueOf(wattHours.get(index), 3).toPlainString();
        }

        String joinValues(String separator, IntFunction<String> formatValue) {
            return IntStream.range(0, wattHours.size()).mapToObj(formatValue).collect(Collectors.joining(separator));
        }
    }

    RevisedMeterFiles(int seed, Instant firstTime) {
        this.seed = seed;
        random = new Random(seed);
        for (int seconds : INTERVAL_SECONDS) {
            for (int day = 0; day < DAY_COUNT; day++) {
                for (int revision = 1; revision <= NEWEST_REVISION; revision++) {
                    for (boolean isExport : List.of(false, true)) {
                        LocalDate date =
                                LocalDate.ofInstant(firstTime, MARKET_OFFSET).plusDays(day);
                        var block = new Block(
                                getMeterId(seconds), isExport, date, revision, seconds, createValues(seconds));
                        blocks.addAll(
                                Collections.nCopies(random.nextInt(revision == NEWEST_REVISION ? 1 : 0, 3), block));
                    }
                }
            }
        }
    }

    List<String> listMeterIds() {
        return INTERVAL_SECONDS.stream().map(this::getMeterId).toList();
    }

    /** Returns the true energy by the start of each reading. An interval is absent if either channel is missing. */
    Map<Long, Integer> computeNetWattHours(String meterId) {
        Map<Long, Integer> sums = new HashMap<>();
        Set<Long> missingStarts = new HashSet<>();
        for (Block block : Set.copyOf(blocks)) {
            if (block.meterId.equals(meterId) && block.revision == NEWEST_REVISION) {
                for (int index = 0; index < block.wattHours.size(); index++) {
                    long startSeconds = block.getStartSeconds(index) / GRID_SECONDS * GRID_SECONDS;
                    int value = block.wattHours.get(index);
                    sums.merge(startSeconds, block.isExport ? -value : value, Integer::sum);
                    if (value == MISSING) {
                        missingStarts.add(startSeconds);
                    }
                }
            }
        }
        sums.keySet().removeAll(missingStarts);
        return sums;
    }

    List<Upload> createUploads() {
        Collections.shuffle(blocks, random);
        List<Map.Entry<String, List<Block>>> files = new ArrayList<>();
        // A wide file has one length of intervals.
        blocks.stream()
                .collect(Collectors.groupingBy(block -> {
                    int fileIndex = random.nextInt(2 * FORMATS.size());
                    return fileIndex
                            + (FORMATS.get(fileIndex % FORMATS.size()).equals("wide") ? 100 * block.seconds : 0);
                }))
                .forEach((key, part) -> files.add(Map.entry(FORMATS.get(key % FORMATS.size()), part)));
        Collections.shuffle(files, random);
        Map<List<Object>, Block> newestBlocks = new HashMap<>();
        List<Upload> uploads = new ArrayList<>();
        for (Map.Entry<String, List<Block>> file : files) {
            Map<List<Object>, Block> earlierBlocks = Map.copyOf(newestBlocks);
            file.getValue()
                    .forEach(block -> newestBlocks.merge(
                            block.getKey(block.isExport),
                            block,
                            BinaryOperator.maxBy(Comparator.comparingInt(Block::revision))));
            int hiddenCount = 0;
            boolean hidesValue = false;
            for (Block block : newestBlocks.values()) {
                Block other = newestBlocks.get(block.getKey(!block.isExport));
                if (!earlierBlocks.containsValue(block) && other != null && earlierBlocks.containsValue(other)) {
                    hiddenCount += block.countHiddenReadings(other);
                    hidesValue |= other.countHiddenReadings(block) > 0;
                }
            }
            uploads.add(createUpload(file.getKey(), file.getValue(), hiddenCount, hidesValue));
        }
        return uploads;
    }

    private String getMeterId(int seconds) {
        return "seed" + seed + "length" + seconds;
    }

    /** The values of a quarter hour are all missing, or none is. */
    private List<Integer> createValues(int seconds) {
        List<Integer> values = new ArrayList<>();
        while (values.size() < 86_400 / seconds) {
            boolean isMissing = random.nextInt(10) == 0;
            for (int part = 0; part < Math.max(1, GRID_SECONDS / seconds); part++) {
                values.add(isMissing ? MISSING : random.nextInt(2000));
            }
        }
        return values;
    }

    private Upload createUpload(String format, List<Block> part, int hiddenCount, boolean hidesValue) {
        List<String> records = new ArrayList<>();
        part.forEach(block -> records.addAll(formatRecords(format, block)));
        Collections.shuffle(records, random);
        String header = switch (format) {
            case "csv" -> "meter_id,direction,revision,interval_start,interval_seconds,kwh";
            case "wide" ->
                "meter_id,direction,revision,date,unit,"
                        + part.getFirst().joinValues(",", index -> "INT" + (index + 1));
            case "espi" -> "<feed>" + MeterFiles.formatReadingType(1) + MeterFiles.formatReadingType(19);
            case "nem12" -> "100,NEM12,202601010000,MDP,RETAILER";
            default -> "";
        };
        String trailer = format.equals("espi") ? "</feed>" : format.equals("nem12") ? "900" : "";
        // The short values that a file has first for a quarter hour are one reading. Each other value is one by itself.
        Set<List<Object>> summedDays = new HashSet<>();
        int readingCount = 0;
        for (Block block : part) {
            boolean isSummed = block.seconds < GRID_SECONDS && summedDays.add(List.of(block.isExport, block.day));
            readingCount += 86_400 / (isSummed ? GRID_SECONDS : block.seconds);
        }
        return new Upload(
                "--format " + format + (format.equals("wide") ? " --time-zone +10:00" : ""),
                String.join("\n", header, String.join("\n", records), trailer) + "\n",
                readingCount,
                hiddenCount,
                hidesValue);
    }

    private static List<String> formatRecords(String format, Block block) {
        String prefix = String.join(
                ",",
                block.meterId,
                block.isExport ? "export" : "import",
                block.getRevisionTime().toString());
        return switch (format) {
            case "csv" ->
                IntStream.range(0, block.wattHours.size())
                        .mapToObj(index -> "%s,%s,%d,%s"
                                .formatted(
                                        prefix,
                                        Instant.ofEpochSecond(block.getStartSeconds(index)),
                                        block.seconds,
                                        block.formatKilowattHours(index)))
                        .toList();
            case "wide" ->
                List.of(prefix + "," + block.day + ",kWh," + block.joinValues(",", block::formatKilowattHours));
            case "espi" -> List.of(formatEntries(block));
            case "cmep" ->
                List.of("MEPMD01,19970819,,,,,%s,%s,OK,E,%s,1,0000%02d%02d,%d,%s,,%s"
                        .formatted(
                                formatCompactTime(block.getRevisionTime(), ZoneOffset.UTC),
                                block.meterId,
                                block.isExport ? "GKWH" : "KWH",
                                block.seconds / 3600,
                                block.seconds / 60 % 60,
                                block.wattHours.size(),
                                formatCompactTime(Instant.ofEpochSecond(block.getStartSeconds(1)), ZoneOffset.UTC),
                                block.joinValues(",,,", block::formatKilowattHours)));
            default ->
                List.of("200,%s,E1B1,1,%s,N1,serial,kWh,%d,\n300,%s,%s,A,,,%s00,"
                        .formatted(
                                block.meterId,
                                block.isExport ? "B1" : "E1",
                                block.seconds / 60,
                                DateTimeFormatter.BASIC_ISO_DATE.format(block.day),
                                block.joinValues(",", block::formatKilowattHours),
                                formatCompactTime(block.getRevisionTime(), MARKET_OFFSET)));
        };
    }

    private static String formatEntries(Block block) {
        String readings = block.joinValues(
                "",
                index ->
                        "<IntervalReading><timePeriod><duration>%d</duration><start>%d</start></timePeriod><value>%s</value></IntervalReading>"
                                .formatted(
                                        block.seconds,
                                        block.getStartSeconds(index),
                                        block.wattHours.get(index) == MISSING ? "" : 10 * block.wattHours.get(index)));
        return """
                <entry><link rel='self' href='UsagePoint/%1$s'/><content><UsagePoint/></content></entry>
                <entry><link rel='self' href='UsagePoint/%1$s/MeterReading/%2$d'/><link rel='related' href='ReadingType/%2$d'/>
                <content><MeterReading/></content></entry>
                <entry><link rel='self' href='UsagePoint/%1$s/MeterReading/%2$d/IntervalBlock/1'/><updated>%3$s</updated>
                <content><IntervalBlock>%4$s</IntervalBlock></content></entry>
                """.formatted(block.meterId, block.isExport ? 19 : 1, block.getRevisionTime(), readings);
    }

    private static String formatCompactTime(Instant time, ZoneOffset offset) {
        return DateTimeFormatter.ofPattern("uuuuMMddHHmm").format(time.atOffset(offset));
    }
}
