package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.Exemption;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.registry.RegistryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalRegistryReaderTest {
    private final ManualTimeSource time = new ManualTimeSource();
    private final CellStateMachine state = new CellStateMachine();
    private final CellClock clock = time.createConfirmedClock(1);
    private final CellObservations observations =
            PartitionReader.readWholeRegion(state, new DeviceObservations(), DispatchSettings.DEFAULT);
    private final ControlLog control =
            new ControlLog(new InMemoryLog(new ControlStateMachine(state)), state, clock, observations, time);
    private final RegistryReader reader = new LocalOperations(
                    "north", control, new StatusReader("north-1", control, observations))
            .createRegistryReader();

    @BeforeEach
    void addRestrictions() {
        clock.applySamples(List.of(), 0);
        clock.applySamples(List.of(), 0);
        control.initializeCell("cell").join();
        control.applyRegistryChange(createEpochChange("cell")).join();
        control.applyRegistryChange(createEnrollment(2, 1000)).join();
        for (int index = 0; index < 2; index++) {
            var restriction = Restriction.newBuilder().setRestrictionId("r" + index);
            IntStream.range(0, 999 + index).forEach(number -> restriction.addDeviceIds("d" + number));
            state.applyEntry(
                    state.getAppliedIndex() + 1,
                    CellStateMachine.createEntry(time.getEpochMillis())
                            .setRegistryChange(RegistryChange.newBuilder()
                                    .setCenterSequence(3 + index)
                                    .setAddRestriction(restriction))
                            .build());
        }
    }

    @Test
    void readsOnlyTheListedIdentifiersOfAMatchingRestriction() {
        List<Restriction> filtered = new ArrayList<>();

        Page<Exemption> page = reader.listExemptions(new PageRequest(null, 10), filtered::add);

        assertThat(page.items()).extracting(Exemption::deviceCount).containsExactly(999, 1000);
        assertThat(page.items().getFirst().deviceIds()).hasSize(100);
        assertThat(filtered).extracting(Restriction::getDeviceIdsCount).containsExactly(100, 100);
    }

    @Test
    void findsARestrictionByAnUnlistedIdentifier() {
        Page<Exemption> page = reader.listExemptions(
                new PageRequest(null, 10),
                restriction -> restriction.getDeviceIdsList().contains("d999"));

        assertThat(page.items()).extracting(Exemption::exemptionId).containsExactly("r1");
    }
}
