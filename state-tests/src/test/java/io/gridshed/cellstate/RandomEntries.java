package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.createDevice;
import static io.gridshed.cellstate.CellFixture.createEpoch;
import static io.gridshed.cellstate.CellFixture.createExemption;
import static io.gridshed.cellstate.CellFixture.createSpec;

import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.CloseOwnershipEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RemoveRestrictions;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.RevokeTokens;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.roaringbitmap.RoaringBitmap;

/** Draws control entries of every kind over few devices and events, so that they conflict often. */
final class RandomEntries {
    static final int DEVICE_COUNT = 12;

    private final Random random;
    private final CellFixture region;

    private int firstEventNumber;

    RandomEntries(Random random, CellFixture region) {
        this.random = random;
        this.region = region;
    }

    /** Returns the next entry for the region's present state. Some rounds are stale. */
    ControlEntry drawEntry() {
        region.nowMillis += random.nextInt(40_000);
        ControlEntry.Builder entry = CellStateMachine.createEntry(region.nowMillis - random.nextInt(1000));
        switch (random.nextInt(13)) {
            case 12 ->
                entry.getConfirmationsBuilder()
                        .setDevices(Bitmaps.encodeBitmap(
                                Bitmaps.filterBitmap(region.state.findUnconfirmedDevices(), _ -> random.nextBoolean())))
                        .setObservedLogIndex(region.state.getAppliedIndex() - random.nextInt(3));
            case 0, 1 -> entry.setEventSpec(drawSpec());
            case 2, 3 ->
                entry.setAdvanceTime(AdvanceTimeEntry.newBuilder().setIsElapsedTimeInDoubt(random.nextInt(30) == 0));
            case 4 -> {
                if (random.nextInt(3) == 0) {
                    entry.setCloseOwnership(createClose());
                } else {
                    entry.setLocalOptOuts(drawOptOuts());
                }
            }
            case 5 -> entry.setRegistryChange(drawRegistryChange());
            case 6 -> entry.setRegistryChange(random.nextBoolean() ? drawRegistryChange() : drawBatch());
            case 7 -> entry.setLocalAction(drawLocalAction());
            default -> entry.setRound(drawRound());
        }
        return entry.build();
    }

    /** Call it after each applied entry. */
    void observeState() {
        if (region.state
                        .findEvent("E" + firstEventNumber)
                        .filter(event -> !event.isRunning())
                        .isPresent()
                && random.nextInt(4) == 0) {
            firstEventNumber++;
        }
    }

    private EventSpec.Builder drawSpec() {
        String eventId = drawEventId();
        int revision = region.state
                .findEvent(eventId)
                .map(event -> event.getSpec().getRevision())
                .orElse(1);
        return createSpec(eventId, revision + random.nextInt(2))
                .setStartMillis(region.nowMillis + random.nextInt(2) * 60_000L)
                .setEndMillis(region.nowMillis + 60_000 + random.nextInt(1_200_000))
                .setRestoreWindowMillis(random.nextInt(3) * 100_000L)
                .setPriority(random.nextInt(3))
                .setScope(EventScope.newBuilder().addAllFeeders(random.nextInt(4) == 0 ? List.of("f0") : List.of()))
                .setActions(ActionSettings.newBuilder().setCyclingOffPercent(random.nextInt(100)))
                .setIsCancelled(random.nextInt(6) == 0)
                .setCancelRampMillis(random.nextInt(3) * 100_000L);
    }

    private RoundEntry.Builder drawRound() {
        String eventId = drawEventId();
        if (region.state.findEvent(eventId).isEmpty()) {
            return RoundEntry.newBuilder().setEventId(eventId);
        }
        RoundEntry.Builder round = region.planRound(eventId, drawDevices(8), drawDevices(2));
        return random.nextInt(10) == 0 ? round.setEventRevision(1) : round;
    }

    private LocalOptOutEntry.Builder drawOptOuts() {
        LocalOptOutEntry.Builder optOuts = LocalOptOutEntry.newBuilder();
        for (int count = 0; count < 3; count++) {
            int deviceIndex = random.nextInt(DEVICE_COUNT);
            optOuts.addDeviceIndexes(deviceIndex)
                    .addCounters(region.state.getRegistry().getOptOutCounter(deviceIndex) + random.nextInt(3))
                    .addIsOptedOut(random.nextInt(4) == 0);
        }
        return optOuts;
    }

    private CloseOwnershipEntry.Builder createClose() {
        return CloseOwnershipEntry.newBuilder()
                .setObservedLogIndex(region.state.getAppliedIndex())
                .addCohorts(CloseOwnershipEntry.Cohort.newBuilder()
                        .setEndMillis(region.nowMillis)
                        .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(
                                0, region.state.getRegistry().getDeviceCount()))));
    }

    private List<TransferRecord> listAdoptableRecords() {
        return region.streamDeviceIndexes()
                .mapToObj(region.state.getRegistry()::findTransferRecord)
                .flatMap(Optional::stream)
                .map(record -> record.toBuilder()
                        .setOwnership(CellFixture.createAdoptedList(record.getTransferMillis()))
                        .build())
                .toList();
    }

    private RegistryChange.Builder drawRegistryChange() {
        RegistryChange.Builder change = RegistryChange.newBuilder().setCenterSequence(++region.centerSequence);
        long newEpoch = region.state.getEpoch() + 1;
        if (region.state.getHeader().getIsRebuilding()) {
            return change.setFinishRebuild(FinishRebuild.getDefaultInstance());
        }
        return switch (random.nextInt(9)) {
            case 0 -> change.setSetEpoch(createEpoch(newEpoch).setIsRebuild(random.nextInt(3) == 0));
            case 1 -> change.setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds(drawDeviceId()));
            case 2 ->
                change.setAdoptDevices(
                        AdoptDevices.newBuilder().setEpoch(newEpoch).addAllRecords(listAdoptableRecords()));
            case 3 ->
                change.setPutProgram(Program.newBuilder()
                        .setName("standard")
                        .setMaxEventsPerSeason(random.nextInt(4))
                        .setMaxEventDurationMillis(random.nextInt(2) * 200_000L)
                        .setMinRestMillis(random.nextInt(2) * 50_000L)
                        .setSeasonStartMillis(region.nowMillis + random.nextInt(100_000)));
            case 4 -> change.setAddRestriction(drawRestriction());
            case 5 ->
                change.setRemoveRestrictions(RemoveRestrictions.newBuilder().addRestrictionIds(drawRestrictionId()));
            case 6 -> change.setRevokeTokens(RevokeTokens.newBuilder().addTokenIds("t" + random.nextInt(5)));
            default ->
                change.setEnrollDevices(
                        EnrollDevices.newBuilder().addDevices(drawDevice()).addDevices(drawDevice()));
        };
    }

    private RegistryChange.Builder drawBatch() {
        RegistryBatch.Builder batch = RegistryBatch.newBuilder();
        for (int count = 0; count < 4; count++) {
            batch.addChanges(drawRegistryChange());
        }
        return RegistryChange.newBuilder()
                .setCenterSequence(region.centerSequence)
                .setBatch(batch);
    }

    private LocalAction.Builder drawLocalAction() {
        LocalAction.Builder action = LocalAction.newBuilder().setRequestId("r" + random.nextInt(100));
        return random.nextInt(3) > 0
                ? action.setAddRestriction(drawRestriction())
                : action.setCancel(LocalCancel.newBuilder()
                        .addEventIds(drawEventId())
                        .setIsForAllEvents(random.nextInt(4) == 0)
                        .setRampMillis(random.nextInt(2) * 100_000L));
    }

    private DeviceRecord.Builder drawDevice() {
        return createDevice(random.nextInt(DEVICE_COUNT + 2))
                .setDeviceType(random.nextInt(4))
                .setHomeId(drawHomeId())
                .setComfortMinimumTenths(random.nextInt(2) * 150);
    }

    private Restriction.Builder drawRestriction() {
        Restriction.Builder restriction = createExemption(drawRestrictionId(), drawDeviceId())
                .setEndMillis(region.nowMillis + random.nextInt(600_000));
        return switch (random.nextInt(3)) {
            case 0 -> restriction.addHomeIds(drawHomeId());
            case 1 ->
                restriction.setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT).setEventId(drawEventId());
            default -> restriction;
        };
    }

    private RoaringBitmap drawDevices(int count) {
        return RoaringBitmap.bitmapOf(random.ints(count, 0, DEVICE_COUNT + 3).toArray());
    }

    private String drawEventId() {
        return "E" + (firstEventNumber + random.nextInt(3));
    }

    private String drawDeviceId() {
        return "d" + random.nextInt(DEVICE_COUNT);
    }

    private String drawHomeId() {
        return "h" + random.nextInt(DEVICE_COUNT / 2);
    }

    private String drawRestrictionId() {
        return "x" + random.nextInt(20);
    }
}
