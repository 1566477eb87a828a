package io.gridshed.migration.v4.region;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAuditRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.TimePeriod;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The hash-chained record of actions taken at the region's own API. The apply thread writes; any thread reads. */
final class LocalAuditLogV4 {
    private final NavigableMap<Long, LocalAuditRecord> records = new ConcurrentSkipListMap<>();
    private final Map<String, LocalAuditRecord> recordsByRequestId = new ConcurrentHashMap<>();
    private final Set<String> cancelledEventIds = ConcurrentHashMap.newKeySet();

    /** The times of the cancels that cover later runs. */
    private final NavigableSet<Long> cancelAllTimes = new ConcurrentSkipListSet<>();

    /**
     * Returns whether a recorded cancel names an event that {@code spec} replaces, also after that event's end, or was
     * for all events while the OpenADR event of {@code spec} had steps left.
     */
    boolean hasCancelOfPredecessor(EventSpec spec) {
        return spec.getSeriesPeriodsList().stream().anyMatch(this::hasCancelAll)
                || ReplacedEventIdsV4.listAllIds(spec).stream().anyMatch(cancelledEventIds::contains);
    }

    long getLastSequence() {
        return records.isEmpty() ? 0 : records.lastKey();
    }

    ImmutableList<LocalAuditRecord> getRecords(long afterSequence, int maxCount) {
        return records.tailMap(afterSequence, false).values().stream()
                .limit(maxCount)
                .collect(toImmutableList());
    }

    Optional<LocalAuditRecord> findRecord(String requestId) {
        return Optional.ofNullable(recordsByRequestId.get(requestId));
    }

    LocalAuditRecord appendRecord(LocalAuditRecord.Builder record) {
        record.setSequence(getLastSequence() + 1)
                .setPreviousHash(
                        records.isEmpty()
                                ? ByteString.EMPTY
                                : records.lastEntry().getValue().getHash());
        byte[] hash = Hashing.sha256().hashBytes(record.build().toByteArray()).asBytes();
        LocalAuditRecord hashed = record.setHash(ByteString.copyFrom(hash)).build();
        storeRecord(hashed);
        return hashed;
    }

    void storeRecord(LocalAuditRecord record) {
        records.put(record.getSequence(), record);
        recordsByRequestId.put(record.getAction().getRequestId(), record);
        cancelledEventIds.addAll(record.getAction().getCancel().getEventIdsList());
        // After a reset of region time, the cancels at wrong times count as made at the reset.
        Set<Long> laterTimes = cancelAllTimes.tailSet(record.getTimeMillis(), /* inclusive= */ false);
        if (record.getCoversLaterRuns() || !laterTimes.isEmpty()) {
            laterTimes.clear();
            cancelAllTimes.add(record.getTimeMillis());
        }
    }

    private boolean hasCancelAll(TimePeriod period) {
        Long timeMillis = cancelAllTimes.higher(period.getStartMillis());
        return timeMillis != null && timeMillis <= period.getEndMillis();
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableList.copyOf(records.values()).stream()
                .map(record -> SnapshotPart.newBuilder().setAuditRecord(record).build());
    }
}
