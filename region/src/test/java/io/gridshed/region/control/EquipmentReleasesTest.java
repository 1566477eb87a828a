package io.gridshed.region.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.core.device.ExpiryEnforcer;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.EnrollDevices;
import io.gridshed.core.region.proto.FinishRebuild;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.RestrictionKind;
import io.gridshed.core.region.proto.SetEpoch;
import io.gridshed.gateway.shard.ControlReplica;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EquipmentReleasesTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final RegionStateMachine state = new RegionStateMachine();

    @ParameterizedTest
    @CsvSource({"false, 0, 0", "true, 14, 1", "true, 20, 0"})
    void countsUnconfirmedEquipmentWhileALeaseOfALostCellMayRun(
            boolean isRebuild, int elapsedMinutes, int expectedCount) {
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
        applyChange(RegistryChange.newBuilder()
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("r1")
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addDeviceIds("charger")));
        if (isRebuild) {
            applyChange(RegistryChange.newBuilder().setFinishRebuild(FinishRebuild.getDefaultInstance()));
        }
        ControlReplica control = Reflection.newProxy(
                ControlReplica.class,
                (_, method, _) -> method.getName().equals("isClockValid")
                        ? (Object) true
                        : (Object) (START_MILLIS + elapsedMinutes * 60_000L));
        var unconfirmed = new RegionObservations(state, new DeviceObservations(), _ -> List.of());

        assertThat(new EquipmentReleases(state, unconfirmed, control)
                        .findUnreleased("r1")
                        .getDeviceCount())
                .isEqualTo(expectedCount);
    }

    private void applyChange(RegistryChange.Builder change) {
        long logIndex = state.getAppliedIndex() + 1;
        state.applyEntry(
                logIndex,
                RegionStateMachine.createEntry(START_MILLIS)
                        .setRegistryChange(change.setCenterSequence(logIndex - 1))
                        .build());
    }
}
