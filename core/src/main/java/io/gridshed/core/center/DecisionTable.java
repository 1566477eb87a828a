package io.gridshed.core.center;

import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.store.RecordKey;
import io.gridshed.core.store.RecordStore;
import io.gridshed.core.store.RecordTable;
import io.gridshed.core.store.TableId;
import java.util.Optional;

/** The decision of every request, by its idempotency key. None expires, since a refused request could then succeed. */
final class DecisionTable {
    private final RecordTable<Decision> decisions;

    DecisionTable(RecordStore store) {
        decisions = new RecordTable<>(store, TableId.DECISIONS, Decision.parser());
    }

    Optional<Decision> findRecord(String requestId) {
        return decisions.findRecord(RecordKey.fromText(requestId));
    }

    void putRecord(Decision decision) {
        decisions.putRecord(RecordKey.fromText(decision.getRequestId()), decision);
    }
}
