package io.gridshed.center.exemptions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.results.ResultVersionChains;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Puts one or two double quotes at any positions of medical lists. The invariant: a row that has several readings protects every home that
 * it may name, or stops the import and names a line.
 */
class StrayQuotesTest {
    private static final List<String> ID_FORMATS = List.of("H-%d", "40%d", "h-n00%d-b", "%dA", "Elm %d");
    private static final List<String> NOTES =
            List.of("", "oxygen", "14", "Elm St", "\"Doe, J; R|S\tT\"", "\"Flat 2\n14, High St\"", "\"a \"\"b\"\"\"");
    private static final Instant END = Instant.parse("2091-01-01T00:00:00Z");

    private record MedicalList(String text, long rowCount, Set<String> ids, DeviceDirectory directory) {}

    /** The rows that end with a separator beyond the header's columns. */
    private enum SurplusSeparators {
        NONE,
        /** In a list of at least two rows. */
        ALL_ROWS,
        /** The file is then valid in both readings, so only here are the homes and devices enrolled. */
        SOME_ROWS,
        /** Nothing is enrolled, and the identifiers of a list have one format, which no other column has. */
        SOME_UNENROLLED_ROWS;

        boolean isInSomeRows() {
            return this == SOME_ROWS || this == SOME_UNENROLLED_ROWS;
        }
    }

    @Property(seed = "1", tries = 150)
    void refusesTheFileOrProtectsEveryListedHome(@ForAll long seed) throws IOException {
        checkEveryPosition(seed, SurplusSeparators.NONE);
    }

    @Property(seed = "1", tries = 100)
    void doesSoIfEveryRowHasASurplusSeparator(@ForAll long seed) throws IOException {
        checkEveryPosition(seed, SurplusSeparators.ALL_ROWS);
    }

    @Property(seed = "1", tries = 100)
    void doesSoForEnrolledHomesIfOnlySomeRowsHaveOne(@ForAll long seed) throws IOException {
        checkEveryPosition(seed, SurplusSeparators.SOME_ROWS);
    }

    @Property(seed = "1", tries = 50)
    void doesSoForOtherHomesIfTheyHaveTheFormatOfTheList(@ForAll long seed) throws IOException {
        checkEveryPosition(seed, SurplusSeparators.SOME_UNENROLLED_ROWS);
    }

    private static void checkEveryPosition(long seed, SurplusSeparators surplus) throws IOException {
        var random = new Random(seed);
        MedicalList list = createList(random, surplus);
        // A row without the separator that others have can be one with joined cells.
        if (!surplus.isInSomeRows() || !list.text.contains("\"")) {
            assertThat(listProtectedIds(list.text, list.rowCount, list.directory))
                    .as(list.text)
                    .isEqualTo(list.ids);
        }
        for (int position = 0; position <= list.text.length(); position++) {
            var text = new StringBuilder(list.text).insert(position, '"');
            checkFile(text.toString(), list);
            // Two quotes form a value only at the edges of cells, so every such pair is tried, and a sample of the
            // others.
            for (int second = position + 1; second <= text.length(); second++) {
                if ((isAtEdge(text, position - 1) && isAtEdge(text, second)) || random.nextInt(100) == 0) {
                    checkFile(new StringBuilder(text).insert(second, '"').toString(), list);
                }
            }
        }
    }

    private static boolean isAtEdge(CharSequence text, int index) {
        return index < 0 || index == text.length() || ",;|\t\r\n\" ".indexOf(text.charAt(index)) >= 0;
    }

    private static void checkFile(String text, MedicalList list) throws IOException {
        for (Long expectedRowCount : Arrays.asList(null, list.rowCount)) {
            try {
                assertThat(listProtectedIds(text, expectedRowCount, list.directory))
                        .as("expectedRowCount=%s, text=%n%s%noriginal=%n%s", expectedRowCount, text, list.text)
                        .containsAll(list.ids);
                Statistics.collect("accepted");
            } catch (InvalidInputException e) {
                assertThat(e.getMessage()).as(text).containsPattern("lines? \\d|expected_row_count=");
                Statistics.collect("refused");
            }
        }
    }

    private static MedicalList createList(Random random, SurplusSeparators surplus) {
        List<String> columns = new ArrayList<>(List.of("home_id"));
        Stream.of("device_id", "reason", "until", "Name", "Certified", "Account")
                .filter(_ -> random.nextInt(5) < 2)
                .forEach(columns::add);
        Collections.shuffle(columns, random);
        String separator = chooseElement(List.of(",", ";", "\t", "|"), random);
        if (columns.size() == 1 && surplus != SurplusSeparators.NONE) {
            // A header of one column shows no separator, so any other is refused as part of an identifier.
            separator = ",";
        }
        String lineBreak = chooseElement(List.of("\n", "\r\n", "\r"), random);
        var text = new StringBuilder(random.nextInt(4) == 0 ? "Medical list" + lineBreak : "")
                .append(joinCells(columns, separator, random));
        Set<String> ids = new HashSet<>();
        boolean hasOneFormat = surplus == SurplusSeparators.SOME_UNENROLLED_ROWS;
        int rowCount = (surplus == SurplusSeparators.ALL_ROWS || hasOneFormat ? 2 : 1) + random.nextInt(4);
        for (int row = 0; row < rowCount; row++) {
            List<String> cells = new ArrayList<>();
            for (String column : columns) {
                String id = random.nextInt(5) == 0
                        ? "x".repeat(row + 1)
                        : chooseElement(ID_FORMATS, random).formatted(row);
                if (hasOneFormat) {
                    id = column.charAt(0) == 'h' ? "H-" + row : column.charAt(0) == 'd' ? "d_" + row : "70" + row;
                }
                cells.add(
                        switch (column) {
                            case "home_id", "device_id", "Account" -> id;
                            case "until" -> chooseElement(List.of("", "2090-12-31"), random);
                            case "Certified" -> "2020-01-01";
                            default -> chooseElement(NOTES, random);
                        });
                if (column.endsWith("_id")) {
                    ids.add(column + "=" + id);
                }
            }
            if (surplus == SurplusSeparators.ALL_ROWS || (surplus.isInSomeRows() && random.nextBoolean())) {
                cells.add("");
            }
            text.append(lineBreak).append(joinCells(cells, separator, random));
        }
        return new MedicalList(
                text + (random.nextBoolean() ? lineBreak : ""),
                rowCount,
                ids,
                createDirectory(surplus == SurplusSeparators.SOME_ROWS ? ids : Set.of()));
    }

    /** A space follows none of a line's separators, all of them, or some. */
    private static String joinCells(List<String> cells, String separator, Random random) {
        int paddingLevel = random.nextInt(3);
        return cells.stream()
                .reduce((line, cell) -> line + separator + (random.nextInt(2) < paddingLevel ? " " : "") + cell)
                .orElseThrow();
    }

    static DeviceDirectory createDirectory(Set<String> ids) {
        var state = new CenterState(new ResultVersionChains());
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion("north");
        for (String id : new TreeSet<>(ids)) {
            String value = id.substring(id.indexOf('=') + 1);
            DeviceRecord.Builder device = DeviceRecord.newBuilder().setRatedWatts(1000);
            batch.addDevices(
                    id.startsWith("home_id")
                            ? device.setDeviceId("of-" + value).setHomeId(value)
                            : device.setDeviceId(value));
        }
        state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .addRegions("north")
                .setImportDevices(batch)
                .build());
        return state.getDirectory();
    }

    static String chooseElement(List<String> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }

    static Set<String> listProtectedIds(String text, @Nullable Long expectedRowCount, DeviceDirectory directory)
            throws IOException {
        Set<String> ids = new HashSet<>();
        try (var reader = CsvReader.openReader(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                "list.csv",
                ExemptionFileParser.REQUIRED_COLUMNS,
                ColumnMapping.EMPTY,
                expectedRowCount)) {
            for (var row : new ExemptionFileParser(
                            reader, List.of(ZoneOffset.UTC), Instant.parse("2027-01-01T00:00:00Z"))
                    .parseRows(directory, Stream.empty())) {
                if (!requireNonNullElse(row.request().until(), END).isBefore(END)) {
                    row.request().homeIds().forEach(id -> ids.add("home_id=" + id));
                    row.request().deviceIds().forEach(id -> ids.add("device_id=" + id));
                }
            }
        }
        return ids;
    }
}
