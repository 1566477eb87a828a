package io.gridshed.cellstate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.proto.cell.ImportedCohort;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.format.Bitmaps;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The ends of the periods that adopted devices had in other regions. They are final: nothing is ever removed or revised.
 * The apply thread writes; any thread reads.
 */
final class ImportedPeriods {
    /** The end of a device's last period in one occurrence of an event. */
    record EventEnd(int eventIdHash, long endSeconds) {}

    /** The bitmaps are replaced, never modified. */
    private final NavigableMap<EventEnd, RoaringBitmap> cohorts = new ConcurrentSkipListMap<>(
            Comparator.comparingInt(EventEnd::eventIdHash).thenComparingLong(EventEnd::endSeconds));

    static int hashEventId(String eventId) {
        return Hashing.murmur3_32_fixed().hashString(eventId, UTF_8).asInt();
    }

    /** Returns a new bitmap of the devices that the event may have curtailed in another region at or after {@code sinceMillis}. */
    RoaringBitmap findDevices(String eventId, long sinceMillis) {
        int hash = hashEventId(eventId);
        return RoaringBitmap.or(
                cohorts.subMap(new EventEnd(hash, Math.ceilDiv(sinceMillis, 1000)), new EventEnd(hash, Long.MAX_VALUE))
                        .values()
                        .iterator());
    }

    /** Returns {@code members} without the devices that left in or after an occurrence of a local event, and have brought it back. */
    RoaringBitmap removeImportedDevices(List<PeriodCohort> occurrence, RoaringBitmap members) {
        PeriodCohort first = Collections.min(occurrence, Comparator.comparingLong(PeriodCohort::getStartMillis));
        return RoaringBitmap.andNot(members, findDevices(first.period().getEventId(), first.getStartMillis()));
    }

    void forEachCohort(BiConsumer<EventEnd, RoaringBitmap> action) {
        cohorts.forEach(action);
    }

    void addCohort(EventEnd end, RoaringBitmap devices) {
        cohorts.merge(end, devices, (first, second) -> RoaringBitmap.or(first, second));
    }

    void restoreCohort(ImportedCohort stored) {
        addCohort(
                new EventEnd(stored.getEventIdHash(), stored.getEndSeconds()),
                Bitmaps.decodeBitmap(stored.getDevices()));
    }

    Stream<SnapshotPart> captureParts() {
        List<Map.Entry<EventEnd, RoaringBitmap>> captured = List.copyOf(cohorts.entrySet());
        return captured.stream()
                .map(cohort -> SnapshotPart.newBuilder()
                        .setImportedCohort(ImportedCohort.newBuilder()
                                .setEventIdHash(cohort.getKey().eventIdHash())
                                .setEndSeconds(cohort.getKey().endSeconds())
                                .setDevices(Bitmaps.encodeBitmap(cohort.getValue())))
                        .build());
    }
}
