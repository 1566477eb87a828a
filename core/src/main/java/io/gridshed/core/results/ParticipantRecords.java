package io.gridshed.core.results;

import static io.gridshed.core.verification.Verifier.PAGE_SIZE;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.dispatch.proto.LateSurvey;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.proto.DeviceRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * The home, feeder, program and metering that each device had in one event: those at the event's begin, or at the round that made
 * it a candidate if that is later. Rows and arms both follow from them, whatever is imported afterwards. Thread-safe.
 */
final class ParticipantRecords {
    private final DeviceRegistry registry;
    private final Strata strata;
    private final List<LateSurvey> lateSurveys;
    private final long firstSelectionLogIndex;
    private final long beginMillis;

    ParticipantRecords(RegionEvent event, Strata strata, DeviceRegistry registry) {
        this.registry = registry;
        this.strata = strata;
        lateSurveys = event.design().getLateSurveysList();
        firstSelectionLogIndex = event.changes().stream()
                .filter(change -> !change.addedDevices().isEmpty())
                .mapToLong(AssignmentChange::logIndex)
                .findFirst()
                .orElse(0);
        beginMillis = EventWindow.computeWindow(event, /* intervalSeconds= */ 1).rampInStartMillis();
    }

    /** Returns the records of those {@code devices} that are in the page of {@code firstIndex}, in the order of their indexes. */
    Int2ObjectSortedMap<DeviceRecord> readPage(RoaringBitmap devices, int firstIndex) {
        Int2ObjectSortedMap<DeviceRecord> records = new Int2ObjectLinkedOpenHashMap<>();
        // The writer saves the earlier record before it changes the columns, so they are read first.
        DevicePages.forEachSlot(
                devices,
                firstIndex,
                slot -> records.put(firstIndex + slot, registry.getResultFields(firstIndex + slot)));
        if (!records.isEmpty()) {
            var replaced = new RoaringBitmap();
            registry.streamEarlierRecords(records.firstIntKey(), records.lastIntKey() + 1)
                    .forEachOrdered(earlier -> {
                        int deviceIndex = earlier.getDeviceIndex();
                        if (earlier.getEndMillis() >= beginMillis
                                && records.containsKey(deviceIndex)
                                && earlier.getEndLogIndex() >= findSurveyLogIndex(deviceIndex)
                                && replaced.checkedAdd(deviceIndex)) {
                            records.put(deviceIndex, earlier.getDevice());
                        }
                    });
        }
        return records;
    }

    /** Passes the record and index of each of {@code devices} to {@code consumer}, in ascending order. */
    void forEachRecord(RoaringBitmap devices, ObjIntConsumer<DeviceRecord> consumer) {
        for (int pageIndex = 0; pageIndex < DevicePages.countPages(devices); pageIndex++) {
            readPage(devices, pageIndex * PAGE_SIZE)
                    .int2ObjectEntrySet()
                    .forEach(entry -> consumer.accept(entry.getValue(), entry.getIntKey()));
        }
    }

    private long findSurveyLogIndex(int deviceIndex) {
        int stratum = strata.findStratum(deviceIndex).orElse(EventParticipants.NO_STRATUM);
        return lateSurveys.stream()
                .filter(survey -> survey.getFirstStratumIndex() <= stratum)
                .mapToLong(LateSurvey::getLogIndex)
                .reduce(firstSelectionLogIndex, Math::max);
    }

    /** Returns whether one of {@code devices} changed between the first selection and the begin. */
    boolean hasChangesBeforeBegin(RoaringBitmap devices) {
        return !devices.isEmpty()
                && registry.streamEarlierRecords(devices.first(), devices.last() + 1)
                        .anyMatch(earlier -> earlier.getEndLogIndex() >= firstSelectionLogIndex
                                && earlier.getEndMillis() < beginMillis
                                && devices.contains(earlier.getDeviceIndex()));
    }
}
