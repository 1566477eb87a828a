package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventPeriods;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.migration.v4.region.AssignmentChangeV4;
import io.gridshed.migration.v4.region.CommandTimesV4;
import io.gridshed.migration.v4.region.RegionEventV4;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Covers {@link UsageStep} too. */
class PeriodStepTest {
    private final AtomicInteger caseCount = new AtomicInteger();

    @Test
    void givesEachCurtailedDeviceAPeriodThatEndsAtItsExpiry() throws IOException {
        ReleasedRegion.forEachRecordedState(region -> {
            CellStateMachine live = region.migrateState();
            for (CellEvent event : live.getEvents()) {
                for (int deviceIndex : event.assignedDevices()) {
                    PeriodCohort cohort = Iterables.getOnlyElement(Iterables.filter(
                            event.periods().current(),
                            current -> current.devices().contains(deviceIndex)));
                    if (live.getShadows().isCurtailment(deviceIndex)) {
                        caseCount.incrementAndGet();
                        assertThat(cohort.getEndMillis(deviceIndex))
                                .isEqualTo(live.getShadows()
                                        .getDesiredState(deviceIndex)
                                        .expiresAtMillis());
                    }
                }
            }
        });
        assertThat(caseCount).hasPositiveValue();
    }

    @Test
    void keepsTheCommandedTimeOfEachEarlierAssignment() throws IOException {
        ReleasedRegion.forEachRecordedState(region -> {
            CellStateMachine live = region.migrateState();
            for (RegionEventV4 event : region.getState().getEvents()) {
                checkAssignments(
                        event, live.findEvent(event.getEventId()).orElseThrow().periods());
            }
        });
        assertThat(caseCount).hasPositiveValue();
    }

    @Test
    void keepsEachSeasonCountAndRest() throws IOException {
        ReleasedRegion.forEachRecordedState(region -> {
            var expected = region.getState().getRegistry();
            var actual = region.migrateState().getRegistry();
            for (int deviceIndex = 0; deviceIndex < expected.getDeviceCount(); deviceIndex++) {
                long releaseMillis = expected.getLastReleaseMillis(deviceIndex);
                assertThat(actual.getSeasonEventCount(deviceIndex))
                        .isEqualTo(expected.getSeasonEventCount(deviceIndex));
                assertThat(actual.getLastCurtailmentEndMillis(deviceIndex))
                        .isBetween(releaseMillis, releaseMillis + 900_000);
            }
        });
    }

    @Test
    void keepsTheEventsOfAdoptedDevicesThroughACorrectedSeasonStart() throws IOException {
        ReleasedRegion region = ReleasedRegion.createRegion(4);
        String usage = "transfer_millis: %d last_release_millis: %<d season_event_count: 2".formatted(region.nowMillis);
        region.applyChange("""
                adopt_devices { epoch: 2
                  records { device { device_id: 'undated' rated_watts: 1000 } %s }
                  records { device { device_id: 'dated' rated_watts: 1000 } %<s
                    event_dates { event_id_hashes: [7, 8] begin_seconds: [1799999000, 1700000000] } } }
                """.formatted(usage));
        CellStateMachine live = region.migrateState();
        var change = RegistryChange.newBuilder().setCenterSequence(100);
        change.getBatchBuilder()
                .addChangesBuilder()
                .setCenterSequence(99)
                .setPutProgram(Program.newBuilder().setName("summer").setSeasonStartMillis(1_790_000_000_000L));
        change.getBatchBuilder()
                .addChangesBuilder()
                .setCenterSequence(100)
                .getEnrollDevicesBuilder()
                .addDevices(live.getRegistry().getDeviceRecord(0).toBuilder().setProgram("summer"))
                .addDevices(live.getRegistry().getDeviceRecord(1).toBuilder().setProgram("summer"));
        live.applyEntry(
                live.getAppliedIndex() + 1,
                CellStateMachine.createEntry(region.nowMillis)
                        .setRegistryChange(change)
                        .build());

        assertThat(live.getRegistry().getSeasonEventCount(0)).isEqualTo(2);
        assertThat(live.getRegistry().getSeasonEventCount(1)).isEqualTo(1);
    }

    private void checkAssignments(RegionEventV4 event, EventPeriods periods) {
        var times = new CommandTimesV4(event);
        Map<Integer, Long> beginsMillis = new HashMap<>();
        for (AssignmentChangeV4 change : event.changes()) {
            change.addedDevices()
                    .forEach((int deviceIndex) -> beginsMillis.put(deviceIndex, times.getBeginMillis(change)));
            for (int deviceIndex : change.releasedDevices()) {
                long beginMillis = beginsMillis.getOrDefault(deviceIndex, 0L);
                long returnMillis = times.getReturnMillis(change, deviceIndex);
                if (beginMillis < returnMillis) {
                    caseCount.incrementAndGet();
                    assertThat(periods.closed())
                            .filteredOn(cohort -> cohort.devices().contains(deviceIndex))
                            .anyMatch(cohort -> cohort.getStartMillis() == beginMillis)
                            .anyMatch(cohort -> cohort.getEndMillis(deviceIndex) == returnMillis);
                }
            }
        }
    }
}
