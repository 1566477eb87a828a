package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordStore;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Everything that a snapshot holds, as one store per table. A restore builds a new instance, so that readers switch to it at once. */
final class CellData {

    final StateVersion version = new StateVersion(CellStateMachine.FORMAT);
    final DeviceTable devices;
    final DeviceRegistry registry;
    final ShadowStore shadows = new ShadowStore();
    final EventStore events;
    final ImportedPeriods importedPeriods = new ImportedPeriods();
    final ProgramStore programs;
    final PeriodStore periods;
    final RestrictionStore restrictions;
    final CandidateStore candidates = new CandidateStore();
    final ExpansionCache expansions = new ExpansionCache();
    final LocalAuditLog auditLog;
    final DecisionCopyStore decisionCopies = new DecisionCopyStore();
    final FragmentAssembler fragments = new FragmentAssembler();
    final RevokedTokenStore revokedTokens = new RevokedTokenStore();
    final FeederLimitStore feederLimits = new FeederLimitStore();
    final TimeSeriesStore timeSeries = new TimeSeriesStore();
    final HeaderStore headerStore = new HeaderStore();
    final RosterWriter rosters = new RosterWriter(this);
    final RecordStore store;

    CellData(RecordStore store) {
        this.store = store;
        devices = new DeviceTable(store, version::isVersion5);
        registry = new DeviceTableView(() -> devices);
        events = new EventStore(shadows, store);
        programs = new ProgramStore(devices, new SeasonCounter(devices, events, importedPeriods));
        periods = new PeriodStore(devices, shadows, events, programs, version);
        restrictions = new RestrictionStore(store);
        auditLog = new LocalAuditLog(store);
    }

    RegionHeader getHeader() {
        return headerStore.getHeader();
    }

    void advanceVersion(int entryVersion) {
        version.advanceVersion(entryVersion, this::convertVersion5, this::convertVersion6);
    }

    /** Derives what a state of version 5 lacks. It may use only that state, so that a backup converts as a log does. */
    private void convertVersion5() {
        rosters.migrateOpenEvents(new EntryContext(
                getHeader().getEpoch(),
                getHeader().getAppliedIndex(),
                getHeader().getLoggedTimeMillis()));
        devices.markAmbiguousGroups();
    }

    /** Derives what a state of version 6 lacks. It runs during events, so it must be quick, and may use only that state. */
    private void convertVersion6() {
        devices.suspendAmbiguousGroups();
    }

    /** Returns the indexes of the owned devices among {@code deviceIds}, and reports the others. */
    RoaringBitmap findOwnedDevices(List<String> deviceIds, Consumer<String> skippedIdConsumer) {
        var owned = new RoaringBitmap();
        for (String deviceId : deviceIds) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            if (deviceIndex != DeviceIdTable.NOT_FOUND && registry.isOwned(deviceIndex)) {
                owned.add(deviceIndex);
            } else {
                skippedIdConsumer.accept(deviceId);
            }
        }
        return owned;
    }

    Stream<SnapshotPart> captureParts() {
        return Streams.concat(
                Stream.of(SnapshotPart.newBuilder()
                        .setHeader(getHeader().toBuilder().setFormatVersion(version.getVersion()))
                        .build()),
                devices.captureParts(),
                shadows.captureParts(devices.getPublishedCount()),
                programs.captureParts(),
                restrictions.captureParts(),
                events.captureParts(),
                importedPeriods.captureParts(),
                candidates.captureParts(),
                store.captureEntries()
                        .map(entry ->
                                SnapshotPart.newBuilder().setStoreEntry(entry).build()),
                decisionCopies.captureParts(),
                fragments.captureParts(),
                revokedTokens.captureParts(),
                timeSeries.captureParts(),
                feederLimits.captureParts(),
                Stream.of(SnapshotPart.newBuilder().setIsEnd(true).build()));
    }

    /** @throws IllegalArgumentException if the snapshot is truncated */
    static CellData restoreParts(Iterator<SnapshotPart> parts, RecordStore store) {
        var data = new CellData(store);
        checkArgument(parts.hasNext(), "The snapshot is empty");
        RegionHeader header = parts.next().getHeader();
        data.version.restoreVersion(header.getFormatVersion());
        data.headerStore.restoreHeader(header);
        while (parts.hasNext()) {
            SnapshotPart part = parts.next();
            if (part.getIsEnd()) {
                data.devices.getSavedRecords().flushPage();
                data.restrictions.refreshIndexes();
                data.events.finishRestore();
                data.auditLog.finishRestore();
                return data;
            }
            data.restorePart(part);
        }
        throw new IllegalArgumentException("The snapshot has no end marker");
    }

    private void restorePart(SnapshotPart part) {
        switch (part.getPartCase()) {
            case ID_PAGE -> devices.restoreIdPage(part.getIdPage());
            case COLUMN_PAGE -> devices.restoreColumnPage(part.getColumnPage());
            case OWNERSHIP -> devices.putOwnership(part.getOwnership());
            case OWNERSHIP_GROUP -> devices.getOwnershipTable().restoreGroup(part.getOwnershipGroup());
            case FORMER_GROUPS -> devices.getFormerGroups().restoreGroups(part.getFormerGroups());
            case EARLIER_CONNECTORS -> devices.getEarlierConnectors().restoreConnectors(part.getEarlierConnectors());
            case SHADOW_GROUP -> shadows.restoreGroup(part.getShadowGroup());
            case TIME_SERIES -> timeSeries.storeSeries(part.getTimeSeries());
            case PROGRAM -> programs.storeProgram(part.getProgram());
            case RESTRICTION -> restrictions.restoreRestriction(part.getRestriction());
            case REMOVED_RESTRICTION_ID -> restrictions.removeRestrictions(List.of(part.getRemovedRestrictionId()));
            case EVENT -> events.restoreEvent(part.getEvent());
            case STORE_ENTRY -> store.restoreEntry(part.getStoreEntry());
            case CANDIDATE_TABLE -> candidates.restoreTable(part.getCandidateTable());
            case AUDIT_RECORD -> auditLog.storeRecord(part.getAuditRecord());
            case REVOKED_TOKEN_ID -> revokedTokens.revokeToken(part.getRevokedTokenId());
            case FEEDER_LIMITS -> feederLimits.putLimits(part.getFeederLimits());
            case PARTIAL_ENTRY -> fragments.restoreEntry(part.getPartialEntry());
            case IMPORTED_COHORT -> importedPeriods.restoreCohort(part.getImportedCohort());
            case CURTAILED_RECORD ->
                devices.getSavedRecords()
                        .addRecord(
                                part.getCurtailedRecord().getEventId(),
                                part.getCurtailedRecord().getDeviceIndex(),
                                part.getCurtailedRecord().getDevice());
            case SCOPE_RECORD -> devices.getScopeRecords().putRecord(part.getScopeRecord());
            case DECISION_COPY -> decisionCopies.addCopy(part.getDecisionCopy());
            case HEADER, IS_END, PART_NOT_SET ->
                throw new IllegalArgumentException("Unexpected snapshot part=" + part.getPartCase());
        }
    }
}
