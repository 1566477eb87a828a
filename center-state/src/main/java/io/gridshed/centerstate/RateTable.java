package io.gridshed.centerstate;

import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.RateList;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The dated rates of all programs, stored as {@link DatedFields}. Any thread may read. */
public final class RateTable {
    private final RecordTable<RateList> ratesByProgram;
    private final StateVersion version;

    RateTable(RecordStore store, StateVersion version) {
        this.version = version;
        ratesByProgram = new RecordTable<>(store, TableId.RATES, RateList.parser());
    }

    /** Returns all rates, by program and then by start. */
    public List<Rate> listRates() {
        return ratesByProgram
                .streamAscending(RecordKey.MIN, RecordKey.MAX)
                .flatMap(list -> DatedFields.resolveChanges(list.getRatesList(), Rate.class).stream())
                .toList();
    }

    void convertVersion5() {
        for (RateList list :
                ratesByProgram.streamAscending(RecordKey.MIN, RecordKey.MAX).toList()) {
            ratesByProgram.putRecord(
                    RecordKey.fromText(list.getRates(0).getProgram()),
                    RateList.newBuilder()
                            .addAllRates(DatedFields.deriveChanges(list.getRatesList(), Rate.class))
                            .build());
        }
    }

    void putRate(Rate change) {
        RecordKey key = RecordKey.fromText(change.getProgram());
        NavigableMap<Long, Rate> ratesByStart = new TreeMap<>();
        ratesByProgram
                .findRecord(key)
                .ifPresent(list -> list.getRatesList().forEach(rate -> ratesByStart.put(rate.getStartMillis(), rate)));
        // Version 5 copied every field in force into each rate.
        Map.Entry<Long, Rate> inForce = ratesByStart.floorEntry(change.getStartMillis());
        ratesByStart.put(
                change.getStartMillis(),
                inForce != null && (version.isVersion5() || inForce.getKey() == change.getStartMillis())
                        ? inForce.getValue().toBuilder().mergeFrom(change).build()
                        : change);
        ratesByProgram.putRecord(
                key, RateList.newBuilder().addAllRates(ratesByStart.values()).build());
    }
}
