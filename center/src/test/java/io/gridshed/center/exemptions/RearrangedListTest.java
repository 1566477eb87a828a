package io.gridshed.center.exemptions;

import static io.gridshed.center.exemptions.StrayQuotesTest.chooseElement;
import static io.gridshed.center.exemptions.StrayQuotesTest.createDirectory;
import static io.gridshed.center.exemptions.StrayQuotesTest.listProtectedIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

/**
 * Shuffles, sorts, pads and quotes the lines of medical lists. The invariant: the parser returns exactly the listed homes, or throws and
 * names a line. An import commits nothing before the parser has returned. A list whose header precedes its rows is never refused.
 */
class RearrangedListTest {
    private static final List<String> ID_FORMATS =
            List.of("H-%d", "h%03d", "4%03d", "%d", "%dA", "Elm %d", "z_%d", "SP-%d-B");
    private static final List<String> TITLES =
            List.of("Medical baseline list", "Exported on 2027-01-10", "Confidential", "", "Region: north");
    private static final List<String> NOTES = List.of("", "dialysis", "oxygen 2 L", "Doe, J; R|S", "say \"hello\"");

    @Property(seed = "1", tries = 5000)
    void exemptsEveryListedHomeOrRefusesTheList(@ForAll long seed) throws IOException {
        var random = new Random(seed);
        List<String> header = new ArrayList<>(List.of("Home ID"));
        Stream.of("Reason", "Expires", "Name").filter(_ -> random.nextBoolean()).forEach(header::add);
        Collections.shuffle(header, random);
        String idFormat = chooseElement(ID_FORMATS, random);
        Set<String> ids = new HashSet<>();
        List<List<String>> lines = new ArrayList<>(List.of(header));
        for (int rowCount = 1 + random.nextInt(12); ids.size() < rowCount; ) {
            String id = idFormat.formatted(1 + random.nextInt(300));
            if (ids.add("home_id=" + id)) {
                lines.add(header.stream()
                        .map(column -> switch (column) {
                            case "Home ID" -> id;
                            case "Expires" -> chooseElement(List.of("", "2090-12-31"), random);
                            default -> chooseElement(NOTES, random);
                        })
                        .toList());
            }
        }
        int keyIndex = random.nextInt(header.size());
        Comparator<List<String>> order =
                Comparator.comparing(line -> line.get(keyIndex), String.CASE_INSENSITIVE_ORDER);
        switch (random.nextInt(4)) {
            case 0 -> Collections.shuffle(lines, random);
            case 1 -> lines.sort(order);
            case 2 -> lines.sort(order.reversed());
            default -> Collections.shuffle(lines.subList(1, lines.size()), random);
        }
        boolean isOrdinary = lines.getFirst().equals(header);
        for (int titleCount = random.nextInt(3); titleCount > 0; titleCount--) {
            lines.addFirst(List.of(chooseElement(TITLES, random)));
        }
        String text = formatLines(lines, header.size(), random);
        int enrolledPercent = 50 * random.nextInt(3);
        Set<String> enrolledIds = ids.stream()
                .sorted()
                .filter(_ -> random.nextInt(100) < enrolledPercent)
                .collect(Collectors.toSet());

        try {
            assertThat(listProtectedIds(text, null, createDirectory(enrolledIds)))
                    .as(text)
                    .isEqualTo(ids);
            Statistics.collect("accepted");
        } catch (InvalidInputException e) {
            assertThat(isOrdinary).as("%s%n%s", e.getMessage(), text).isFalse();
            assertThat(e.getMessage()).as(text).containsPattern("line \\d");
            Statistics.collect("refused");
        }
    }

    /** Pads the lines with empty columns as a spreadsheet does, and values with spaces. Quotes all values, some, or those that need it. */
    private static String formatLines(List<List<String>> lines, int columnCount, Random random) {
        String separator = chooseElement(List.of(",", ";", "\t", "|"), random);
        String lineBreak = chooseElement(List.of("\n", "\r\n"), random);
        int width = columnCount + random.nextInt(3);
        int quotedPercent = 50 * random.nextInt(3);
        var text = new StringBuilder();
        for (List<String> line : lines) {
            text.append(Stream.concat(line.stream(), Stream.generate(() -> ""))
                    .limit(width)
                    .map(value -> random.nextInt(5) == 0 ? " " + value + " " : value)
                    .map(value ->
                            value.contains(separator) || value.contains("\"") || random.nextInt(100) < quotedPercent
                                    ? '"' + value.replace("\"", "\"\"") + '"'
                                    : value)
                    .collect(Collectors.joining(separator, "", lineBreak.repeat(random.nextInt(8) == 0 ? 2 : 1))));
        }
        return text.toString();
    }
}
