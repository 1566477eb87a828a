package io.gridshed.cellstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.RestrictionStore.ActiveRestriction;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.registry.store.MemoryRecordStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RestrictionStoreTest {
    private static final int DEVICE_COUNT = 3 * RestrictionIndex.MAX_INDEXED_DEVICE_COUNT;

    private final Random random = new Random(1);
    private final RestrictionStore store = new CellData(new MemoryRecordStore()).restrictions;

    @Test
    void visitsNoSingleOptOutOfAnotherDevice() {
        var index = new RestrictionIndex();
        for (int device = 0; device < DEVICE_COUNT; device++) {
            index.replaceDevices("r" + device, new RoaringBitmap(), RoaringBitmap.bitmapOf(device));
        }

        assertThat(index.findCandidateIds(RoaringBitmap.bitmapOf(7))).containsExactly("r7");
    }

    @Test
    void keepsItsIndexesEqualToAScanOfAllRestrictions() {
        for (int timeMillis = 1; timeMillis < 2000; timeMillis++) {
            for (int changeCount = random.nextInt(4); changeCount > 0; changeCount--) {
                applyRandomChange(timeMillis);
            }
            store.refreshIndexes();

            assertThat(store.getExemptDevices()).isEqualTo(scanDevices(RestrictionKind.RESTRICTION_KIND_EXEMPTION));
            assertThat(store.findOptedOutDevices("", RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT)))
                    .isEqualTo(scanDevices(RestrictionKind.RESTRICTION_KIND_OPT_OUT));
            int device = random.nextInt(DEVICE_COUNT);
            assertThat(store.streamRestrictions(RoaringBitmap.bitmapOf(device)).toList())
                    .isEqualTo(store.getRestrictions().stream()
                            .filter(active -> active.devices().contains(device))
                            .toList());
            long nowMillis = timeMillis;
            assertThat(store.isEndDue(nowMillis))
                    .isEqualTo(store.getRestrictions().stream()
                            .map(active -> active.restriction().getEndMillis())
                            .anyMatch(endMillis -> endMillis != 0 && endMillis <= nowMillis));
        }
    }

    private void applyRandomChange(int timeMillis) {
        Restriction restriction = Restriction.newBuilder()
                .setRestrictionId("r" + (timeMillis / 10 + random.nextInt(6)))
                .setKind(
                        random.nextBoolean()
                                ? RestrictionKind.RESTRICTION_KIND_EXEMPTION
                                : RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEndMillis(random.nextInt(8) == 0 ? 0 : timeMillis + random.nextInt(50))
                .build();
        RoaringBitmap devices = RoaringBitmap.bitmapOf(
                random.ints(random.nextBoolean() ? 1 : random.nextInt(DEVICE_COUNT / 2), 0, DEVICE_COUNT)
                        .toArray());
        switch (random.nextInt(20)) {
            case 0 -> store.removeRestrictions(List.of(restriction.getRestrictionId()));
            case 1, 2 -> store.narrowRestriction(restriction, devices);
            case 3, 4 -> store.removeDevices(devices);
            case 5, 6 -> store.removeEndedRestrictions(timeMillis);
            default -> store.addRestriction(restriction, devices);
        }
    }

    private RoaringBitmap scanDevices(RestrictionKind kind) {
        return RoaringBitmap.or(store.getRestrictions().stream()
                .filter(active -> active.restriction().getKind() == kind)
                .map(ActiveRestriction::devices)
                .iterator());
    }
}
