package io.gridshed.centerstate;

import static io.gridshed.centerstate.CenterFixture.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.ApprovalRule;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * One dispatcher sends random creations, amends and cancels to a center and three cells, which are cut off at random. Nobody
 * approves. The load is counted from the commands of the cells' devices, so it shares no code with the threshold.
 */
class ApprovalThresholdPropertyTest {
    private static final long DEVICE_WATTS = 1_000_000;
    private static final int THRESHOLD_DEVICE_COUNT = 30;
    private static final int MAX_EVENT_COUNT = 8;
    private static final long[] DURATIONS_MILLIS = {10_000, 60_000, 300_000, 1_200_000, 3_600_000};
    private static final long[] WINDOWS_MILLIS = {0, 0, 600_000, 7_200_000};

    private final CenterFixture center = new CenterFixture();
    private final Random random = new Random();
    private final Set<String> cutOffRegions = new TreeSet<>();
    private final List<String> eventIds = new ArrayList<>();
    private int requestCount;

    static LongStream streamSeeds() {
        return LongStream.range(0, Long.getLong("gridshed.seedCount", 200));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void curtailsAtMostTheThresholdWithoutAnApproval(long seed) {
        runSeed(seed, () -> {});
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void curtailsAtMostTheThresholdWhileSharesAreRebalanced(long seed) {
        runSeed(seed, this::rebalanceRandomShares);
    }

    private void runSeed(long seed, Runnable backgroundTask) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        REGIONS.forEach(this::enrollDevices);
        createEvent();
        assertThat(eventIds)
                .as("A single event below the threshold is not held")
                .hasSize(1);
        for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
            backgroundTask.run();
            runAction();
            for (String region : REGIONS) {
                advanceCell(region);
                if (!cutOffRegions.contains(region)) {
                    center.deliverEvents(region);
                    center.mergeLocalActions(region);
                    advanceCell(region);
                }
            }
            // Requests can follow each other faster than rounds do.
            if (stepIndex % 3 == 0 || random.nextBoolean()) {
                REGIONS.forEach(
                        region -> IntStream.range(0, eventIds.size()).forEach(index -> runRound(region, index)));
            }
            assertThat(REGIONS.stream().mapToLong(this::countCurtailedDevices).sum())
                    .as("curtailed devices at step_index=%d", stepIndex)
                    .isLessThanOrEqualTo(THRESHOLD_DEVICE_COUNT);
            center.nowMillis += 10_000L * random.nextInt(1, 13);
        }
    }

    @Test
    void curtailsAtMostTheThresholdIfAScopeNarrowsBeforeAPartitionIsNoticed() {
        createEventAtTheThreshold();

        // West receives nothing until the link heals.
        AmendEvent.Builder amend = AmendEvent.newBuilder().setEventId("E0");
        for (String region : List.of("north", "south")) {
            amend.getScopeQuoteBuilder()
                    .putCapacityWatts(region, 1e8)
                    .getEventBuilder()
                    .addNamedRegions(region);
        }
        submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend), THRESHOLD_DEVICE_COUNT);
        center.deliverEvents("north", "south");
        REGIONS.forEach(region -> runRound(region, 0));

        assertThat(REGIONS.stream().mapToLong(this::countCurtailedDevices).sum())
                .isLessThanOrEqualTo(THRESHOLD_DEVICE_COUNT);
        assertThat(center.getCell("north")
                        .findEvent("E0")
                        .orElseThrow()
                        .getSpec()
                        .getRevision())
                .isEqualTo(2);

        submitRequest(
                OperatorRequest.newBuilder()
                        .setAmendEvent(AmendEvent.newBuilder().setEventId("E0").setTargetWatts(24 * DEVICE_WATTS)),
                THRESHOLD_DEVICE_COUNT);
        center.restoreFromSnapshot();
        center.deliverEvents("north", "south");
        REGIONS.forEach(region -> runRound(region, 0));
        assertThat(REGIONS.stream().map(this::countCurtailedDevices)).containsExactly(8L, 8L, 10L);

        center.deliverEvents("west");
        center.deliverEvents("north", "south");
        REGIONS.forEach(region -> runRound(region, 0));
        assertThat(REGIONS.stream().map(this::countCurtailedDevices)).containsExactly(12L, 12L, 0L);
    }

    @Test
    void redistributesNoShareThatARegionCancelledBeforeItsDecrease() {
        createEventAtTheThreshold();
        center.applyLocalAction(
                "west",
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E0")));

        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "west", "north");
        REGIONS.forEach(center::deliverEvents);
        center.deliverEvents("north");

        EventRecord event = center.state.getEvents().findEvent("E0").orElseThrow();
        assertThat(event.getSharesOrThrow("north").getWatts()).isEqualTo(10 * DEVICE_WATTS);
        assertThat(DeferredIncreases.hasDeferredIncrease(event)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"south", "west"})
    void grantsTheIncreaseOfAConfirmedDecreaseIfAnotherIsRefused(String firstRegion) {
        createEventAtTheThreshold();
        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "west", "north");
        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "south", "north");
        center.applyLocalAction(
                "west",
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E0")));

        center.deliverEvents(firstRegion);
        center.restoreFromSnapshot();
        center.deliverEvents("south", "west");
        center.deliverEvents("north");

        assertThat(getCellTargetWatts("south")).isEqualTo(5 * DEVICE_WATTS);
        assertThat(getCellTargetWatts("north")).isEqualTo(15 * DEVICE_WATTS);
        assertThat(DeferredIncreases.hasDeferredIncrease(
                        center.state.getEvents().findEvent("E0").orElseThrow()))
                .isFalse();
    }

    @Test
    void rebalancesWithoutWaitingForADecreaseThatNoIncreaseDependsOn() {
        createEventAtTheThreshold();
        AmendEvent.Builder amend =
                AmendEvent.newBuilder().setEventId("E0").setScopeQuote(createQuote(List.of("north", "south")));
        submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend), THRESHOLD_DEVICE_COUNT);
        // Like an approved amend, one without an approval rule grants the whole shares.
        center.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E0").setTargetWatts(48 * DEVICE_WATTS)));
        center.deliverEvents("north", "south");

        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "south", "north");
        center.deliverEvents("north", "south");
        center.deliverEvents("north");

        assertThat(getCellTargetWatts("north") + getCellTargetWatts("south")).isEqualTo(48 * DEVICE_WATTS);
    }

    @Test
    void rebalancesBetweenOtherRegionsWhileADecreaseIsUnconfirmed() {
        createEventAtTheThreshold();
        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "west", "north");
        center.deliverEvents("north", "south");

        moveShare(center.state.getEvents().findEvent("E0").orElseThrow(), "south", "north");
        center.deliverEvents("north");
        assertThat(getCellTargetWatts("north")).isEqualTo(10 * DEVICE_WATTS);

        center.deliverEvents("south");
        center.deliverEvents("north");
        assertThat(REGIONS.stream().map(this::getCellTargetWatts))
                .containsExactly(15 * DEVICE_WATTS, 5 * DEVICE_WATTS, 10 * DEVICE_WATTS);

        center.deliverEvents("west");
        center.deliverEvents("north");
        assertThat(getCellTargetWatts("north")).isEqualTo(20 * DEVICE_WATTS);
    }

    private long getCellTargetWatts(String region) {
        return center.getCell(region).findEvent("E0").orElseThrow().getSpec().getTargetWatts();
    }

    /** A region has answered the rebalancer, and can be cut off before the new share reaches it. */
    private void rebalanceRandomShares() {
        EventRecord event = center.state
                .getEvents()
                .findEvent(eventIds.get(random.nextInt(eventIds.size())))
                .orElseThrow();
        List<String> regions = new ArrayList<>(REGIONS);
        regions.removeIf(region -> cutOffRegions.contains(region) || !event.containsShares(region));
        regions.removeIf(region -> EventTable.isUndelivered(event.getSharesOrThrow(region))
                || EventTable.isClosed(event.getSharesOrThrow(region))
                || event.getSharesOrThrow(region).getIsOutOfScope());
        if (regions.size() < 2 || center.nowMillis >= event.getEndMillis() || random.nextInt(4) > 0) {
            return;
        }
        Collections.shuffle(regions, random);
        moveShare(event, regions.get(0), regions.get(1));
        if (random.nextBoolean()) {
            cutOffRegions.add(regions.get(0));
        }
    }

    private void moveShare(EventRecord event, String sourceRegion, String targetRegion) {
        long movedWatts = event.getSharesOrThrow(sourceRegion).getWatts() / 2;
        center.applyEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId(event.getEventId())
                        .setBaseRevision(event.getRevision())
                        .setThresholdWatts(THRESHOLD_DEVICE_COUNT * DEVICE_WATTS)
                        .putShareWatts(
                                sourceRegion,
                                event.getSharesOrThrow(sourceRegion).getWatts() - movedWatts)
                        .putShareWatts(
                                targetRegion,
                                event.getSharesOrThrow(targetRegion).getWatts() + movedWatts)));
    }

    private void createEventAtTheThreshold() {
        REGIONS.forEach(this::enrollDevices);
        CreateEvent.Builder creation = CreateEvent.newBuilder();
        REGIONS.forEach(region -> creation.putCapacityWatts(region, 1e8));
        creation.getEventBuilder()
                .setEventId("E0")
                .setStartMillis(center.nowMillis)
                .setEndMillis(center.nowMillis + 3_600_000)
                .setTargetWatts(THRESHOLD_DEVICE_COUNT * DEVICE_WATTS);
        submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation), THRESHOLD_DEVICE_COUNT);
        eventIds.add("E0");
        REGIONS.forEach(center::deliverEvents);
        REGIONS.forEach(region -> runRound(region, 0));
    }

    private void enrollDevices(String region) {
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion(region);
        for (int index = 0; index < MAX_EVENT_COUNT * THRESHOLD_DEVICE_COUNT; index++) {
            batch.addDevicesBuilder().setDeviceId(region + index).setRatedWatts(1000);
        }
        center.applyEntry(CenterEntry.newBuilder().setImportDevices(batch));
        center.deliverAllItems();
    }

    private void runAction() {
        String region = REGIONS.get(random.nextInt(REGIONS.size()));
        String eventId = eventIds.get(Math.max(0, eventIds.size() - 1 - random.nextInt(3)));
        switch (random.nextInt(40)) {
            case 0 -> cutOffRegions.add(region);
            case 1, 2 -> cutOffRegions.remove(region);
            case 3 -> center.restoreFromSnapshot();
            case 4 -> {
                Decision decision = submitRequest(
                        OperatorRequest.newBuilder()
                                .setCancelEvents(CancelEvents.newBuilder()
                                        .setEventId(eventId)
                                        .setRampMillis(random.nextInt(2) * 420_000L)),
                        0);
                assertThat(decision.getEventsList()).hasSize(1);
            }
            case 5 -> {
                if (center.getCell(region).findEvent(eventId).isPresent()) {
                    center.applyLocalAction(
                            region,
                            LocalAction.newBuilder()
                                    .setCancel(LocalCancel.newBuilder().addEventIds(eventId)));
                }
            }
            case 6, 7, 8, 9, 10 ->
                reduceEvent(center.state.getEvents().findEvent(eventId).orElseThrow());
            case 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22 -> amendEvent(eventId);
            default -> createEvent();
        }
    }

    private void createEvent() {
        if (eventIds.size() == MAX_EVENT_COUNT) {
            return;
        }
        long rampInMillis = random.nextInt(4) == 0 ? 300_000 : 0;
        long startMillis = center.nowMillis + rampInMillis + (random.nextInt(3) == 0 ? drawValue(DURATIONS_MILLIS) : 0);
        List<EventStep> steps = drawSteps(startMillis);
        CreateEvent.Builder creation = createQuote(eventIds.isEmpty() ? List.of() : drawRegions());
        EventRecord.Builder event = creation.getEventBuilder()
                .setEventId("E" + eventIds.size())
                .setStartMillis(startMillis)
                .setEndMillis(steps.getLast().getEndMillis())
                .setRampInMillis(rampInMillis)
                .setTargetWatts(steps.getFirst().getWatts())
                .setRestoreWindowMillis(drawValue(WINDOWS_MILLIS));
        if (steps.size() > 1) {
            EventSchedules.setSteps(event, steps, /* hasBegun= */ false, center.nowMillis);
        }
        submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation), THRESHOLD_DEVICE_COUNT)
                .getEventsList()
                .forEach(created -> eventIds.add(created.getEventId()));
    }

    private void amendEvent(String eventId) {
        AmendEvent.Builder amend = AmendEvent.newBuilder().setEventId(eventId);
        for (int changeCount = random.nextInt(1, 3); changeCount > 0; changeCount--) {
            switch (random.nextInt(6)) {
                case 0 -> amend.setTargetWatts(drawWatts());
                case 1 -> amend.setEndMillis(center.nowMillis + drawValue(DURATIONS_MILLIS));
                case 2 -> amend.setStartMillis(center.nowMillis + drawValue(DURATIONS_MILLIS));
                case 3 -> amend.setRestoreWindowMillis(drawValue(WINDOWS_MILLIS));
                case 4 -> amend.setScopeQuote(createQuote(drawRegions()));
                default -> {
                    List<EventStep> steps =
                            drawSteps(center.nowMillis + random.nextInt(2) * drawValue(DURATIONS_MILLIS));
                    amend.clearSteps()
                            .addAllSteps(steps)
                            .setEndMillis(steps.getLast().getEndMillis())
                            .setReplacesAllSteps(random.nextInt(4) == 0);
                }
            }
        }
        submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend), THRESHOLD_DEVICE_COUNT);
    }

    /** A reduction does not wait, even above the threshold. */
    private void reduceEvent(EventRecord event) {
        AmendEvent.Builder amend = AmendEvent.newBuilder().setEventId(event.getEventId());
        switch (random.nextInt(4)) {
            case 2 -> {
                List<String> regions =
                        new ArrayList<>(event.getNamedRegionsCount() > 0 ? event.getNamedRegionsList() : REGIONS);
                if (regions.size() > 1) {
                    regions.remove(random.nextInt(regions.size()));
                }
                amend.setScopeQuote(createQuote(regions));
            }
            case 0 ->
                amend.setEndMillis(Math.min(event.getEndMillis(), center.nowMillis + drawValue(DURATIONS_MILLIS)));
            case 1 -> amend.setRestoreWindowMillis(event.getRestoreWindowMillis() / 2);
            default -> amend.setTargetWatts(DEVICE_WATTS);
        }
        assertThat(submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend), 0)
                        .getApprovalId())
                .isEmpty();
    }

    private Decision submitRequest(OperatorRequest.Builder request, int thresholdDeviceCount) {
        return center.submitRequest(request.setApprovalRule(ApprovalRule.newBuilder()
                .setThresholdWatts(thresholdDeviceCount * DEVICE_WATTS)
                .setHeldRequest(HeldRequest.newBuilder()
                        .setApprovalId("A" + ++requestCount)
                        .setExpiresMillis(center.nowMillis + 1))));
    }

    private void advanceCell(String region) {
        while (center.getCell(region).isWorkDue(center.nowMillis)) {
            ControlEntry.Builder entry = CellStateMachine.createEntry(center.nowMillis);
            entry.getAdvanceTimeBuilder();
            center.applyAtCell(region, entry);
        }
    }

    /** Assigns as many of the event's own devices as its present target has. */
    private void runRound(String region, int eventIndex) {
        CellEvent event = center.getCell(region)
                .findEvent(eventIds.get(eventIndex))
                .filter(CellEvent::isRunning)
                .orElse(null);
        if (event == null
                || center.nowMillis
                        < event.getSpec().getStartMillis() - event.getSpec().getRampInMillis()) {
            return;
        }
        EventSpec spec = event.getSpec();
        long firstIndex = (long) eventIndex * THRESHOLD_DEVICE_COUNT;
        RoaringBitmap selected =
                RoaringBitmap.bitmapOfRange(firstIndex, firstIndex + spec.getTargetWatts() / DEVICE_WATTS);
        if (selected.equals(event.assignedDevices())) {
            return;
        }
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(event.getEventId())
                .setEventRevision(spec.getRevision())
                .setStepLogIndex(spec.getPosition().getStepLogIndex())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setAddedDevices(Bitmaps.encodeBitmap(RoaringBitmap.andNot(selected, event.assignedDevices())))
                .setReleasedDevices(Bitmaps.encodeBitmap(RoaringBitmap.andNot(event.assignedDevices(), selected)));
        if (event.getRoundNumber() == 0) {
            round.getDesignBuilder().setOrderKey(1);
        }
        center.applyAtCell(
                region, CellStateMachine.createEntry(center.nowMillis).setRound(round));
    }

    private long countCurtailedDevices(String region) {
        return IntStream.range(0, eventIds.size() * THRESHOLD_DEVICE_COUNT)
                .mapToObj(center.getCell(region).getShadows()::getDesiredState)
                .filter(state -> state.isCurtailment()
                        ? state.notBeforeMillis() <= center.nowMillis && center.nowMillis < state.expiresAtMillis()
                        : center.nowMillis < state.notBeforeMillis())
                .count();
    }

    private CreateEvent.Builder createQuote(List<String> namedRegions) {
        CreateEvent.Builder quote = CreateEvent.newBuilder();
        quote.getEventBuilder().addAllNamedRegions(namedRegions);
        for (String region : namedRegions.isEmpty() ? REGIONS : namedRegions) {
            if (cutOffRegions.contains(region)) {
                quote.addUnreachableRegions(region);
            } else {
                quote.putCapacityWatts(region, (double) drawWatts());
            }
        }
        return quote;
    }

    private List<String> drawRegions() {
        return REGIONS.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private List<EventStep> drawSteps(long startMillis) {
        List<EventStep> steps = new ArrayList<>();
        for (int stepCount = random.nextInt(1, 5); steps.size() < stepCount; ) {
            long timeMillis = steps.isEmpty() ? startMillis : steps.getLast().getEndMillis();
            steps.add(EventSteps.createStep(
                    timeMillis,
                    timeMillis + drawValue(DURATIONS_MILLIS),
                    !steps.isEmpty() && random.nextInt(3) == 0 ? 0 : drawWatts()));
        }
        return steps;
    }

    private long drawValue(long[] values) {
        return values[random.nextInt(values.length)];
    }

    private long drawWatts() {
        return DEVICE_WATTS * (random.nextInt(3) == 0 ? 1 : random.nextInt(10, THRESHOLD_DEVICE_COUNT + 1));
    }
}
