package io.gridshed.cellstate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Splits a finished event by pages of devices, so that a device's history costs the same in a regional event as in a feeder's.
 *
 * <p>The event's bitmaps are numbered: the selected devices, the group planes, each change's added and released ones, and each period's. A page has
 * the <i>membership</i> {@code bitmapIndex * PAGE_SIZE + offset} for each of its devices in each bitmap. The <i>summary</i> is the
 * event without rounds, design and measurements, and with only the first device of each bitmap, so that none becomes empty.
 */
final class EventProjection {
    /** Part of the stored format. */
    static final int PAGE_SIZE = 1024;

    private EventProjection() {}

    static CellEvent createSummary(CellEvent event) {
        return replaceBitmaps(event, Lists.transform(listBitmaps(event), bitmap -> bitmap.limit(1)));
    }

    /** Returns the memberships by page index. */
    static Int2ObjectMap<RoaringBitmap> splitIntoPages(CellEvent event) {
        Int2ObjectMap<RoaringBitmap> pages = new Int2ObjectOpenHashMap<>();
        List<RoaringBitmap> bitmaps = listBitmaps(event);
        for (int bitmapIndex = 0; bitmapIndex < bitmaps.size(); bitmapIndex++) {
            int firstMembership = Math.multiplyExact(bitmapIndex, PAGE_SIZE);
            bitmaps.get(bitmapIndex)
                    .forEach((int deviceIndex) -> pages.computeIfAbsent(
                                    deviceIndex / PAGE_SIZE, (int _) -> new RoaringBitmap())
                            .add(firstMembership + deviceIndex % PAGE_SIZE));
        }
        return pages;
    }

    static boolean isSelected(RoaringBitmap memberships, int deviceIndex) {
        return memberships.contains(deviceIndex % PAGE_SIZE);
    }

    /** Returns {@code summary} with the devices of {@code pages} in its bitmaps. */
    static CellEvent joinPages(CellEvent summary, Map<Integer, RoaringBitmap> pages) {
        List<RoaringBitmap> bitmaps =
                listBitmaps(summary).stream().map(RoaringBitmap::clone).toList();
        pages.forEach((pageIndex, memberships) -> memberships.forEach((int membership) ->
                bitmaps.get(membership / PAGE_SIZE).add(pageIndex * PAGE_SIZE + membership % PAGE_SIZE)));
        return replaceBitmaps(summary, bitmaps);
    }

    private static List<RoaringBitmap> listBitmaps(CellEvent event) {
        List<RoaringBitmap> bitmaps = new ArrayList<>(List.of(event.selectedDevices()));
        bitmaps.addAll(event.periods().offsets().groupPlanes());
        for (AssignmentChange change : listNonEmptyChanges(event)) {
            bitmaps.add(change.addedDevices());
            bitmaps.add(change.releasedDevices());
        }
        event.periods().closed().forEach(cohort -> bitmaps.add(cohort.devices()));
        return bitmaps;
    }

    private static CellEvent replaceBitmaps(CellEvent event, List<RoaringBitmap> replacements) {
        Iterator<RoaringBitmap> bitmaps = replacements.iterator();
        RoaringBitmap selected = bitmaps.next();
        var offsets = new DeviceOffsets(
                event.periods().offsets().groupCount(),
                ImmutableList.copyOf(Iterators.limit(
                        bitmaps, event.periods().offsets().groupPlanes().size())));
        List<AssignmentChange> changes = new ArrayList<>();
        for (AssignmentChange change : listNonEmptyChanges(event)) {
            changes.add(new AssignmentChange(
                    change.epoch(),
                    change.logIndex(),
                    change.timeMillis(),
                    change.cause(),
                    change.notBeforeMillis(),
                    bitmaps.next(),
                    bitmaps.next()));
        }
        List<PeriodCohort> cohorts = new ArrayList<>();
        event.periods()
                .closed()
                .forEach(cohort -> cohorts.add(new PeriodCohort(cohort.period(), bitmaps.next(), offsets)));
        ControllerState controllerState = event.controllerState();
        return new CellEvent(
                event.revisions(),
                List.of(),
                changes,
                EventDesign.getDefaultInstance(),
                ControllerState.newBuilder()
                        .setLeadMillis(controllerState.getLeadMillis())
                        .setLeadLogIndex(controllerState.getLeadLogIndex())
                        .setEarlierLeadMillis(controllerState.getEarlierLeadMillis())
                        .build(),
                new RoaringBitmap(),
                selected,
                new EventPeriods(
                        List.of(),
                        List.of(),
                        cohorts,
                        EventPeriods.uniteDevices(cohorts),
                        new RoaringBitmap(),
                        offsets));
    }

    private static List<AssignmentChange> listNonEmptyChanges(CellEvent event) {
        return event.changes().stream()
                .filter(change -> !change.addedDevices().isEmpty()
                        || !change.releasedDevices().isEmpty())
                .toList();
    }
}
