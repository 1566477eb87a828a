package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.RedirectDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.server.cell.proto.GroupRecipients;
import io.gridshed.server.cell.proto.UnreleasedEquipment;
import io.gridshed.server.cell.proto.UnreleasedEquipmentRequest;
import io.gridshed.server.rpc.SiteCaller;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EquipmentReleasesTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final CellStateMachine state = new CellStateMachine();
    private final DeviceObservations observations = new DeviceObservations();
    private int formatVersion = 7;

    @ParameterizedTest
    @CsvSource({"false, 0, 0", "true, 14, 1", "true, 20, 0"})
    void countsUnconfirmedEquipmentWhileALeaseOfALostCellMayRun(
            boolean isRebuild, int elapsedMinutes, int expectedCount) {
        enrollCharger(isRebuild);
        addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        if (isRebuild) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }

        assertThat(hasUnreleased(elapsedMinutes)).isEqualTo(expectedCount > 0);
    }

    @ParameterizedTest
    @CsvSource({
        "openadr, true, 14, true",
        "openadr, true, 20, false",
        "openadr, false, 1, false",
        "batch, true, 1, false"
    })
    void takesNoOpenAdrConfirmationForTheReleaseOfALostCellsLease(
            String connector, boolean isRebuild, int elapsedMinutes, boolean isExpected) {
        enrollCharger(isRebuild);
        enrollDevice("heater", connector, ExpiryEnforcer.VENDOR, "");
        if (isRebuild) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }

        observations.recordConfirmation(1, state.getShadows().getIndex(1));

        assertThat(isUnreleased("heater", elapsedMinutes)).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"true, 1, true", "false, 1, true", "false, 20, false"})
    void countsAMovedChargerUntilItsLeaseHasExpired(
            boolean isExemptBeforeMove, int elapsedMinutes, boolean isExpected) {
        curtailCharger("");
        if (isExemptBeforeMove) {
            addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        }
        applyChange(RegistryChange.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("charger").setDestinationRegion("south")));
        assertThat(isUnreleased("charger", elapsedMinutes)).isEqualTo(isExpected);
        if (!isExemptBeforeMove) {
            addExemption(Restriction.newBuilder().addUnownedDeviceIds("charger"));
        }

        assertThat(hasUnreleased(elapsedMinutes)).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"'', DEVICE, 1, true", "other, VENDOR, 1, true", "other, VENDOR, 20, false"})
    void takesNoOtherConnectorsWordForTheRelease(
            String connector, ExpiryEnforcer enforcer, int elapsedMinutes, boolean isExpected) {
        curtailCharger("");
        enrollDevice("charger", connector, enforcer, "");
        confirmCommand();

        assertThat(isUnreleased("charger", elapsedMinutes)).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"true, true, 14, true", "true, false, 14, true", "true, true, 20, false", "false, false, 1, false"})
    void countsALostCellsLeaseAfterAChangeOfConnector(
            boolean isRebuild, boolean isRebuildFinished, int elapsedMinutes, boolean isExpected) {
        enrollCharger(isRebuild);
        if (isRebuildFinished) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }

        enrollDevice("charger", "", ExpiryEnforcer.DEVICE, "");

        assertThat(isUnreleased("charger", elapsedMinutes)).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @CsvSource({"true, true, 14, true", "true, true, 20, false", "true, false, 1, false", "false, true, 1, false"})
    void countsALostCellsLeaseIfTheConnectorChangedBeforeTheRebuild(
            boolean isRebuild, boolean hasFormerConnector, int elapsedMinutes, boolean isExpected) {
        enrollCharger(isRebuild);
        var enrollment = EnrollDevices.newBuilder();
        enrollment
                .addDevicesBuilder()
                .setDeviceId("heater")
                .setRatedWatts(4000)
                .setHasFormerConnector(hasFormerConnector);
        applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
        if (isRebuild) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }

        observations.recordConfirmation(1, state.getShadows().getIndex(1));

        assertThat(isUnreleased("heater", elapsedMinutes)).isEqualTo(isExpected);
    }

    @Test
    void countsAnExemptDeviceThatJoinsACurtailedGroupUntilTheGroupIsReleased() {
        curtailCharger("g");
        confirmCommand();
        enrollDevice("joined", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");
        assertThat(isUnreleased("joined", 1)).isTrue();

        addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        assertThat(isUnreleased("joined", 1)).isTrue();

        confirmCommand();
        assertThat(isUnreleased("joined", 1)).isFalse();
    }

    @Test
    void countsADeviceThatWasCurtailedAloneAndThenJoinsACurtailedGroup() {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");
        enrollDevice("joined", "ocpp", ExpiryEnforcer.EQUIPMENT, "");
        startEvent(0, 1);
        confirmCommand();
        addExemption(Restriction.newBuilder().addDeviceIds("joined"));
        observations.recordConfirmation(1, state.getShadows().getIndex(1));

        enrollDevice("joined", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");

        assertThat(isUnreleased("joined", 1)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 6, true", "false, 6, false", "true, 7, false"})
    void countsADeviceWithAnAmbiguousGroupWhileAnotherConnectorsGroupOfItsNameIsCurtailed(
            boolean hasAmbiguousGroup, int version, boolean expected) {
        formatVersion = version;
        curtailCharger("g");
        confirmCommand();
        var enrollment = EnrollDevices.newBuilder();
        enrollment
                .addDevicesBuilder()
                .setDeviceId("other")
                .setConnector("bolt")
                .setVendorGroup("g")
                .setHasAmbiguousGroup(hasAmbiguousGroup)
                .setRatedWatts(7000)
                .setExpiryEnforcer(ExpiryEnforcer.VENDOR.ordinal());
        applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
        assertThat(isUnreleased("other", 1)).isEqualTo(expected);
        applyChange(RegistryChange.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("other").setDestinationRegion("south")));
        assertThat(isUnreleased("other", 1)).isEqualTo(expected);

        addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        confirmCommand();
        assertThat(isUnreleased("other", 1)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "batch, false, true, false",
        "batch, false, false, true",
        "batch, true, true, true",
        "openadr, false, true, true"
    })
    void countsAFormerMemberUnlessItsBatchGroupWasCurtailedAfterItsDeparture(
            String connector, boolean isCurtailedBeforeDeparture, boolean isConfirmed, boolean isExpected) {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", connector, ExpiryEnforcer.VENDOR, "g");
        if (isCurtailedBeforeDeparture) {
            startEvent(0);
        }
        enrollDevice("former", connector, ExpiryEnforcer.VENDOR, "g");
        var departure = EnrollDevices.newBuilder();
        departure
                .addDevicesBuilder()
                .setDeviceId("former")
                .setRatedWatts(7000)
                .addFormerGroups(VendorGroups.createGroup(connector, "g"));
        applyChange(RegistryChange.newBuilder().setEnrollDevices(departure));
        if (!isCurtailedBeforeDeparture) {
            startEventAt(START_MILLIS + 5000, 0);
        }
        if (isConfirmed) {
            confirmCommand();
        }

        assertThat(state.getShadows().isCurtailment(0)).isTrue();
        assertThat(isUnreleased("former", 1)).isEqualTo(isExpected);
    }

    @Test
    void answersThatAGroupMayReachADeviceUntilItKnowsIt() {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");
        var request = UnreleasedEquipmentRequest.newBuilder()
                .addDeviceIds("foreign")
                .addGroups(GroupRecipients.newBuilder()
                        .setGroup(VendorGroups.createGroup("ocpp", "g"))
                        .addDeviceIds("foreign"))
                .build();
        assertThat(createReleases(0).findUnreleasedIds(request)).containsExactly("foreign");

        addForeignMember();
        assertThat(createReleases(0).findUnreleasedIds(request)).isEmpty();

        startEvent(0);
        assertThat(createReleases(0).findUnreleasedIds(request)).containsExactly("foreign");
    }

    /** @param unreleasedCount in the answer of the other region, or -1 if it does not answer */
    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "-1, true"})
    void asksTheRegionOfAnotherMemberForALocalExemption(int unreleasedCount, boolean isPending) {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");
        addForeignMember();
        addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        SiteCaller south = Reflection.newProxy(
                SiteCaller.class,
                (_, _, _) -> unreleasedCount < 0
                        ? CompletableFuture.failedFuture(new IOException("unreachable"))
                        : CompletableFuture.completedFuture(UnreleasedEquipment.newBuilder()
                                .addAllDeviceIds(Collections.nCopies(unreleasedCount, "charger"))
                                .build()));

        assertThat(new LocalEquipmentCheck("north", createReleases(0), _ -> south).listUnreleasedRegions("r1"))
                .isEqualTo(isPending ? List.of("south") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"EQUIPMENT, 1, true", "EQUIPMENT, 20, false", "DEVICE, 1, true"})
    void asksARecentFormerRegionForALocalExemption(ExpiryEnforcer enforcer, int elapsedMinutes, boolean isAsked) {
        enrollCharger(/* isRebuild= */ false);
        var record = TransferRecord.newBuilder().setSourceRegion("south");
        record.getDeviceBuilder().setDeviceId("moved").setRatedWatts(7000).setExpiryEnforcer(enforcer.ordinal());
        record.getOwnershipBuilder().addPeriodsBuilder().setRegion("south");
        record.getOwnershipBuilder().addPeriodsBuilder().setStartMillis(START_MILLIS);
        applyChange(RegistryChange.newBuilder()
                .setAdoptDevices(AdoptDevices.newBuilder().setEpoch(3).addRecords(record)));
        addExemption(Restriction.newBuilder().addDeviceIds("moved"));

        SiteCaller south = Reflection.newProxy(
                SiteCaller.class,
                (_, _, _) -> CompletableFuture.completedFuture(
                        UnreleasedEquipment.newBuilder().addDeviceIds("moved").build()));

        assertThat(new LocalEquipmentCheck("north", createReleases(elapsedMinutes), _ -> south)
                        .listUnreleasedRegions("r1")
                        .contains("south"))
                .isEqualTo(isAsked);
    }

    @Test
    void waitsOnceForASilentRegionInAListOfSeveralEvents() {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, "g");
        addForeignMember();
        List<String> restrictionIds = List.of("a", "b", "c");
        for (String restrictionId : restrictionIds) {
            applyChange(RegistryChange.newBuilder()
                    .setAddRestriction(Restriction.newBuilder()
                            .setRestrictionId(restrictionId)
                            .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                            .setEventId("event-" + restrictionId)
                            .addDeviceIds("charger")));
        }
        var callCount = new AtomicInteger();
        SiteCaller south = Reflection.newProxy(SiteCaller.class, (_, _, _) -> {
            callCount.incrementAndGet();
            return CompletableFuture.failedFuture(new IOException("unreachable"));
        });

        var regionsById =
                new LocalEquipmentCheck("north", createReleases(0), _ -> south).findUnreleasedRegions(restrictionIds);

        assertThat(regionsById.values()).containsExactly("south", "south", "south");
        assertThat(callCount).hasValue(1);
    }

    private void addForeignMember() {
        var redirect = RedirectDevices.newBuilder().addDestinationRegions("south");
        redirect.addDevicesBuilder()
                .setDeviceId("foreign")
                .setConnector("ocpp")
                .setVendorGroup("g")
                .setExpiryEnforcer(ExpiryEnforcer.EQUIPMENT.ordinal());
        applyChange(RegistryChange.newBuilder().setRedirectDevices(redirect));
    }

    private void curtailCharger(String vendorGroup) {
        enrollCharger(/* isRebuild= */ false);
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, vendorGroup);
        startEvent(0);
    }

    private void startEvent(int... deviceIndexes) {
        startEventAt(START_MILLIS, deviceIndexes);
    }

    private void startEventAt(long timeMillis, int... deviceIndexes) {
        state.applyEntry(
                state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(timeMillis)
                        .setFormatVersion(formatVersion)
                        .setEventSpec(ControlMessages.createSpec("peak", timeMillis))
                        .build());
        state.applyEntry(
                state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(timeMillis)
                        .setFormatVersion(formatVersion)
                        .setRound(ControlMessages.createFirstRound("peak", deviceIndexes))
                        .build());
    }

    private void confirmCommand() {
        observations.recordConfirmation(0, state.getShadows().getIndex(0));
    }

    private void enrollCharger(boolean isRebuild) {
        state.applyEntry(
                1,
                CellStateMachine.createEntry(START_MILLIS)
                        .setFormatVersion(6)
                        .setInitializeCellId("cell")
                        .build());
        applyChange(RegistryChange.newBuilder()
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(2).setIsRebuild(isRebuild)));
        enrollDevice("charger", "ocpp", ExpiryEnforcer.EQUIPMENT, "");
    }

    private void enrollDevice(String deviceId, String connector, ExpiryEnforcer enforcer, String vendorGroup) {
        var enrollment = EnrollDevices.newBuilder();
        enrollment
                .addDevicesBuilder()
                .setDeviceId(deviceId)
                .setVendorGroup(vendorGroup)
                .setRatedWatts(7000)
                .setConnector(connector)
                .setExpiryEnforcer(enforcer.ordinal());
        applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
    }

    private void addExemption(Restriction.Builder subjects) {
        applyChange(RegistryChange.newBuilder()
                .setAddRestriction(
                        subjects.setRestrictionId("r1").setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)));
    }

    private boolean hasUnreleased(int elapsedMinutes) {
        return new LocalEquipmentCheck("north", createReleases(elapsedMinutes), _ -> {
                    throw new AssertionError("No other region has had the device");
                })
                .listUnreleasedRegions("r1")
                .contains("north");
    }

    private boolean isUnreleased(String deviceId, int elapsedMinutes) {
        EquipmentReleases releases = createReleases(elapsedMinutes);
        return !releases.filterUnreleased(releases.findDevices(List.of(deviceId)), "")
                .isEmpty();
    }

    private EquipmentReleases createReleases(int elapsedMinutes) {
        ControlReplica control = Reflection.newProxy(
                ControlReplica.class,
                (_, method, _) -> method.getName().equals("isClockValid")
                        ? (Object) true
                        : (Object) (START_MILLIS + elapsedMinutes * 60_000L));
        return new EquipmentReleases(
                state,
                PartitionReader.readWholeRegion(state, observations, DispatchSettings.DEFAULT),
                control,
                name -> Map.of("batch", ConnectorConfig.VENDOR_CLOUD_KIND, "openadr", ConnectorConfig.OPENADR_VTN_KIND)
                        .getOrDefault(name, ConnectorConfig.OCPP_KIND));
    }

    private void applyChange(RegistryChange.Builder change) {
        long logIndex = state.getAppliedIndex() + 1;
        state.applyEntry(
                logIndex,
                CellStateMachine.createEntry(START_MILLIS)
                        .setFormatVersion(formatVersion)
                        .setRegistryChange(
                                change.setCenterSequence(state.getHeader().getLastCenterSequence() + 1))
                        .build());
    }
}
