package io.gridshed.centerstate;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.results.VersionNumbers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Adds to a restored center what it had passed on without waiting for its archive: the newest revision of each event, and sets
 * that only grow. Everything else that a cell knows was archived first.
 */
public final class CenterRecovery {
    /** The audit action of a restore from a backup, which may have lost tokens and key rotations. */
    static final String BACKUP_ACTION = "restore_backup";

    private static final String ARCHIVE_ACTION = "restore_archive";
    private static final String PRINCIPAL = "restore";

    private final CenterState center;
    private final Inputs inputs;
    private final SetMultimap<String, String> regionsByRestrictionId = HashMultimap.create();
    private final SetMultimap<Decision, String> regionsByDecision = HashMultimap.create();
    private boolean hasLostPaymentDecision;

    /**
     * What a restore has besides the center's own state.
     *
     * @param cells by region: the present state of each surviving cell, and the restored state of each lost one
     * @param nowMillis the epoch below which the surviving cells reject a center
     * @param isBackup whether every site is restored, and the center may lack changes that it had archived
     * @param hasLostRecords whether the restore ends before the archive does
     * @param isDrill whether the lost sites still run elsewhere
     */
    public record Inputs(
            Map<String, CellStateMachine> cells,
            Set<String> lostSites,
            long nowMillis,
            boolean isBackup,
            boolean hasLostRecords,
            boolean isDrill) {
        public Inputs(Map<String, CellStateMachine> cells, Set<String> lostSites, long nowMillis, boolean isBackup) {
            this(cells, lostSites, nowMillis, isBackup, false, false);
        }
    }

    CenterRecovery(CenterState center, Inputs inputs) {
        this.center = center;
        this.inputs = inputs;
    }

    /** @throws IllegalArgumentException if a cell proves that the archive has lost its last records */
    void mergeCells() {
        inputs.cells().forEach(this::checkArchiveIsComplete);
        raiseCounters();
        if (inputs.isBackup()) {
            center.createDeviceRecovery().recoverDevices(inputs.cells(), inputs.nowMillis());
        }
        mergeSets();
        new EventRecovery(center.getEvents()).mergeEvents(inputs.cells());
        inputs.cells().values().forEach(new PolledOrigins(center.getOpenAdr())::recoverOrigins);
        inputs.cells().keySet().forEach(this::fenceCell);
        boolean isIncomplete = inputs.isBackup() || inputs.hasLostRecords() || hasLostPaymentDecision;
        if (isIncomplete) {
            skipResultVersions();
        }
        // Only a surviving cell can tell an old copy of the archive from the current one.
        if (isIncomplete || inputs.cells().keySet().stream().allMatch(this::wasCellLost)) {
            center.getLedger().recordLostRuns(PRINCIPAL, inputs.nowMillis());
        }
        if (inputs.isDrill()) {
            center.getFeed()
                    .listWebhooks()
                    .forEach(webhook -> center.getFeed()
                            .putWebhook(webhook.toBuilder().clearUrl().build()));
        }
        center.getAuditLog()
                .appendRecord(AuditRecord.newBuilder()
                        .setSequence(inputs.nowMillis())
                        .setTimeMillis(inputs.nowMillis())
                        .setSite(CenterState.CENTER_SITE)
                        .setPrincipal(PRINCIPAL)
                        .setAction(inputs.isBackup() ? BACKUP_ACTION : ARCHIVE_ACTION)
                        .setDetail("sites=" + new TreeSet<>(inputs.lostSites())));
        center.getApprovals().closeOpenRequests(PRINCIPAL, inputs.nowMillis());
    }

    /** Returns whether {@code cell} has a change that the center had archived, and that {@code center} lacks. */
    public static boolean lacksArchivedChange(CenterState center, CellStateMachine cell) {
        return cell.getHeader().getLastGatedSequence() > center.getOutbox().getLastSequence();
    }

    private void checkArchiveIsComplete(String region, CellStateMachine cell) {
        checkArgument(
                inputs.isBackup() || !lacksArchivedChange(center, cell),
                "The center's archive ends at last_sequence=%s, but region=%s has the archived change with sequence=%s. The archive is an old copy, or has lost records. If no copy has them, restore every site with --accept-data-loss.",
                center.getOutbox().getLastSequence(),
                region,
                cell.getHeader().getLastGatedSequence());
    }

    /** The time in milliseconds exceeds every lost number, because a deployment draws far fewer than 1,000 per second. */
    private void raiseCounters() {
        long epoch = Math.max(inputs.nowMillis(), center.getCells().getLastEpoch());
        long sequence = Math.max(inputs.nowMillis(), center.getOutbox().getLastSequence());
        for (CellStateMachine cell : inputs.cells().values()) {
            epoch = Longs.max(epoch, cell.getEpoch(), cell.getHeader().getFenceEpoch());
            sequence = Math.max(sequence, cell.getHeader().getLastCenterSequence());
        }
        center.getCells().restoreLastEpoch(epoch);
        center.getOutbox().restoreLastSequence(sequence);
    }

    private void skipResultVersions() {
        int minVersion = VersionNumbers.computeMinVersion(inputs.nowMillis());
        for (EventRecord event : center.getEvents().listEventsSince(0)) {
            center.getEvents()
                    .putEvent(event.toBuilder().setMinResultVersion(minVersion).build());
        }
    }

    private void fenceCell(String region) {
        CellTable cells = center.getCells();
        cells.clearCenterRollback();
        CellRecord.Builder cell = cells.getCell(region).toBuilder().setRestoreEpoch(cells.drawEpoch());
        if (wasCellLost(region)) {
            cell.setWasLostWithCenter(true);
        }
        cells.putCell(cell.build());
    }

    private boolean wasCellLost(String region) {
        return inputs.lostSites().contains(region)
                || !requireNonNull(inputs.cells().get(region))
                        .getHeader()
                        .getCellId()
                        .equals(center.getCells().getCell(region).getCellId());
    }

    private void mergeSets() {
        Map<String, Restriction.Builder> restrictions = new LinkedHashMap<>();
        List<DecisionCopy> copies = new ArrayList<>();
        Set<String> revokedTokenIds = new LinkedHashSet<>();
        inputs.cells().forEach((region, cell) -> {
            cell.captureSnapshot().forEachOrdered(part -> {
                streamRestrictions(part, cell.getRegistry()).forEach(restriction -> {
                    regionsByRestrictionId.put(restriction.getRestrictionId(), region);
                    restrictions
                            .computeIfAbsent(restriction.getRestrictionId(), _ -> Restriction.newBuilder())
                            .mergeFrom(restriction);
                });
                if (part.hasRevokedTokenId()) {
                    revokedTokenIds.add(part.getRevokedTokenId());
                } else if (part.hasDecisionCopy()) {
                    DecisionCopy copy = DecisionCopies.parseCopy(part.getDecisionCopy());
                    if (DecisionCopies.isPaymentEvidence(copy.getDecision())) {
                        hasLostPaymentDecision |= isPaymentDecisionLost(copy.getDecision());
                    } else {
                        copies.add(copy);
                        regionsByDecision.put(copy.getDecision(), region);
                    }
                }
            });
        });
        List<String> removedIds = inputs.cells().values().stream()
                .flatMap(CellStateMachine::streamRemovedRestrictionIds)
                .toList();
        Map<String, String> authors = new HashMap<>();
        copies.forEach(copy -> authors.putIfAbsent(
                copy.getDecision().getRestrictionId(), copy.getDecision().getPrincipal()));
        // The decision may be that of the removal.
        removedIds.forEach(authors::remove);
        // The replay of a request whose change is partly lost must be decided anew.
        Set<String> removedIdSet = Set.copyOf(removedIds);
        copies.removeIf(copy -> !removedIdSet.contains(copy.getDecision().getRestrictionId())
                && !isChangeComplete(copy.getDecision(), restrictions));
        restrictions.forEach((id, union) -> mergeRestriction(union, authors.getOrDefault(id, PRINCIPAL)));
        removedIds.forEach(center.getRestrictions()::recoverRemoval);
        // The first copy of a request counts, and the regions' refusal of an amend replaces the amend.
        copies.sort(Comparator.comparing(copy -> !copy.getDecision().hasRefusal()));
        copies.forEach(copy -> DecisionCopies.mergeCopy(center, copy));
        for (String tokenId : revokedTokenIds) {
            if (center.getPolicies()
                    .findToken(tokenId)
                    .filter(TokenRecord::getIsRevoked)
                    .isEmpty()) {
                center.getPolicies().revokeToken("", tokenId);
            }
        }
    }

    /**
     * Returns whether the cells prove all of the registry change that a replay of {@code decision} would acknowledge.
     *
     * @param unions by identifier, the parts of a restriction that the cells hold, which are not merged yet
     */
    private boolean isChangeComplete(Decision decision, Map<String, Restriction.Builder> unions) {
        List<String> regions = decision.getRegistryRegionsList();
        String restrictionId = decision.getRestrictionId();
        if (restrictionId.isEmpty()) {
            return regions.stream().allMatch(this::hasCellSurvived);
        }
        Optional<RestrictionRecord> archived = center.getRestrictions().findRestriction(restrictionId);
        if (archived.isPresent()) {
            // Unless the archive has the decision too, an earlier restore has recovered only a part.
            return archived.get().getIsRemoved();
        }
        // Every part of a restriction with homes is the whole. A region gets a copy only after all of its own part.
        Restriction.Builder union = unions.get(restrictionId);
        return (union != null && union.getHomeIdsCount() > 0)
                || regions.stream()
                        .allMatch(region -> regionsByDecision.containsEntry(decision, region)
                                || (hasCellSurvived(region)
                                        && regionsByRestrictionId.containsEntry(restrictionId, region)));
    }

    private boolean hasCellSurvived(String region) {
        return inputs.cells().containsKey(region) && !wasCellLost(region);
    }

    /** A loss that an earlier restore has recorded precedes that restore's empty run. */
    private boolean isPaymentDecisionLost(Decision decision) {
        return center.findDecision(decision.getRequestId()).isEmpty()
                && center.getLedger()
                        .findNewestRun()
                        .filter(run -> run.getRunNumber() > decision.getPaymentRunNumber())
                        .isEmpty();
    }

    /** @param union the parts that the cells hold */
    private void mergeRestriction(Restriction.Builder union, String principal) {
        if (center.getRestrictions().findRestriction(union.getRestrictionId()).isPresent()) {
            return;
        }
        Set<String> deviceIds = new LinkedHashSet<>(union.getDeviceIdsList());
        List<String> homeIds = union.getHomeIdsList().stream().distinct().toList();
        // A cell lists the devices of the homes too, which the request may not have named.
        DeviceDirectory directory = center.getDirectory();
        directory.listDeviceIds(directory.findHomeDevices(homeIds)).forEach(deviceIds::remove);
        deviceIds.addAll(union.getNamedDeviceIdsList());
        union.clearNamedDeviceIds()
                .clearDeviceIds()
                .addAllDeviceIds(deviceIds)
                .clearHomeIds()
                .addAllHomeIds(homeIds);
        center.getRestrictions()
                .mergeRestriction(
                        CenterState.createRestrictionRecord(
                                union.build(), principal, CenterState.CENTER_SITE, inputs.nowMillis()),
                        List.of());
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
}
