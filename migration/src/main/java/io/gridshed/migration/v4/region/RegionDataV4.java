package io.gridshed.migration.v4.region;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Streams;
import io.gridshed.migration.v4.device.DeviceIdTableV4;
import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.device.DeviceTableViewV4;
import io.gridshed.migration.v4.device.StoredFormatV4;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.RegionHeader;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Everything that a snapshot holds. A restore builds a new instance, so that readers switch to it at once. */
final class RegionDataV4 {
    private static final StoredFormatV4 SNAPSHOT_FORMAT = new StoredFormatV4("control snapshot", 1, 4);

    final DeviceTableV4 devices = new DeviceTableV4();
    final DeviceRegistryV4 registry = new DeviceTableViewV4(() -> devices);
    final ShadowStoreV4 shadows = new ShadowStoreV4();
    final EventStoreV4 events = new EventStoreV4(devices, shadows, this::filterDevicesWithRest);
    final ProgramStoreV4 programs = new ProgramStoreV4(devices, events);
    final RestrictionStoreV4 restrictions = new RestrictionStoreV4(events);
    final AdoptedChargeStoreV4 adoptedCharges = new AdoptedChargeStoreV4();
    final CandidateStoreV4 candidates = new CandidateStoreV4();
    final LocalAuditLogV4 auditLog = new LocalAuditLogV4();
    final RecoveryRecordStoreV4 recoveryRecords = new RecoveryRecordStoreV4();
    final FragmentAssemblerV4 fragments = new FragmentAssemblerV4();
    final Set<String> revokedTokenIds = ConcurrentHashMap.newKeySet();

    volatile RegionHeader header = RegionHeader.newBuilder()
            .setFormatVersion(SNAPSHOT_FORMAT.currentVersion())
            .build();

    /** Returns the indexes of the owned devices among {@code deviceIds}, and reports the others. */
    RoaringBitmap findOwnedDevices(List<String> deviceIds, Consumer<String> skippedIdConsumer) {
        var owned = new RoaringBitmap();
        for (String deviceId : deviceIds) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            if (deviceIndex != DeviceIdTableV4.NOT_FOUND && registry.isOwned(deviceIndex)) {
                owned.add(deviceIndex);
            } else {
                skippedIdConsumer.accept(deviceId);
            }
        }
        return owned;
    }

    Stream<SnapshotPart> captureParts() {
        return Streams.concat(
                Stream.of(SnapshotPart.newBuilder().setHeader(header).build()),
                devices.captureParts(),
                shadows.captureParts(devices.getPublishedCount()),
                programs.captureParts(),
                restrictions.captureParts(),
                events.captureParts(),
                adoptedCharges.captureParts(),
                candidates.captureParts(),
                auditLog.captureParts(),
                recoveryRecords.captureParts(),
                fragments.captureParts(),
                ImmutableSortedSet.copyOf(revokedTokenIds).stream()
                        .map(id ->
                                SnapshotPart.newBuilder().setRevokedTokenId(id).build()),
                Stream.of(SnapshotPart.newBuilder().setIsEnd(true).build()));
    }

    /** @throws IllegalArgumentException if the snapshot is truncated */
    static RegionDataV4 restoreParts(Iterator<SnapshotPart> parts) {
        var data = new RegionDataV4();
        checkArgument(parts.hasNext(), "The snapshot is empty");
        RegionHeader storedHeader = parts.next().getHeader();
        SNAPSHOT_FORMAT.checkVersion(storedHeader.getFormatVersion());
        data.header = storedHeader.toBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT.currentVersion())
                .build();
        while (parts.hasNext()) {
            SnapshotPart part = parts.next();
            if (part.getIsEnd()) {
                data.restrictions.refreshIndexes();
                data.events.publishEvents();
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
            case SHADOW_GROUP -> shadows.restoreGroup(part.getShadowGroup());
            case PROGRAM -> programs.storeProgram(part.getProgram());
            case RESTRICTION -> restrictions.restoreRestriction(part.getRestriction());
            case REMOVED_RESTRICTION_ID -> restrictions.restoreRemoval(part.getRemovedRestrictionId());
            case EVENT -> events.putEvent(EventCodecV4.decodeEvent(part.getEvent()));
            case CANDIDATE_TABLE -> candidates.restoreTable(part.getCandidateTable());
            case AUDIT_RECORD -> auditLog.storeRecord(part.getAuditRecord());
            case REVOKED_TOKEN_ID -> revokedTokenIds.add(part.getRevokedTokenId());
            case PARTIAL_ENTRY -> fragments.restoreEntry(part.getPartialEntry());
            case ADOPTED_CHARGES -> adoptedCharges.restoreCharges(part.getAdoptedCharges());
            case CURTAILED_RECORD -> devices.getCurtailedRecords().addRecord(part.getCurtailedRecord());
            case SCOPE_RECORD -> devices.getScopeRecords().putRecord(part.getScopeRecord());
            case RECOVERY_RECORD -> recoveryRecords.putRecord(part.getRecoveryRecord());
            case HEADER, IS_END, PART_NOT_SET ->
                throw new IllegalArgumentException("Unexpected snapshot part=" + part.getPartCase());
        }
    }

    private RoaringBitmap filterDevicesWithRest(RoaringBitmap members) {
        return programs.filterDevicesWithRest(members);
    }
}
