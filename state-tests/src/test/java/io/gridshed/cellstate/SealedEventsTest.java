package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.registry.device.DeviceRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class SealedEventsTest {
    private static final int DEVICE_COUNT = 3 * EventProjection.PAGE_SIZE;
    /** The only devices that the random histories use. They span three pages. */
    private static final int[] DEVICES =
            IntStream.range(0, 30).map(index -> 101 * index).toArray();

    private final CellFixture region = CellFixture.createRegion(1, DEVICE_COUNT);

    @Test
    void aDelayedMessageRevivesNoSealedEvent() {
        region.startEvent("E1", 1, 2);
        RoundEntry.Builder delayedRound = region.planRound("E1", RoaringBitmap.bitmapOf(3), new RoaringBitmap());
        region.deliverEvent(createSpec("E1", 3).setIsCancelled(true));
        region.confirmStates(1, 2);
        sealEvents(region);
        restartRegion(region);

        region.deliverEvent(createSpec("E1", 1));
        region.deliverEvent(createSpec("E1", 4));
        region.deliverEvent(createSpec("E1", 5).setIsCancelled(true));

        assertThat(region.applyRound(delayedRound).getRejection()).isNotEqualTo(Rejection.REJECTION_NONE);
        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(region.state.getEvents()).isEmpty();
        assertThat(region.getEvent("E1").getPhase()).isEqualTo(EventPhase.EVENT_PHASE_FINISHED);
        assertThat(region.getEvent("E1").getSpec().getRevision()).isEqualTo(5);
    }

    @Test
    void keepsAnEventWhoseCurtailmentADeviceMayStillHold() {
        region.startEvent("running", 1);
        region.startEvent("unconfirmed", 2);
        region.deliverEvent(createSpec("unconfirmed", 2).setIsCancelled(true));

        sealEvents(region);

        assertThat(region.state.getEvents()).hasSize(2);
    }

    @Test
    void endsOnlyTheOptOutsOfAFinishedEvent() {
        region.startEvent("E1", 1, 2);
        region.addRestriction(CellFixture.createExemption("X1", "d1")
                .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEventId("E1"));
        region.applyChange(change -> change.setEndOptOutsEventId("E1"));
        assertThat(region.state.streamRestrictions()).hasSize(1);

        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
        region.applyChange(change -> change.setEndOptOutsEventId("E1"));

        assertThat(region.state.streamRestrictions()).isEmpty();
        assertThat(region.state
                        .findOptedOutDevices("E1", RoaringBitmap.bitmapOf(1, 2))
                        .toArray())
                .containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void sealingChangesNoAnswer(int seed) {
        CellFixture reference = CellFixture.createRegion(1, DEVICE_COUNT);
        var random = new Random(seed);
        for (int step = 0; step < 400; step++) {
            long stepSeed = random.nextLong();
            assertThat(applyRandomStep(region, new Random(stepSeed)))
                    .isEqualTo(applyRandomStep(reference, new Random(stepSeed)));
            sealEvents(region);
            // The same log indexes keep the states comparable.
            reference.applyEntry(entry -> entry.getSealEventsBuilder().setReadingIntervalSeconds(300));
            if (step % 40 == 0) {
                restartRegion(region);
                assertThat(describeRegion(region)).isEqualTo(describeRegion(reference));
            }
        }
        assertThat(region.state.getEventHistory().getSealedTotals().getEventCount())
                .isGreaterThan(20);
        assertThat(describeRegion(region)).isEqualTo(describeRegion(reference));

        for (CellFixture fixture : List.of(region, reference)) {
            fixture.nowMillis = (CellFixture.START_MILLIS + fixture.nowMillis) / 2;
            fixture.applyEntry(entry -> entry.getResetTimeBuilder().setPrincipal("operator"));
        }
        assertThat(describeRegion(region)).isEqualTo(describeRegion(reference));
    }

    /** Returns the step's result, if it has one. */
    private static Object applyRandomStep(CellFixture fixture, Random random) {
        long eventCount = fixture.state.getEventHistory().getEventCount();
        long nowMillis = fixture.nowMillis;
        int deviceIndex = DEVICES[random.nextInt(DEVICES.length)];
        int[] someDevices =
                Arrays.stream(DEVICES).filter(_ -> random.nextInt(3) == 0).toArray();
        return switch (eventCount == 0 ? 0 : random.nextInt(9)) {
            case 0, 1 -> {
                EventSpec.Builder spec = createSpec("E" + eventCount, 1)
                        .setStartMillis(nowMillis)
                        .setEndMillis(nowMillis + random.nextInt(1, 3_600_000));
                if (random.nextBoolean()) {
                    spec.getScopeBuilder().addFeeders("f0");
                }
                fixture.deliverEvent(spec);
                yield fixture.addDevices(
                        spec.getEventId(),
                        random.nextInt(4) > 0
                                ? someDevices
                                : IntStream.range(0, SealedEvents.MAX_SMALL_EVENT_DEVICE_COUNT + 500)
                                        .toArray());
            }
            case 2 ->
                fixture.applyRound(fixture.planRound(
                        "E" + (eventCount - 1),
                        RoaringBitmap.bitmapOf(someDevices),
                        RoaringBitmap.bitmapOf(deviceIndex)));
            case 3 ->
                fixture.deliverEvent(createSpec(
                                "E" + Math.max(0, eventCount - random.nextInt(1, 5)), random.nextInt(2, 9))
                        .clearEndMillis()
                        .setIsCancelled(true));
            case 4, 5 -> {
                fixture.advanceBy(Duration.ofSeconds(random.nextInt(random.nextInt(4) == 0 ? 500_000 : 900)));
                fixture.confirmStates(someDevices);
                yield fixture.getCurtailedDevices();
            }
            case 6 ->
                fixture.applyChange(change -> change.setPutProgram(Program.newBuilder()
                        .setName("standard")
                        .setSeasonStartMillis(random.nextLong(CellFixture.START_MILLIS, nowMillis + 1))));
            case 7 ->
                fixture.enrollDevices(List.of(CellFixture.createDevice(deviceIndex)
                        .setHomeId("h" + random.nextInt(100))
                        .setFeeder("f" + random.nextInt(2))
                        .setProgram(random.nextBoolean() ? "standard" : "other")
                        .build()));
            default ->
                random.nextInt(4) > 0
                        ? ""
                        : fixture.applyChange(change -> change.setReleaseDevices(ReleaseDevices.newBuilder()
                                .addDeviceIds("d" + deviceIndex)
                                .setDestinationRegion("south")));
        };
    }

    private static List<Object> describeRegion(CellFixture fixture) {
        EventHistory history = fixture.state.getEventHistory();
        DeviceRegistry registry = fixture.state.getRegistry();
        List<Object> answers = new ArrayList<>(history.listEvents(0, Long.MAX_VALUE));
        history.streamSummaries(Long.MAX_VALUE).forEach(entry -> {
            answers.add(Map.of(entry.getKey(), entry.getValue().revisions()));
            answers.add(registry.findLabelledDevices(entry.getValue().getSpec()));
        });
        answers.add(registry.streamEarlierRecords(0, registry.getDeviceCount())
                .map(earlier -> earlier.toBuilder().clearEndLogIndex().build())
                .toList());
        for (int deviceIndex : DEVICES) {
            answers.add(registry.getSeasonEventCount(deviceIndex));
            answers.add(history.listDeviceEvents(RoaringBitmap.bitmapOf(deviceIndex), 0).stream()
                    .flatMap(event -> event.changes().stream()
                            .filter(change -> change.addedDevices().contains(deviceIndex)
                                    || change.releasedDevices().contains(deviceIndex))
                            .map(change -> "%s %d %d"
                                    .formatted(
                                            event.getEventId(),
                                            change.logIndex(),
                                            new CommandTimes(event).getBeginMillis(change))))
                    .sorted()
                    .toList());
        }
        return answers;
    }

    private static void sealEvents(CellFixture fixture) {
        fixture.applyEntry(entry -> entry.getSealEventsBuilder()
                .addAllEventIds(Lists.transform(fixture.state.getEvents(), CellEvent::getEventId))
                .setReadingIntervalSeconds(300));
    }

    private static void restartRegion(CellFixture fixture) {
        fixture.state.restoreSnapshot(fixture.state.captureSnapshot().toList().iterator());
    }
}
