package io.gridshed.simulator.fleet.truth;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.gridshed.simulator.fleet.EventTruth;
import io.gridshed.simulator.history.TruthRecord;
import java.util.List;
import java.util.Set;

/** The ledgers of one event loop, by event and region. Not thread-safe. */
public final class ShedLedgers {
    private final Table<String, String, ShedLedger> ledgers = HashBasedTable.create();

    /** Returns the ledger, which starts at {@code nowMillis} if it is new. */
    public ShedLedger openLedger(String eventId, String region, long nowMillis) {
        return ledgers.row(eventId)
                .computeIfAbsent(region, _ -> new ShedLedger(eventId, region, nowMillis, listIdleEvents(region)));
    }

    public EventTruth getEventTruth(String eventId) {
        return ledgers.row(eventId).values().stream()
                .map(ShedLedger::getTruth)
                .reduce(EventTruth.NONE, EventTruth::addTruth);
    }

    public List<TruthRecord> toRecords() {
        return ledgers.values().stream().map(ShedLedger::toRecord).toList();
    }

    private Set<String> listIdleEvents(String region) {
        return Set.copyOf(Maps.filterValues(
                        ledgers.column(region), ledger -> ledger.getTruth().curtailedCount() == 0)
                .keySet());
    }
}
