package io.gridshed.migration;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.OwnershipUnion;
import io.gridshed.migration.v4.proto.CenterLogV4;
import io.gridshed.migration.v4.proto.RegionModelV4;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.FinalOwnershipLists;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.format.Bitmaps;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Device d0 leaves north under an earlier release. Times are seconds, and an interval has 60. */
class OwnershipStepsTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final ReleasedCenter center = new ReleasedCenter();
    private final Map<String, ReleasedRegion> regions = new TreeMap<>();
    private final Map<String, CellStateMachine> liveCells = new TreeMap<>();

    @BeforeEach
    void enrollDevice() throws IOException {
        for (String region : List.of("north", "south")) {
            regions.put(region, ReleasedRegion.createRegion(4));
            center.applyEntry("register_cell { region: '%s' cell_id: 'cell' }".formatted(region));
        }
        center.applyEntry("import_devices { region: 'north' devices { device_id: 'd0' rated_watts: 1000 } }");
        deliverItem("north");
    }

    @Test
    void leavesTheLeaseOfAnOfflineDeviceToItsSource() throws IOException {
        selectDevice("north", 0);
        moveDevice("north", "south", 70);

        assertOwnersAfterUpgrade(Map.of(0, "north", 1020, "south"));
    }

    @Test
    void startsThePeriodWithTheFirstIntervalForWhichTheDestinationMayHavePaid() throws IOException {
        selectDevice("north", 0);
        moveDevice("north", "south", 70);
        selectDevice("south", 250);

        assertOwnersAfterUpgrade(Map.of(0, "north", 240, "south"));
    }

    @ParameterizedTest
    @CsvSource({"false, true, 60", "true, true, 120", "false, false, 120"})
    void keepsTheOwnerOfTheIntervalOfTheMove(
            boolean isSelectedBySource, boolean isSelectedByDestination, int startSeconds) throws IOException {
        if (isSelectedBySource) {
            selectDevice("north", 0);
        }
        moveDevice("north", "south", 70);
        if (isSelectedByDestination) {
            selectDevice("south", 80);
        }

        assertOwnersAfterUpgrade(Map.of(0, "north", startSeconds, "south"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void recoversEveryMoveFromTheCells(int formatVersion) throws IOException {
        center.formatVersion = formatVersion;
        regions.values().forEach(region -> region.formatVersion = formatVersion);
        moveDevice("north", "south", 70);
        moveDevice("south", "north", 310);

        assertOwnersAfterUpgrade(Map.of(0, "north", 120, "south", 360, "north"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesAPendingMoveAfterTheLease(boolean isReleaseRecorded) throws IOException {
        selectDevice("north", 0);
        requestMove("south", 70);
        if (isReleaseRecorded) {
            deliverItem("north");
        } else {
            var _ = applyItem("north");
        }

        assertOwnersAfterUpgrade(Map.of(0, "north", 1020, "south"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTheRestOfAMovingDeviceFromTheEndOfItsLease(boolean isReleaseRecorded) throws IOException {
        center.applyEntry("request { request_id: 'program' put_program { name: 'summer' min_rest_millis: 3600000 } }");
        deliverItem("north");
        deliverItem("south");
        center.applyEntry(
                "import_devices { region: 'north' devices { device_id: 'd0' rated_watts: 1000 program: 'summer' } }");
        deliverItem("north");
        selectDevice("north", 0);
        requestMove("south", 70);
        if (isReleaseRecorded) {
            deliverItem("north");
        } else {
            var _ = applyItem("north");
        }

        regions.forEach((name, region) -> liveCells.put(name, region.migrateState()));
        deliverLiveItems(center.migrateState());

        assertThat(requireNonNull(liveCells.get("south")).getRegistry().getLastCurtailmentEndMillis(0))
                .isEqualTo(START_MILLIS + (70 + 900) * 1000L);
    }

    @Test
    void keepsEveryRecordedOwnerBeyondALeaseFromAMove() throws IOException {
        var checkedCount = new AtomicInteger();
        ReleasedRegion.forEachRecordedState(region -> {
            DeviceRegistry live = region.migrateState().getRegistry();
            region.getState().captureSnapshot().forEach(part -> {
                List<Long> boundaries = part.getOwnership().getBoundaryMillisList();
                int deviceIndex = part.getOwnership().getDeviceIndex();
                if (!boundaries.isEmpty()) {
                    checkedCount.incrementAndGet();
                    assertThat(live.isOwnedAt(deviceIndex, 1))
                            .isEqualTo(Collections.frequency(boundaries, 0L) % 2 == 1);
                    assertThat(live.isOwnedAt(deviceIndex, boundaries.getLast() + 962_000))
                            .isEqualTo(boundaries.size() % 2 == 1);
                }
            });
        });
        assertThat(checkedCount).hasPositiveValue();
    }

    private ReleasedRegion getRegion(String region) {
        return requireNonNull(regions.get(region));
    }

    private void advanceTo(int seconds) {
        center.nowMillis = START_MILLIS + seconds * 1000L;
        regions.values().forEach(region -> region.nowMillis = center.nowMillis);
    }

    private void selectDevice(String region, int seconds) throws IOException {
        advanceTo(seconds);
        getRegion(region)
                .applyEntry("event_spec { event_id: 'E' revision: 1 start_millis: %d end_millis: %d }"
                        .formatted(START_MILLIS, START_MILLIS + 3_600_000));
        var result = getRegion(region)
                .applyEntry("round { event_id: 'E' event_revision: 1 design { order_key: 1 } added_devices: '%s' }"
                        .formatted(TextFormat.escapeBytes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0)))));
        assertThat(result.getAddedCount()).isOne();
    }

    private void requestMove(String destination, int seconds) throws IOException {
        advanceTo(seconds);
        center.applyEntry(
                "request { request_id: 'move-%d' release_devices { device_ids: 'd0' destination_region: '%s' } }"
                        .formatted(seconds, destination));
    }

    private void moveDevice(String source, String destination, int seconds) throws IOException {
        requestMove(destination, seconds);
        deliverItem(source);
        deliverItem(destination);
    }

    private CenterLogV4.OutboxItemDelivered applyItem(String region) throws IOException {
        CenterLogV4.OutboxItem item = center.getState()
                .captureSnapshot()
                .map(CenterLogV4.SnapshotRecord::getOutboxItem)
                .filter(pending -> pending.getRegion().equals(region))
                .findFirst()
                .orElseThrow();
        RegionModelV4.RegistryChange.Builder change =
                item.getChange().toBuilder().setCenterSequence(item.getSequence());
        if (item.hasAdoption()) {
            change.setAdoptDevices(item.getAdoption());
        } else if (item.hasEnrolledDevices()) {
            change.getEnrollDevicesBuilder()
                    .addDevicesBuilder()
                    .setDeviceId("d0")
                    .setRatedWatts(1000)
                    .setProgram(center.getState().getDirectory().getRecord(0).getProgram());
        }
        var result = getRegion(region)
                .applyEntry(
                        "registry_change { %s }".formatted(TextFormat.printer().printToString(change)));
        return CenterLogV4.OutboxItemDelivered.newBuilder()
                .setRegion(region)
                .setCellId("cell")
                .setSequence(item.getSequence())
                .addAllTransferRecords(result.getTransferRecordsList())
                .build();
    }

    private void deliverItem(String region) throws IOException {
        center.applyEntry("item_delivered { %s }".formatted(TextFormat.printer().printToString(applyItem(region))));
    }

    /** @param expectedOwners by the second from which each one holds */
    private void assertOwnersAfterUpgrade(Map<Integer, String> expectedOwners) {
        regions.forEach((name, region) -> liveCells.put(name, region.migrateState()));
        CenterState live = center.migrateState();
        assertThat(live.isOwnershipProvisional()).isTrue();
        deliverLiveItems(live);
        for (int seconds = 0; seconds < 1200; seconds += 60) {
            assertThat(listOwners(seconds)).hasSizeLessThan(2);
        }

        OwnershipList merged = mergeLists(live);
        live.applyEntry(createLiveEntry()
                .setFinalOwnershipLists(FinalOwnershipLists.newBuilder()
                        .setIsLast(true)
                        .addExpectedLists(
                                live.getDirectory().getOwnershipPeriods(0).list())
                        .setLists(OwnershipLists.newBuilder().addDeviceIds("d0").addLists(merged)))
                .build());
        deliverLiveItems(live);

        assertThat(live.isOwnershipProvisional()).isFalse();
        assertThat(mergeLists(live)).isEqualTo(merged);
        for (int seconds = 0; seconds < 1200; seconds += 60) {
            String expected = new TreeMap<>(expectedOwners).floorEntry(seconds).getValue();
            assertThat(listOwners(seconds)).as("seconds=%d", seconds).containsExactly(expected);
            assertThat(live.getDirectory().getOwnershipPeriods(0).findOwner(START_MILLIS + seconds * 1000L))
                    .contains(expected);
        }
    }

    private OwnershipList mergeLists(CenterState live) {
        return OwnershipUnion.mergeLists(
                live.getDirectory().getOwnershipPeriods(0),
                new TreeMap<>(Maps.transformValues(
                        liveCells, cell -> cell.getRegistry().getOwnershipPeriods(0))));
    }

    private Set<String> listOwners(int seconds) {
        return Maps.filterValues(liveCells, cell -> cell.getRegistry().isOwnedAt(0, START_MILLIS + seconds * 1000L))
                .keySet();
    }

    private CenterEntry.Builder createLiveEntry() {
        return CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .setTimeMillis(center.nowMillis);
    }

    private void deliverLiveItems(CenterState live) {
        liveCells.forEach((region, cell) -> {
            for (OutboxItem item : live.getOutbox().listNextBatch(region, 0)) {
                RegistryChange change = live.getMessages().createMessage(List.of(item), Fence.getDefaultInstance());
                ControlResult result = cell.applyEntry(
                        cell.getAppliedIndex() + 1,
                        CellStateMachine.createEntry(center.nowMillis)
                                .setRegistryChange(change)
                                .build());
                assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
                live.applyEntry(createLiveEntry()
                        .setItemDelivered(OutboxItemDelivered.newBuilder()
                                .setRegion(region)
                                .setCellId("cell")
                                .setSequence(item.getSequence())
                                .addAllTransferRecords(new OwnershipEnds(cell, change)
                                        .addTransferRecords(result)
                                        .getTransferRecordsList()))
                        .build());
            }
        });
    }
}
