package io.gridshed.simulator.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The part of a history that concerns the devices in {@code blocks}. It has every round, but lists only those devices in them.
 *
 * @param roundSummaries the content of {@link HistoryFile#ROUND_SUMMARIES}, which all parts share
 */
record BinaryHistory(HistoryReader reader, List<RoundRecord> roundSummaries, List<BlockFile.Block> blocks)
        implements HistorySource {
    @Override
    public RunRecord readRun() {
        return reader.readRun();
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        Consumer<Object> untypedConsumer =
                record -> consumer.accept(file.recordType().cast(record));
        if (file.equals(HistoryFile.ROUNDS)) {
            forEachRound(untypedConsumer::accept);
        } else if (file.equals(HistoryFile.RESULT_ROWS)) {
            BlockDecoder.forEachRow(blocks, BinaryTable.RESULT_ROWS, BlockDecoder::readResultRow, untypedConsumer);
        } else {
            reader.forEachJsonLine(file, consumer);
        }
    }

    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        BlockDecoder.forEachRow(blocks, table.getBinaryTable(), table::decodeRow, consumer);
    }

    /** Returns a part for each distinct key of the blocks, in the order of the keys. */
    <K extends Comparable<K>> SortedMap<K, BinaryHistory> splitBlocks(Function<BlockFile.Block, K> getKey) {
        SortedMap<K, BinaryHistory> parts = new TreeMap<>();
        for (BlockFile.Block block : blocks) {
            parts.computeIfAbsent(
                            getKey.apply(block), _ -> new BinaryHistory(reader, roundSummaries, new ArrayList<>()))
                    .blocks
                    .add(block);
        }
        return parts;
    }

    long countRows(BinaryTable table) {
        return blocks.stream()
                .filter(block -> block.table() == table)
                .mapToLong(BlockFile.Block::rowCount)
                .sum();
    }

    private void forEachRound(Consumer<RoundRecord> consumer) {
        ListMultimap<Integer, String> addedIds = ArrayListMultimap.create();
        ListMultimap<Integer, String> releasedIds = ArrayListMultimap.create();
        BlockDecoder.forEachRow(
                blocks,
                BinaryTable.ROUND_DEVICES,
                BlockDecoder::readRoundDevice,
                row -> (row.isAdded() ? addedIds : releasedIds).put(row.roundIndex(), row.deviceId()));
        for (int index = 0; index < roundSummaries.size(); index++) {
            consumer.accept(
                    roundSummaries.get(index).withDevices(addedIds.removeAll(index), releasedIds.removeAll(index)));
        }
    }
}
