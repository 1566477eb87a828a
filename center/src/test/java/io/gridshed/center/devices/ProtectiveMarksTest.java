package io.gridshed.center.devices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every kind of name and value by which a device file can mark a protection stops the import, in each style of column name. */
class ProtectiveMarksTest {
    private record Cell(String columnName, String value) {}

    @Test
    void stopsAtAFlagUnderAnyProtectiveName() {
        Stream<String> classes = combineTexts(
                List.of("Critical", "Essential", "Sensitive", "Protected", "Priority"),
                List.of("Load", "Customer", "Care", "Service"));
        Stream<String> codes = combineTexts(
                List.of("", "Is", "Has"),
                List.of(
                        "MBL",
                        "LSE",
                        "PSR",
                        "DME",
                        "Med",
                        "Med Base",
                        "Med Baseline",
                        "Med Alert",
                        "Med Cert",
                        "Protected"),
                List.of("", "Flag", "Ind", "Indicator", "Status", "YN", "Customer"));
        Stream<String> phrases = combineTexts(
                List.of("", "DR"),
                List.of(
                        "Medical",
                        "Medically Fragile",
                        "Medication Storage",
                        "Life Support",
                        "Life Sustaining",
                        "Life Saving",
                        "Vulnerable",
                        "Vulnerability",
                        "Oxygen",
                        "Dialysis",
                        "Ventilator",
                        "Critical",
                        "Critical Need",
                        "Critical Health",
                        "Critical Illness",
                        "Critical Condition",
                        "Critical Facility",
                        "Critical Resident",
                        "Special Need",
                        "Special Needs",
                        "Special Care",
                        "Electric Dependent",
                        "Electricity Dependent",
                        "Electrically Dependent",
                        "Exempt",
                        "Exemptions",
                        "Opt Out",
                        "Opted Out",
                        "Do Not Shed",
                        "Exclude",
                        "Exclusion",
                        "Medical Rebate",
                        "Medical Mail",
                        "Critical Care Relay"),
                List.of("", "Code"));

        assertThat(listAcceptedCells(
                        Stream.of(classes, codes, phrases).flatMap(names -> names), List.of("Y", "1", "Level 2")))
                .isEmpty();
    }

    @Test
    void stopsAtAnInactiveValueUnderAnyNameOfAStatus() {
        Stream<String> names = Stream.of(
                "Status",
                "Service Status",
                "DR Status Code",
                "Acct Status",
                "DR Enrolled",
                "Enroled",
                "DR Enrollment",
                "Active",
                "Is Active Now",
                "DR Eligible",
                "Opt In",
                "Opted In",
                "Participation");
        List<String> values = List.of(
                "N",
                "No",
                "false",
                "0",
                "Closed",
                "Disabled",
                "Removed",
                "Un-enrolled",
                "Unenroll",
                "De-enrolled",
                "Disenrollment",
                "Not Enrolled",
                "Inactive",
                "Inactivated",
                "Deactivate",
                "Not Active",
                "Ineligible",
                "Not Eligible",
                "Cancel",
                "Cancellation",
                "Suspend",
                "Terminate",
                "Termination",
                "Withdrew",
                "Withdrawal",
                "Exempt",
                "Medical Hold",
                "Medic",
                "Opt-out",
                "Opting out",
                "Move out",
                "MOVEDOUT",
                "Vacant",
                "Deceased");

        assertThat(listAcceptedCells(names, values)).isEmpty();
    }

    @Test
    void stopsAtAMedicalItemInAnyColumn() {
        List<String> values = List.of(
                "MEDICAL",
                "CARE|MEDICAL",
                "Critical Care",
                "RES|Medical|N",
                "Medical, N/A",
                "Residential Medical",
                "Residential (Medical)",
                "E-1 Medical",
                "Medical Y",
                "Medical - pump",
                "Exemption: Medical",
                "class=medical;pool=no",
                "Senior\nMedical",
                "[\"senior\",\"medical\"]",
                "{\"medical\":true}",
                "Life Support",
                "Don't curtail");

        assertThat(listAcceptedCells(
                        Stream.of("Notes", "Address 2", "Mail Class", "Rebate Group", "Work Order"), values))
                .isEmpty();
    }

    @Test
    void acceptsOrdinaryColumns() {
        assertThat(List.of(
                        new Cell("Address", "4 Elm St, Medical District"),
                        new Cell("Address", "Mercy Medical, 200 Critical Care Ln"),
                        new Cell("City", "Medical Lake"),
                        new Cell("Email", "j.doe@medical.example.org"),
                        new Cell("Enrollment Date", "2024-05-01"),
                        new Cell("Service Status", "Connected"),
                        new Cell("WiFi Status", "Disabled"),
                        new Cell("Reactive Power", "0"),
                        new Cell("Median Load", "0"),
                        new Cell("Pulse Count", "1")))
                .allMatch(ProtectiveMarksTest::isAccepted);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static Stream<String> combineTexts(List<String>... parts) {
        return Lists.cartesianProduct(parts).stream()
                .map(words -> String.join(" ", words).strip());
    }

    private static List<Cell> listAcceptedCells(Stream<String> columnNames, List<String> values) {
        return columnNames
                .flatMap(name -> Stream.of(
                        name,
                        name.replace(" ", ""),
                        name.replace(' ', '_').toLowerCase(Locale.ROOT),
                        name.replace(" ", "").toUpperCase(Locale.ROOT)))
                .flatMap(name -> values.stream().map(value -> new Cell(name, value)))
                .filter(ProtectiveMarksTest::isAccepted)
                .toList();
    }

    private static boolean isAccepted(Cell cell) {
        String text =
                "device_id,rated_kw,%s\nd1,3,\"%s\"\n".formatted(cell.columnName, cell.value.replace("\"", "\"\""));
        try (var reader = CsvReader.openReader(
                new ByteArrayInputStream(text.getBytes(UTF_8)), "devices.csv", List.of("device_id", "rated_kw"))) {
            var columns = new EligibilityColumns(reader);
            assertThat(reader.nextRow()).isTrue();
            assertThat(columns.checkActive()).isTrue();
            columns.checkProtection(() -> false);
            return true;
        } catch (InvalidInputException e) {
            assertThat(e).hasMessageFindingMatch("may say|marks a|is not a known value");
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
