package io.gridshed.centerstate;

import com.google.common.collect.Streams;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.FeederLimitStore;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.proto.center.EventsFinished;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.proto.center.RecordRollback;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.proto.center.Rollback;
import io.gridshed.proto.center.SnapshotHeader;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.format.StoredFormat;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordStore;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The center's state, as a deterministic function of its log. Not thread-safe, except for reads of the
 * {@link DeviceDirectory}.
 */
public final class CenterState {
    public static final StoredFormat FORMAT = new StoredFormat("center entry or snapshot", 5, ClusterVersion.NEWEST);
    public static final String CENTER_SITE = "center";

    private static final byte[] NO_RESULT = {};
    private static final Set<CenterEntry> VERSION_ENTRIES = Set.of(
            CenterEntry.newBuilder().setFormatVersion(ClusterVersion.PREVIOUS).build(),
            CenterEntry.newBuilder().setFormatVersion(ClusterVersion.NEWEST).build());

    private final StateVersion version = new StateVersion(FORMAT);
    private final ResultVersionChains resultVersions;
    private final DecisionTable decisions;
    private final AuditLog auditLog;
    private final PaymentLedger ledger;
    private final ResourceTable resources;
    private final FeedTable feed;
    private final RecordStore store;
    private final EventTable events;
    private final MeterRegistry meters;
    private final HomeHistory homeHistory;
    private final ListingHistory listingHistory;
    private final OpenAdrTable openAdr;
    private final ApprovalTable approvals;
    private final CellTable cells = new CellTable();
    private final Outbox outbox = new Outbox();
    private final DeviceDirectory directory =
            new DeviceDirectory(version, index -> getListingHistory().saveListing(index));
    private final PolicyTable policies = new PolicyTable(cells, outbox);
    private final RestrictionCoverage coverage;
    private final RestrictionExpiry expiry;
    private final RegistryMessages messages;

    /** The time of the last entry whose proposer had checked its clock against a region. */
    private long checkedTimeMillis;

    /** The earliest that the present time can be, for the entry that is being applied. It decides what is over. */
    private long earliestMillis;

    private boolean wasLastEntryGated;

    private final RestrictionTable restrictions;
    private final FormerCells formerRegions = new FormerCells(
            directory,
            outbox,
            version,
            new AmbiguousGroups(directory, devices -> getRestrictions().filterExemptDevices(devices)));
    private final VendorGroupTable vendorGroups = new VendorGroupTable(directory, outbox, formerRegions);
    private final DeviceTransfers transfers;
    private final DeviceResender resender;
    private final Enrollment enrollment;
    private final ProvisionalOwnership provisionalOwnership;

    public CenterState(ResultVersionChains resultVersions) {
        this(resultVersions, new MemoryRecordStore());
    }

    /** @param store is empty, or has the records of the snapshot that is about to be restored */
    public CenterState(ResultVersionChains resultVersions, RecordStore store) {
        this.resultVersions = resultVersions;
        this.store = store;
        resultVersions.attachStore(store);
        events = new EventTable(store, version);
        openAdr = new OpenAdrTable(events, resultVersions, store);
        decisions = new DecisionTable(store);
        meters = new MeterRegistry(store);
        homeHistory = new HomeHistory(directory, store, version);
        auditLog = new AuditLog(store);
        approvals = new ApprovalTable(events, decisions, auditLog);
        ledger = new PaymentLedger(store, version);
        resources = new ResourceTable(store, version);
        feed = new FeedTable(store);
        listingHistory = new ListingHistory(directory, feed, store, version);
        coverage = new RestrictionCoverage(directory, store);
        expiry = new RestrictionExpiry(store, coverage, events, cells, outbox);
        messages = new RegistryMessages(directory, coverage);
        restrictions = new RestrictionTable(directory, cells, outbox, events, coverage, formerRegions, version);
        transfers = new DeviceTransfers(directory, cells, outbox, coverage, formerRegions, decisions);
        resender = new DeviceResender(directory, cells, outbox, transfers, formerRegions);
        provisionalOwnership = new ProvisionalOwnership(directory, resender);
        enrollment = new Enrollment(directory, homeHistory, outbox, coverage, transfers, formerRegions, vendorGroups);
    }

    /** See {@link StateVersion#getClusterVersion}. Any thread may call this. */
    public int getClusterVersion() {
        return version.getClusterVersion();
    }

    /** See {@link StateVersion#isAtLeastVersion7}. If true, the cells to which the center delivers have version 7 too. */
    public boolean isAtLeastVersion7() {
        return version.isAtLeastVersion7();
    }

    public EventTable getEvents() {
        return events;
    }

    public MeterRegistry getMeters() {
        return meters;
    }

    public ListingHistory getListingHistory() {
        return listingHistory;
    }

    public HomeHistory getHomeHistory() {
        return homeHistory;
    }

    public OpenAdrTable getOpenAdr() {
        return openAdr;
    }

    public ApprovalTable getApprovals() {
        return approvals;
    }

    public CellTable getCells() {
        return cells;
    }

    public Outbox getOutbox() {
        return outbox;
    }

    public DeviceDirectory getDirectory() {
        return directory;
    }

    public VendorGroupTable getVendorGroups() {
        return vendorGroups;
    }

    public PolicyTable getPolicies() {
        return policies;
    }

    public RestrictionTable getRestrictions() {
        return restrictions;
    }

    public ResourceTable getResources() {
        return resources;
    }

    public FeedTable getFeed() {
        return feed;
    }

    public PaymentLedger getLedger() {
        return ledger;
    }

    public AuditLog getAuditLog() {
        return auditLog;
    }

    public Optional<Decision> findDecision(String requestId) {
        return decisions.findRecord(requestId);
    }

    public boolean isOwnershipProvisional() {
        return provisionalOwnership.isProvisional();
    }

    public RegistryMessages getMessages() {
        return messages;
    }

    /** Returns a lower bound of the present time, for a clock that may be ahead. */
    public long limitToCheckedTime(long uncheckedMillis) {
        return Math.min(uncheckedMillis, checkedTimeMillis);
    }

    /** Applies one entry. The result of a request or an import is a serialized {@link Decision}. */
    public byte[] applyEntry(CenterEntry entry) {
        long previousEpoch = cells.getLastEpoch();
        long previousItemCount = outbox.getGatedItemCount();
        byte[] result = applyContent(entry);
        wasLastEntryGated = GatedEntries.isGatedEntry(entry)
                || cells.getLastEpoch() != previousEpoch
                || outbox.getGatedItemCount() != previousItemCount;
        return result;
    }

    /** Returns whether the last applied entry is one of the {@link GatedEntries}, has drawn an epoch, or has added a gated outbox item. */
    public boolean wasLastEntryGated() {
        return wasLastEntryGated;
    }

    private byte[] applyContent(CenterEntry entry) {
        version.advanceVersion(entry.getFormatVersion(), this::convertVersion5, this::convertVersion6);
        if (entry.getContentCase() == CenterEntry.ContentCase.CONTENT_NOT_SET && VERSION_ENTRIES.contains(entry)) {
            return NO_RESULT;
        }
        entry.getRegionsList().forEach(this::addRegion);
        long nowMillis = entry.getTimeMillis();
        if (!entry.getIsTimeUnchecked()) {
            checkedTimeMillis = nowMillis;
            expiry.reinstateRestrictions(nowMillis);
            // A single request may be an emergency.
            if (!entry.hasRequest()) {
                expiry.expireRestrictions(nowMillis);
            }
        }
        earliestMillis = entry.getIsTimeUnchecked() ? limitToCheckedTime(nowMillis) : nowMillis;
        switch (entry.getContentCase()) {
            case REQUEST -> {
                return decideOnce(entry.getRequest(), nowMillis).toByteArray();
            }
            case IMPORT_DEVICES -> {
                return new ImportAttempts(decisions, enrollment, nowMillis)
                        .applyBatch(entry.getImportDevices())
                        .toByteArray();
            }
            case FINAL_OWNERSHIP_LISTS -> {
                return provisionalOwnership
                        .applyLists(entry.getFinalOwnershipLists())
                        .toByteArray();
            }
            case RESULT_VERSION -> {
                openAdr.recordResultVersion(entry.getResultVersion().getEventId());
                return resultVersions.applyEntry(entry.getResultVersion()).toByteArray();
            }
            case FEED_ENTRY -> feed.applyEntry(entry.getFeedEntry(), nowMillis);
            case RUN_STEP -> {
                return BoolValue.of(ledger.applyStep(entry.getRunStep())).toByteArray();
            }
            case REQUEST_BATCH ->
                entry.getRequestBatch().getRequestsList().forEach(request -> decideOnce(request, nowMillis));
            case IMPORT_METERS -> {
                // A node that was paused during an import must not undo later changes.
                if (findDecision(entry.getImportMeters().getCompletionKey()).isEmpty()) {
                    meters.applyBatch(entry.getImportMeters(), nowMillis);
                }
            }
            case EVENT_DELIVERED -> recordEventDelivery(entry.getEventDelivered(), nowMillis);
            case EVENTS_FINISHED -> recordFinishes(entry.getEventsFinished());
            case REBALANCE_SHARES -> events.rebalanceShares(entry.getRebalanceShares(), earliestMillis);
            case REGISTER_CELL -> registerCell(entry.getRegisterCell());
            case ITEM_DELIVERED -> recordItemDelivery(entry.getItemDelivered(), nowMillis);
            case MERGE_LOCAL_ACTION -> new LocalActionMerger(this).mergeAction(entry.getMergeLocalAction());
            case RECORD_ROLLBACK -> recordRollback(entry.getRecordRollback(), nowMillis);
            case CONTENT_NOT_SET -> throw new IllegalStateException("The center entry has no known content");
        }
        return NO_RESULT;
    }

    /** Derives what a state of version 5 lacks. It may use only that state, so that a backup converts as a log does. */
    private void convertVersion5() {
        ledger.convertVersion5();
        resources.convertVersion5();
        enrollment.convertVersion5(getRestrictions()::filterExemptDevices);
        formerRegions.shareVendorGroups("", RoaringBitmap.bitmapOfRange(0, directory.getDeviceCount()));
    }

    /** Derives what a state of version 6 lacks. It runs during events, so it must be quick, and may use only that state. */
    private void convertVersion6() {
        vendorGroups.convertVersion6();
    }

    /** Returns the whole state. The stream is lazy, unaffected by later entries, and may be read on another thread. */
    public Stream<SnapshotRecord> captureSnapshot() {

        SnapshotHeader header = SnapshotHeader.newBuilder()
                .setFormatVersion(version.getVersion())
                .setLastEpoch(cells.getLastEpoch())
                .setLastOutboxSequence(outbox.getLastSequence())
                .setCheckedTimeMillis(checkedTimeMillis)
                .setIsOwnershipProvisional(provisionalOwnership.isProvisional())
                .build();
        return Streams.concat(
                wrapAll(List.of(header), SnapshotRecord.Builder::setHeader),
                store.captureEntries()
                        .map(entry ->
                                SnapshotRecord.newBuilder().setStoreEntry(entry).build()),
                directory.captureSnapshot(),
                wrapAll(transfers.listRemovedDevices(), SnapshotRecord.Builder::setRemovedDevice),
                wrapAll(formerRegions.listDepartedDevices(), SnapshotRecord.Builder::setDepartedDevices),
                wrapAll(cells.listCells(), SnapshotRecord.Builder::setCell),
                wrapAll(outbox.listItems(), SnapshotRecord.Builder::setOutboxItem),
                wrapAll(List.of(expiry.captureState()), SnapshotRecord.Builder::setActiveRestrictions),
                wrapAll(policies.listPrograms(), SnapshotRecord.Builder::setProgram),
                wrapAll(List.of(policies.getTopology()), SnapshotRecord.Builder::setTopology)
                        .filter(record -> record.getTopology().getVersion() > 0),
                wrapAll(policies.listMappings(), SnapshotRecord.Builder::setMapping),
                wrapAll(
                        FeederLimitStore.splitLimits(policies.getFeederLimits()),
                        SnapshotRecord.Builder::setFeederLimits),
                wrapAll(vendorGroups.listRecords(), SnapshotRecord.Builder::setVendorGroup),
                wrapAll(policies.listTokens(), SnapshotRecord.Builder::setToken),
                wrapAll(approvals.listRequests(), SnapshotRecord.Builder::setHeldRequest),
                wrapAll(events.listUnsealedEvents(), SnapshotRecord.Builder::setEvent),
                wrapAll(openAdr.listAllObjects(), SnapshotRecord.Builder::setOpenadrObject),
                wrapAll(List.of(resultVersions.captureSnapshot()), SnapshotRecord.Builder::setResultVersions));
    }

    /** Restores the next record of a snapshot, into a state that has applied no entry. */
    public void restoreRecord(SnapshotRecord record) {
        switch (record.getContentCase()) {
            case HEADER -> {
                version.restoreVersion(record.getHeader().getFormatVersion());
                cells.restoreLastEpoch(record.getHeader().getLastEpoch());
                outbox.restoreLastSequence(record.getHeader().getLastOutboxSequence());
                checkedTimeMillis = record.getHeader().getCheckedTimeMillis();
                provisionalOwnership.restoreState(record.getHeader().getIsOwnershipProvisional());
            }
            case DEVICE_PAGE -> directory.restorePage(record.getDevicePage());
            case DEVICE_GROUP -> directory.restoreGroup(record.getDeviceGroup());
            case REMOVED_DEVICE -> transfers.putRemovedDevice(record.getRemovedDevice());
            case DEPARTED_DEVICES -> formerRegions.putDepartedDevices(record.getDepartedDevices());

            case CELL -> cells.putCell(record.getCell());
            case OUTBOX_ITEM -> outbox.putItem(record.getOutboxItem());
            case RESTRICTION -> coverage.putRecord(record.getRestriction());
            case PROGRAM -> policies.putProgram(record.getProgram());
            case FEEDER_LIMITS -> policies.putFeederLimits(record.getFeederLimits());
            case VENDOR_GROUP -> vendorGroups.putRecord(record.getVendorGroup());
            case TOPOLOGY -> policies.putTopology(record.getTopology());
            case MAPPING -> policies.putMapping(record.getMapping());
            case HELD_REQUEST -> approvals.putRequest(record.getHeldRequest());
            case TOKEN -> policies.putToken(record.getToken());
            case EVENT -> events.putEvent(record.getEvent());
            case OPENADR_OBJECT -> openAdr.putObject(record.getOpenadrObject());
            case DECISION -> decisions.putRecord(record.getDecision());
            case AUDIT_RECORD -> auditLog.restoreRecord(record.getAuditRecord());
            case STORE_ENTRY -> store.restoreEntry(record.getStoreEntry());
            case ACTIVE_RESTRICTIONS -> expiry.restoreState(record.getActiveRestrictions());
            // The last record of every snapshot.
            case RESULT_VERSIONS -> {
                resultVersions.restoreSnapshot(record.getResultVersions());
                auditLog.finishRestore();
                coverage.finishRestore();
                events.finishRestore();
            }
            case CONTENT_NOT_SET -> throw new IllegalStateException("The snapshot record has no known content");
        }
    }

    /** Completes a restored state from the regions' cells, before a new log starts from it. */
    public void recoverFromCells(CenterRecovery.Inputs inputs) {
        // A cell's state may have what only its version can hold.
        inputs.cells()
                .values()
                .forEach(cell ->
                        version.advanceVersion(cell.getClusterVersion(), this::convertVersion5, this::convertVersion6));
        inputs.cells().keySet().forEach(this::addRegion);
        new CenterRecovery(this, inputs).mergeCells();
    }

    DeviceRecovery createDeviceRecovery() {
        return new DeviceRecovery(directory, coverage, transfers, formerRegions, vendorGroups);
    }

    /** Returns whether this state has ever been restored from a backup. */
    public boolean wasRestored() {
        return auditLog.containsRestore();
    }

    void recoverDecision(Decision decision) {
        decisions.putRecord(decision);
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
                ? openAdr.applyChange(request.getOpenadrChange(), () -> applyOperation(request, nowMillis), nowMillis)
                : applyOperation(request, nowMillis);
        Decision decision = outcome.toBuilder()
                .setRequestId(request.getRequestId())
                .setFingerprint(request.getFingerprint())
                .setPrincipal(request.getPrincipal())
                .setSubjectDevices(encodeSubjectDevices(request))
                .build();
        // Any other action has a random key that no client knows, so it is never replayed.
        if (request.getIsRepeatable()
                || !decision.getSubjectDevices().isEmpty()
                || request.getOperationCase() != OperatorRequest.OperationCase.OPERATION_NOT_SET) {
            decisions.putRecord(decision);
        }

        auditLog.appendRecord(approvals.markHeldRequest(
                decision,
                AuditRecord.newBuilder()
                        .setTimeMillis(nowMillis)
                        .setSite(CENTER_SITE)
                        .setPrincipal(request.getPrincipal())
                        .setAction(request.getAction())
                        .setRequestId(request.getRequestId())
                        .setRefusal(decision.getRefusal().getDetail())
                        .setDetail(request.getDetail())));
        return decision;
    }

    private ByteString encodeSubjectDevices(OperatorRequest request) {
        RoaringBitmap devices = RoaringBitmap.or(
                directory.findDevices(request.getSubjectDeviceIdsList()),
                directory.findDevices(request.getReleaseDevices().getDeviceIdsList()),
                directory.findDevices(DeviceTransfers.listDeviceIds(request.getMoveDevices())),
                directory.findDevices(request.getRotateKeys().getDeviceIdsList()));
        return devices.isEmpty() ? ByteString.EMPTY : Bitmaps.encodeBitmap(devices);
    }

    private Decision applyOperation(OperatorRequest request, long nowMillis) {
        String requestId = request.getRequestId();
        return switch (request.getOperationCase()) {
            case REFUSAL ->
                Decision.newBuilder().setRefusal(request.getRefusal()).build();
            case CREATE_EVENT ->
                approvals.applyOperation(
                        request,
                        nowMillis,
                        earliestMillis,
                        gate -> events.createEvent(
                                excludeRolledBackCells(request.getCreateEvent()), nowMillis, earliestMillis, gate));
            case AMEND_EVENT ->
                approvals.applyOperation(
                        request,
                        nowMillis,
                        earliestMillis,
                        gate -> openAdr.amendEvent(
                                excludeRolledBackCells(request.getAmendEvent()), nowMillis, earliestMillis, gate));
            case CANCEL_EVENTS ->
                approvals.withdrawRequests(
                        request, nowMillis, openAdr.cancelEvents(request.getCancelEvents(), nowMillis, earliestMillis));
            case REJECT_APPROVAL_ID -> approvals.rejectRequest(request.getRejectApprovalId(), request.getPrincipal());
            case ADD_RESTRICTION ->
                restrictions.addRestriction(
                        requestId,
                        createRestrictionRecord(
                                request.getAddRestriction(), request.getPrincipal(), CENTER_SITE, nowMillis),
                        earliestMillis);
            case REMOVE_RESTRICTION_ID -> restrictions.removeRestriction(requestId, request.getRemoveRestrictionId());
            case RELEASE_DEVICES -> transfers.releaseDevices(requestId, request.getReleaseDevices());
            case MOVE_DEVICES -> transfers.moveDevices(requestId, request.getMoveDevices());
            case ROTATE_KEYS ->
                new KeyRotation(directory, outbox, transfers, formerRegions, version)
                        .rotateKeys(requestId, request.getRotateKeys());
            case IMPORT_WEATHER -> policies.sendWeather(requestId, request.getImportWeather());
            case PUT_PROGRAM -> policies.defineProgram(requestId, request.getPutProgram());
            case UPDATE_PROGRAM -> policies.updateProgram(requestId, request.getUpdateProgram());
            case PUT_FEEDER_LIMITS -> policies.importFeederLimits(requestId, request.getPutFeederLimits());
            case IMPORT_VENDOR_GROUPS -> vendorGroups.importLists(requestId, request.getImportVendorGroups());
            case PUT_TOPOLOGY -> policies.changeTopology(requestId, request.getPutTopology());
            case PUT_MAPPING -> policies.putMapping(request.getPutMapping());
            case ISSUE_TOKEN -> policies.issueToken(request.getIssueToken());
            case REVOKE_TOKEN_ID -> policies.revokeToken(requestId, request.getRevokeTokenId());
            case REBUILD_CELL -> rebuildCell(requestId, request.getRebuildCell(), nowMillis);
            case CHANGE_RESOURCE -> resources.applyChange(request.getChangeResource());
            case PUT_WEBHOOK -> feed.putWebhook(request.getPutWebhook());
            case PAYMENT -> ledger.applyRequest(request.getPayment(), request.getPrincipal(), nowMillis);
            case OPERATION_NOT_SET -> Decision.getDefaultInstance();
        };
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
            return Decisions.refuseAsConflict(
                    "cell_id=%s already serves region=%s".formatted(cell.getCellId(), region));
        }
        cells.assignCell(cell, /* isRebuild= */ true);

        outbox.removeItems(
                region,
                item -> item.getChange().hasFinishRebuild() || item.getChange().hasRestoreEvents());
        policies.sendAllPolicies(region);
        expiry.reinstateRestrictions(nowMillis);
        resender.sendAllDevices(region, nowMillis);
        restrictions.sendAllRestrictions(region);
        cell.getUnmergedCancelsList().forEach(record -> new LocalActionMerger(this).mergeCancel(region, record));
        events.recordLostCell(region);
        if (cell.getCancelsEvents()) {
            events.closeShares(region, nowMillis);
        }
        EventReconciliation.listRestoredEvents(events, region, nowMillis)
                .forEach(part ->
                        outbox.addChange(region, "", RegistryChange.newBuilder().setRestoreEvents(part)));
        FinishRebuild.Builder finish =
                FinishRebuild.newBuilder().putAllListedResultVersions(cell.getListedResultVersionsMap());
        outbox.addChange(region, requestId, RegistryChange.newBuilder().setFinishRebuild(finish));

        formerRegions.sendAllRedirects(region, requestId);
        events.resetDeliveries(region, nowMillis);
        return Decisions.acceptForRegions(List.of(region));
    }

    private void recordEventDelivery(EventDelivered delivery, long nowMillis) {
        if (cells.isCurrentCell(delivery.getRegion(), delivery.getCellId())) {
            cells.confirmLogIndex(delivery.getRegion(), delivery.getLogIndex());
            events.recordDelivery(delivery, nowMillis);
        }
    }

    private void recordFinishes(EventsFinished finished) {
        CellIdentity cell = finished.getCell();
        if (cells.isCurrentCell(cell.getRegion(), cell.getCellId())) {
            finished.getEventIdsList()
                    .forEach(eventId -> events.recordFinish(eventId, cell.getRegion(), finished.getRegionTimeMillis()));
        }
    }

    private void recordItemDelivery(OutboxItemDelivered delivery, long nowMillis) {
        if (cells.isCurrentCell(delivery.getRegion(), delivery.getCellId())) {
            cells.confirmLogIndex(delivery.getRegion(), delivery.getLogIndex());
            if (delivery.getIsPartial()) {
                transfers.completePartOfReleases(delivery, nowMillis);
                return;
            }
            transfers.completeReleases(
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
        return cells.getCell(region).getRollback() == Rollback.ROLLBACK_CELL;
    }

    private AmendEvent excludeRolledBackCells(AmendEvent request) {
        return request.hasScopeQuote()
                ? request.toBuilder()
                        .setScopeQuote(excludeRolledBackCells(request.getScopeQuote()))
                        .build()
                : request;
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
