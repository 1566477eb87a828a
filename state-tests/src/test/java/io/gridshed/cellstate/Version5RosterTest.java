package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.createDevice;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.CurtailedRecord;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** The records that format version 5 saved by event, and the events that began under it. */
class Version5RosterTest {
    private static final int DEVICE_COUNT = 200;
    private static final int EVENT_COUNT = 40;

    private final CellFixture region = CellFixture.createRegion(1, DEVICE_COUNT);

    @Test
    void storesTheSameRecordsFromAnImportAndFromASnapshotAfterIt() {
        List<String> eventIds = runEvents();
        List<SnapshotPart> before = region.state.captureSnapshot().toList();
        changeHomes("new");
        List<SnapshotPart> replayed = region.state.captureSnapshot().toList();

        List<SnapshotPart> released = new ArrayList<>(replayed);
        released.removeIf(part -> part.hasStoreEntry() && !before.contains(part));
        eventIds.stream()
                .sorted()
                .forEach(eventId -> IntStream.range(0, DEVICE_COUNT).forEach(index -> {
                    CurtailedRecord.Builder record = CurtailedRecord.newBuilder()
                            .setEventId(eventId)
                            .setDeviceIndex(index)
                            .setDevice(createDevice(index)
                                    .clearDeviceId()
                                    .clearDeviceType()
                                    .clearRatedWatts());
                    released.add(
                            released.size() - 1,
                            SnapshotPart.newBuilder().setCurtailedRecord(record).build());
                }));
        region.state.restoreSnapshot(released.iterator());

        assertThat(region.state.captureSnapshot()).containsExactlyElementsOf(replayed);
        assertThat(sumBytes(replayed) - sumBytes(before)).isLessThan(DEVICE_COUNT * EVENT_COUNT * 2);
        upgradeRegion();
        changeHomes("newest");
        assertThat(eventIds)
                .allSatisfy(
                        eventId -> assertThat(listHomeIds(eventId, List.of())).startsWith("h0", "h0", "h1"));
    }

    @Test
    void keepsThePublishedHomeOfAnEventWhoseRecordsHaveExpired() {
        String eventId = runEvents().getFirst();
        Participant published = listParticipants(eventId, List.of()).getFirst();
        changeHomes("second");
        region.advanceBy(Duration.ofDays(31));
        changeHomes("third");
        upgradeRegion();
        changeHomes("fourth");

        var row = new ResultRow(
                published,
                BaselineMethod.CONTROL_GROUP,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                "",
                Set.of(),
                0,
                "",
                /* ramps= */ null,
                /* missedRelease= */ null);
        assertThat(listHomeIds(eventId, List.of(row))).startsWith("h0", "third1");
    }

    @Test
    void keepsTheCandidatesOfARunningEventAndDividesItsLaterCurtailment() {
        region.formatVersion = 5;
        startEvent("E");
        region.addRestriction(CellFixture.createExemption("r", "d5"));
        region.advanceBy(Duration.ofMinutes(5));
        upgradeRegion();
        changeHomes("new");
        region.confirmStates(0);
        region.addDevices("E", 0);

        List<Participant> rows = listParticipants("E", List.of());
        assertThat(rows).extracting(Participant::deviceId).contains("d5");
        assertThat(rows.getFirst().homeId()).isEqualTo("h0");
        assertThat(rows.getFirst().resolveOtherHomes())
                .filteredOn(OtherHome::treated)
                .singleElement()
                .satisfies(home -> {
                    assertThat(home.homeId()).isEqualTo("new0");
                    assertThat(home.intervals().start()).isEqualTo(5);
                });
    }

    private List<String> runEvents() {
        region.formatVersion = 5;
        List<String> eventIds =
                IntStream.range(0, EVENT_COUNT).mapToObj(number -> "E" + number).toList();
        for (String eventId : eventIds) {
            startEvent(eventId);
            region.advanceBy(Duration.ofSeconds(10));
            region.deliverEvent(CellFixture.createSpec(eventId, 2).setIsCancelled(true));
            region.confirmStates(0);
        }
        return eventIds;
    }

    private void startEvent(String eventId) {
        region.deliverEvent(CellFixture.createSpec(eventId, 1));
        RoundEntry.Builder round = region.planRound(eventId, RoaringBitmap.bitmapOf(0), new RoaringBitmap());
        round.getDesignBuilder()
                .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT)))
                .addStrataBuilder()
                .setDeviceType(DeviceType.WATER_HEATER.name());
        region.applyRound(round);
    }

    private void changeHomes(String prefix) {
        region.enrollDevices(IntStream.range(0, DEVICE_COUNT)
                .mapToObj(index -> createDevice(index).setHomeId(prefix + index).build())
                .toList());
    }

    private void upgradeRegion() {
        region.formatVersion = CellStateMachine.FORMAT.currentVersion();
        region.state.applyEntry(
                region.state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(0).build());
    }

    private List<Participant> listParticipants(String eventId, List<ResultRow> previousRows) {
        return region.listParticipants(eventId, BaselineMethod.CONTROL_GROUP, 60, previousRows);
    }

    private List<String> listHomeIds(String eventId, List<ResultRow> previousRows) {
        return listParticipants(eventId, previousRows).stream()
                .map(Participant::homeId)
                .toList();
    }

    private static long sumBytes(List<SnapshotPart> parts) {
        return parts.stream()
                .filter(SnapshotPart::hasStoreEntry)
                .mapToLong(SnapshotPart::getSerializedSize)
                .sum();
    }
}
