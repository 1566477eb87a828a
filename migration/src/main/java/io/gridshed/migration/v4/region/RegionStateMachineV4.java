package io.gridshed.migration.v4.region;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.device.DeviceTableViewV4;
import io.gridshed.migration.v4.device.StoredFormatV4;
import io.gridshed.migration.v4.proto.ControlLogV4.AdvanceTimeEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.ControlEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.RoundEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAction;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalCancel;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.RegionHeader;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import io.gridshed.migration.v4.selection.RoundMismatchExceptionV4;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives a region's control state from its committed log. Returned bitmaps must not be modified. */
public final class RegionStateMachineV4 {
    private static final StoredFormatV4 ENTRY_FORMAT = new StoredFormatV4("control entry", 1, 4);

    private volatile RegionDataV4 data = new RegionDataV4();
    private final DeviceRegistryV4 registry = new DeviceTableViewV4(() -> data.devices);
    private volatile ListedRoundSourceV4 listedRoundSource = (_, _) -> Optional.empty();

    /**
     * Applies the committed entry at {@code logIndex}.
     *
     * @throws IllegalStateException if the index does not advance or the entry has another format. The node must stop,
     *     since skipping an entry that other nodes apply would make it diverge.
     */
    public ControlResult applyEntry(long logIndex, ControlEntry entry) {
        checkState(
                logIndex > getAppliedIndex(), "logIndex=%s is not above appliedIndex=%s", logIndex, getAppliedIndex());
        ControlResult result = checkAndApply(logIndex, entry);
        data.restrictions.refreshIndexes();
        data.events.publishEvents();
        data.header = data.header.toBuilder().setAppliedIndex(logIndex).build();
        return result;
    }

    /** Captures the state in a few milliseconds. Any thread may consume the stream, while entries are applied. */
    public Stream<SnapshotPart> captureSnapshot() {
        return data.captureParts();
    }

    /** Replaces the state, or throws and changes nothing. */
    public void restoreSnapshot(Iterator<SnapshotPart> parts) {
        data = RegionDataV4.restoreParts(parts);
    }

    private ControlResult resetTime(EntryContextV4 context, ControlEntry entry) {
        boolean isBackdated = context.formatVersion() >= 4;
        var cancel = new BackdatedCancelV4(data, entry.getTimeMillis());
        var localActions = new LocalActionApplierV4(data, context, entry.getFormatVersion());
        ControlResult result = localActions.applyAction(createCancelOfAllEvents(
                context.logIndex(),
                entry.getResetTime().getPrincipal(),
                "Region time was reset",
                isBackdated ? cancel.getEventIds() : List.of()));
        if (isBackdated) {
            cancel.stageRevisions(context.logIndex());
            localActions.reinstateRestrictions(entry.getTimeMillis());
        }
        new UsageApplierV4(data, context).clampReleaseTimes(entry.getTimeMillis());
        clearCellIdentity();
        data.header = data.header.toBuilder()
                .setLoggedTimeMillis(entry.getTimeMillis())
                .build();
        return result;
    }

    private LocalAction createCancelOfAllEvents(long logIndex, String principal, String reason, List<String> eventIds) {
        return LocalAction.newBuilder()
                .setRequestId("restore-" + getEpoch() + "-" + logIndex)
                .setPrincipal(principal)
                .setReason(reason)
                .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true).addAllEventIds(eventIds))
                .build();
    }

    private void clearCellIdentity() {
        data.header = data.header.toBuilder()
                .clearCellId()
                .clearEpoch()
                .clearLastCenterSequence()
                .clearFenceEpoch()
                .setIsRebuilding(true)
                .setIsRestored(true)
                .build();
    }

    public DeviceRegistryV4 getRegistry() {
        return registry;
    }

    public long getAppliedIndex() {
        return data.header.getAppliedIndex();
    }

    public long getLoggedTimeMillis() {
        return data.header.getLoggedTimeMillis();
    }

    public long getEpoch() {
        return data.header.getEpoch();
    }

    public ImmutableList<RegionEventV4> getEvents() {
        return data.events.getEvents();
    }

    public Optional<RegionEventV4> findEvent(String eventId) {
        return data.events.findEvent(eventId).map(TrackedEventV4::event);
    }

    public EventUsageV4 getUsage(String eventId) {
        return data.events.findEvent(eventId).map(TrackedEventV4::usage).orElse(EventUsageV4.NONE);
    }

    /** Lets this replica pass a round before format version 4, whose proposer may have had a wrong state. */
    public void setListedRoundSource(ListedRoundSourceV4 source) {
        listedRoundSource = source;
    }

    public RegionHeader getHeader() {
        return data.header;
    }

    private ControlResult checkAndApply(long logIndex, ControlEntry entry) {
        ENTRY_FORMAT.checkVersion(entry.getFormatVersion());
        Version4MigrationV4.migrateState(data, entry.getFormatVersion(), getLoggedTimeMillis());
        var context = new EntryContextV4(
                getEpoch(), logIndex, Math.max(getLoggedTimeMillis(), entry.getTimeMillis()), entry.getFormatVersion());

        ControlEntry assembledEntry = null;
        try {
            RegionInputsV4.checkEntry(entry);

            if (entry.hasFragment()) {
                Optional<ByteString> content = data.fragments.addFragment(entry.getFragment(), context.timeMillis());
                assembledEntry = content.isPresent() ? ControlEntry.parseFrom(content.get()) : null;
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
            return context.createRejection(Rejection.REJECTION_INVALID, String.valueOf(exception.getMessage()));
        }
        data.header = data.header.toBuilder()
                .setLoggedTimeMillis(context.timeMillis())
                .build();
        data.fragments.discardTimedOutEntries(context.timeMillis());
        ControlResult success = context.createResult().build();
        return switch (entry.getEntryCase()) {
            case INITIALIZE_CELL_ID -> {
                if (data.header.getCellId().isEmpty()) {
                    data.header = data.header.toBuilder()
                            .setCellId(entry.getInitializeCellId())
                            .build();
                }
                yield success;
            }
            case REGISTRY_CHANGE, EVENT_SPEC -> new CenterMessageApplierV4(data, context).applyMessage(entry);
            case ROUND -> applyRound(context, entry.getRound());
            case PRESENCE -> data.candidates.applyPresence(data, context, entry.getPresence());
            case USAGE_WAIVER -> new UsageApplierV4(data, context).applyWaiver(entry.getUsageWaiver());
            case ADVANCE_TIME -> {
                advanceTime(context, entry.getAdvanceTime());
                yield success;
            }
            case LOCAL_OPT_OUTS -> new RestrictionApplierV4(data, context).applyLocalOptOuts(entry.getLocalOptOuts());
            case LOCAL_ACTION ->
                new LocalActionApplierV4(data, context, entry.getFormatVersion()).applyAction(entry.getLocalAction());
            case IS_SEND_WINDOW_LONG -> {
                setSendWindow(entry.getIsSendWindowLong(), logIndex);
                yield success;
            }
            case RESET_TIME -> resetTime(context, entry);
            case FRAGMENT -> assembledEntry == null ? success : checkAndApply(logIndex, assembledEntry);
            case ENTRY_NOT_SET -> throw new IllegalStateException("An empty entry passed validation");
        };
    }

    private void setSendWindow(boolean isLong, long logIndex) {
        RegionHeader.Builder header = data.header.toBuilder();
        if (header.getIsSendWindowLong() && !isLong) {
            header.setShortSendWindowLogIndex(logIndex);
        }
        data.header = header.setIsSendWindowLong(isLong).build();
    }

    private ControlResult applyRound(EntryContextV4 context, RoundEntry round) {
        try {
            return new RoundApplierV4(data, context, round).applyRound();
        } catch (RoundMismatchExceptionV4 mismatch) {
            // Since version 4, a majority has derived a compact round before it is proposed, so this replica is wrong.
            if (context.formatVersion() >= 4) {
                throw mismatch;
            }
            RoundEntry listed =
                    listedRoundSource.findListedRound(context.logIndex(), round).orElseThrow(() -> mismatch);
            return new RoundApplierV4(data, context, listed).applyRound();
        }
    }

    private void advanceTime(EntryContextV4 context, AdvanceTimeEntry advance) {
        if (!advance.getIsTimeUnconfirmed()) {
            data.restrictions.removeEndedRestrictions(context.timeMillis());
            data.programs.startDueSeasons(context);
        }
        var lifecycle = new EventLifecycleV4(data, context);
        data.events
                .getUnfinishedEvents()
                .forEach(tracked -> lifecycle.advanceEvent(tracked, advance.getIsElapsedTimeInDoubt()));
    }

    /** Returns this state as the first entry of format version 4 finds it, which is a copy if there has been none. */
    public RegionStateMachineV4 toVersion4() {
        if (data.header.getIsMigratedToVersion4()) {
            return this;
        }
        var copy = new RegionStateMachineV4();
        copy.restoreSnapshot(captureSnapshot().iterator());
        Version4MigrationV4.migrateState(copy.data, 4, getLoggedTimeMillis());
        return copy;
    }

    public DeviceTableV4 getDevices() {
        return data.devices;
    }
}
