package io.gridshed.registry.device;

import io.gridshed.proto.cell.RosterEntry;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;

/** By event, when its candidates could be curtailed. Append-only. The apply thread writes; any thread reads. */
public final class RosterEntries {
    private final RecordTable<RosterEntry> entries;

    RosterEntries(RecordStore store) {
        entries = new RecordTable<>(store, TableId.ROSTER_ENTRIES, RosterEntry.parser());
    }

    /** @param entryIndex the number of the event's earlier entries */
    public void appendEntry(String eventId, int entryIndex, RosterEntry entry) {
        entries.putRecord(RecordKey.fromText(eventId + "\0").appendNumbers(entryIndex), entry);
    }

    /** Returns the event's entries in log order. */
    public List<RosterEntry> listEntries(String eventId) {
        return entries.streamAscending(RecordKey.fromText(eventId + "\0"), RecordKey.fromText(eventId + "\1"))
                .toList();
    }
}
