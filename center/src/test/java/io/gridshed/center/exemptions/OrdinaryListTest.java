package io.gridshed.center.exemptions;

import static io.gridshed.center.exemptions.StrayQuotesTest.chooseElement;
import static io.gridshed.center.exemptions.StrayQuotesTest.createDirectory;
import static io.gridshed.center.exemptions.StrayQuotesTest.listProtectedIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Medical lists with numeric homes, quoted names and addresses, ZIP codes, zero-padded accounts and empty columns. The invariant: a
 * well-formed list protects the homes of its rows that are in force, and no others. {@link StrayQuotesTest} has the converse.
 */
class OrdinaryListTest {
    /** The last digits of a listed home are below this. Those of ZIP codes, accounts and other homes are not. */
    private static final int MAX_ROW_COUNT = 6;

    private static final int UNLISTED_HOME_COUNT = 6;

    /** Each ZIP code and account is another spelling of an enrolled home that is not on the list. */
    @Property(seed = "1", tries = 500)
    void exemptsNoHomeThatAZeroPaddedNumberSpells(@ForAll long seed) throws IOException {
        var random = new Random(seed);
        int rowCount = 1 + random.nextInt(MAX_ROW_COUNT);
        Set<String> enrolledIds = new HashSet<>();
        boolean isEveryHomeEnrolled = random.nextBoolean();
        for (int index = 0; index < MAX_ROW_COUNT + UNLISTED_HOME_COUNT; index++) {
            if (index >= MAX_ROW_COUNT || isEveryHomeEnrolled || random.nextBoolean()) {
                enrolledIds.add("home_id=" + (2100 + index));
            }
        }
        checkList(random, 2100, rowCount, enrolledIds);
    }

    /** A ZIP code has the format and the width of a home here. */
    @Property(seed = "1", tries = 500)
    void exemptsNoZipCodeBesideAnEnrolledHome(@ForAll long seed) throws IOException {
        var random = new Random(seed);
        Set<String> enrolledIds = new HashSet<>();
        for (int index = 0; index < MAX_ROW_COUNT; index++) {
            enrolledIds.add("home_id=" + (60600 + index));
        }
        checkList(random, 60600, 1 + random.nextInt(MAX_ROW_COUNT), enrolledIds);
    }

    @Property(seed = "1", tries = 500)
    void exemptsNoNumberOfAnotherWidthIfNothingIsEnrolled(@ForAll long seed) throws IOException {
        var random = new Random(seed);
        checkList(random, 2100, 2 + random.nextInt(MAX_ROW_COUNT - 1), Set.of());
    }

    private static void checkList(Random random, int firstHomeId, int rowCount, Set<String> enrolledIds)
            throws IOException {
        List<String> columns = new ArrayList<>(List.of("home_id"));
        Stream.of("Name", "Address", "Account", "Phone")
                .filter(_ -> random.nextInt(4) > 0)
                .forEach(columns::add);
        Collections.shuffle(columns, random);
        boolean hasEnds = random.nextBoolean();
        columns.addAll(hasEnds ? List.of("until", "Notes") : List.of("Notes"));
        var text = new StringBuilder(String.join(",", columns)).append('\n');
        Set<String> expectedIds = new HashSet<>();
        for (int row = 0; row < rowCount; row++) {
            String homeId = String.valueOf(firstHomeId + row);
            String end = hasEnds ? chooseElement(List.of("", "2090-12-31", "2020-06-30"), random) : "";
            List<String> cells = new ArrayList<>();
            for (String column : columns) {
                int number = firstHomeId + MAX_ROW_COUNT + random.nextInt(UNLISTED_HOME_COUNT);
                cells.add(
                        switch (column) {
                            case "home_id" -> homeId;
                            case "until" -> end;
                            case "Name" ->
                                chooseElement(
                                        List.of("John Doe", "\"Doe, John\"", "\"DOE,JOHN\"", "\"Doe, John, Jr.\""),
                                        random);
                            case "Address" ->
                                chooseElement(
                                                List.of(
                                                        "\"12 Main St, Boston, MA, %05d\"",
                                                        "\"3 Elm St,%05d\"", "\"4 Oak St, MA %05d\""),
                                                random)
                                        .formatted(number);
                            case "Account" -> "%010d".formatted(number);
                            case "Phone" -> chooseElement(List.of("", "N/A", "555-0100", "6175550100"), random);
                            default -> chooseElement(List.of("", "", "", "oxygen 2 L"), random);
                        });
            }
            text.append(String.join(",", cells)).append('\n');
            if (!end.startsWith("2020")) {
                expectedIds.add("home_id=" + homeId);
            }
        }

        try {
            assertThat(listProtectedIds(text.toString(), null, createDirectory(enrolledIds)))
                    .as("enrolledIds=%s, text=%n%s", enrolledIds, text)
                    .isEqualTo(expectedIds);
        } catch (InvalidInputException e) {
            // The only quoted address of a list is ambiguous if its ZIP code has the width of a home.
            assertThat(e).as("text=%n%s", text).hasMessageContainingAll("is ambiguous", "home_id='606");
            assertThat(rowCount).isOne();
        }
    }
}
