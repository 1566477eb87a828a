package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static io.gridshed.center.RegistryCluster.importExemptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.Restriction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports of devices and medical lists that depend on the registry's state, and could drop a protection. */
class ProtectiveImportTest {
    private static final String MEDICAL_LIST = "home_id,reason\nh1,dialysis\n";

    private RegistryCluster cluster;
    private CenterServices services;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new RegistryCluster(directory);
        services = cluster.services;
        importDevices(services, DEVICE_HEADER + "d1,north,thermostat,3,h1");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void refusesReformattedSpellingsOfAnExemptHome() throws IOException {
        importExemptions(services, "home_id\n40012\nH-77\n310045120077\n");

        for (String spelling : List.of("40012.0", "\"40,012\"", "'40012", "H-77\u200b", "H\u00ad77", "3.10045E+11")) {
            assertThatThrownBy(() -> importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3," + spelling))
                    .as(spelling)
                    .hasMessageContaining("line 2: home_id=");
        }
        assertThatThrownBy(() -> importExemptions(services, "home_id\n3.10046E+11\n"))
                .hasMessageContaining("scientific notation");
        assertThatThrownBy(() -> importExemptions(services, "home_id\nh77\n"))
                .hasMessageContaining("is spelled 'H-77' in an exemption");
        assertThat(importDevices(services, DEVICE_HEADER + "12E45,north,thermostat,3,40012.01")
                        .outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void refusesAMedicalListWithASecondSpellingOfARemovedDeviceOrItsHome() throws IOException {
        services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d1")));

        assertThatThrownBy(() -> importExemptions(services, "home_id\nH1\n"))
                .hasMessageContaining("home_id='H1' is spelled 'h1'");
        assertThatThrownBy(() -> importExemptions(services, "device_id\nD1\n"))
                .hasMessageContaining("device_id='D1' is spelled 'd1'");
    }

    @Test
    void namesEveryLineThatProtectsNobodyAlsoInAReplay() throws IOException {
        importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,h2");
        services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d2")));
        String list = "home_id,device_id,until\nh1,,\n,d2,\nh9,,\n"
                + IntStream.range(0, 1500)
                        .mapToObj(number -> "e" + number + ",,2020-01-01\n")
                        .collect(Collectors.joining());
        Caller caller = createCaller();

        for (int attempt = 0; attempt < 2; attempt++) {
            ExemptionImportReport report = importExemptions(
                    services, RegistryCluster.createUpload(caller, "list.csv", list, ColumnMapping.EMPTY));
            assertThat(report.unenrolledLines()).containsExactly(3L, 4L);
            assertThat(report.expiredLines()).hasSize(1500);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Name,home_id,Account\n\"SMITH,h1\",4711,\n",
                "Name,home_id,Account\n\"Doe, h1\", 4711, \n",
                "Name,home_id,Account\n\"Doe, H1\",4711,\n",
                "Name,Phone,home_id,Account\n\"Doe, 555\",h1,h2,\n",
                "home_id,Name,Equipment,until,Certified\nh1,\"Doe,Ventilator\",,2020-06-30,\n",
                "home_id,Name,Equipment,until,Certified\nh1,\"Doe,Ventilator\",,2020-06-30,\nh2,\"Roe, Jo\",CPAP,,2020-01-01\n",
                "home_id,Name,Equipment,until,Review\nh1,\"Doe,Ventilator\",,2091-06-30,\n",
                "Name,home_id,Account\n\"Doe, 1002\",2002,\nRoe,1001,2001\n",
                "Name,home_id,Account\n\"Doe, 1002\",2002,\nRoe,1001,\n",
                "Name,Phone,home_id,Account\n\"Doe,none\",1002,2002,\nRoe,,1001,2001\n",
                "Home ID,Reason,,\nh708,a,h709,b\n",
                "Home ID,Reason,Neighbor\nh708,a,H1\n",
                "Home ID,Reason\nh708,oxygen; d1\n",
                "Home ID,Reason\nh708,oxygen also at h1.\n",
                "Home ID,Reason\nd1,oxygen\n",
                "Device ID,Reason\nh1,oxygen\n",
                "Home ID,Reason\nh708 & h1,oxygen\n",
                "Medical list\nh709,dialysis\nHome ID,Reason\nh708,oxygen\n",
                "Medical list\nAlso:,h1\nHome ID,Reason\nh708,oxygen\n"
            })
    void refusesALineThatMayHideAHome(String list) throws IOException {
        importDevices(services, DEVICE_HEADER + "d3,north,thermostat,3,2002");

        assertThatThrownBy(() -> importExemptions(services, list)).hasMessageContaining("line 2:");

        cluster.awaitConvergence();
        assertThat(cluster.north.state.streamRestrictions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "Address,home_id,Notes\\n\"12 Main St, 02134\",10035,\\n # {exact_quotes: true}",
                "home_id,Neighbor\\n10035,h1\\n # {columns: {\"Neighbor\": ignore}}",
                "2027\\nhome_id\\n10035\\n # {header_line: 2}"
            })
    void importsARefusedListWithTheMappingOfItsError(String escapedList, String mapping) throws IOException {
        String list = escapedList.translateEscapes();
        assertThatThrownBy(() -> importExemptions(services, list)).hasMessageEndingWith(mapping);

        importExemptions(
                services,
                RegistryCluster.createUpload(
                        createCaller(), "list.csv", list, Mappers.YAML.readValue(mapping, ColumnMapping.class)));

        assertThat(cluster.north.state.streamRestrictions())
                .flatMap(Restriction::getHomeIdsList)
                .containsExactly("10035");
    }

    @Test
    void importsAListWithTitlesAndTheDevicesOfItsHomes() throws IOException {
        importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,72");
        String list =
                "Medical list 2027,,,\nExported:,2027-01-10,,\nConfidential\n\n,Home ID,Thermostat,Age,\n72,h1,d1,72,call first\n";

        assertThat(importExemptions(services, list).newCount()).isOne();
    }

    @Test
    void refusesADeviceFileWithARowAboveItsHeader() {
        assertThatThrownBy(() -> importDevices(
                        services, "a2,north,thermostat,3,h2\n" + DEVICE_HEADER + "e3,north,thermostat,3,h3\n"))
                .hasMessageContaining("line 1: the line can be a row");
    }

    @Test
    void ignoresNoUnknownColumnOfADeviceThatCouldBeCurtailed() throws IOException {
        String file = DEVICE_HEADER.replace("\n", ",ZIP Code,Herzpumpe,Handling,Spare\n")
                + "d2,north,thermostat,3,h2,60601,Y,,\nd3,north,thermostat,3,h3,60601,,LS,\n";
        assertThatThrownBy(() -> importDevices(services, file))
                .hasMessageContainingAll(
                        "'Herzpumpe' is 'Y' on line 2", "{columns: {\"Herzpumpe\": ignore, \"Handling\": ignore}}");
        assertThat(cluster.north.state.findOwnedDevices().getCardinality()).isOne();

        importExemptions(services, "home_id\nh2\nh3\n");

        assertThat(importDevices(services, file).newCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Name,home_id,Account\n\"SMITH,JOHN\",h7,\n\"Doe, John\",h8,\n",
                "Name,Account,home_id,Notes\n\"SMITH,JOHN\",2001,1001,\n\"Doe, John\",2002,1002,\n"
            })
    void exemptsNoNameOrAccountBesideAQuotedSeparator(String list) throws IOException {
        ExemptionImportReport report = importExemptions(services, list);

        assertThat(report.newCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Doe, John\",,2091-06-30,", "\"DOE,JOHN\",,2091-06-30,", "\"Doe, John\",,2020-06-30,"})
    void acceptsAQuotedNameBeforeAnEmptyValueAndAnEnd(String values) throws IOException {
        assertThat(importExemptions(services, "home_id,Name,Phone,until,Notes\nh1," + values + "\n")
                        .outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1/9/2027", "2027-01-09 08:15", "09.01.2027,", "9-Jan-27"})
    void acceptsADateAboveTheHeader(String title) throws IOException {
        assertThat(importExemptions(services, title + "\nHome ID,Reason\nh1,oxygen\n")
                        .newCount())
                .isOne();
    }

    @Test
    void acceptsAnEndedRowWithAQuotedNameAndEmptyValues() throws IOException {
        String list =
                "home_id,Name,Phone,until,Notes\nh1,\"DOE,JOHN\",,2020-06-30,\nh2,\"ROE,JANE\",555-0100,2091-06-30,\n";

        assertThat(importExemptions(services, list).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void refusesNoListOrEnrollmentForTheSpellingOfAGuessedExemption() throws IOException {
        importExemptions(
                services, "home_id,reason\n02134,\"A row of a medical list, as read without its double quotes\"\n");

        assertThat(importExemptions(services, "home_id\n2134\n").outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,2134")
                        .outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void takesAQuotedCommaOfTheHeaderForPunctuation() throws IOException {
        String list = "\"Name (Last, First)\",Account,home_id,Notes\n\"Doe, John\",4711,h2,\n";

        assertThat(importExemptions(services, list).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void checksTheIdentifiersOfADeviceThatIsEnrolledAgain() throws IOException {
        services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d1")));
        importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,H1");
        importExemptions(services, "home_id\nH1\n");

        assertThatThrownBy(
                        () -> importDevices(services, "device_id,region,device_type,rated_kw\nd1,north,thermostat,3"))
                .hasMessageContaining("home_id='h1' is spelled 'H1' in an exemption");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsASecondSpellingThatAConcurrentImportCommits(boolean isMedicalListLast) throws IOException {
        String deviceFile = DEVICE_HEADER + "d2,north,thermostat,3,H284";
        String medicalList = "home_id\nh284\n";

        if (isMedicalListLast) {
            ExemptionImportReport report =
                    importExemptions(cluster.createDelayedNode(() -> importDevices(services, deviceFile)), medicalList);
            assertThat(report.outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(report.detail()).contains("H284", "h284");
        } else {
            ImportReport report =
                    importDevices(cluster.createDelayedNode(() -> importExemptions(services, medicalList)), deviceFile);
            assertThat(report.outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(report.detail()).contains("H284", "h284");
        }
    }

    @Test
    void acknowledgesNoExemptionThatMissesASecondEnrolledSpelling() throws IOException {
        CenterServices delayedNode =
                cluster.createDelayedNode(() -> importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,h284"));
        importDevices(delayedNode, DEVICE_HEADER + "d3,north,thermostat,3,H284");
        cluster.awaitConvergence();

        Outcome outcome = importExemptions(services, "home_id\nh284\n").outcome();

        assertThat(outcome != Outcome.ACKNOWLEDGED || cluster.north.isExempt("d3"))
                .as("outcome=%s, but d3 is not exempt", outcome)
                .isTrue();
    }

    @Test
    void keepsAMedicalListThatFollowsARemovalInACutOffRegion() throws IOException {
        importExemptions(services, MEDICAL_LIST);
        cluster.north.isReachable = false;
        removeExemptionsInNorth();

        assertThat(importExemptions(cluster.shortTimeoutServices, MEDICAL_LIST).pendingRegions())
                .containsExactly("north");

        cluster.north.isReachable = true;
        cluster.awaitConvergence();
        assertThat(cluster.north.isExempt("d1")).isTrue();
    }

    /** The region may have applied the first copy, lost its reply, and removed the copy before the second import. */
    @Test
    void addsAgainTheRowsThatACutOffRegionHasNotConfirmed() throws IOException {
        cluster.north.isReachable = false;
        importExemptions(cluster.shortTimeoutServices, MEDICAL_LIST);

        assertThat(importExemptions(cluster.shortTimeoutServices, MEDICAL_LIST).newCount())
                .isOne();

        cluster.north.isReachable = true;
        cluster.awaitConvergence();
        assertThat(cluster.north.state.streamRestrictions()).hasSize(2);
        assertThat(importExemptions(services, MEDICAL_LIST).newCount()).isZero();
    }

    @Test
    void keepsAMedicalListThatFollowsAnUnmergedRemoval() throws IOException {
        importExemptions(services, MEDICAL_LIST);
        assertThat(importExemptions(services, MEDICAL_LIST).newCount()).isZero();
        removeExemptionsInNorth();

        assertThat(importExemptions(services, MEDICAL_LIST).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);

        assertThat(cluster.north.isExempt("d1")).isTrue();
    }

    @Test
    void refusesATypeChangeThatRetainsTheLimitsOfTheEarlierType() throws IOException {
        String header = "device_id,region,device_type,rated_kw";
        importDevices(services, header + ",comfort_min,meter_max_kw\nd1,north,thermostat,3,18,4");

        assertThatThrownBy(() -> importDevices(services, header + ",meter_max_kw\nd1,north,water_heater,3,"))
                .hasMessageContainingAll("line 2", "comfort_min=18.0", "thermostat");
        assertThatThrownBy(() -> importDevices(services, header + ",comfort_min\nd1,north,ev_charger,7,80"))
                .hasMessageContainingAll("line 2", "meter_max_kw=4.0", "thermostat");
        assertThat(importDevices(services, header + ",comfort_min,meter_max_kw\nd1,north,water_heater,3,45,")
                        .updatedCount())
                .isEqualTo(1);
    }

    @Test
    void skipsATypeChangeIfAConcurrentImportSetsALimit() throws IOException {
        String header = "device_id,region,device_type,rated_kw";

        ImportReport report = importDevices(
                cluster.createDelayedNode(
                        () -> importDevices(services, header + ",comfort_min\nd1,north,thermostat,3,18")),
                header + "\nd1,north,water_heater,3");

        assertThat(report.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(cluster.north.state.getRegistry().getDeviceType(0).getExternalName())
                .isEqualTo("thermostat");
    }

    @Test
    void keepsARemovalThatFollowsAnImportWhichAPausedNodeCommitsAgain() throws IOException {
        String file = DEVICE_HEADER + "d2,north,thermostat,3,h2";
        CenterServices pausedNode = cluster.createDelayedNode(() -> {
            importDevices(services, file);
            return services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d2")));
        });

        importDevices(pausedNode, file);
        assertThat(cluster.north.state.findOwnedDevices().getCardinality()).isEqualTo(1);

        importDevices(services, file);
        assertThat(cluster.north.state.findOwnedDevices().getCardinality()).isEqualTo(2);
    }

    @Test
    void changesNothingWhenACompleteImportIsRepeatedUnderItsKey() throws IOException {
        Caller caller = createCaller();
        String file = DEVICE_HEADER + "d2,north,thermostat,3,h2";
        importDevices(services, caller, file);
        services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d2")));

        assertThat(importDevices(services, caller, file).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);

        assertThat(cluster.north.state.findOwnedDevices().getCardinality()).isEqualTo(1);
    }

    @Test
    void readsAFarFutureEndAsNoEnd() throws IOException {
        importExemptions(services, "home_id,until\nh1,12/31/2099\nh2,2999-12-31\nh3,12/31/2999\nh4,12/31/2098\n");
        cluster.awaitConvergence();

        assertThat(cluster.north.state.streamRestrictions())
                .hasSize(4)
                .allMatch(restriction -> restriction.getEndMillis() == 0);
    }

    @Test
    void readsTheLastPossibleDateAsNoEnd() throws IOException {
        importExemptions(services, "home_id,until\nh1,+999999999-12-31\n");
        cluster.awaitConvergence();

        assertThat(cluster.north.state.streamRestrictions())
                .extracting(Restriction::getEndMillis)
                .containsExactly(0L);
    }

    private void removeExemptionsInNorth() {
        for (Restriction restriction : cluster.north.state.streamRestrictions().toList()) {
            cluster.north.applyLocalAction(
                    LocalAction.newBuilder().setNarrowRestrictionId(restriction.getRestrictionId()));
        }
        assertThat(cluster.north.isExempt("d1")).isFalse();
    }

    @Test
    void exemptsEveryEnrolledSpellingOfAHomeAndStillEnrollsItsDevices() throws IOException {
        services.exemptions().addExemption(createCaller(), createHomeExemption("h1"));
        CenterServices delayedNode =
                cluster.createDelayedNode(() -> importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,40012"));
        importDevices(delayedNode, DEVICE_HEADER + "d3,south,thermostat,3,040012\nd4,north,thermostat,3,400120");

        assertThat(services.exemptions()
                        .addExemption(createCaller(), createHomeExemption("40012"))
                        .effectiveRegions())
                .containsExactly("north", "south");
        importDevices(services, DEVICE_HEADER + "d5,north,thermostat,3,40012");

        assertThat(cluster.south.isExempt("d3")).isTrue();
        assertThat(cluster.north.isExempt("d4")).isFalse();
        assertThat(cluster.north.isExempt("d5")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exemptsEveryEnrolledSpellingOfADevice(boolean isMedicalList) throws IOException {
        CenterServices delayedNode =
                cluster.createDelayedNode(() -> importDevices(services, DEVICE_HEADER + "00123,north,thermostat,3,h2"));
        importDevices(delayedNode, DEVICE_HEADER + "123,south,thermostat,3,h3\n1230,north,thermostat,3,h4");
        cluster.awaitConvergence();

        if (isMedicalList) {
            importExemptions(services, "device_id,reason\n00123,oxygen\n");
        } else {
            services.exemptions()
                    .addExemption(
                            createCaller(),
                            ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of("00123"), "oxygen"));
        }

        assertThat(cluster.north.isExempt("00123")).isTrue();
        assertThat(cluster.south.isExempt("123")).isTrue();
        assertThat(cluster.north.isExempt("1230")).isFalse();
    }

    @Test
    void refusesLongIdentifiersThatASpreadsheetHasCutTo15Digits() throws IOException {
        importDevices(services, DEVICE_HEADER + "d2,north,thermostat,3,10443720004567891\n");

        for (String rounded : List.of("10443720004567800", "10443720004567900")) {
            assertThatThrownBy(() -> importExemptions(services, "home_id\nh1\n" + rounded))
                    .hasMessageContaining("line 3: home_id='" + rounded + "' looks like a number");
            assertThatThrownBy(() -> importDevices(services, DEVICE_HEADER + "d3,north,thermostat,3," + rounded))
                    .hasMessageContaining("15 digits");
        }
        String consecutiveHomes = "d3,north,thermostat,3,10443720004567900\nd4,north,thermostat,3,10443720004567901\n";
        assertThat(importDevices(services, DEVICE_HEADER + consecutiveHomes).newCount())
                .isEqualTo(2);
        assertThat(importExemptions(services, "home_id\n10443720004567900\n10443720009999901\n")
                        .newCount())
                .isEqualTo(2);
    }

    @Test
    void refusesADeviceFileThatIsCutOffInItsLastRow() throws IOException {
        String fullRows = IntStream.range(0, 20)
                .mapToObj("n%d,north,thermostat,3,n%<d\n"::formatted)
                .collect(Collectors.joining());

        assertThatThrownBy(() -> importDevices(services, DEVICE_HEADER + "d1,north,thermostat,3"))
                .hasMessageContaining("line 2: the file ends within this row");
        assertThatThrownBy(() -> importDevices(services, DEVICE_HEADER + fullRows + "d2,north,thermostat,3"))
                .hasMessageContaining("line 22: the file ends within this row");
        String rowsWithCity = (DEVICE_HEADER + fullRows).replace("\n", ",city\n");
        assertThatThrownBy(() -> importDevices(services, rowsWithCity + "d2,north,thermostat,3,T-10"))
                .hasMessageContaining("line 22: the file ends within this row");

        for (String rows : List.of(
                "d2,north,thermostat,3",
                "d2,north,thermostat,4",
                "d1,north,thermostat,3\r",
                "d1,north,thermostat,4,",
                fullRows + "d3,north,thermostat,3\n",
                "d4,north,thermostat,3\n" + fullRows + "d5,north,thermostat,3")) {
            assertThat(importDevices(services, DEVICE_HEADER + rows).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        }
    }

    @Test
    void enrollsAMarkedDeviceOnlyIfAnExemptionCoversIt() throws IOException {
        String file = DEVICE_HEADER.replace("\n", ",Life Support,Notes\n") + "d2,north,thermostat,3,h2,Y,oxygen\n";
        assertThatThrownBy(() -> importDevices(services, file)).hasMessageContaining("marks a protection");

        importExemptions(services, "home_id\nh2\n");
        importDevices(services, file);

        assertThat(cluster.north.isExempt("d2")).isTrue();
    }

    @Test
    void readsASourceSystemByItsMapping() throws IOException {
        String mapping = """
                columns: {Serial: device_id, Premise: home_id, Load: rated_kw, Min Temp: comfort_min, Left: inactive, Kind: device_type}
                values: {Left: {Y: skip}, Kind: {TSTAT: thermostat}}
                units: {Load: w, Min Temp: fahrenheit}
                constants: {region: north}
                identifiers: {home_id: {pattern: 'h\\d+'}}
                """;
        String header = "Serial,Kind,Premise,Load,Min Temp,Left\n";

        ImportReport report =
                importMapped(header + "d2,tstat,h2,1600,64.4,N\nd3,battery,h3,5000,20,\nd4,,,,,Y\n", mapping);

        assertThat(List.of(report.newCount(), report.skippedCount())).containsExactly(2L, 1L);
        assertThat(importDevices(
                                services,
                                DEVICE_HEADER.replace("\n", ",comfort_min\n")
                                        + "d2,north,thermostat,1.6,h2,18\nd3,north,battery,5,h3,20\n")
                        .unchangedCount())
                .isEqualTo(2);
        assertThatThrownBy(() -> importMapped(header + "d2,tstat,h2,1600,,Y\n", mapping))
                .hasMessageContaining("'device remove'");
        assertThatThrownBy(() -> importMapped(header + "d5,tstat,5,1600,,N\n", mapping))
                .hasMessageContaining("does not match");
    }

    @Test
    void enrollsIdentifiersThatTheMappingDeclaresAsDistinct() throws IOException {
        String file = DEVICE_HEADER + "d2,north,thermostat,3,H1\nd3,north,thermostat,3,007\n";
        String mapping = "{identifiers: {home_id: {exact: true}}}";
        assertThatThrownBy(() -> importDevices(services, file)).hasMessageContaining(mapping);

        assertThat(importMapped(file, mapping).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);

        for (String number : List.of(
                "7",
                "8.0",
                "3.1E+11",
                "3.1e11",
                "\"3,1E+11\"",
                "1E+05",
                "\"40,012\"",
                "40 012",
                "40.012",
                "10443720004567800")) {
            String row = DEVICE_HEADER + "d4,north,thermostat,3," + number;
            assertThatThrownBy(() -> importMapped(row, mapping))
                    .as(number)
                    .hasMessageContaining("{exact_numbers: true}");
        }
        assertThat(importMapped(DEVICE_HEADER + "d4,north,thermostat,3,7", mapping.replace("exact", "exact_numbers"))
                        .newCount())
                .isOne();
    }

    @Test
    void exemptsNoNeighborOfAnExactIdentifier() throws IOException {
        String mapping = "{identifiers: {home_id: {exact: true}, device_id: {exact: true}}}";
        importExemptions(
                services,
                RegistryCluster.createUpload(
                        createCaller(),
                        "list.csv",
                        "home_id\nH-1\n",
                        Mappers.YAML.readValue(mapping, ColumnMapping.class)));
        assertThat(cluster.north.isExempt("d1")).isFalse();
        importMapped(DEVICE_HEADER + "D1,north,thermostat,3,H1\n", mapping);

        services.exemptions()
                .addExemption(
                        createCaller(), new ExemptionRequest(null, List.of("d1"), List.of("h1"), null, null, null));

        assertThat(cluster.north.isExempt("d1")).isTrue();
        assertThat(cluster.north.isExempt("D1")).isFalse();
        assertThat(cluster.north.state.listHomeSpellings(List.of("H1"))).containsExactly("H1");
    }

    private ImportReport importMapped(String file, String mapping) throws IOException {
        return importDevices(
                services,
                RegistryCluster.createUpload(
                        createCaller(), "devices.csv", file, Mappers.YAML.readValue(mapping, ColumnMapping.class)));
    }

    private static ExemptionRequest createHomeExemption(String homeId) {
        return new ExemptionRequest(null, null, List.of(homeId), null, null, null);
    }

    @Test
    void showsTheExemptionsOfADeviceThatNoRegionOwns() throws IOException {
        importExemptions(services, MEDICAL_LIST);

        services.devices().removeDevices(createCaller(), new DeviceListRequest(List.of("d1")));

        assertThat(services.registry().getDevice("d1").live().exemptions())
                .extracting(Exemption::reason)
                .containsExactly("dialysis");
    }
}
