package io.gridshed.core.center;

import io.gridshed.core.payments.proto.Rate;
import io.gridshed.core.payments.proto.RateList;
import io.gridshed.core.store.RecordKey;
import io.gridshed.core.store.RecordStore;
import io.gridshed.core.store.RecordTable;
import io.gridshed.core.store.TableId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The dated rates of all programs. Any thread may read. */
public final class RateTable {
    private final RecordTable<RateList> ratesByProgram;

    RateTable(RecordStore store) {
        ratesByProgram = new RecordTable<>(store, TableId.RATES, RateList.parser());
    }

    /** Returns all rates, by program and then by start. */
    public List<Rate> listRates() {
        return ratesByProgram
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> list.getRatesList().stream())
                .toList();
    }

    void putRate(Rate change) {
        RecordKey key = RecordKey.fromText(change.getProgram());
        NavigableMap<Long, Rate> ratesByStart = new TreeMap<>();
        ratesByProgram
                .findRecord(key)
                .ifPresent(list -> list.getRatesList().forEach(rate -> ratesByStart.put(rate.getStartMillis(), rate)));
        Map.Entry<Long, Rate> inForce = ratesByStart.floorEntry(change.getStartMillis());
        ratesByStart.put(
                change.getStartMillis(),
                inForce == null
                        ? change
                        : inForce.getValue().toBuilder().mergeFrom(change).build());
        ratesByProgram.putRecord(
                key, RateList.newBuilder().addAllRates(ratesByStart.values()).build());
    }
}
