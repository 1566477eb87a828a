package io.gridshed.region.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.core.device.ExpiryEnforcer;
import io.gridshed.core.dispatch.DispatchSettings;
import io.gridshed.core.dispatch.PartitionReader;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.EnrollDevices;
import io.gridshed.core.region.proto.FinishRebuild;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.RestrictionKind;
import io.gridshed.core.region.proto.SetEpoch;
import io.gridshed.gateway.shard.ControlReplica;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EquipmentReleasesTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final RegionStateMachine state = new RegionStateMachine();

    @ParameterizedTest
    @CsvSource({"false, 0, 0", "true, 14, 1", "true, 20, 0"})
    void countsUnconfirmedEquipmentWhileALeaseOfALostCellMayRun(
            boolean isRebuild, int elapsedMinutes, int expectedCount) {
        enrollCharger(isRebuild);
        addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        if (isRebuild) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }

        assertThat(countUnreleased("r1", elapsedMinutes)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"true, r1, 1, 1", "false, r1, 1, 1", "false, '', 1, 1", "false, r1, 20, 0"})
    void countsAMovedChargerUntilItsLeaseHasExpired(
            boolean isExemptBeforeMove, String restrictionId, int elapsedMinutes, int expectedCount) {
        enrollCharger(/* isRebuild= */ false);
        state.applyEntry(
                state.getAppliedIndex() + 1,
                RegionStateMachine.createEntry(START_MILLIS)
                        .setEventSpec(ControlMessages.createSpec("peak", START_MILLIS))
                        .build());
        state.applyEntry(
                state.getAppliedIndex() + 1,
                RegionStateMachine.createEntry(START_MILLIS)
                        .setRound(ControlMessages.createFirstRound("peak", 0))
                        .build());
        if (isExemptBeforeMove) {
            addExemption(Restriction.newBuilder().addDeviceIds("charger"));
        }
        applyChange(RegistryChange.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("charger").setDestinationRegion("south")));
        if (!isExemptBeforeMove) {
            addExemption(Restriction.newBuilder().addUnownedDeviceIds("charger"));
        }

        assertThat(countUnreleased(restrictionId, elapsedMinutes)).isEqualTo(expectedCount);
    }

    private void enrollCharger(boolean isRebuild) {
        state.applyEntry(
                1,
                RegionStateMachine.createEntry(START_MILLIS)
                        .setInitializeCellId("cell")
                        .build());
        applyChange(RegistryChange.newBuilder()
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(2).setIsRebuild(isRebuild)));
        var enrollment = EnrollDevices.newBuilder();
        enrollment
                .addDevicesBuilder()
                .setDeviceId("charger")
                .setRatedWatts(7000)
                .setConnector("ocpp")
                .setExpiryEnforcer(ExpiryEnforcer.EQUIPMENT.ordinal());
        applyChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
    }

    private void addExemption(Restriction.Builder subjects) {
        applyChange(RegistryChange.newBuilder()
                .setAddRestriction(
                        subjects.setRestrictionId("r1").setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)));
    }

    private int countUnreleased(String restrictionId, int elapsedMinutes) {
        ControlReplica control = Reflection.newProxy(
                ControlReplica.class,
                (_, method, _) -> method.getName().equals("isClockValid")
                        ? (Object) true
                        : (Object) (START_MILLIS + elapsedMinutes * 60_000L));
        RegionObservations unconfirmed =
                PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
        return new EquipmentReleases(state, unconfirmed, control)
                .findUnreleased(restrictionId)
                .getDeviceCount();
    }

    private void applyChange(RegistryChange.Builder change) {
        long logIndex = state.getAppliedIndex() + 1;
        state.applyEntry(
                logIndex,
                RegionStateMachine.createEntry(START_MILLIS)
                        .setRegistryChange(
                                change.setCenterSequence(state.getHeader().getLastCenterSequence() + 1))
                        .build());
    }
}
