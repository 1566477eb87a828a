package io.gridshed.simulator.capacity;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.time.TimeSource;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** One production state machine with one event at a time, which all nodes of the model read. */
final class ModelControlLog {
    final CellStateMachine state = new CellStateMachine();
    private final TimeSource timeSource;
    private EventSpec event = EventSpec.getDefaultInstance();
    private int eventCount;
    private int roundCount;

    ModelControlLog(TimeSource timeSource, int deviceCount) {
        this.timeSource = timeSource;
        appendEntry(entry -> entry.setInitializeCellId("cell"));
        appendChange(RegistryChange.newBuilder()
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1)));
        var enrollment = EnrollDevices.newBuilder();
        for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId(getDeviceId(deviceIndex))
                    .setRatedWatts(3000));
        }
        appendChange(RegistryChange.newBuilder().setEnrollDevices(enrollment));
    }

    static String getDeviceId(int deviceIndex) {
        return "device-" + deviceIndex;
    }

    void curtailDevices(RoaringBitmap deviceIndexes) {
        if (roundCount == 0) {
            event = EventSpec.newBuilder()
                    .setEventId("E" + ++eventCount)
                    .setRevision(1)
                    .setTargetWatts(1_000_000)
                    .setStartMillis(timeSource.getEpochMillis())
                    .setEndMillis(timeSource.getEpochMillis() + 3_600_000)
                    .build();
            appendEntry(entry -> entry.setEventSpec(event));
        }
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(event.getEventId())
                .setEventRevision(1)
                .setPreviousRoundNumber(roundCount)
                .setAddedDevices(Bitmaps.encodeBitmap(deviceIndexes));
        appendEntry(
                entry -> entry.setRound(roundCount == 0 ? round.setDesign(EventDesign.getDefaultInstance()) : round));
        roundCount++;
    }

    void cancelEvent() {
        appendEntry(entry -> entry.setEventSpec(event.toBuilder().setRevision(2).setIsCancelled(true)));
        roundCount = 0;
    }

    private void appendChange(RegistryChange.Builder change) {
        appendEntry(entry -> entry.setRegistryChange(change.setCenterSequence(state.getAppliedIndex())));
    }

    private void appendEntry(Consumer<ControlEntry.Builder> content) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(timeSource.getEpochMillis());
        content.accept(entry);
        ControlResult result = state.applyEntry(state.getAppliedIndex() + 1, entry.build());
        checkState(result.getRejection() == Rejection.REJECTION_NONE, "An entry was rejected: %s", result);
    }
}
