package io.gridshed.gateway.shard;

import io.gridshed.cellstate.OptOutReports;
import io.gridshed.protocol.message.StatusView;
import io.gridshed.protocol.message.SyncRequestView;
import io.gridshed.protocol.session.SlotRecords;
import io.gridshed.registry.device.DeviceRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a shard knows from each device's last sync with this node, by slot. It holds no keys or addresses. */
final class SessionStates {
    private final DeviceRegistry registry;
    private @Nullable DeviceLink[] links = new DeviceLink[0];
    private final SlotRecords records;
    private int sessionCount;

    private record OptOutReport(int keyGeneration, int counter, boolean isOptedOut) {}

    /** By slot: the newest report. A device that has never opted out has no entry. */
    private final Int2ObjectOpenHashMap<OptOutReport> optOutReports = new Int2ObjectOpenHashMap<>();

    SessionStates(DeviceRegistry registry, SlotRecords records) {
        this.records = records;
        this.registry = registry;
    }

    void recordSync(int slot, SyncRequestView request, DeviceLink link, long nowMillis) {
        ensureCapacity(slot);
        // Storing an unchanged reference would still make the garbage collector scan its card.
        if (!link.equals(links[slot])) {
            sessionCount += links[slot] == null ? 1 : 0;
            links[slot] = link;
        }
        records.setField(
                slot, SessionRecord.ROUND_TRIP_MILLIS, Math.min(request.roundTripMillis(), Character.MAX_VALUE));
        records.setField(slot, SessionRecord.NODE_RANK, request.isPrimary() ? 0 : 1);
        recordContact(slot, nowMillis);
    }

    /** Records a sync, or an upload, which may replace a heartbeat. */
    void recordContact(int slot, long nowMillis) {
        records.setField(slot, SessionRecord.CONTACT_SECONDS, nowMillis / 1000);
    }

    void recordOptOutState(int slot, int keyGeneration, StatusView status) {
        OptOutReport known = findOptOutReport(slot);
        if (known == null
                || Integer.compareUnsigned(keyGeneration, known.keyGeneration()) > 0
                || (keyGeneration == known.keyGeneration()
                        && OptOutReports.isNewer(
                                status.optOutCounter(), status.isOptedOut(), known.counter(), known.isOptedOut()))) {
            records.setFlag(slot, SessionRecord.HAS_OPT_OUT_REPORT, true);
            optOutReports.put(slot, new OptOutReport(keyGeneration, status.optOutCounter(), status.isOptedOut()));
        }
    }

    void clearUncountedOptOut(int slot) {
        OptOutReport known = findOptOutReport(slot);
        if (known != null && known.counter() <= 0) {
            optOutReports.remove(slot);
        }
    }

    /** Returns whether the device reported an opt-out that no committed change of its state supersedes. */
    boolean isOptedOut(int slot, int deviceIndex) {
        OptOutReport known = findOptOutReport(slot);
        return known != null
                && known.isOptedOut()
                && Integer.compareUnsigned(known.counter(), registry.getOptOutCounter(deviceIndex)) >= 0
                && known.keyGeneration() == registry.getKeyGeneration(deviceIndex);
    }

    /** Returns the link of the device's last sync, or null if it has none. */
    @Nullable
    DeviceLink getLink(int slot) {
        return slot >= 0 && slot < links.length ? links[slot] : null;
    }

    boolean isPrimary(int slot) {
        return records.getInt(slot, SessionRecord.NODE_RANK) == 0;
    }

    /** Returns the round-trip time that the device measured, or 0 if it has none. */
    int getRoundTripMillis(int slot) {
        return records.getInt(slot, SessionRecord.ROUND_TRIP_MILLIS);
    }

    int getSecondsSinceContact(int slot, long nowMillis) {
        return (int) (nowMillis / 1000) - records.getInt(slot, SessionRecord.CONTACT_SECONDS);
    }

    /** Returns the number of devices that have synced. */
    int getSessionCount() {
        return sessionCount;
    }

    private @Nullable OptOutReport findOptOutReport(int slot) {
        return records.isSet(slot, SessionRecord.HAS_OPT_OUT_REPORT) ? optOutReports.get(slot) : null;
    }

    private void ensureCapacity(int slot) {
        if (slot >= links.length) {
            int capacity = ShardLayout.computeCapacity(slot);
            links = Arrays.copyOf(links, capacity);
        }
    }
}
