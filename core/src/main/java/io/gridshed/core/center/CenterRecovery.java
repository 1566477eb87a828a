package io.gridshed.core.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.gridshed.core.center.proto.CancelEvents;
import io.gridshed.core.center.proto.CellRecord;
import io.gridshed.core.center.proto.DeviceOwnership;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OutboxItem;
import io.gridshed.core.center.proto.RestrictionRecord;
import io.gridshed.core.center.proto.Share;
import io.gridshed.core.center.proto.TokenRecord;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.device.OwnershipPeriods;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.EventRevision;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.AdoptDevices;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Ownership;
import io.gridshed.core.region.proto.PastEvent;
import io.gridshed.core.region.proto.RegionHeader;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.core.region.proto.TransferRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Adds to a center that was restored from a backup what the cells know of later changes.
 *
 * <p>An acknowledged change is in effect in its regions, so a surviving cell holds it. A cell is <em>ahead</em> if it
 * has applied a registry change that the backup lacks.
 */
final class CenterRecovery {
    static final String PRINCIPAL = "restore";

    private final CenterState center;
    private final DeviceRecovery deviceRecovery;
    private final long nowMillis;

    /** @param parts the snapshot of {@code state} without its device columns and shadows */
    private record Cell(String region, RegionStateMachine state, boolean isAhead, List<SnapshotPart> parts) {
        /** Returns the newest epoch at which this cell is known to have held the device, or 0. */
        long findOwnershipEpoch(int deviceIndex, Map<Integer, Ownership> releases) {
            Ownership release = releases.get(deviceIndex);
            if (release != null) {
                return Math.max(release.getTransferRecord().getEpoch(), release.getRemovalEpoch());
            }
            return state.getRegistry().isOwned(deviceIndex) ? state.getShadows().getEpoch(deviceIndex) : 0;
        }
    }

    CenterRecovery(CenterState center, DeviceRecovery deviceRecovery, long nowMillis) {
        this.center = center;
        this.deviceRecovery = deviceRecovery;
        this.nowMillis = nowMillis;
    }

    void mergeCells(Map<String, RegionStateMachine> states, Set<String> lostRegions) {
        List<Cell> allCells = states.entrySet().stream()
                .map(entry -> describeCell(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(
                        cell -> cell.state().getHeader().getLastCenterSequence()))
                .toList();
        // A cell that has not finished a rebuild holds only part of the registry, or an old one.
        List<Cell> cells = allCells.stream()
                .filter(cell -> cell.state().isDispatchEnabled())
                .toList();

        long backupSequence = center.getOutbox().getLastSequence();
        raiseCounters(states.values());
        List<OutboxItem> appliedItems = new ArrayList<>();
        List<String> rebuiltRegions =
                cells.stream().filter(this::isRebuilt).map(Cell::region).toList();
        for (Cell cell : cells) {
            mergeIdentity(cell);
            if (cell.isAhead()) {
                appliedItems.addAll(center.getOutbox().removeItemsUpTo(cell.region(), Long.MAX_VALUE));
            }
        }
        mergeDevices(cells);
        cells.stream().filter(Cell::isAhead).forEach(this::sendMissingDevices);
        appliedItems.forEach(this::completeUnrecordedReleases);
        cells.forEach(cell -> raiseEpoch(cell.region()));
        cells.forEach(this::mergeDepartures);
        cells.forEach(cell -> deviceRecovery.sendOwnershipLists(cell.region()));
        mergeRestrictions(allCells);
        allCells.forEach(this::mergePolicies);
        appliedItems.forEach(this::resendProtections);
        cells.forEach(
                cell -> center.getRestrictions().resendMissingRestrictions(cell.region(), cell.state(), nowMillis));
        mergeEvents(cells);
        new RecoveryRecords(center, nowMillis)
                .mergeRecords(allCells.stream()
                        .flatMap(cell -> cell.parts().stream())
                        .map(SnapshotPart::getRecoveryRecord)
                        .filter(record -> record.getCenterSequence() > backupSequence));
        allCells.stream()
                .filter(cell ->
                        lostRegions.contains(cell.region()) || !cell.state().isDispatchEnabled())
                .forEach(this::closeLostCell);
        rebuiltRegions.forEach(center.getEvents()::recordLostRevisions);
        cells.forEach(this::mergeClosedEvents);

        skipLostResultVersions();
    }

    /** A cell is also ahead of a backup if a center that was restored from an older one has sent it anything. */
    private void resendProtections(OutboxItem item) {
        RegistryChange change = item.getChange();
        if (change.hasAddRestriction()) {
            center.getRestrictions()
                    .resendRestriction(
                            change.getAddRestriction().getRestrictionId(), item.getRegion(), item.getRequestId());
        } else if (change.hasRemoveRestrictions() || change.hasRevokeTokens()) {
            center.getOutbox().addChange(item.getRegion(), item.getRequestId(), change.toBuilder());
        }
    }

    /** No site knows which events were cancelled in this region since the backup, so none may start there again. */
    private void closeLostCell(Cell cell) {
        CellRecord known = center.getCells().getCell(cell.region());
        if (known.getCellId().isEmpty()) {
            return;
        }
        center.getCells().putCell(known.toBuilder().setWasLostWithCenter(true).build());
        center.getEvents().recordLostCell(cell.region());
        center.getEvents().closeShares(cell.region(), nowMillis);
    }

    private void skipLostResultVersions() {
        int minVersion = VersionNumbers.computeMinVersion(nowMillis);
        for (EventRecord event : center.getEvents().listEvents()) {
            center.getEvents()
                    .putEvent(event.toBuilder().setMinResultVersion(minVersion).build());
        }
    }

    private Cell describeCell(String region, RegionStateMachine state) {
        return new Cell(
                region,
                state,
                state.getHeader().getLastCenterSequence() > center.getOutbox().getLastSequence(),
                state.captureSnapshot()
                        .filter(part -> !part.hasIdPage()
                                && !part.hasColumnPage()
                                && !part.hasShadowGroup()
                                && !part.hasEvent())
                        .toList());
    }

    /**
     * If a cell was lost too, only its devices know the last epoch. The time in milliseconds exceeds it, because a
     * deployment draws far fewer than 1,000 epochs or sequences per second.
     */
    private void raiseCounters(Collection<RegionStateMachine> states) {
        long epoch = Math.max(nowMillis, center.getCells().getLastEpoch());
        long sequence = Math.max(nowMillis, center.getOutbox().getLastSequence());
        for (RegionStateMachine state : states) {
            epoch = Longs.max(epoch, state.getEpoch(), state.getHeader().getFenceEpoch());
            sequence = Math.max(sequence, state.getHeader().getLastCenterSequence());
        }
        center.getCells().restoreLastEpoch(epoch);
        center.getOutbox().restoreLastSequence(sequence);
    }

    /** Returns whether the cell got its epoch after the backup. */
    private boolean isRebuilt(Cell cell) {
        RegionHeader header = cell.state().getHeader();
        CellRecord known = center.getCells().getCell(cell.region());
        return !known.getCellId().equals(header.getCellId()) && header.getEpoch() > known.getInitialEpoch();
    }

    private void mergeIdentity(Cell cell) {
        if (isRebuilt(cell)) {
            RegionHeader header = cell.state().getHeader();
            center.getEvents().recordLostCell(cell.region());
            center.getCells()
                    .putCell(CellRecord.newBuilder()
                            .setRegion(cell.region())
                            .setCellId(header.getCellId())
                            .setInitialEpoch(header.getEpoch())
                            .build());
        }
    }

    /** Each adoption has a higher epoch than the release before it, so the highest epoch marks the last holder. */
    private void mergeDevices(List<Cell> cells) {
        Map<String, Map<Integer, Ownership>> releasesByRegion = new HashMap<>();
        cells.forEach(cell -> releasesByRegion.put(cell.region(), indexReleases(cell)));
        cells.stream().filter(Cell::isAhead).forEach(this::mergePeriods);
        for (Cell cell : cells.stream().filter(Cell::isAhead).toList()) {
            DeviceRegistry registry = cell.state().getRegistry();
            Map<Integer, Ownership> releases = requireNonNull(releasesByRegion.get(cell.region()));
            Map<String, List<TransferRecord>> transfersByDestination = new TreeMap<>();
            for (int deviceIndex = 0; deviceIndex < registry.getDeviceCount(); deviceIndex++) {
                long epoch = cell.findOwnershipEpoch(deviceIndex, releases);
                if (isHeldLater(registry.getDeviceId(deviceIndex), epoch, cells, releasesByRegion)) {
                    continue;
                }
                Ownership release = releases.get(deviceIndex);
                if (epoch == 0) {
                    recoverRedirectedRecord(cell, deviceIndex);
                } else if (release == null) {
                    deviceRecovery.recoverDevice(registry.getDeviceRecord(deviceIndex), cell.region());
                } else {
                    transfersByDestination
                            .computeIfAbsent(release.getDestinationRegion(), _ -> new ArrayList<>())
                            .add(
                                    release.hasTransferRecord()
                                            ? release.getTransferRecord().toBuilder()
                                                    .setDevice(registry.getDeviceRecord(deviceIndex))
                                                    .build()
                                            : createTransferRecord(registry.getDeviceRecord(deviceIndex)));
                }
            }
            transfersByDestination.forEach(
                    (destination, records) -> deviceRecovery.recoverRelease(cell.region(), destination, records));
        }
    }

    /** Every copy of a device's periods is a prefix of the longest. */
    private void mergePeriods(Cell cell) {
        DeviceRegistry registry = cell.state().getRegistry();
        for (SnapshotPart part : cell.parts()) {
            for (int deviceIndex : Bitmaps.decodeBitmap(part.getOwnershipGroup().getDevices())) {
                OwnershipPeriods periods = registry.getOwnershipPeriods(deviceIndex);
                int index = center.getDirectory().findDeviceIndex(registry.getDeviceId(deviceIndex));
                boolean isHeld = registry.isOwned(deviceIndex)
                        || registry.findTransferRecord(deviceIndex)
                                .filter(record -> record.getEpoch() > 0)
                                .isPresent();
                if (periods.getEndMillis() > 0 && (isHeld || index != DeviceIdTable.NOT_FOUND)) {
                    deviceRecovery.recoverPeriods(
                            index == DeviceIdTable.NOT_FOUND
                                    ? deviceRecovery.recoverDevice(registry.getDeviceRecord(deviceIndex), cell.region())
                                    : index,
                            periods.withLocalName(cell.region()));
                }
            }
        }
    }

    private static TransferRecord createTransferRecord(DeviceRecord device) {
        return TransferRecord.newBuilder().setDevice(device).build();
    }

    /** A rebuilt cell's redirect has the only current record of a device that its destination has not adopted yet. */
    private void recoverRedirectedRecord(Cell cell, int deviceIndex) {
        DeviceRegistry registry = cell.state().getRegistry();
        DeviceDirectory directory = center.getDirectory();
        int index = directory.findDeviceIndex(registry.getDeviceId(deviceIndex));
        if (!registry.getDestinationRegion(deviceIndex).isEmpty()
                && index != DeviceIdTable.NOT_FOUND
                && directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED
                && directory.getRegion(index).equals(cell.region())) {
            deviceRecovery.recoverDevice(registry.getDeviceRecord(deviceIndex), cell.region());
        }
    }

    /** A cell that applied a release during its rebuild did not know the devices, and so has no transfer record of them. */
    private void completeUnrecordedReleases(OutboxItem item) {
        DeviceDirectory directory = center.getDirectory();
        Map<String, List<TransferRecord>> transfersByDestination = new TreeMap<>();
        for (int index :
                directory.findDevices(item.getChange().getReleaseDevices().getDeviceIdsList())) {
            if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING) {
                transfersByDestination
                        .computeIfAbsent(directory.getFinalRegion(index), _ -> new ArrayList<>())
                        .add(createTransferRecord(directory.getRecord(index)));
            }
        }
        transfersByDestination.forEach(
                (destination, records) -> deviceRecovery.recoverRelease(item.getRegion(), destination, records));
    }

    /** A device whose later history was lost with another cell returns to the region that the backup names. */
    private void sendMissingDevices(Cell cell) {
        DeviceRegistry registry = cell.state().getRegistry();
        List<TransferRecord> missing = new ArrayList<>();
        RoaringBitmap arriving = center.getDirectory()
                .findDevices(center.getOutbox()
                        .streamAdoptedRecords(cell.region())
                        .map(DeviceRecord::getDeviceId)
                        .toList());
        for (int index : RoaringBitmap.andNot(center.getDirectory().findOwnedDevices(cell.region()), arriving)) {
            int deviceIndex = registry.findDeviceIndex(center.getDirectory().getDeviceId(index));
            if (deviceIndex == DeviceIdTable.NOT_FOUND || !registry.isOwned(deviceIndex)) {
                missing.add(createTransferRecord(center.getDirectory().getRecord(index)));
            }
        }
        deviceRecovery.recoverRelease(cell.region(), cell.region(), missing);
    }

    /**
     * A device that only a lost cell knew may be imported into this region, and holds a number of any earlier epoch. The new
     * epoch also fences the messages of the lost center.
     */
    private void raiseEpoch(String region) {
        CellTable cells = center.getCells();
        AdoptDevices.Builder adoption = AdoptDevices.newBuilder().setEpoch(cells.drawEpoch());
        cells.putCell(cells.getCell(region).toBuilder()
                .setRestoreEpoch(adoption.getEpoch())
                .build());
        center.getOutbox().addItem(region, "", OutboxItem.newBuilder().setAdoption(adoption));
    }

    /** A device that no other site knows goes where the cell redirects it, or else counts as removed. */
    private void mergeDepartures(Cell cell) {
        DeviceRegistry registry = cell.state().getRegistry();
        List<String> deviceIds = IntStream.range(0, registry.getDeviceCount())
                .filter(deviceIndex -> !registry.isOwned(deviceIndex))
                .mapToObj(registry::getDeviceId)
                .toList();
        center.getDirectory().listUnknownIds(deviceIds).stream()
                .map(registry::findDeviceIndex)
                .collect(Collectors.groupingBy(
                        registry::getDestinationRegion,
                        TreeMap::new,
                        Collectors.mapping(
                                deviceIndex -> createTransferRecord(registry.getDeviceRecord(deviceIndex)),
                                Collectors.toList())))
                .forEach((destination, records) -> deviceRecovery.recoverRelease(cell.region(), destination, records));
        deviceRecovery.recoverKeyGenerations(
                Maps.toMap(deviceIds, deviceId -> registry.getKeyGeneration(registry.findDeviceIndex(deviceId))));
        deviceRecovery.recoverDepartures(cell.region(), deviceIds);
    }

    private static boolean isHeldLater(
            String deviceId, long epoch, List<Cell> cells, Map<String, Map<Integer, Ownership>> releasesByRegion) {
        return cells.stream().anyMatch(cell -> {
            int deviceIndex = cell.state().getRegistry().findDeviceIndex(deviceId);
            return deviceIndex != DeviceIdTable.NOT_FOUND
                    && cell.findOwnershipEpoch(deviceIndex, requireNonNull(releasesByRegion.get(cell.region())))
                            > epoch;
        });
    }

    private static Map<Integer, Ownership> indexReleases(Cell cell) {
        return cell.parts().stream()
                .map(SnapshotPart::getOwnership)
                .filter(ownership -> ownership.hasTransferRecord() || ownership.getRemovalEpoch() > 0)
                .collect(Collectors.toMap(Ownership::getDeviceIndex, ownership -> ownership));
    }

    /** Takes the union of the restrictions, and then of the removals, which are final wherever they were applied. */
    private void mergeRestrictions(List<Cell> cells) {
        RestrictionTable restrictions = center.getRestrictions();
        Map<String, Restriction.Builder> unions = new LinkedHashMap<>();
        cells.stream()
                .flatMap(cell -> cell.parts().stream()
                        .flatMap(part -> streamRestrictions(part, cell.state().getRegistry())))
                .forEach(restriction -> unions.computeIfAbsent(
                                restriction.getRestrictionId(), _ -> Restriction.newBuilder())
                        .mergeFrom(restriction));
        for (Restriction.Builder restriction : unions.values()) {
            if (restrictions.findRestriction(restriction.getRestrictionId()).isPresent()) {
                Set<String> uncoveredIds = Set.copyOf(restrictions
                        .findRestriction(restriction.getRestrictionId())
                        .orElseThrow()
                        .getNarrowing()
                        .getDeviceIdsList());
                // An earlier owner's transfer record still has a restriction that a later owner has removed.
                restrictions.extendRestriction(
                        restriction.getRestrictionId(),
                        restriction.getDeviceIdsList().stream()
                                .filter(deviceId -> !uncoveredIds.contains(deviceId)
                                        || isCoveredByOwner(restriction.getRestrictionId(), deviceId, cells))
                                .toList());
                continue;
            }
            Set<String> deviceIds = new LinkedHashSet<>(restriction.getDeviceIdsList());
            Set<String> homeIds = new LinkedHashSet<>(restriction.getHomeIdsList());
            // A cell lists the devices of the homes too, which the request may not have named.
            Set<String> namedIds = Set.copyOf(restriction.getNamedDeviceIdsList());
            DeviceDirectory directory = center.getDirectory();
            directory.listDeviceIds(directory.findHomeDevices(List.copyOf(homeIds))).stream()
                    .filter(deviceId -> !namedIds.contains(deviceId))
                    .forEach(deviceIds::remove);
            restrictions.mergeRestriction(
                    RestrictionRecord.newBuilder()
                            .setRestriction(restriction
                                    .clearNamedDeviceIds()
                                    .clearDeviceIds()
                                    .addAllDeviceIds(deviceIds)
                                    .clearHomeIds()
                                    .addAllHomeIds(homeIds))
                            .setPrincipal(PRINCIPAL)
                            .setSite(CenterState.CENTER_SITE)
                            .setCreatedMillis(nowMillis),
                    List.of());
        }
        cells.stream()
                .flatMap(cell -> cell.parts().stream())
                .filter(SnapshotPart::hasRemovedRestrictionId)
                .forEach(part -> restrictions.recoverRemoval(part.getRemovedRestrictionId()));
    }

    private static boolean isCoveredByOwner(String restrictionId, String deviceId, List<Cell> cells) {
        return cells.stream()
                .map(Cell::state)
                .anyMatch(state -> state.findRestrictedDevices(restrictionId)
                        .filter(devices -> devices.contains(state.getRegistry().findDeviceIndex(deviceId)))
                        .isPresent());
    }

    /** Streams a stored restriction with its devices, or those that a released device took along. */
    private static Stream<Restriction> streamRestrictions(SnapshotPart part, DeviceRegistry registry) {
        if (part.hasRestriction()) {
            Restriction.Builder restriction = part.getRestriction().getRestriction().toBuilder();
            for (int deviceIndex : Bitmaps.decodeBitmap(part.getRestriction().getDevices())) {
                restriction.addDeviceIds(registry.getDeviceId(deviceIndex));
            }
            return Stream.of(restriction
                    .addAllDeviceIds(restriction.getUnownedDeviceIdsList())
                    .clearUnownedDeviceIds()
                    .build());
        }
        TransferRecord transfer = part.getOwnership().getTransferRecord();
        return transfer.getRestrictionsList().stream()
                .map(restriction -> restriction.toBuilder()
                        .addDeviceIds(transfer.getDevice().getDeviceId())
                        .build());
    }

    private void mergePolicies(Cell cell) {
        PolicyTable policies = center.getPolicies();
        for (SnapshotPart part : cell.parts()) {
            // A revocation is final, and its early copy can reach a cell that is not ahead.
            if (part.hasProgram()
                    && cell.isAhead()
                    && cell.state().isDispatchEnabled()
                    && !policies.listPrograms().contains(part.getProgram().getProgram())) {
                policies.defineProgram("", part.getProgram().getProgram());
            } else if (part.hasRevokedTokenId()
                    && policies.findToken(part.getRevokedTokenId())
                            .filter(TokenRecord::getIsRevoked)
                            .isEmpty()) {
                policies.revokeToken("", part.getRevokedTokenId());
            }
        }
    }

    private void mergeEvents(List<Cell> cells) {
        Map<String, Map<String, RegionEvent>> copiesByEventId = new LinkedHashMap<>();
        for (Cell cell : cells) {
            for (RegionEvent event : cell.state().getEvents()) {
                copiesByEventId
                        .computeIfAbsent(event.getEventId(), _ -> new TreeMap<>())
                        .put(cell.region(), event);
            }
            new TreeMap<>(cell.state().getHeader().getPastEventsMap())
                    .forEach((eventId, past) -> copiesByEventId
                            .computeIfAbsent(eventId, _ -> new TreeMap<>())
                            .merge(
                                    cell.region(),
                                    describePastEvent(past),
                                    BinaryOperator.maxBy(Comparator.comparingInt(
                                            copy -> copy.getSpec().getRevision()))));
        }
        copiesByEventId.forEach(this::mergeEvent);
        // A cell's restore cancels its events and forgets their later revisions, which must not be issued again.
        copiesByEventId.forEach((eventId, copies) -> Maps.filterValues(copies, RegionEvent::isCancelledLocally)
                .forEach((region, copy) ->
                        center.getEvents().recordLocalCancel(eventId, region, copy.getHardEndMillis())));
    }

    private static RegionEvent describePastEvent(PastEvent past) {
        return RegionEvent.createEvent(new EventRevision(
                0,
                past.getCancelMillis(),
                past.getSpec(),
                EventPhase.EVENT_PHASE_FINISHED,
                past.getCancelMillis(),
                /* isCancelledLocally= */ false));
    }

    /** Returns the revision whose fields {@code copy} holds. A cancel raises its revision past amends that it ignored. */
    private static int findContentRevision(RegionEvent copy) {
        return copy.revisions().reversed().stream()
                .filter(revision -> !revision.spec().getIsCancelled())
                .findFirst()
                .orElseGet(copy.revisions()::getFirst)
                .spec()
                .getRevision();
    }

    /** Closes the events that the backup has running, but that were over when the cell was rebuilt. */
    private void mergeClosedEvents(Cell cell) {
        EventTable events = center.getEvents();
        new TreeMap<>(cell.state().getHeader().getClosedEventsMap()).forEach((eventId, isCancelled) -> {
            if (events.findEvent(eventId)
                    .filter(event -> !event.getIsCancelled() && nowMillis < event.getEndMillis())
                    .isEmpty()) {
                return;
            }
            if (isCancelled) {
                events.cancelEvents(
                        CancelEvents.newBuilder().setEventId(eventId).build(), nowMillis, nowMillis);
            } else {
                events.recordLocalCancel(eventId, cell.region(), nowMillis);
            }
        });
    }

    /** Takes over the highest revision, and delivers it to the regions that lack it. */
    private void mergeEvent(String eventId, Map<String, RegionEvent> copiesByRegion) {
        EventTable events = center.getEvents();
        EventRecord.Builder event = events.findEvent(eventId)
                .map(EventRecord::toBuilder)
                .orElseGet(() -> EventRecord.newBuilder()
                        .setEventId(eventId)
                        .setEventNumber(events.listEvents().size() + 1L));
        EventSpec newest = EventSteps.getWholeSpec(Collections.max(
                                copiesByRegion.values(), Comparator.comparingInt(CenterRecovery::findContentRevision))
                        .getSpec())
                .toBuilder()
                .setRevision(copiesByRegion.values().stream()
                        .mapToInt(copy -> copy.getSpec().getRevision())
                        .max()
                        .orElseThrow())
                .build();
        if (newest.getRevision() <= event.getRevision()) {
            return;
        }
        event.setRevision(newest.getRevision())
                .setScope(newest.getScope())
                .clearSteps()
                .addAllSteps(newest.getStepsList())
                .setStartMillis(newest.getStartMillis())
                .setEndMillis(newest.getEndMillis())
                .setRestoreWindowMillis(newest.getRestoreWindowMillis())
                .setRampInMillis(newest.getRampInMillis())
                .setCommandLimitPercent(newest.getCommandLimitPercent())
                .setPriority(newest.getPriority());
        Map<String, Share> shares = new TreeMap<>(event.getSharesMap());
        // An open share follows the amends of the target that its region has missed.
        shares.replaceAll((_, share) -> EventTable.isClosed(share)
                ? share
                : share.toBuilder()
                        .setWatts(EventRecordMerger.scaleWatts(
                                share.getWatts(), event.getTargetWatts(), newest.getTotalTargetWatts()))
                        .build());
        copiesByRegion.forEach((region, copy) -> {
            EventSpec spec = copy.getSpec();
            EventSpec whole = EventSteps.getWholeSpec(spec);
            if (spec.getIsCancelled() && !copy.isCancelledLocally()) {
                event.setIsCancelled(true)
                        .setCancelMillis(copy.getCancelMillis())
                        .setCancelRampMillis(spec.getCancelRampMillis());
            }
            Share known = shares.getOrDefault(region, Share.getDefaultInstance());
            if (spec.getRevision() > known.getRevision()) {
                shares.put(
                        region,
                        known.toBuilder()
                                .clearHardEndMillis()
                                .setLocalHardEndMillis(
                                        copy.isCancelledLocally()
                                                ? copy.getHardEndMillis()
                                                : known.getLocalHardEndMillis())
                                .setWatts(
                                        copy.isOpen()
                                                ? EventRecordMerger.scaleWatts(
                                                        whole.getTargetWatts(),
                                                        whole.getTotalTargetWatts(),
                                                        newest.getTotalTargetWatts())
                                                : whole.getTargetWatts())
                                .setIsOutOfScope(whole.getIsOutOfScope())
                                .setDeliveredRevision(spec.getRevision())
                                .setAppliedRevision(spec.getRevision())
                                .setIsCancelledLocally(known.getIsCancelledLocally() || copy.isCancelledLocally())
                                .build());
            }
        });
        shares.forEach((region, share) -> event.putShares(
                region, share.toBuilder().setRevision(newest.getRevision()).build()));
        // The shares need not add up to the target, since a closed one misses later amends.
        long targetWatts = newest.getTotalTargetWatts() > 0
                ? newest.getTotalTargetWatts()
                : shares.values().stream().mapToLong(Share::getWatts).sum();
        events.putEvent(event.setTargetWatts(targetWatts)
                .setQuotedCapacityWatts(Math.max(event.getQuotedCapacityWatts(), (double) targetWatts))
                .build());
    }
}
