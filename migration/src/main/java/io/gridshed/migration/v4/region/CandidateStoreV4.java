package io.gridshed.migration.v4.region;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.ControlLogV4.PresenceEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.StoredCandidateTable;
import io.gridshed.migration.v4.selection.CandidateTableV4;
import io.gridshed.migration.v4.selection.DeviceSetsV4;
import io.gridshed.migration.v4.selection.PresenceV4;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The two newest versions of the {@link CandidateTableV4}. The older one serves a round that a presence entry overtook on
 * the way to the log.
 *
 * <p>The apply thread writes; any thread may call {@link #getTable} and {@link #findTable}.
 */
final class CandidateStoreV4 {
    private volatile CandidateTableV4 table = CandidateTableV4.EMPTY;
    private volatile CandidateTableV4 previousTable = CandidateTableV4.EMPTY;

    CandidateTableV4 getTable() {
        return table;
    }

    Optional<CandidateTableV4> findTable(long logIndex) {
        return Stream.of(table, previousTable)
                .filter(version -> version.logIndex() == logIndex)
                .findFirst();
    }

    ControlResult applyPresence(RegionDataV4 data, EntryContextV4 context, PresenceEntry entry) {
        var cellBlocks = new ByteString[Math.ceilDiv(data.registry.getDeviceCount(), CandidateTableV4.BLOCK_SIZE)];
        List<Integer> blockIndexes =
                ImmutableList.copyOf(Iterables.concat(entry.getEventBlocksList(), entry.getReindexedBlocksList()));
        if (blockIndexes.stream().anyMatch(index -> index < 0 || index >= cellBlocks.length)) {
            return context.createRejection(
                    Rejection.REJECTION_INVALID,
                    "A presence entry has blocks=" + blockIndexes + ", but blockCount=" + cellBlocks.length);
        }
        Arrays.setAll(cellBlocks, table::getCellBlock);
        var range = new RoaringBitmap();
        DeviceSetsV4 indexed = DeviceSetsV4.createEmpty();
        for (int blockIndex : blockIndexes) {
            var indexer = new CandidateIndexerV4(
                    data,
                    blockIndex,
                    context.timeMillis(),
                    entry.getReindexedBlocksList().contains(blockIndex));
            cellBlocks[blockIndex] = indexer.getCells();
            indexed = indexed.replaceRange(indexer.getRange(), indexer.getSets());
            range.or(indexer.getRange());
        }
        DeviceSetsV4 sets = range.isEmpty() ? table.sets() : table.sets().replaceRange(range, indexed);
        PresenceV4 known = table.presence();
        var presence = new PresenceV4(
                changeSet(known.reportingDevices(), entry.getReportingDevices(), entry.getSilentDevices()),
                changeSet(known.disqualifiedDevices(), entry.getDisqualifiedDevices(), entry.getQualifiedDevices()),
                entry.hasPower() ? entry.getPower() : known.power());
        addVersion(new CandidateTableV4(context.logIndex(), presence, sets, ImmutableList.copyOf(cellBlocks)));
        return context.createResult().build();
    }

    /** Returns the versions that an entry has created, oldest first. */
    Stream<SnapshotPart> captureParts() {
        ImmutableList<CandidateTableV4> versions = ImmutableList.of(CandidateTableV4.EMPTY, previousTable, table);
        return IntStream.range(1, versions.size())
                .filter(i -> versions.get(i).logIndex() > 0)
                .mapToObj(i -> encodeTable(versions.get(i), versions.get(i - 1)));
    }

    void restoreTable(StoredCandidateTable stored) {
        addVersion(new CandidateTableV4(
                stored.getLogIndex(),
                new PresenceV4(
                        BitmapsV4.decodeBitmap(stored.getReportingDevices()),
                        BitmapsV4.decodeBitmap(stored.getDisqualifiedDevices()),
                        stored.getPower()),
                DeviceSetsV4.fromList(BitmapsV4.decodeBitmaps(stored.getDeviceSetsList())),
                IntStream.range(0, stored.getCellBlocksCount())
                        .mapToObj(i ->
                                stored.getCellBlocks(i).isEmpty() ? table.getCellBlock(i) : stored.getCellBlocks(i))
                        .collect(toImmutableList())));
    }

    private void addVersion(CandidateTableV4 version) {
        previousTable = table;
        table = version;
    }

    private static RoaringBitmap changeSet(RoaringBitmap devices, ByteString added, ByteString removed) {
        if (added.isEmpty() && removed.isEmpty()) {
            return devices;
        }
        RoaringBitmap changed = RoaringBitmap.or(devices, BitmapsV4.decodeBitmap(added));
        changed.andNot(BitmapsV4.decodeBitmap(removed));
        return changed;
    }

    private static SnapshotPart encodeTable(CandidateTableV4 version, CandidateTableV4 predecessor) {
        var stored = StoredCandidateTable.newBuilder()
                .setLogIndex(version.logIndex())
                .setReportingDevices(BitmapsV4.encodeBitmap(version.presence().reportingDevices()))
                .setDisqualifiedDevices(
                        BitmapsV4.encodeBitmap(version.presence().disqualifiedDevices()))
                .setPower(version.presence().power())
                .addAllDeviceSets(Lists.transform(version.sets().toList(), BitmapsV4::encodeBitmap));
        for (int i = 0; i < version.cellBlocks().size(); i++) {
            ByteString cells = version.getCellBlock(i);
            stored.addCellBlocks(cells.equals(predecessor.getCellBlock(i)) ? ByteString.EMPTY : cells);
        }
        return SnapshotPart.newBuilder().setCandidateTable(stored).build();
    }
}
