package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchivedChangesTest {
    private final ManualTimeSource time = new ManualTimeSource();
    private final CellStateMachine state = new CellStateMachine();
    private final InMemoryLog log = new InMemoryLog(new ControlStateMachine(state));
    private final ControlLog control = new ControlLog(
            log,
            state,
            time.createConfirmedClock(1),
            PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT),
            time);

    @Test
    void confirmsWhatNoRebuildSendsAgainOnlyOnceItIsArchived() {
        log.setArchiveAvailable(false);
        RegistryChange.Builder removal = RegistryChange.newBuilder()
                .setPutFeederLimits(FeederLimits.newBuilder().putMaxReboundWatts("F-1", 0));

        for (RegistryChange.Builder change : List.of(
                RegistryChange.newBuilder().setAdoptDevices(AdoptDevices.getDefaultInstance()),
                RegistryChange.newBuilder().setPutTemperatures(TimeSeries.getDefaultInstance()),
                RegistryChange.newBuilder().setBatch(RegistryBatch.newBuilder().addChanges(removal)))) {
            assertThatThrownBy(() -> confirmChange(change)).hasCauseInstanceOf(LogUnavailableException.class);
        }
        confirmChange(RegistryChange.newBuilder().setAddRestriction(Restriction.getDefaultInstance()));
        confirmChange(RegistryChange.newBuilder()
                .setPutFeederLimits(FeederLimits.newBuilder().putMaxReboundWatts("F-1", 5)));
    }

    @Test
    void reportsAConflictOfTheReadingsLog() {
        assertThat(control.conflictsWithArchive()).isFalse();

        control.addDependentLog(Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> true));

        assertThat(control.conflictsWithArchive()).isTrue();
    }

    private void confirmChange(RegistryChange.Builder change) {
        var _ = control.awaitArchivedChange(change.build(), ControlResult.getDefaultInstance());
    }
}
