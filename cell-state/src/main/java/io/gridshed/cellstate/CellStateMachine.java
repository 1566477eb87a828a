package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.gridshed.cellstate.RestrictionStore.ActiveRestriction;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.RoundBasis;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EarlierResults;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.format.StoredFormat;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordStore;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives a region's control state from its committed log.
 *
 * <p>One thread calls {@link #applyEntry}, {@link #captureSnapshot} and {@link #restoreSnapshot}. Any thread may call
 * the other methods. Returned bitmaps must not be modified unless they are documented as new.
 */
public final class CellStateMachine implements CellState {
    public static final StoredFormat FORMAT = new StoredFormat("control entry or snapshot", 5, ClusterVersion.NEWEST);

    private static final ControlEntry VERSION_6_ENTRY =
            createEntry(0).setFormatVersion(ClusterVersion.PREVIOUS).build();
    private static final ControlEntry VERSION_7_ENTRY = createEntry(0).build();

    private volatile CellData data = new CellData(new MemoryRecordStore());
    private final DeviceRegistry registry = new DeviceTableView(() -> data.devices);
    private final ShadowTable shadows = new ShadowView(() -> data);
    private final List<CellListener> listeners = new CopyOnWriteArrayList<>();

    /** Starts an entry of the newest version, for a state that no node serves. A replicated log needs {@link #startEntry}. */
    public static ControlEntry.Builder createEntry(long timeMillis) {
        return ControlEntry.newBuilder()
                .setFormatVersion(FORMAT.currentVersion())
                .setTimeMillis(timeMillis);
    }

    /** Starts an entry of this state's version. */
    public ControlEntry.Builder startEntry(long timeMillis) {
        return createEntry(timeMillis).setFormatVersion(getClusterVersion());
    }

    /**
     * Applies the committed entry at {@code logIndex}, then notifies the listeners.
     *
     * @throws IllegalStateException if the index does not advance or the entry has another format. The node must stop,
     *     since skipping an entry that other nodes apply would make it diverge.
     */
    public ControlResult applyEntry(long logIndex, ControlEntry entry) {
        checkState(
                logIndex > getAppliedIndex(), "logIndex=%s is not above appliedIndex=%s", logIndex, getAppliedIndex());
        data.advanceVersion(entry.getFormatVersion());
        if (entry.equals(VERSION_6_ENTRY)) {
            return ControlResult.getDefaultInstance();
        }
        ControlResult result = entry.equals(VERSION_7_ENTRY)
                ? ControlResult.getDefaultInstance()
                : new EntryApplier(data).applyEntry(logIndex, entry);
        data.periods.recordIssuedStates(logIndex, getLoggedTimeMillis());
        data.restrictions.refreshIndexes();
        data.devices.getSavedRecords().flushPage();
        data.rosters.recordChangedDevices(new EntryContext(getEpoch(), logIndex, getLoggedTimeMillis()));
        ImmutableList<CellEvent> changedEvents = data.events.publishEvents();
        data.headerStore.setAppliedIndex(logIndex);
        notifyListeners(data.shadows.drainChangedDevices(), changedEvents);
        return result;
    }

    /** Captures the state in a few milliseconds. Any thread may consume the stream, while entries are applied. */
    public Stream<SnapshotPart> captureSnapshot() {
        return data.captureParts();
    }

    /** Makes the empty state keep its records in {@code store}, instead of the heap. */
    public void initializeState(RecordStore store) {
        checkState(getAppliedIndex() == 0, "The state has appliedIndex=%s", getAppliedIndex());
        data = new CellData(store);
    }

    /** Replaces the state by one in the heap. */
    public void restoreSnapshot(Iterator<SnapshotPart> parts) {
        restoreSnapshot(parts, new MemoryRecordStore());
    }

    /** Replaces the state, or throws and changes nothing. {@code store} has the snapshot's records that {@code parts} lacks. */
    public void restoreSnapshot(Iterator<SnapshotPart> parts, RecordStore store) {
        data = CellData.restoreParts(parts, store);
        notifyListeners(RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()), getEvents());
    }

    /**
     * Turns a restored state into that of a new cell, which has no identifier or epoch and dispatches nothing until it has
     * been rebuilt. {@link RestoredEvents} says what becomes of its events.
     *
     * @param logIndex above the last index. The new log continues after it.
     */
    public void detachFromCell(long logIndex) {
        detachFromCell(logIndex, getLoggedTimeMillis());
    }

    /** @param completeMillis a time up to which the state has every entry */
    public void detachFromCell(long logIndex, long completeMillis) {
        data.headerStore.addLogGap(LogGap.newBuilder()
                .setPrecedingLogIndex(logIndex - 1)
                .setStartMillis(Math.max(completeMillis, getLoggedTimeMillis())));
        data.headerStore.clearIdentity();
    }

    /** Call it on the state of a backup, which lacks the result versions between it and {@code nowMillis}. */
    public void skipResultVersions(long nowMillis) {
        data.headerStore.skipResultVersions(nowMillis);
    }

    /** Returns the events that the rebuild of this restored cell will cancel. */
    public List<String> listInterruptedEventIds() {
        return RestoredEvents.listInterruptedEventIds(data);
    }

    /** Returns whether an {@code AdvanceTimeEntry} at {@code timeMillis} would change anything. */
    public boolean isWorkDue(long timeMillis) {
        return isWorkDue(timeMillis, AdvanceTimeEntry.getDefaultInstance());
    }

    /** Returns whether {@code advance} would change anything at {@code timeMillis}. */
    public boolean isWorkDue(long timeMillis, AdvanceTimeEntry advance) {
        CellData currentData = data;
        return (!advance.getIsTimeUnconfirmed()
                        && (currentData.restrictions.isEndDue(timeMillis)
                                || currentData.programs.isSeasonDue(timeMillis)))
                || RestoredEvents.listAdvancingEvents(currentData).stream()
                        .anyMatch(tracked -> EventLifecycle.isWorkDue(data, tracked, timeMillis, advance));
    }

    @Override
    public DeviceRegistry getRegistry() {
        return registry;
    }

    @Override
    public ShadowTable getShadows() {
        return shadows;
    }

    @Override
    public int getClusterVersion() {
        return data.version.getClusterVersion();
    }

    @Override
    public boolean isAtLeastVersion7() {
        return data.version.isAtLeastVersion7();
    }

    @Override
    public long getAppliedIndex() {
        return data.getHeader().getAppliedIndex();
    }

    @Override
    public long getLoggedTimeMillis() {
        return data.getHeader().getLoggedTimeMillis();
    }

    @Override
    public long getEpoch() {
        return data.getHeader().getEpoch();
    }

    @Override
    public boolean isDispatchEnabled() {
        RegionHeader header = data.getHeader();
        return header.getEpoch() > 0 && !header.getIsRebuilding();
    }

    @Override
    public Duration getSendWindow() {
        return data.getHeader().getIsSendWindowLong() ? ControlTiming.LONG_SEND_WINDOW : ControlTiming.SEND_WINDOW;
    }

    @Override
    public ImmutableList<CellEvent> getEvents() {
        return data.events.getEvents();
    }

    @Override
    public Optional<CellEvent> findEvent(String eventId) {
        return getEventHistory().findEvent(eventId);
    }

    @Override
    public EventHistory getEventHistory() {
        return data.events.getHistory();
    }

    @Override
    public RoaringBitmap findUnconfirmedDevices() {
        return data.periods.findUnconfirmedDevices();
    }

    @Override
    public boolean hasExpiredPeriods(long timeMillis) {
        return data.periods.hasExpiredPeriods(timeMillis);
    }

    @Override
    public RoaringBitmap findDevicesInScope(EventScope scope, RoaringBitmap excluded) {
        return ScopeFilter.findDevices(scope, data.devices, excluded);
    }

    @Override
    public RoaringBitmap filterEligibleDevices(EventSpec spec, RoaringBitmap candidates, long timeMillis) {
        return new Eligibility(data, spec, timeMillis).filterDevices(candidates);
    }

    @Override
    public RoaringBitmap findBusyDevices(String eventId, RoaringBitmap candidates, long timeMillis, long beginMillis) {
        return Eligibility.findBusyDevices(data, eventId, candidates, timeMillis, beginMillis);
    }

    @Override
    public SortedMap<Long, RoaringBitmap> getLimitCohorts(String eventId) {
        return data.events.findEvent(eventId).map(TrackedEvent::limitCohorts).orElse(ImmutableSortedMap.of());
    }

    @Override
    public CandidateTable getCandidateTable() {
        return data.candidates.getTable();
    }

    @Override
    public CandidateTable.Staleness compareCandidateBlock(int blockIndex, long timeMillis) {
        return new CandidateIndexer(data, blockIndex, timeMillis, /* shouldScanRegistry= */ true)
                .compareWith(getCandidateTable());
    }

    @Override
    public Program getProgram(String name) {
        return data.programs.getProgram(name);
    }

    @Override
    public TimeSeries getTimeSeries(String name) {
        return data.timeSeries.getSeries(name);
    }

    @Override
    public SortedMap<String, Long> getFeederLimits() {
        return data.feederLimits.getLimits();
    }

    @Override
    public int getListedResultVersion(String eventId) {
        return data.getHeader().getListedResultVersionsOrDefault(eventId, 0);
    }

    @Override
    public EarlierResults getEarlierResults() {
        return data.getHeader().getEarlierResults();
    }

    @Override
    public List<LogGap> getLogGaps() {
        return data.getHeader().getLogGapsList();
    }

    @Override
    public void addListener(CellListener listener) {
        listeners.add(listener);
    }

    /** Returns what {@code compact} is derived from, if it is its event's next round and its table is kept. */
    public Optional<RoundBasis> findRoundBasis(RoundEntry compact) {
        return findEvent(compact.getEventId())
                .filter(event -> event.getRoundNumber() == compact.getPreviousRoundNumber())
                .flatMap(event -> data.candidates
                        .findTable(compact.getDerivation().getTableLogIndex())
                        .map(event::createRoundBasis));
    }

    @Override
    public RoundEntry expandRound(RoundBasis basis, RoundEntry compact) {
        return data.expansions.expandRound(basis, compact);
    }

    public List<String> listUnfinishedEventIds() {
        return Lists.transform(
                data.events.getUnfinishedEvents(), tracked -> tracked.event().getEventId());
    }

    /** Returns the end of the last curtailment period of each of {@code devices}, or 0 if it has had none. */
    public Int2LongMap getLastCurtailmentEndsMillis(RoaringBitmap devices) {
        return data.periods.getLastEndsMillis(devices);
    }

    /** Only for reading. */
    public RecordStore getRecordStore() {
        return data.store;
    }

    public RegionHeader getHeader() {
        return data.getHeader();
    }

    public boolean isTokenRevoked(String tokenId) {
        return data.revokedTokens.isRevoked(tokenId);
    }

    /** Returns a new bitmap. */
    public RoaringBitmap findOwnedDevices() {
        DeviceTable devices = data.devices;
        RoaringBitmap published = RoaringBitmap.bitmapOfRange(0, devices.getPublishedCount());
        return RoaringBitmap.andNot(
                published, devices.filterByFlag(DeviceField.IS_OWNED, published, /* isSet= */ false));
    }

    public RoaringBitmap getExemptDevices() {
        return data.restrictions.getExemptDevices();
    }

    /** Returns a new bitmap of the {@code devices} opted out locally, standing, or for {@code eventId}, which may be empty. */
    public RoaringBitmap findOptedOutDevices(String eventId, RoaringBitmap devices) {
        RoaringBitmap optedOut = data.restrictions.findOptedOutDevices(eventId, devices);
        optedOut.or(RoaringBitmap.and(devices, data.restrictions.findEndedOptOuts(eventId)));
        optedOut.or(Bitmaps.filterBitmap(
                data.devices.filterByFlag(DeviceField.IS_OPTED_OUT_LOCALLY, devices, /* isSet= */ true),
                registry::isOwned));
        return optedOut;
    }

    @Override
    public boolean isOptedOutLocally(int deviceIndex) {
        return data.devices.getValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex) != 0;
    }

    /** Returns the devices that a restriction covers, or nothing if it is unknown, removed or past its end. */
    public Optional<RoaringBitmap> findRestrictedDevices(String restrictionId) {
        return data.restrictions.findRestriction(restrictionId).map(ActiveRestriction::devices);
    }

    /** Returns the restriction with its homes and its unowned devices, but without the devices that it covers. */
    public Optional<Restriction> findRestriction(String restrictionId) {
        return data.restrictions.findRestriction(restrictionId).map(ActiveRestriction::restriction);
    }

    @Override
    public RoaringBitmap findAmbiguityExclusions(String eventId, RoaringBitmap devices) {
        return Eligibility.findAmbiguityExclusions(data, eventId, devices);
    }

    /** Returns a new bitmap of the {@code candidates} that any restriction covers. */
    public RoaringBitmap filterRestrictedDevices(RoaringBitmap candidates) {
        var devices = new RoaringBitmap();
        data.restrictions
                .streamRestrictions(candidates)
                .forEach(active -> devices.or(RoaringBitmap.and(active.devices(), candidates)));
        return devices;
    }

    /** Streams the restrictions in force by identifier, with their homes but without their devices. */
    public Stream<Restriction> streamRestrictions() {
        return data.restrictions.getRestrictions().stream().map(ActiveRestriction::restriction);
    }

    public Stream<String> streamRemovedRestrictionIds() {
        return data.restrictions.streamRemovedIds();
    }

    /** Returns {@code deviceIds}, followed by their other spellings that name an owned device. */
    public List<String> listDeviceSpellings(List<String> deviceIds) {
        return data.devices.listDeviceSpellings(deviceIds);
    }

    /** Returns {@code homeIds}, followed by their other spellings that an owned device has. */
    public List<String> listHomeSpellings(List<String> homeIds) {
        return data.devices.listHomeSpellings(homeIds);
    }

    /** Returns a new bitmap of the owned devices of these homes. */
    public RoaringBitmap findHomeDevices(List<String> homeIds) {
        return data.devices.findDevicesByName(DeviceField.HOME, homeIds);
    }

    /** Returns the restrictions that cover a device, without their lists of devices and homes. */
    public ImmutableList<Restriction> findRestrictions(int deviceIndex) {
        return data.restrictions
                .streamRestrictions(RoaringBitmap.bitmapOf(deviceIndex))
                .map(ActiveRestriction::getSummary)
                .collect(toImmutableList());
    }

    /** Returns whether the device's state is still the release of its first enrollment. */
    public boolean isNeverCommanded(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getKind() == ShadowKind.SHADOW_KIND_ENROLLMENT;
    }

    public long getLastAuditSequence() {
        return data.auditLog.getLastSequence();
    }

    /** Returns up to {@code maxCount} records of the region's own audit log, oldest first. */
    public ImmutableList<LocalAuditRecord> getAuditRecords(long afterSequence, int maxCount) {
        return data.auditLog.getRecords(afterSequence, maxCount);
    }

    public Optional<LocalAuditRecord> findAuditRecord(String requestId) {
        return data.auditLog.findRecord(requestId);
    }

    private void notifyListeners(RoaringBitmap changedDevices, List<CellEvent> changedEvents) {
        for (CellListener listener : listeners) {
            if (!changedDevices.isEmpty()) {
                listener.handleShadowChange(changedDevices);
            }
            changedEvents.forEach(listener::handleEventChange);
        }
    }
}
