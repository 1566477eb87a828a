package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.RegistryChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class SequenceGateTest {
    private final CellStateMachine state = new CellStateMachine();
    private final List<Runnable> pendingAppends = new ArrayList<>();
    private final SequenceGate gate = new SequenceGate(
            change -> CompletableFuture.supplyAsync(
                    () -> applyEntry(CellStateMachine.createEntry(1).setRegistryChange(change)), pendingAppends::add),
            () -> state.getHeader().getLastCenterSequence(),
            () -> 0);

    @RepeatedTest(20)
    void appliesEveryChangeInOrderWhenTheNetworkAndTheLogReorderThem(RepetitionInfo repetition) {
        applyEntry(CellStateMachine.createEntry(1).setInitializeCellId("cell"));
        applyEntry(CellStateMachine.createEntry(1).setRegistryChange(createEpochChange("cell")));
        var random = new Random(repetition.getCurrentRepetition());
        List<RegistryChange> unsent = new ArrayList<>();
        for (int sequence = 2; sequence < 12; sequence++) {
            unsent.add(createEnrollment(sequence, sequence - 1).toBuilder()
                    .setPreviousSequence(sequence - 1L)
                    .build());
        }

        List<CompletableFuture<ControlResult>> results = new ArrayList<>();
        while (!unsent.isEmpty()) {
            results.add(gate.appendInOrder(unsent.remove(random.nextInt(unsent.size()))));
        }
        assertThat(pendingAppends).hasSize(3);
        while (!pendingAppends.isEmpty()) {
            pendingAppends.remove(random.nextInt(pendingAppends.size())).run();
        }

        assertThat(results)
                .allSatisfy(
                        result -> assertThat(result).isCompletedWithValueMatching(value -> value.getAddedCount() == 1));
    }

    private ControlResult applyEntry(ControlEntry.Builder entry) {
        return state.applyEntry(state.getAppliedIndex() + 1, entry.build());
    }
}
