package io.gridshed.migration;

import com.google.common.collect.Iterables;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.EventDates;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.ImportedCohort;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.format.Bitmaps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Converts the start of each device's rest to the end of its last period, and the events that adopted devices had brought to
 * imported periods. Season counts stay as they are.
 */
final class UsageStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        DeviceTableV4 devices = released.getDevices();
        var ends = new DeviceTable();
        Map<ImportedCohort, RoaringBitmap> imported = new LinkedHashMap<>();
        for (int deviceIndex = 0; deviceIndex < released.getRegistry().getDeviceCount(); deviceIndex++) {
            long endSeconds = Integer.toUnsignedLong(devices.getValue(DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex))
                    + devices.getValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex);
            ends.recordCurtailmentEnd(deviceIndex, 1000 * endSeconds);
            Ownership ownership = devices.findOwnership(deviceIndex).orElse(null);
            if (ownership != null && released.getRegistry().isOwned(deviceIndex)) {
                for (ImportedCohort cohort : listImportedEvents(released, ownership)) {
                    imported.computeIfAbsent(cohort, _ -> new RoaringBitmap()).add(deviceIndex);
                }
            }
        }
        parts.addAll(
                Iterables.indexOf(parts, part -> part.getColumnPage().getEndsImages()),
                ends.captureParts()
                        .filter(part -> !part.getColumnPage().getImage().isEmpty())
                        .toList());
        imported.forEach((cohort, members) -> parts.add(SnapshotPart.newBuilder()
                .setImportedCohort(cohort.toBuilder().setDevices(Bitmaps.encodeBitmap(members)))
                .build()));
    }

    /** Version 4 kept each event's begin, which stands for its end. Earlier versions kept only the count. */
    private static List<ImportedCohort> listImportedEvents(RegionStateMachineV4 released, Ownership ownership) {
        if (ownership.hasEventDates()) {
            EventDates dates = ownership.getEventDates();
            return IntStream.range(0, dates.getEventIdHashesCount())
                    .mapToObj(index -> createCohort(
                            dates.getEventIdHashes(index), Integer.toUnsignedLong(dates.getBeginSeconds(index))))
                    .toList();
        }
        int deviceIndex = ownership.getDeviceIndex();
        long localCount = released.getEvents().stream()
                .filter(event -> event.selectedDevices().contains(deviceIndex)
                        && !released.getUsage(event.getEventId())
                                .waivedDevices()
                                .contains(deviceIndex))
                .count();
        long endMillis = Math.min(
                ownership.getBoundaryMillisList().getLast(),
                released.getRegistry().getLastReleaseMillis(deviceIndex));
        return IntStream.range(0, released.getRegistry().getSeasonEventCount(deviceIndex) - (int) localCount)
                .mapToObj(index -> createCohort(index, Math.ceilDiv(endMillis, 1000)))
                .toList();
    }

    private static ImportedCohort createCohort(int eventIdHash, long endSeconds) {
        return ImportedCohort.newBuilder()
                .setEventIdHash(eventIdHash)
                .setEndSeconds(endSeconds)
                .build();
    }
}
