package io.gridshed.migration.v4.center;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.StoredFormatV4;
import io.gridshed.migration.v4.proto.CenterLogV4.AmendEvent;
import io.gridshed.migration.v4.proto.CenterLogV4.AuditRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.CellIdentity;
import io.gridshed.migration.v4.proto.CenterLogV4.CellRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.CenterEntry;
import io.gridshed.migration.v4.proto.CenterLogV4.CreateEvent;
import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.EventDelivered;
import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.OperatorRequest;
import io.gridshed.migration.v4.proto.CenterLogV4.OutboxItemDelivered;
import io.gridshed.migration.v4.proto.CenterLogV4.RecordRollback;
import io.gridshed.migration.v4.proto.CenterLogV4.RestrictionRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.Rollback;
import io.gridshed.migration.v4.proto.CenterLogV4.SnapshotHeader;
import io.gridshed.migration.v4.proto.CenterLogV4.SnapshotRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.TokenRecord;
import io.gridshed.migration.v4.proto.OpenAdrV4.OpenAdrObject;
import io.gridshed.migration.v4.proto.RegionModelV4.EarlierResults;
import io.gridshed.migration.v4.proto.RegionModelV4.FinishRebuild;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;
import io.gridshed.migration.v4.proto.RegionModelV4.TimePeriod;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The center's state, as a deterministic function of its log. Not thread-safe, except for reads of the
 * {@link DeviceDirectoryV4}.
 */
public final class CenterStateV4 {
    public static final StoredFormatV4 FORMAT = new StoredFormatV4("center entry or snapshot", 1, 4);
    public static final String CENTER_SITE = "center";

    private static final byte[] NO_RESULT = {};

    private final ResultVersionChainsV4 resultVersions;
    private final RecordMapV4<Decision> decisions;
    private final AuditLogV4 auditLog;
    private final EventTableV4 events = new EventTableV4();
    private final OpenAdrTableV4 openAdr = new OpenAdrTableV4(events);
    private final CellTableV4 cells = new CellTableV4();
    private final OutboxV4 outbox = new OutboxV4();
    private final DeviceDirectoryV4 directory = new DeviceDirectoryV4();
    private final PolicyTableV4 policies = new PolicyTableV4(cells, outbox);
    private final RestrictionCoverageV4 coverage;

    /** Of the entry that is being applied. An entry must add the same outbox items at every replay. */
    private int entryVersion = FORMAT.currentVersion();

    /** The time of the last entry whose proposer had checked its clock against a region. */
    private long checkedTimeMillis;

    /** The earliest that the present time can be, for the entry that is being applied. It decides what is over. */
    private long earliestMillis;

    private final RestrictionTableV4 restrictions;
    private final EnrollmentV4 enrollment;

    public CenterStateV4(ResultVersionChainsV4 resultVersions) {
        this.resultVersions = resultVersions;
        decisions = new RecordMapV4<>(Decision.parser(), Decision::getRequestId);
        auditLog = new AuditLogV4();
        coverage = new RestrictionCoverageV4(directory);
        restrictions = new RestrictionTableV4(directory, cells, outbox, events, coverage, () -> entryVersion);
        enrollment = new EnrollmentV4(directory, cells, outbox, coverage, () -> entryVersion);
    }

    public EventTableV4 getEvents() {
        return events;
    }

    public OpenAdrTableV4 getOpenAdr() {
        return openAdr;
    }

    public CellTableV4 getCells() {
        return cells;
    }

    public OutboxV4 getOutbox() {
        return outbox;
    }

    public DeviceDirectoryV4 getDirectory() {
        return directory;
    }

    public PolicyTableV4 getPolicies() {
        return policies;
    }

    public RestrictionTableV4 getRestrictions() {
        return restrictions;
    }

    public AuditLogV4 getAuditLog() {
        return auditLog;
    }

    public Optional<Decision> findDecision(String requestId) {
        return decisions.findRecord(requestId);
    }

    /** Returns a lower bound of the present time, for a clock that may be ahead. */
    public long limitToCheckedTime(long uncheckedMillis) {
        return Math.min(uncheckedMillis, checkedTimeMillis);
    }

    /** Applies one entry. The result of a request or an import is a serialized {@link Decision}. */
    public byte[] applyEntry(CenterEntry entry) {
        FORMAT.checkVersion(entry.getFormatVersion());
        entryVersion = entry.getFormatVersion();
        entry.getRegionsList().forEach(this::addRegion);
        long nowMillis = entry.getTimeMillis();
        if (entryVersion >= 4 && !entry.getIsTimeUnchecked()) {
            checkedTimeMillis = nowMillis;
        }
        earliestMillis = entry.getIsTimeUnchecked() ? limitToCheckedTime(nowMillis) : nowMillis;
        switch (entry.getContentCase()) {
            case REQUEST -> {
                return decideOnce(entry.getRequest(), nowMillis).toByteArray();
            }
            case IMPORT_DEVICES -> {
                return new ImportAttemptsV4(decisions, enrollment)
                        .applyBatch(entry.getImportDevices())
                        .toByteArray();
            }
            case RESULT_VERSION -> {
                return resultVersions.applyEntry(entry.getResultVersion()).toByteArray();
            }
            case REQUEST_BATCH ->
                entry.getRequestBatch().getRequestsList().forEach(request -> decideOnce(request, nowMillis));
            case EVENT_DELIVERED -> recordEventDelivery(entry.getEventDelivered(), nowMillis);
            case REBALANCE_SHARES -> events.rebalanceShares(entry.getRebalanceShares());
            case REGISTER_CELL -> registerCell(entry.getRegisterCell());
            case ITEM_DELIVERED -> recordItemDelivery(entry.getItemDelivered(), nowMillis);
            case MERGE_LOCAL_ACTION ->
                new LocalActionMergerV4(this, entryVersion).mergeAction(entry.getMergeLocalAction());
            case RECORD_ROLLBACK -> recordRollback(entry.getRecordRollback(), nowMillis);
            case CONTENT_NOT_SET -> throw new IllegalStateException("The center entry has no known content");
        }
        return NO_RESULT;
    }

    /** Returns the whole state. The stream is lazy, unaffected by later entries, and may be read on another thread. */
    public Stream<SnapshotRecord> captureSnapshot() {

        SnapshotHeader header = SnapshotHeader.newBuilder()
                .setFormatVersion(FORMAT.currentVersion())
                .setLastEpoch(cells.getLastEpoch())
                .setLastOutboxSequence(outbox.getLastSequence())
                .setCheckedTimeMillis(checkedTimeMillis)
                .build();
        return Streams.concat(
                wrapAll(List.of(header), SnapshotRecord.Builder::setHeader),
                directory.captureSnapshot(),
                wrapAll(enrollment.listRemovedDevices(), SnapshotRecord.Builder::setRemovedDevice),
                wrapAll(enrollment.listDepartedDevices(), SnapshotRecord.Builder::setDepartedDevices),
                wrapAll(enrollment.getMoves().listMoves(), SnapshotRecord.Builder::setLastMove),
                wrapAll(cells.listCells(), SnapshotRecord.Builder::setCell),
                wrapAll(outbox.listItems(), SnapshotRecord.Builder::setOutboxItem),
                wrapAll(restrictions.listRestrictions(), SnapshotRecord.Builder::setRestriction),
                wrapAll(policies.listPrograms(), SnapshotRecord.Builder::setProgram),
                wrapAll(policies.listTokens(), SnapshotRecord.Builder::setToken),
                wrapAll(events.listEvents(), SnapshotRecord.Builder::setEvent),
                wrapAll(openAdr.listAllObjects(), SnapshotRecord.Builder::setOpenadrObject),
                wrapAll(decisions.createSnapshot(), SnapshotRecord.Builder::setDecision),
                wrapAll(auditLog.createSnapshot(), SnapshotRecord.Builder::setAuditRecord),
                wrapAll(List.of(resultVersions.captureSnapshot()), SnapshotRecord.Builder::setResultVersions));
    }

    /** Restores the next record of a snapshot, into a state that has applied no entry. */
    public void restoreRecord(SnapshotRecord record) {
        switch (record.getContentCase()) {
            case HEADER -> {
                FORMAT.checkVersion(record.getHeader().getFormatVersion());
                cells.restoreLastEpoch(record.getHeader().getLastEpoch());
                outbox.restoreLastSequence(record.getHeader().getLastOutboxSequence());
                checkedTimeMillis = record.getHeader().getCheckedTimeMillis();
            }
            case DEVICE_PAGE -> directory.restorePage(record.getDevicePage());
            case DEVICE_GROUP -> directory.restoreGroup(record.getDeviceGroup());
            case REMOVED_DEVICE -> enrollment.putRemovedDevice(record.getRemovedDevice());
            case DEPARTED_DEVICES -> enrollment.putDepartedDevices(record.getDepartedDevices());
            case LAST_MOVE -> enrollment.getMoves().appendMove(record.getLastMove());
            case CELL -> cells.putCell(record.getCell());
            case OUTBOX_ITEM -> outbox.putItem(record.getOutboxItem());
            case RESTRICTION -> coverage.putRecord(record.getRestriction());
            case PROGRAM -> policies.putProgram(record.getProgram());
            case TOKEN -> policies.putToken(record.getToken());
            case EVENT -> events.putEvent(record.getEvent());
            case OPENADR_OBJECT -> openAdr.putObject(record.getOpenadrObject());
            case DECISION -> decisions.putRecord(record.getDecision());
            case AUDIT_RECORD -> auditLog.restoreRecord(record.getAuditRecord());
            case RESULT_VERSIONS -> resultVersions.restoreSnapshot(record.getResultVersions());
            case CONTENT_NOT_SET -> throw new IllegalStateException("The snapshot record has no known content");
        }
    }

    private Decision decideOnce(OperatorRequest request, long nowMillis) {
        Decision earlier = findDecision(request.getRequestId()).orElse(null);
        if (earlier != null) {
            return earlier;
        }
        if (!request.getTokenId().isEmpty()
                && policies.findToken(request.getTokenId())
                        .filter(TokenRecord::getIsRevoked)
                        .isPresent()) {
            return Decision.newBuilder().setIsTokenRevoked(true).build();
        }
        Decision outcome = request.hasOpenadrChange()
                ? openAdr.applyChange(
                        request.getOpenadrChange(), () -> applyOperation(request, nowMillis), nowMillis, entryVersion)
                : applyOperation(request, nowMillis);
        Decision decision = outcome.toBuilder()
                .setRequestId(request.getRequestId())
                .setFingerprint(request.getFingerprint())
                .setPrincipal(entryVersion >= 4 ? request.getPrincipal() : "")
                .setSubjectDevices(encodeSubjectDevices(request))
                .build();
        // Any other action has a random key that no client knows, so it is never replayed.
        if (request.getIsRepeatable()
                || !decision.getSubjectDevices().isEmpty()
                || request.getOperationCase() != OperatorRequest.OperationCase.OPERATION_NOT_SET) {
            decisions.putRecord(decision);
        }
        List<OpenAdrObject> changedObjects = openAdr.drainChangedObjects();
        if (entryVersion >= 4) {
            new RecoveryRecordsV4(this, nowMillis).sendRecords(request, decision, changedObjects);
        }
        auditLog.appendRecord(AuditRecord.newBuilder()
                .setTimeMillis(nowMillis)
                .setSite(CENTER_SITE)
                .setPrincipal(request.getPrincipal())
                .setAction(request.getAction())
                .setRequestId(request.getRequestId())
                .setRefusal(decision.getRefusal().getDetail())
                .setDetail(request.getDetail()));
        return decision;
    }

    private ByteString encodeSubjectDevices(OperatorRequest request) {
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(request.getSubjectDeviceIdsList()),
                directory.findDevices(request.getReleaseDevices().getDeviceIdsList()),
                directory.findDevices(request.getRotateKeys().getDeviceIdsList()));
        return entryVersion < 4 || devices.isEmpty() ? ByteString.EMPTY : BitmapsV4.encodeBitmap(devices);
    }

    private Decision applyOperation(OperatorRequest request, long nowMillis) {
        String requestId = request.getRequestId();
        return switch (request.getOperationCase()) {
            case REFUSAL ->
                Decision.newBuilder().setRefusal(request.getRefusal()).build();
            case CREATE_EVENT -> events.createEvent(excludeRolledBackCells(request.getCreateEvent()), nowMillis);
            case AMEND_EVENT ->
                openAdr.amendEvent(
                        request.getAmendEvent(),
                        !request.hasOpenadrChange(),
                        selectAmendTime(request.getAmendEvent(), nowMillis),
                        earliestMillis,
                        entryVersion);
            case CANCEL_EVENTS ->
                openAdr.cancelEvents(request.getCancelEvents(), nowMillis, earliestMillis, entryVersion);
            case ADD_RESTRICTION ->
                restrictions.addRestriction(
                        requestId,
                        createRestrictionRecord(
                                request.getAddRestriction(), request.getPrincipal(), CENTER_SITE, nowMillis),
                        earliestMillis);
            case REMOVE_RESTRICTION_ID -> restrictions.removeRestriction(requestId, request.getRemoveRestrictionId());
            case RELEASE_DEVICES -> enrollment.releaseDevices(requestId, request.getReleaseDevices());
            case ROTATE_KEYS -> enrollment.rotateKeys(requestId, request.getRotateKeys());
            case PUT_PROGRAM -> policies.defineProgram(requestId, request.getPutProgram());
            case UPDATE_PROGRAM -> policies.updateProgram(requestId, request.getUpdateProgram());
            case ISSUE_TOKEN -> policies.issueToken(request.getIssueToken());
            case REVOKE_TOKEN_ID -> policies.revokeToken(requestId, request.getRevokeTokenId());
            case REBUILD_CELL -> rebuildCell(requestId, request.getRebuildCell(), nowMillis);
            case OPERATION_NOT_SET -> Decision.getDefaultInstance();
        };
    }

    /** A new start or end is checked against the node's own time, since a lower bound would let a past one through. */
    private long selectAmendTime(AmendEvent amend, long nowMillis) {
        return amend.hasStartMillis() || amend.hasEndMillis() ? nowMillis : earliestMillis;
    }

    private void addRegion(String region) {
        if (!cells.getRegions().contains(region)) {
            cells.putCell(CellRecord.newBuilder().setRegion(region).build());
            policies.sendAllPolicies(region);
            restrictions.sendAllRestrictions(region);
        }
    }

    /** Only a region's first cell is registered without an operator: a later one may have a predecessor still running. */
    private void registerCell(CellIdentity cell) {
        if (cells.getCell(cell.getRegion()).getCellId().isEmpty()) {
            cells.assignCell(cell, /* isRebuild= */ false);
        }
    }

    /** Undelivered items stay in the outbox, ahead of the copy of the registry. The cell dispatches after the last. */
    private Decision rebuildCell(String requestId, CellIdentity cell, long nowMillis) {
        String region = cell.getRegion();
        if (cells.isCurrentCell(region, cell.getCellId())) {
            return DecisionsV4.refuseAsConflict(
                    "cell_id=%s already serves region=%s".formatted(cell.getCellId(), region));
        }
        cells.assignCell(cell, /* isRebuild= */ true);
        if (entryVersion >= 4) {
            cells.putCell(cells.getCell(region).toBuilder()
                    .setRebuildSequence(outbox.getLastSequence())
                    .setRebuildMillis(nowMillis)
                    .build());
        }
        outbox.removeItems(region, item -> item.getChange().hasFinishRebuild());
        policies.sendAllPolicies(region);
        enrollment.sendAllDevices(region, nowMillis);
        if (entryVersion >= 4) {
            // Before the cell serves devices, or it would redirect one that still holds a command of the lost cell.
            enrollment.sendDepartures(region, nowMillis);
        }
        restrictions.sendAllRestrictions(region);
        FinishRebuild.Builder finish = FinishRebuild.newBuilder()
                .putAllListedResultVersions(cell.getListedResultVersionsMap())
                .putAllClosedEvents(EventReconciliationV4.findClosedEvents(events, region, nowMillis));
        if (entryVersion >= 4) {
            finish.putAllPastEvents(EventReconciliationV4.findPastEvents(events, region, nowMillis));
        }
        if (cell.hasEarlierResults()) {
            finish.setEarlierResults(describeEarlierResults(cell, nowMillis));
        }
        outbox.addChange(region, requestId, RegistryChange.newBuilder().setFinishRebuild(finish));
        if (entryVersion >= 4) {
            new RecoveryRecordsV4(this, nowMillis).sendCurrentRecords(region);
        }
        enrollment.sendAllRedirects(region, requestId);
        if (entryVersion > 1) {
            events.recordLostCell(region);
        }
        events.resetDeliveries(region, nowMillis);
        return DecisionsV4.acceptForRegions(List.of(region));
    }

    /** A cut-off cell publishes versions that the center never sees, so every event of the region is included. */
    private EarlierResults describeEarlierResults(CellIdentity cell, long nowMillis) {
        EarlierResults.Builder results =
                EarlierResults.newBuilder().setMinVersion(VersionNumbersV4.computeMinVersion(nowMillis));
        for (EventRecord event : events.listEvents()) {
            if (event.containsShares(cell.getRegion())) {
                results.putListedPeriods(event.getEventId(), TimePeriod.getDefaultInstance());
                if (entryVersion >= 4) {
                    results.putPlannedPeriods(
                            event.getEventId(),
                            TimePeriod.newBuilder()
                                    .setStartMillis(event.getStartMillis())
                                    .setEndMillis(event.getEndMillis())
                                    .build());
                }
            }
        }
        return results.putAllListedPeriods(cell.getEarlierResults().getListedPeriodsMap())
                .build();
    }

    private void recordEventDelivery(EventDelivered delivery, long nowMillis) {
        if (cells.isCurrentCell(delivery.getRegion(), delivery.getCellId())) {
            cells.confirmLogIndex(delivery.getRegion(), delivery.getLogIndex());
            events.recordDelivery(delivery, nowMillis);
        }
    }

    private void recordItemDelivery(OutboxItemDelivered delivery, long nowMillis) {
        if (cells.isCurrentCell(delivery.getRegion(), delivery.getCellId())) {
            cells.confirmLogIndex(delivery.getRegion(), delivery.getLogIndex());
            if (delivery.getIsPartial()) {
                enrollment.completePartOfReleases(delivery, nowMillis);
                return;
            }
            enrollment.completeReleases(
                    outbox.removeItemsUpTo(delivery.getRegion(), delivery.getSequence()),
                    delivery.getTransferRecordsList(),
                    nowMillis);
        }
    }

    /** A cell on old disks may lack exemptions, so its shares are closed, and the reconciler cancels them there. */
    private void recordRollback(RecordRollback record, long nowMillis) {
        String region = record.getCell().getRegion();
        if (cells.isCurrentCell(region, record.getCell().getCellId())) {
            cells.recordRollback(region, record.getRollback());
            if (isRolledBack(region)) {
                events.closeShares(region, nowMillis);
            }
        }
    }

    private boolean isRolledBack(String region) {
        return entryVersion >= 4 && cells.getCell(region).getRollback() == Rollback.ROLLBACK_CELL;
    }

    private CreateEvent excludeRolledBackCells(CreateEvent request) {
        CreateEvent.Builder reduced = request.toBuilder();
        request.getCapacityWattsMap().keySet().stream()
                .filter(this::isRolledBack)
                .sorted()
                .forEach(region -> reduced.removeCapacityWatts(region).addUnreachableRegions(region));
        return reduced.build();
    }

    static RestrictionRecord.Builder createRestrictionRecord(
            Restriction restriction, String principal, String site, long createdMillis) {
        return RestrictionRecord.newBuilder()
                .setRestriction(restriction)
                .setPrincipal(principal)
                .setSite(site)
                .setCreatedMillis(createdMillis);
    }

    private static <T> Stream<SnapshotRecord> wrapAll(
            List<T> values, BiFunction<SnapshotRecord.Builder, T, SnapshotRecord.Builder> setContent) {
        return values.stream()
                .map(value ->
                        setContent.apply(SnapshotRecord.newBuilder(), value).build());
    }
}
