package io.gridshed.centerstate;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.proto.center.MergeLocalAction;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.results.ResultVersionChains;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A center state with real region state machines, between which a test delivers each message explicitly. */
final class CenterFixture {
    static final long START_MILLIS = 1_800_000_000_000L;
    static final int INTERVAL_SECONDS = 10;
    static final List<String> REGIONS = List.of("north", "south", "west");

    CenterState state = new CenterState(new ResultVersionChains());
    long nowMillis = START_MILLIS;
    int formatVersion;
    private final Map<String, CellStateMachine> cells = new HashMap<>();
    private int requestCount;

    private final ListMultimap<String, RegistryChange> unsentCopies = ArrayListMultimap.create();
    private @Nullable List<SnapshotRecord> archive;

    CenterFixture() {
        this(ClusterVersion.NEWEST);
    }

    /** A state's version never falls, so a test of version 6 must start at it. */
    CenterFixture(int formatVersion) {
        this.formatVersion = formatVersion;
        for (String region : REGIONS) {
            applyEntry(CenterEntry.newBuilder().setRegisterCell(createCell(region, region + "-cell")));
            sendEpoch(region);
        }
    }

    CellStateMachine getCell(String region) {
        return cells.get(region);
    }

    /** Replaces the region's cell with an empty one, without telling the center. */
    CellIdentity createCell(String region, String cellId) {
        cells.put(region, new CellStateMachine());
        applyAtCell(region, CellStateMachine.createEntry(nowMillis).setInitializeCellId(cellId));
        return CellIdentity.newBuilder().setRegion(region).setCellId(cellId).build();
    }

    /** Replaces the region's cell with one restored from {@code backup}, without telling the center. */
    CellIdentity restoreCell(String region, List<SnapshotPart> backup) {
        CellStateMachine cell = loadCell(backup);
        cell.detachFromCell(cell.getAppliedIndex() + 1);
        cells.put(region, loadCell(cell.captureSnapshot().toList()));
        String cellId = "restored-" + ++requestCount;
        applyAtCell(region, CellStateMachine.createEntry(nowMillis).setInitializeCellId(cellId));
        return CellIdentity.newBuilder().setRegion(region).setCellId(cellId).build();
    }

    /** Continues the region's cell from its snapshot, as after a failover. */
    void restartCell(String region) {
        cells.put(region, loadCell(getCell(region).captureSnapshot().toList()));
    }

    static CellStateMachine loadCell(List<SnapshotPart> parts) {
        var cell = new CellStateMachine();
        cell.restoreSnapshot(parts.iterator());
        return cell;
    }

    void sendEpoch(String region) {
        sendChange(region, CellTable.createEpochChange(state.getCells().getCell(region)));
    }

    byte[] applyEntry(CenterEntry.Builder entry) {
        byte[] result = state.applyEntry(entry.setFormatVersion(formatVersion)
                .setTimeMillis(nowMillis)
                .addAllRegions(REGIONS)
                .build());
        if (archive != null && state.wasLastEntryGated()) {
            archiveCenter();
        }
        return result;
    }

    Decision submitRequest(OperatorRequest.Builder request) {
        if (request.getRequestId().isEmpty()) {
            request.setRequestId("request-" + ++requestCount);
        }
        Decision decision = parseDecision(applyEntry(CenterEntry.newBuilder().setRequest(request)));
        if (decision.hasRefusal() || decision.getEventsCount() > 0 || DecisionCopies.isPaymentEvidence(decision)) {
            REGIONS.forEach(region -> unsentCopies.put(region, DecisionCopies.createMessage(state, region, decision)));
        }
        return decision;
    }

    /** Sends the copies that the center makes of its decisions while the archive is unavailable. */
    void copyDecisions(String... regions) {
        for (String region : regions) {
            unsentCopies
                    .removeAll(region)
                    .forEach(copy ->
                            sendChange(region, copy.toBuilder().clearFence().build()));
        }
    }

    Decision importDevices(String region, String homeId, String... deviceIds) {
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion(region);
        for (String deviceId : deviceIds) {
            batch.addDevicesBuilder().setDeviceId(deviceId).setRatedWatts(1000).setHomeId(homeId);
        }
        return parseDecision(applyEntry(CenterEntry.newBuilder().setImportDevices(batch)));
    }

    DeliveryProgress getProgress(Decision decision) {
        return DeliveryProgress.computeProgress(decision, state);
    }

    /** Delivers the first item of the region's outbox, and returns false if there is none. */
    boolean deliverNextItem(String region) {
        return deliverItems(
                region, state.getOutbox().findNextItem(region, 0).stream().toList());
    }

    private boolean deliverItems(String region, List<OutboxItem> items) {
        if (items.isEmpty()) {
            return false;
        }
        OutboxItemDelivered.Builder delivery = OutboxItemDelivered.newBuilder()
                .setRegion(region)
                .setCellId(getCell(region).getHeader().getCellId())
                .setSequence(items.getLast().getSequence());
        ControlResult result = sendChange(
                region,
                state.getMessages().createMessage(items, state.getCells().getFence(region)));
        mergeLocalActions(region);
        delivery.addAllTransferRecords(state.getMessages().reduceTransferRecords(result.getTransferRecordsList()));
        applyEntry(CenterEntry.newBuilder().setItemDelivered(delivery));
        return true;
    }

    RegistryChange createMessage(OutboxItem item) {
        return state.getMessages().createMessage(List.of(item), state.getCells().getFence(item.getRegion()));
    }

    void deliverAllItems() {
        while (REGIONS.stream()
                .anyMatch(region -> deliverItems(region, state.getOutbox().listNextBatch(region, 0)))) {
            nowMillis++;
        }
    }

    void deliverEvents(String... regions) {
        for (EventTable.Delivery delivery : EventReconciliation.listDeliveries(state)) {
            String region = delivery.region();
            if (List.of(regions).contains(region)) {
                applyAtCell(region, CellStateMachine.createEntry(nowMillis).setEventSpec(delivery.spec()));
                CellEvent event =
                        getCell(region).findEvent(delivery.spec().getEventId()).orElseThrow();
                applyEntry(CenterEntry.newBuilder()
                        .setEventDelivered(EventDelivered.newBuilder()
                                .setEventId(delivery.spec().getEventId())
                                .setRegion(region)
                                .setCellId(getCell(region).getHeader().getCellId())
                                .setDeliveredRevision(delivery.spec().getRevision())
                                .setAppliedRevision(event.getEffectiveRevision())
                                .setIsCancelledLocally(event.isCancelledLocally())));
            }
        }
    }

    void applyLocalAction(String region, LocalAction.Builder action) {
        applyAtCell(
                region,
                CellStateMachine.createEntry(nowMillis)
                        .setLocalAction(
                                action.setRequestId("local-" + ++requestCount).setPrincipal("local-operator")));
    }

    /** Merges the region's whole audit log, the records that were merged before included. */
    void mergeLocalActions(String region) {
        CellIdentity cell = CellIdentity.newBuilder()
                .setRegion(region)
                .setCellId(getCell(region).getHeader().getCellId())
                .build();
        for (LocalAuditRecord record : getCell(region).getAuditRecords(0, 1000)) {
            applyEntry(CenterEntry.newBuilder()
                    .setMergeLocalAction(
                            MergeLocalAction.newBuilder().setCell(cell).setRecord(record)));
        }
    }

    /** Continues from a snapshot, as a restarted node does. */
    void restoreFromSnapshot() {
        List<SnapshotRecord> records = state.captureSnapshot().toList();
        state = new CenterState(new ResultVersionChains());
        records.forEach(state::restoreRecord);
        assertThat(state.captureSnapshot().toList()).isEqualTo(records);
    }

    /** Replaces the region's cell with an empty one, and delivers the registry to it. */
    void rebuildCell(String region) {
        submitRequest(OperatorRequest.newBuilder().setRebuildCell(createCell(region, "rebuilt-" + ++requestCount)));
        sendEpoch(region);
        deliverAllItems();
    }

    /** Archives the center's present state. Afterwards the archive advances only with gated entries. */
    void archiveCenter() {
        archive = state.captureSnapshot().toList();
    }

    /** Replaces the center with its archive and what it recovers from {@code cellStates}, and delivers nothing. */
    void recoverCenter(Map<String, CellStateMachine> cellStates, Set<String> lostRegions) {
        state = new CenterState(new ResultVersionChains());
        requireNonNull(archive).forEach(state::restoreRecord);
        state.recoverFromCells(new CenterRecovery.Inputs(cellStates, lostRegions, nowMillis, /* isBackup= */ false));
        archiveCenter();
    }

    /** Fences the lost center at each cell, as the restore command does, and restores it. */
    void restoreCenter() {
        nowMillis += 1000;
        cells.forEach((region, cell) -> tryAtCell(
                region,
                CellStateMachine.createEntry(nowMillis)
                        .setRegistryChange(RegistryChange.newBuilder()
                                .setCenterSequence(cell.getHeader().getLastCenterSequence())
                                .setFence(Fence.newBuilder()
                                        .setCellId(cell.getHeader().getCellId())
                                        .setEpoch(nowMillis))
                                .setBatch(RegistryBatch.getDefaultInstance()))));
        recoverCenter(cells, Set.of());
        restoreFromSnapshot();
        deliverAllItems();
    }

    List<String> findOwners(String deviceId) {
        return REGIONS.stream()
                .filter(region -> getCell(region).findOwnedDevices().contains(getCellIndex(region, deviceId)))
                .toList();
    }

    boolean isExempt(String region, String deviceId) {
        return getCell(region).getExemptDevices().contains(getCellIndex(region, deviceId));
    }

    int getCellIndex(String region, String deviceId) {
        return getCell(region).getRegistry().findDeviceIndex(deviceId);
    }

    /** Each released device confirms at once. */
    ControlResult sendChange(String region, RegistryChange change) {
        ControlResult result =
                applyAtCell(region, CellStateMachine.createEntry(nowMillis).setRegistryChange(change));
        var ends = new OwnershipEnds(getCell(region), change);
        ends.planEntry(devices -> devices, () -> nowMillis, INTERVAL_SECONDS)
                .ifPresent(close -> applyAtCell(
                        region, CellStateMachine.createEntry(nowMillis).setCloseOwnership(close)));
        return ends.addTransferRecords(result);
    }

    ControlResult tryAtCell(String region, ControlEntry.Builder entry) {
        return getCell(region)
                .applyEntry(
                        getCell(region).getAppliedIndex() + 1,
                        entry.setFormatVersion(Math.max(formatVersion, ClusterVersion.PREVIOUS))
                                .build());
    }

    ControlResult applyAtCell(String region, ControlEntry.Builder entry) {
        ControlResult result = tryAtCell(region, entry);
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
        return result;
    }

    static Decision parseDecision(byte[] bytes) {
        return parseMessage(Decision.parser(), bytes, "The decision");
    }
}
