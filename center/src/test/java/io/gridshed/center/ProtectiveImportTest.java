package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static io.gridshed.center.RegistryCluster.importExemptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.service.Caller;
import io.gridshed.center.service.CenterServices;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.Outcome;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.Restriction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value =
                    "An exemption of one of two enrolled spellings of a home is acknowledged, and does not cover the other",
            withExceptions = AssertionError.class)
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
        assertThat(importExemptions(cluster.shortTimeoutServices, MEDICAL_LIST).newCount())
                .isZero();

        cluster.north.isReachable = true;
        cluster.awaitConvergence();
        assertThat(cluster.north.isExempt("d1")).isTrue();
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
}
