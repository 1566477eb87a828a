package io.gridshed.center.devices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.KnownColumns;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.PackedRecords;
import io.gridshed.registry.results.ResultVersionChains;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceFileParserTest {
    private static final String HEADER =
            "device_id,region,device_type,rated_kw,feeder,comfort_min,comfort_max,program\n";

    private static final String CONNECTOR_HEADER = "device_id,region,device_type,rated_kw,connector,vendor_group\n";

    @Test
    void convertsKilowattsAndComfortLimits() throws IOException {
        DeviceRecord device = parseRows("d1,North,Water heater,4.5,F-1,45.5,").getFirst();

        assertThat(device)
                .isEqualTo(DeviceRecord.newBuilder()
                        .setDeviceId("d1")
                        .setDeviceType(DeviceType.WATER_HEATER.ordinal())
                        .setRatedWatts(4500)
                        .setFeeder("F-1")
                        .setComfortMinimumTenths(455)
                        .setIsMeterRangeKnown(true)
                        .build());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "d2,north,kiln,1,,, # device_type='kiln' is not one of [thermostat, water_heater, battery, ev_charger]",
                "d2,north,battery,4500,,, # rated_kw='4500' must be from 0 to 350 kW",
                "d2,north,battery,-1,,, # rated_kw='-1' must be from 0 to 350 kW",
                "d2,north,battery,,,, # rated_kw is empty",
                "d2,north,thermostat,1,,65,78 # comfort_min='65' must be from 0 to 30 degrees Celsius",
                "d2,north,thermostat,1,,40, # comfort_min='40' must be from 0 to 30 degrees Celsius; convert",
                "d2,north,thermostat,1,,,78 # comfort_max='78' must be from 0 to 45 degrees Celsius",
                "d2,north,water_heater,1,,100, # comfort_min='100' must be from 0 to 65 degrees Celsius",
                "d2,north,battery,1,,0.2, # comfort_min='0.2' is probably a fraction; write it in percent, as 20",
                "d2,north,ev_charger,1,,0.8, # comfort_min='0.8' is probably a fraction; write it in percent, as 80",
                "d2,north,battery,1,,1.04, # comfort_min='1.04' is probably a fraction",
                "D-1,north,battery,1,,, # device_id='D-1' is spelled 'd1' in an earlier row",
                "d2,north,thermostat,1,,26,20 # comfort_max=20.0 must be above comfort_min=26.0",
                "d2,north,battery,1,ELM,, # feeder='ELM' is spelled 'Elm' in an earlier row",
                "d2,north,battery,1,,,,sumer # program='sumer' is not one of [summer]",
                "d1,north,battery,1,,, # device_id='d1' is also on line 2"
            })
    void namesTheLineAndValueOfADefect(String row, String expectedMessage) {
        assertThatThrownBy(() -> parseRows("d1,north,battery,5,Elm,,,summer\n" + row + "\n"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("devices.csv, line 3: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "Premise ID # H1 # line 1: the column 'Premise ID' may be meant for home_id. Pass --mapping with {columns: {\"Premise ID\": home_id}}",
                "hmoe_id # H1 # line 1: the column 'hmoe_id' may be meant for home_id",
                "Circuit # F-1 # line 1: the column 'Circuit' may be meant for feeder",
                "progam # summer # line 1: the column 'progam' may be meant for program",
                "Comfort Min (F) # 40 # line 1: the column 'Comfort Min (F)' may be meant for comfort_min",
                "Maximum Temperature # 28 # line 1: the column 'Maximum Temperature' may be meant for comfort_max",
                "Meter Min (W) # -8000 # line 1: the column 'Meter Min (W)' may be meant for meter_min_kw",
                "Medical Baseline # Y # line 2: Medical Baseline='Y' marks a protection",
                "isLifeSupport # TRUE # line 2: isLifeSupport='TRUE' marks a protection",
                "MBL Flag # 1 # line 2: MBL Flag='1' marks a protection",
                "LSE # L2 # line 2: LSE='L2' is not a known value of exempt",
                "Critical Customer # Level 2 # line 2: Critical Customer='Level 2' is not a known value of exempt",
                "OK to Curtail # N # line 1: the column 'OK to Curtail' may say",
                "Non-Medical # N # line 1: the column 'Non-Medical' may say",
                "SmartAC Enrolled # N # line 1: the column 'SmartAC Enrolled' may say",
                "DROptOut # N # line 1: the column 'DROptOut' may say",
                "Critical Resident # 1 # line 1: the column 'Critical Resident' may say",
                "Move Out Date # 2026-05-01 # line 1: the column 'Move Out Date' may say",
                "Customer Class # Life Support # line 2: Customer Class='Life Support' may say",
                "Address # 4 Elm St LIFE SUPPORT # line 2: Address='4 Elm St LIFE SUPPORT' may say",
                "Notes, # ,Life Support # line 2: column 6='Life Support' may say",
                "Peak Rewards # Opted Out # line 2: Peak Rewards='Opted Out' may say",
                "Unenrolled # Unenrolled # line 2: Unenrolled='Unenrolled' is not a known value of inactive",
                "Enrolled,Notes # ,a # line 2: Enrolled='' is not a known value of active",
                "Status,Status # Active,Moved Out # line 2: Status='Moved Out' marks a device that must not be enrolled"
            })
    void refusesAnExtraColumnThatMayHoldAProtection(String column, String value, String expectedMessage) {
        assertThatThrownBy(() -> parseFile(
                        "device_id,region,device_type,rated_kw," + column + "\nd1,north,thermostat,3," + value))
                .hasMessageStartingWith("devices.csv, " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "d7,north,battery,5 # device_id='d7' is also on line 9",
                "D7,north,battery,5 # device_id='D7' is spelled 'd7' in an earlier row, on line 9",
                "e1,north,battery,5,ELM # feeder='ELM' is spelled 'Elm' in an earlier row, on line 2",
                "e1,north,battery,\"5,5\" # rated_kw='5,5' is ambiguous, because earlier rows use '.'",
                "e1,north,kiln,5 # device_type='kiln'"
            })
    void reportsTheFirstDefectOfAFileThatSeveralThreadsCheck(String row, String expectedMessage) {
        String laterDefects = "\nd8,north,battery,5\ne2,west,battery,5\n";

        assertThatThrownBy(() -> parseRows(createRows(30_000) + row + laterDefects + createRows(30_000)))
                .hasMessageStartingWith("devices.csv, line 30002: " + expectedMessage);
    }

    @Test
    void stagesTheRowsOfALargeFileInOrder() throws IOException {
        assertThat(Lists.transform(parseRows(createRows(30_000)), DeviceRecord::getDeviceId))
                .isEqualTo(IntStream.range(0, 30_000)
                        .mapToObj(number -> "d" + number)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({
        "Address, 12 Medical Center Dr",
        "Paperless Enrolled, N",
        "Relay Status, Closed",
        "Active Power (kW), 0",
        "Tax Exempt, Y",
        "Do Not Call, Y",
        "Newsletter, Opted Out",
        "Medical Baseline, NULL",
        "Medical Baseline, \\N",
        "Medical Baseline, Not Enrolled",
        "LSE, N",
        "Net Metering, Y",
        "Programmable, Y",
        "Nominal Charge Rate, 7.2",
        "Critical Firmware Update, Y"
    })
    void acceptsAnExtraColumnWhoseNameResemblesAFlag(String column, String value) throws IOException {
        assertThat(parseFile("device_id,region,device_type,rated_kw," + column + "\nd1,north,thermostat,3," + value))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Life Support",
                "MEDICAL",
                "Medical Baseline",
                "E-1 Medical Baseline",
                "Residential - Life Support",
                "CARE|MEDICAL",
                "oxygen concentrator - do not curtail",
                "Life Support | N/A | Gate code 1234",
                "Life Support; None; Dog in yard",
                "Medical Baseline|N|E-1",
                "RES|Medical|N",
                "Medical, N/A",
                "Medical;0;RES",
                "Life support\nNo\nDog",
                "DO NOT CURTAIL - not enrolled",
                "NO-DO NOT CURTAIL",
                "Customer said no do not curtail",
                "Do not curtail - removed",
                "DO NOT CURTAIL - removed 2026-07-01",
                "Consent: no - do not curtail",
                "Do not curtail: No",
                "DO_NOT_CURTAIL_LIFE_SUPPORT_N",
                "Life support - not enrolled",
                "Life support - no battery",
                "Life support: no battery",
                "Life support: 0,5 kW",
                "No life support backup",
                "Backup for life support: none; Pets: dog",
                "Cannot be without life support",
                "NO_LIFE_SUPPORT=N",
                "No |Medical",
                "Life support - removed from DR program",
                "Medical exemption - removed from curtailment list",
                "Pool=No;Life Support=Yes",
                "Solar: No|Medical Baseline: Yes",
                "Pool: No Life Support: Yes",
                "Pool: No Life Support: Oxygen",
                "Pool: no, life support",
                "Pool: no\nLife support",
                "Life support: no; medical baseline: yes",
                "Life support, no battery",
                "RES_MEDICAL_BASELINE",
                "E1_LIFE_SUPPORT",
                "MEDICAL_BASELINE",
                "Residential Medical",
                "Non-Residential Critical Care",
                "NON-RES MEDICAL",
                "Medical - oxygen concentrator",
                "Medical: dialysis",
                "Medical baseline, expired 12/31/2030",
                "Medical Baseline No. 0",
                "Life\nSupport",
                "Life  Support",
                "Life\240Support",
                "ResMedicalBaseline",
                "Don't curtail",
                "Medical Y",
                "[\"senior\",\"medical\"]",
                "['medical']",
                "{\"medical\":true}",
                "{\"medical\":\"no battery\"}",
                "{\"doNotCurtail\":true}",
                "DoNotCurtail",
                "Senior\nMedical",
                "Medical\nGate code 1234",
                "Exemption: Medical",
                "class=medical;pool=no",
                "E-1 Medical",
                "Residential (Medical)",
                "Medical equipment in home"
            })
    void refusesAMedicalMarkWithinOtherText(String value) {
        assertThatThrownBy(() -> parseFile("device_id,region,device_type,rated_kw,Notes\nd1,north,thermostat,3,\""
                        + value.replace("\"", "\"\"") + "\""))
                .hasMessageContaining("may say that the device must not be curtailed");
    }

    @Test
    void readsEveryKnownStatusColumnWithItsPolarity() throws IOException {
        for (String meaning : List.of("exempt", "inactive", "active")) {
            for (String name :
                    requireNonNull(KnownColumns.TABLE.meanings().get(meaning)).names()) {
                String file = "device_id,region,device_type,rated_kw," + name + "\nd1,north,thermostat,3,";
                assertThat(parseFile(file + (meaning.equals("active") ? "Y" : "N")))
                        .hasSize(1);
                assertThatThrownBy(() -> parseFile(file + (meaning.equals("active") ? "N" : "Y")))
                        .hasMessageContaining("marks a");
            }
        }
    }

    @Test
    void acceptsExtraColumnsThatHoldNoProtection() throws IOException {
        assertThat(parseFile(
                        "device_id,region,device_type,rated_kw,home_id,Account,Notes,Medical Status,Status,Critical Peak,Assembly\n"
                                + "d1,north,thermostat,3,h1,77,attic,No,Active,Y,Y"))
                .hasSize(1);
    }

    @Test
    void ignoresLeadingZerosButNotSeparatorsBetweenDigitsInSpellings() throws IOException {
        assertThat(parseRows("d1,north,battery,5,1-23\nd2,north,battery,5,12-3\nd3,north,battery,5,123"))
                .hasSize(3);
        assertThatThrownBy(() -> parseRows("d1,north,battery,5,00123\nd2,north,battery,5,123"))
                .hasMessageContaining("line 3: feeder='123' is spelled '00123'");
    }

    @Test
    void composesAccentsInNames() throws IOException {
        assertThat(parseRows("d1,north,battery,5,Pen\u0303a").getFirst().getFeeder())
                .isEqualTo("Pe\u00f1a");
    }

    @Test
    void limitsIdentifiersInBytes() throws IOException {
        assertThat(parseRows("\u00e9".repeat(32) + ",north,battery,5")).hasSize(1);
        assertThatThrownBy(() -> parseRows("\u00e9".repeat(33) + ",north,battery,5"))
                .hasMessageContaining("at most 64 bytes");
    }

    @Test
    void refusesAFileWhoseIdentifiersExceedTheirShareOfTheHeap() throws IOException {
        String content = IntStream.range(0, 1000)
                .mapToObj(number -> "%064d,north,battery,4.5,Elm\n".formatted(number))
                .collect(Collectors.joining("", HEADER, ""));

        assertThat(parseFile(content, 100_000)).hasSize(1000);
        assertThatThrownBy(() -> parseFile(content, 90_000)).hasMessageContainingAll("heap", "split");
    }

    @Test
    void recordsWhoEnforcesTheExpiry() throws IOException {
        assertThat(parseFile(CONNECTOR_HEADER
                        + "a,north,ev_charger,7,Chargers,\nb,north,thermostat,3,acme,g1\nc,north,battery,5,,\n"))
                .extracting(device -> ExpiryEnforcer.ALL.get(device.getExpiryEnforcer()) + " " + device.getConnector()
                        + " " + device.getVendorGroup())
                .containsExactly("EQUIPMENT chargers ", "VENDOR acme g1", "DEVICE  ");
    }

    @ParameterizedTest
    @CsvSource({"acne,'',connector add", "chargers,'',only device_type=ev_charger", "'',g1,vendor_group"})
    void refusesAnImpossibleConnector(String connector, String group, String expectedMessage) {
        assertThatThrownBy(() -> parseFile(CONNECTOR_HEADER + "a,north,battery,5," + connector + "," + group + "\n"))
                .hasMessageContainingAll("devices.csv", expectedMessage);
    }

    private static String createRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(number -> "d" + number + ",north,battery,4.5,Elm\n")
                .collect(Collectors.joining());
    }

    private static List<DeviceRecord> parseRows(String rows) throws IOException {
        return parseFile(HEADER + rows);
    }

    static List<DeviceRecord> parseFile(String content) throws IOException {
        return parseFile(content, Long.MAX_VALUE);
    }

    private static List<DeviceRecord> parseFile(String content, long maxIdentifierBytes) throws IOException {
        var input = new ByteArrayInputStream(content.getBytes(UTF_8));
        try (CsvReader reader = CsvReader.openReader(input, "devices.csv", DeviceFileParser.REQUIRED_COLUMNS);
                var staged = new StagedImport(
                        Files.newByteChannel(
                                Files.createTempFile("staged-import", null),
                                StandardOpenOption.READ,
                                StandardOpenOption.WRITE,
                                StandardOpenOption.DELETE_ON_CLOSE),
                        Channels::newOutputStream,
                        CellMap.ofSingleCells(List.of("north")),
                        new CenterState(new ResultVersionChains()).getDirectory(),
                        maxIdentifierBytes)) {
            staged.stageRows(
                    reader,
                    Set.of("summer"),
                    List.of(
                            new ConnectorConfig("chargers", "ocpp", null, null),
                            new ConnectorConfig("acme", "vendor_cloud", null, null)),
                    Stream::empty);
            List<DeviceRecord> devices = new ArrayList<>();
            for (var batch = staged.readNextBatch(); batch.isPresent(); batch = staged.readNextBatch()) {
                batch.get()
                        .content()
                        .getPackedDevicesList()
                        .forEach(packed -> devices.addAll(PackedRecords.decodeRecords(packed)));
            }
            return devices;
        }
    }
}
