package io.gridshed.cli.readings;

import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Writes the same 15-minute readings in each format that utilities export. Every third home has solar panels. */
record MeterFiles(ZoneId zone, LocalDate firstDay, int dayCount) {
    static final int INTERVAL_SECONDS = 900;
    private static final DateTimeFormatter COMPACT_TIME =
            DateTimeFormatter.ofPattern("uuuuMMddHHmm").withZone(ZoneOffset.UTC);

    enum Layout {
        LONG("csv"),
        INTERVAL_ENDING("csv"),
        WIDE("wide"),
        ESPI("espi"),
        CMEP("cmep"),
        NEM12("nem12");

        final String format;

        Layout(String format) {
            this.format = format;
        }
    }

    private record Series(String meterId, int home, boolean isExport) {
        String formatKilowattHours(long startSeconds) {
            return BigDecimal.valueOf(getWattHours(home, isExport, startSeconds), 3)
                    .toPlainString();
        }

        String getDirection() {
            return isExport ? "Received" : "Delivered";
        }
    }

    static int getWattHours(int home, boolean isExport, long startSeconds) {
        int load = Math.floorMod(HashCommon.murmurHash3(startSeconds * 100_003 + home), 1200);
        int net = load - (home % 3 == 0 && startSeconds % 86_400 > 54_000 ? 900 : 0);
        return Math.max(0, isExport ? -net : net);
    }

    long getDayStartSeconds(int day) {
        return firstDay.plusDays(day).atStartOfDay(zone).toEpochSecond();
    }

    LongStream streamStarts(int startDay, int endDay) {
        return LongStream.range(
                        getDayStartSeconds(startDay) / INTERVAL_SECONDS, getDayStartSeconds(endDay) / INTERVAL_SECONDS)
                .map(interval -> interval * INTERVAL_SECONDS);
    }

    /** The meter of a home is the layout's name, followed by the home's number. */
    void writeFile(Layout layout, List<Integer> homes, Path file) throws IOException {
        try (var output = new PrintWriter(Files.newBufferedWriter(file))) {
            output.println(
                    switch (layout) {
                        case LONG -> "meter_id,interval_start,interval_seconds,energy_wh,channel";
                        case INTERVAL_ENDING -> "Meter Number;Interval Ending;Interval Seconds;kWh;Flow";
                        case WIDE ->
                            IntStream.rangeClosed(1, 100)
                                    .mapToObj(",INT%03d"::formatted)
                                    .collect(Collectors.joining("", "Meter,Date,Channel,UOM", ""));
                        case ESPI ->
                            "<feed xmlns='http://www.w3.org/2005/Atom'>" + formatReadingType(1) + formatReadingType(19);
                        case CMEP -> "";
                        case NEM12 -> "100,NEM12,202601010000,MDP,RETAILER";
                    });
            for (int home : homes) {
                for (boolean isExport : home % 3 == 0 ? List.of(false, true) : List.of(false)) {
                    writeSeries(layout, new Series(layout.name() + home, home, isExport), output);
                }
            }
            output.println(layout == Layout.ESPI ? "</feed>" : layout == Layout.NEM12 ? "900" : "");
        }
    }

    private void writeSeries(Layout layout, Series series, PrintWriter output) {
        Stream<String> lines = switch (layout) {
            case LONG ->
                streamStarts(0, dayCount)
                        .mapToObj(start -> series.meterId + "," + Instant.ofEpochSecond(start) + ",900,"
                                + getWattHours(series.home, series.isExport, start) + "," + series.getDirection());
            case INTERVAL_ENDING ->
                streamStarts(0, dayCount)
                        .mapToObj(start -> series.meterId + ";"
                                + LocalDateTime.ofInstant(Instant.ofEpochSecond(start + INTERVAL_SECONDS), zone)
                                + ";900;" + series.formatKilowattHours(start).replace('.', ',') + ";"
                                + series.getDirection());
            case WIDE ->
                IntStream.range(0, dayCount)
                        .mapToObj(day -> String.join(
                                ",",
                                series.meterId,
                                firstDay.plusDays(day).toString(),
                                series.getDirection(),
                                "kWh",
                                joinDay(series, day, ",")));
            case ESPI -> formatEntries(series);
            case CMEP ->
                IntStream.range(0, dayCount)
                        .mapToObj(day -> "MEPMD01,19970819,,,,,202601010000,%s,OK,E,%s,1,00000015,%d,%s,,%s"
                                .formatted(
                                        series.meterId,
                                        series.isExport ? "GKWH" : "KWH",
                                        streamStarts(day, day + 1).count(),
                                        COMPACT_TIME.format(
                                                Instant.ofEpochSecond(getDayStartSeconds(day) + INTERVAL_SECONDS)),
                                        joinDay(series, day, ",,,")));
            case NEM12 -> formatMarketDays(series);
        };
        lines.forEach(output::println);
    }

    private String joinDay(Series series, int day, String separator) {
        return streamStarts(day, day + 1).mapToObj(series::formatKilowattHours).collect(Collectors.joining(separator));
    }

    /** The market's days start at 14:00 UTC, so the first and the last have empty values. */
    private Stream<String> formatMarketDays(Series series) {
        Range<Long> range = Range.closedOpen(getDayStartSeconds(0), getDayStartSeconds(dayCount));
        return Stream.concat(
                Stream.of(
                        "200,%s,E1B1,1,%s,N1,serial,kWh,15,".formatted(series.meterId, series.isExport ? "B1" : "E1")),
                firstDay.datesUntil(firstDay.plusDays(dayCount + 1L))
                        .map(day -> LongStream.iterate(
                                        day.atStartOfDay(ZoneOffset.ofHours(10)).toEpochSecond(),
                                        start -> start + INTERVAL_SECONDS)
                                .limit(96)
                                .mapToObj(start -> range.contains(start) ? series.formatKilowattHours(start) : "")
                                .collect(Collectors.joining(
                                        ",",
                                        "300," + DateTimeFormatter.BASIC_ISO_DATE.format(day) + ",",
                                        ",A,,,20260101000000,"))));
    }

    static String formatReadingType(int flowDirection) {
        return "<entry><link rel='self' href='ReadingType/%d'/><content><ReadingType><flowDirection>%<d</flowDirection><powerOfTenMultiplier>-1</powerOfTenMultiplier><uom>72</uom></ReadingType></content></entry>"
                .formatted(flowDirection);
    }

    private Stream<String> formatEntries(Series series) {
        String head = """
                <entry><link rel='self' href='UsagePoint/%1$s'/><content><UsagePoint/></content></entry>
                <entry><link rel='self' href='UsagePoint/%1$s/MeterReading/%2$d'/><link rel='related' href='ReadingType/%2$d'/>
                <content><MeterReading/></content></entry>
                <entry><link rel='self' href='UsagePoint/%1$s/MeterReading/%2$d/IntervalBlock/1'/><content><IntervalBlock>
                """.formatted(series.meterId, series.isExport ? 19 : 1);
        return Streams.concat(
                Stream.of(head),
                streamStarts(0, dayCount)
                        .mapToObj(start -> "<IntervalReading><timePeriod><duration>900</duration><start>" + start
                                + "</start></timePeriod><value>"
                                + 10 * getWattHours(series.home, series.isExport, start)
                                + "</value></IntervalReading>"),
                Stream.of("</IntervalBlock></content></entry>"));
    }
}
