package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.ResourceHomes;
import io.gridshed.settlement.results.ResourceMembers;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.results.WindowIntervals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/** A region's state machine and verifier, for one event on a grid of one minute. Its devices confirm every state at once. */
final class ModelRegion {
    static final String EVENT_ID = "E";

    private static final int INTERVAL_SECONDS = 60;

    final String name;
    final CellStateMachine state = new CellStateMachine();
    private long nowMillis;
    private long centerSequence;

    ModelRegion(String name, long nowMillis) {
        this.name = name;
        this.nowMillis = nowMillis;
        applyEntry(entry -> entry.setInitializeCellId(name));
        applyChange(change -> change.getSetEpochBuilder().setCellId(name).setEpoch(1));
    }

    @CanIgnoreReturnValue
    ControlResult applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(nowMillis);
        setContent.accept(entry);
        return state.applyEntry(state.getAppliedIndex() + 1, entry.build());
    }

    /** Returns the records of the devices that the change releases. */
    @CanIgnoreReturnValue
    List<TransferRecord> applyChange(Consumer<RegistryChange.Builder> setContent) {
        RegistryChange.Builder change = RegistryChange.newBuilder().setCenterSequence(++centerSequence);
        setContent.accept(change);
        ControlResult result = applyEntry(entry -> entry.setRegistryChange(change));
        confirmStates();
        var ends = new OwnershipEnds(state, change.build());
        ends.planEntry(devices -> devices, () -> nowMillis, INTERVAL_SECONDS)
                .ifPresent(close -> applyEntry(entry -> entry.setCloseOwnership(close)));
        return ends.addTransferRecords(result).getTransferRecordsList();
    }

    void advanceTo(long timeMillis) {
        nowMillis = timeMillis;
        // A pause and the resume after it are two entries.
        for (int count = 0; count < 2 && state.isWorkDue(nowMillis); count++) {
            applyEntry(ControlEntry.Builder::getAdvanceTimeBuilder);
        }
    }

    /** @param newCandidates those that the round surveys */
    void applyRound(RoaringBitmap newCandidates, RoaringBitmap added, RoaringBitmap released) {
        CellEvent event = getEvent();
        long startMillis = event.getSpec().getStartMillis();
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(EVENT_ID)
                .setEventRevision(event.getSpec().getRevision())
                .setStepLogIndex(event.getSpec().getPosition().getStepLogIndex())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released))
                .setNotBeforeMillis(startMillis > nowMillis ? startMillis : 0);
        if (!newCandidates.isEmpty()) {
            EventDesign.Builder design =
                    event.getRoundNumber() == 0 ? round.getDesignBuilder() : round.getLateDesignBuilder();
            design.setOrderKey(1)
                    .setSurveyMillis(nowMillis)
                    .addStratumBitPlanes(Bitmaps.encodeBitmap(newCandidates))
                    .addStrataBuilder()
                    .setDeviceType(DeviceType.WATER_HEATER.name());
        }
        assertThat(applyEntry(entry -> entry.setRound(round)).getRejection()).isEqualTo(Rejection.REJECTION_NONE);
        confirmStates();
    }

    void confirmStates() {
        long observedIndex = state.getAppliedIndex();
        applyEntry(entry -> entry.getConfirmationsBuilder()
                .setDevices(Bitmaps.encodeBitmap(state.findUnconfirmedDevices()))
                .setObservedLogIndex(observedIndex));
    }

    CellEvent getEvent() {
        return state.findEvent(EVENT_ID).orElseThrow();
    }

    int findDeviceIndex(String deviceId) {
        return state.getRegistry().findDeviceIndex(deviceId);
    }

    VerificationParameters createParameters(BaselineMethod method) {
        EventWindow window = EventWindow.computeWindow(getEvent(), INTERVAL_SECONDS);
        return new VerificationParameters(
                        method,
                        Instant.ofEpochMilli(window.startMillis()),
                        Instant.ofEpochMilli(window.endMillis()),
                        INTERVAL_SECONDS,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        VerificationParameters.MAX_LOOK_BACK_DAYS,
                        1)
                .withEventFacts(EventParticipants.describeEvent(
                        getEvent(), INTERVAL_SECONDS, nowMillis, VerificationParameters.METHOD_VERSION));
    }

    /** Returns the rows of a version or a view, as they are read from their stored form. */
    List<ResultRow> computeRows(BaselineMethod method, ReadingLoader readings, List<ResultRow> previousRows) {
        VerificationParameters parameters = createParameters(method);
        var participants = new EventParticipants(getEvent(), List.of(), state.getRegistry(), parameters);
        return InMemoryResult.computeResult(parameters, participants.listParticipants(0, previousRows), readings)
                .rows()
                .stream()
                .flatMap(row ->
                        RowCodec.decodeRows(RowCodec.encodeFields(RowCodec.formatFields(row)), Manifest.FORMAT_VERSION)
                                .stream())
                .toList();
    }

    SummedLoad computeSummedLoad(BaselineMethod method, ReadingLoader readings, List<String> homeIds) {
        VerificationParameters parameters = createParameters(method);
        var homes = new ResourceHomes();
        homes.addHomes(homeIds.stream().map(ResourceHomes::hashHomeId).toList(), List.of());
        var members = new ResourceMembers(
                getEvent(),
                List.of(),
                state.getRegistry(),
                parameters,
                List.of(),
                _ -> List.of(),
                homes,
                (_, _, _) -> null);
        return SummedLoad.computeLoad(
                parameters,
                WindowIntervals.listDispatchedPeriods(getEvent()),
                members,
                members::getMemberId,
                readings,
                /* floorsExports= */ false);
    }
}
