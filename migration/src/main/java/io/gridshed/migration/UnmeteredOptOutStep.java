package io.gridshed.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.gridshed.cellstate.LocalAuditLog;
import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.migration.v4.device.MeteringKindV4;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredRestriction;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Opts out the devices with {@code metering=none}, which no event of version 4 selected. Each opt-out is a local action, so it is in
 * force before the first round, and the center merges it like any other.
 */
final class UnmeteredOptOutStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    /** Part of the converted state. An operator's request can have as many. */
    private static final int MAX_DEVICE_COUNT = 40_000;

    private static final String REASON = "Unmetered devices took no part in events before the upgrade";

    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        DeviceRegistryV4 registry = released.getRegistry();
        RoaringBitmap unmetered = Bitmaps.filterBitmap(
                RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()),
                index -> registry.isOwned(index) && registry.getMeteringKind(index) == MeteringKindV4.NONE);
        LocalAuditRecord record = parts.reversed().stream()
                .filter(SnapshotPart::hasAuditRecord)
                .map(SnapshotPart::getAuditRecord)
                .findFirst()
                .orElse(LocalAuditRecord.getDefaultInstance());
        for (List<Integer> indexes : Iterables.partition(unmetered, MAX_DEVICE_COUNT)) {
            String key = released.getHeader().getCellId() + " " + indexes.getFirst();
            String suffix = Hashing.sha256().hashString(key, UTF_8).toString().substring(0, 16);
            Restriction restriction = Restriction.newBuilder()
                    .setRestrictionId("x-" + suffix)
                    .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                    .setReason(REASON)
                    .build();
            record = LocalAuditLog.chainRecord(
                    record.getSequence(),
                    record.getHash(),
                    LocalAuditRecord.newBuilder()
                            .setTimeMillis(released.getHeader().getLoggedTimeMillis())
                            .setAction(LocalAction.newBuilder()
                                    .setRequestId("upgrade-unmetered-" + suffix)
                                    .setPrincipal("upgrade")
                                    .setAddRestriction(restriction.toBuilder()
                                            .addAllDeviceIds(Lists.transform(indexes, registry::getDeviceId)))));
            parts.add(SnapshotPart.newBuilder()
                    .setRestriction(StoredRestriction.newBuilder()
                            .setRestriction(restriction)
                            .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(Ints.toArray(indexes)))))
                    .build());
            parts.add(SnapshotPart.newBuilder().setAuditRecord(record).build());
        }
    }
}
