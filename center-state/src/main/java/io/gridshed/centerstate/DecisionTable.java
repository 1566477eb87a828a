package io.gridshed.centerstate;

import io.gridshed.proto.center.Decision;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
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
