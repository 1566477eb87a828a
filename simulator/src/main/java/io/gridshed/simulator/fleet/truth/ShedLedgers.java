package io.gridshed.simulator.fleet.truth;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.gridshed.simulator.fleet.EventTruth;
import io.gridshed.simulator.history.TruthRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The ledgers of one event loop, by event and region. Not thread-safe. */
public final class ShedLedgers {
    private final Table<String, String, ShedLedger> ledgers = HashBasedTable.create();

    /** Returns the ledger, which starts at {@code nowMillis} if it is new. */
    public ShedLedger openLedger(String eventId, String region, long nowMillis) {
        return ledgers.row(eventId).computeIfAbsent(region, _ -> new ShedLedger(eventId, region, nowMillis));
    }

    public Map<String, EventTruth> getTruthByEvent() {
        Map<String, EventTruth> truth = new HashMap<>();
        ledgers.values().forEach(ledger -> truth.merge(ledger.getEventId(), ledger.getTruth(), EventTruth::plus));
        return truth;
    }

    public List<TruthRecord> toRecords() {
        return ledgers.values().stream().map(ShedLedger::toRecord).toList();
    }
}
