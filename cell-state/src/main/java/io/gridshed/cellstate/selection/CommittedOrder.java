package io.gridshed.cellstate.selection;

/** A {@link KeyedOrder} with the rank keys of a candidate table, which a loop over devices can read block by block. */
record CommittedOrder(long key, CandidateTable table) {
    static CommittedOrder fromOrderKey(long orderKey, CandidateTable table) {
        return new CommittedOrder(
                KeyedOrder.fromOrderKey(orderKey, table::getRankKey).key(), table);
    }

    long getRank(int deviceIndex) {
        return KeyedOrder.computeRank(key, table.getRankKey(deviceIndex));
    }
}
