package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.DeviceSets;
import io.gridshed.cellstate.selection.Presence;
import io.gridshed.proto.cell.BlockPatch;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.StoredCandidateTable;
import io.gridshed.registry.format.Bitmaps;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The two newest versions of the {@link CandidateTable}. The older one serves a round that a presence entry overtook on
 * the way to the log.
 *
 * <p>The apply thread writes; any thread may call {@link #getTable} and {@link #findTable}.
 */
final class CandidateStore {
    private volatile CandidateTable table = CandidateTable.EMPTY;
    private volatile CandidateTable previousTable = CandidateTable.EMPTY;

    CandidateTable getTable() {
        return table;
    }

    Optional<CandidateTable> findTable(long logIndex) {
        return Stream.of(table, previousTable)
                .filter(version -> version.logIndex() == logIndex)
                .findFirst();
    }

    ControlResult applyPresence(CellData data, EntryContext context, PresenceEntry entry) {
        var cellBlocks = new ByteString[Math.ceilDiv(data.registry.getDeviceCount(), CandidateTable.BLOCK_SIZE)];
        List<Integer> blockIndexes =
                ImmutableList.copyOf(Iterables.concat(entry.getEventBlocksList(), entry.getReindexedBlocksList()));
        if (blockIndexes.stream().anyMatch(index -> index < 0 || index >= cellBlocks.length)) {
            return context.createRejection(
                    Rejection.REJECTION_INVALID,
                    "A presence entry has blocks=" + blockIndexes + ", but blockCount=" + cellBlocks.length);
        }
        Arrays.setAll(cellBlocks, table::getCellBlock);
        var rankKeyBlocks = new ImmutableIntArray[cellBlocks.length];
        Arrays.setAll(rankKeyBlocks, table::getRankKeyBlock);
        var range = new RoaringBitmap();
        DeviceSets indexed = DeviceSets.createEmpty();
        for (int blockIndex : blockIndexes) {
            var indexer = new CandidateIndexer(
                    data,
                    blockIndex,
                    context.timeMillis(),
                    entry.getReindexedBlocksList().contains(blockIndex));
            cellBlocks[blockIndex] = indexer.getCells();
            for (BlockPatch patch : entry.getBlockPatchesList()) {
                if (patch.getBlockIndex() == blockIndex) {
                    cellBlocks[blockIndex] = BlockPatches.shiftCells(cellBlocks[blockIndex], patch);
                    indexer.getSets().eligible().xor(BlockPatches.getToggledDevices(patch));
                }
            }
            rankKeyBlocks[blockIndex] = indexer.getRankKeys();
            indexed = indexed.replaceRange(indexer.getRange(), indexer.getSets());
            range.or(indexer.getRange());
        }
        DeviceSets sets = range.isEmpty() ? table.sets() : table.sets().replaceRange(range, indexed);
        Presence known = table.presence();
        var presence = new Presence(
                changeSet(known.reportingDevices(), entry.getReportingDevices(), entry.getSilentDevices()),
                changeSet(known.disqualifiedDevices(), entry.getDisqualifiedDevices(), entry.getQualifiedDevices()),
                entry.hasPower() ? entry.getPower() : known.power());
        addVersion(new CandidateTable(
                context.logIndex(),
                presence,
                sets,
                ImmutableList.copyOf(cellBlocks),
                ImmutableList.copyOf(rankKeyBlocks)));
        return context.createResult().build();
    }

    /** Returns the versions that an entry has created, oldest first. */
    Stream<SnapshotPart> captureParts() {
        ImmutableList<CandidateTable> versions = ImmutableList.of(CandidateTable.EMPTY, previousTable, table);
        return IntStream.range(1, versions.size())
                .filter(i -> versions.get(i).logIndex() > 0)
                .mapToObj(i -> encodeTable(versions.get(i), versions.get(i - 1)));
    }

    void restoreTable(StoredCandidateTable stored) {
        var rankKeyBlocks = new ImmutableIntArray[stored.getCellBlocksCount()];
        Arrays.setAll(rankKeyBlocks, table::getRankKeyBlock);
        stored.getRankKeyBlocksList()
                .forEach(block -> rankKeyBlocks[block.getBlockIndex()] = ImmutableIntArray.copyOf(block.getKeysList()));
        addVersion(new CandidateTable(
                stored.getLogIndex(),
                new Presence(
                        Bitmaps.decodeBitmap(stored.getReportingDevices()),
                        Bitmaps.decodeBitmap(stored.getDisqualifiedDevices()),
                        stored.getPower()),
                DeviceSets.fromList(Bitmaps.decodeBitmaps(stored.getDeviceSetsList())),
                IntStream.range(0, stored.getCellBlocksCount())
                        .mapToObj(i ->
                                stored.getCellBlocks(i).isEmpty() ? table.getCellBlock(i) : stored.getCellBlocks(i))
                        .collect(toImmutableList()),
                ImmutableList.copyOf(rankKeyBlocks)));
    }

    private void addVersion(CandidateTable version) {
        previousTable = table;
        table = version;
    }

    private static RoaringBitmap changeSet(RoaringBitmap devices, ByteString added, ByteString removed) {
        if (added.isEmpty() && removed.isEmpty()) {
            return devices;
        }
        RoaringBitmap changed = RoaringBitmap.or(devices, Bitmaps.decodeBitmap(added));
        changed.andNot(Bitmaps.decodeBitmap(removed));
        return changed;
    }

    private static SnapshotPart encodeTable(CandidateTable version, CandidateTable predecessor) {
        var stored = StoredCandidateTable.newBuilder()
                .setLogIndex(version.logIndex())
                .setReportingDevices(Bitmaps.encodeBitmap(version.presence().reportingDevices()))
                .setDisqualifiedDevices(Bitmaps.encodeBitmap(version.presence().disqualifiedDevices()))
                .setPower(version.presence().power())
                .addAllDeviceSets(Lists.transform(version.sets().toList(), Bitmaps::encodeBitmap));
        for (int i = 0; i < version.cellBlocks().size(); i++) {
            ByteString cells = version.getCellBlock(i);
            stored.addCellBlocks(cells.equals(predecessor.getCellBlock(i)) ? ByteString.EMPTY : cells);
            if (!version.getRankKeyBlock(i).equals(predecessor.getRankKeyBlock(i))) {
                version.getRankKeyBlock(i)
                        .forEach(stored.addRankKeyBlocksBuilder().setBlockIndex(i)::addKeys);
            }
        }
        return SnapshotPart.newBuilder().setCandidateTable(stored).build();
    }
}
