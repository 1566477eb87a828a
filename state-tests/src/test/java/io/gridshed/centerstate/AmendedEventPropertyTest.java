package io.gridshed.centerstate;

import static io.gridshed.centerstate.CenterFixture.REGIONS;
import static io.gridshed.centerstate.ModelledReturnLimits.FEEDERS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.FeederFractions;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.proto.center.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends random amends, local cancels, partitions, restarts and feeder limits to a center and three cells, and compares them with a
 * {@link ScheduleModel} at every transition. {@link ModelledCell} has the checks of one region.
 */
class AmendedEventPropertyTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long[] DURATIONS_MILLIS = {5000, 40_000, 240_000, 540_000, 1_200_000, 7_200_000};
    private static final int MAX_FAULT_OR_AMEND_COUNT = 40;

    /** Feeder limits are multiples of it, so that a region's part is a whole number of watts. */
    private static final int FRACTION_DENOMINATOR = 8;

    private final CenterFixture center = new CenterFixture();
    private final Random random = new Random();
    private final Map<String, ModelledCell> regions = new TreeMap<>();
    private final Map<OperatorRequest, Decision> decisions = new LinkedHashMap<>();
    private final Set<String> cutOffRegions = new TreeSet<>();
    private final Set<String> leftOutRegions = new TreeSet<>();
    private final Set<String> activeRegions = new TreeSet<>();

    /** The fraction of the target that each closed share had when it was last amended. */
    private final Map<String, Double> lostFractions = new HashMap<>();

    private final Map<String, Long> feederLimitWatts = new TreeMap<>();

    /** By region and feeder. */
    private final Table<String, String, Double> feederFractions = TreeBasedTable.create();

    private ScheduleModel model = new ScheduleModel(new TreeMap<>(), 0, 0, 0);

    static LongStream streamSeeds() {
        // In seed 3369, a cut-off region misses an amended first occurrence. In 8327, an event without a shed is
        // postponed.
        return LongStream.concat(
                LongStream.of(3369, 8327), LongStream.range(0, Long.getLong("gridshed.seedCount", 300)));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void followsTheAcknowledgedSchedule(long seed) {
        runSeed(seed, () -> {});
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void followsTheScheduleAndShowsExcessesWhileFeederLimitsChange(long seed) {
        runSeed(seed, this::changeAndCheckFeederLimits);
    }

    private void runSeed(long seed, Runnable backgroundTask) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        REGIONS.forEach(region -> regions.put(region, new ModelledCell(center, region, random)));
        createEvent();
        int actionCount = 0;
        while (center.nowMillis < model.endMillis() + 20 * MINUTE_MILLIS) {
            deliverAndCheck();
            if (actionCount < MAX_FAULT_OR_AMEND_COUNT && random.nextInt(5) == 0) {
                actionCount++;
                runAction();
                deliverAndCheck();
            }
            backgroundTask.run();
            center.nowMillis = regions.values().stream()
                    .mapToLong(ModelledCell::findNextTransition)
                    .reduce(center.nowMillis + 1000L * random.nextInt(1, 170), Math::min);
        }
        decisions.forEach((request, decision) -> {
            assertThat(center.submitRequest(request.toBuilder())).isEqualTo(decision);
            assertThat(center.getProgress(decision).effectiveRegions())
                    .allMatch(region -> request.hasPutFeederLimits()
                            || decision.getEvents(0).containsShares(region));
        });
    }

    private void changeAndCheckFeederLimits() {
        switch (random.nextInt(16)) {
            case 0, 1 -> importFeederLimit();
            case 2 -> replaceFeederFractions();
            default -> {}
        }
        for (String name : REGIONS) {
            if (!cutOffRegions.contains(name)) {
                while (center.deliverNextItem(name)) {
                    requireNonNull(regions.get(name)).limits.recordLimits(feederLimitWatts);
                }
            }
        }
        deliverAndCheck();
        if (random.nextInt(8) == 0) {
            regions.values().forEach(ModelledCell::checkReturnLimits);
        }
    }

    private void importFeederLimit() {
        String feeder = FEEDERS.get(random.nextInt(FEEDERS.size()));
        long limitWatts = switch (random.nextInt(5)) {
            case 0 -> 0;
            case 1 -> ModelledReturnLimits.SUFFICIENT_LIMIT_WATTS;
            default -> FRACTION_DENOMINATOR * random.nextLong(1, 500);
        };
        submitRequest(OperatorRequest.newBuilder()
                .setPutFeederLimits(FeederLimits.newBuilder().putMaxReboundWatts(feeder, limitWatts)));
        feederLimitWatts.compute(feeder, (_, _) -> limitWatts == 0 ? null : limitWatts);
    }

    /** Revises the event without an amend, as the center does after a feeder's devices have moved. */
    private void replaceFeederFractions() {
        EventRecord event = getEvent();
        if (center.nowMillis >= event.getEndMillis()) {
            return;
        }
        center.applyEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId(event.getEventId())
                        .setBaseRevision(event.getRevision())
                        .setReplacesFeederFractions(true)
                        .putAllFeederFractions(drawFeederFractions())));
        regions.forEach((name, region) -> {
            if (!cutOffRegions.contains(name)) {
                region.limits.recordFractions(feederFractions.row(name));
            }
        });
    }

    private Map<String, FeederFractions> drawFeederFractions() {
        feederFractions.clear();
        for (String region : REGIONS) {
            FEEDERS.stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(feeder -> feederFractions.put(
                            region, feeder, (double) random.nextInt(1, FRACTION_DENOMINATOR) / FRACTION_DENOMINATOR));
        }
        return Maps.transformValues(
                feederFractions.rowMap(),
                fractions ->
                        FeederFractions.newBuilder().putAllFractions(fractions).build());
    }

    private void createEvent() {
        long rampInMillis = random.nextInt(3) == 0 ? 10 * MINUTE_MILLIS : 0;
        long startMillis = center.nowMillis + (random.nextBoolean() ? 0 : 30 * MINUTE_MILLIS) + rampInMillis;
        NavigableMap<Long, Long> rows = drawRows(startMillis, random.nextInt(1, 6));
        rows.put(startMillis, drawWatts());
        model = new ScheduleModel(rows, startMillis - rampInMillis, startMillis, rows.lastKey() + drawDuration());
        if (random.nextInt(4) == 0) {
            cutOffRegions.add("west");
        }
        CreateEvent.Builder creation = createQuote(cutOffRegions.isEmpty() ? drawNamedRegions() : List.of());
        leftOutRegions.addAll(creation.getUnreachableRegionsList());
        activeRegions.addAll(creation.getCapacityWattsMap().keySet());
        EventRecord.Builder event = creation.getEventBuilder()
                .setEventId(ModelledCell.EVENT_ID)
                .addAllLeftOutRegions(leftOutRegions)
                .setStartMillis(startMillis)
                .setEndMillis(model.endMillis())
                .setRampInMillis(rampInMillis)
                .setTargetWatts(model.getWatts(startMillis))
                .setPrecoolMillis(random.nextBoolean() ? 15 * MINUTE_MILLIS : 0)
                .setRestoreWindowMillis(random.nextInt(3) * 8L * MINUTE_MILLIS);
        if (random.nextBoolean()) {
            event.getReturnLimitsBuilder()
                    .setMaxReboundWatts(1000)
                    .setMaxRampWattsPerMinute(1000)
                    .setMinWindowMillis(0);
        }
        if (rows.size() > 1) {
            EventSchedules.setSteps(event, toSteps(rows), /* hasBegun= */ false, center.nowMillis);
        }
        assertThat(submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation))
                        .hasRefusal())
                .isFalse();
    }

    private void runAction() {
        String region = REGIONS.get(random.nextInt(REGIONS.size()));
        switch (random.nextInt(20)) {
            case 0 -> {
                if (center.getCell(region).findEvent(ModelledCell.EVENT_ID).isPresent()) {
                    center.applyLocalAction(
                            region,
                            LocalAction.newBuilder()
                                    .setCancel(LocalCancel.newBuilder().addEventIds(ModelledCell.EVENT_ID)));
                    requireNonNull(regions.get(region)).recordCancel();
                }
            }
            case 1, 2 -> cutOffRegions.add(region);
            case 3, 4, 5 -> cutOffRegions.remove(region);
            case 6 -> center.restoreFromSnapshot();
            case 7 -> center.restartCell(region);
            default -> amendEvent();
        }
    }

    private void amendEvent() {
        long nowMillis = center.nowMillis;
        AmendEvent.Builder amend = AmendEvent.newBuilder().setEventId(ModelledCell.EVENT_ID);
        ScheduleModel amended = model;
        switch (random.nextInt(8)) {
            case 0 ->
                amended = model.withTarget(amend.setTargetWatts(drawWatts()).getTargetWatts(), nowMillis);
            case 1 ->
                amended = model.withEnd(
                        amend.setEndMillis(model.endMillis() + (random.nextBoolean() ? 1 : -1) * drawDuration())
                                .getEndMillis());
            case 2 -> {
                long offsetMillis = Math.max(nowMillis - model.startMillis(), drawDuration() - 5 * MINUTE_MILLIS);
                amend.setStartMillis(model.startMillis() + offsetMillis)
                        .setEndMillis(model.endMillis() + (random.nextBoolean() ? offsetMillis : 0));
                amended = model.withOffset(offsetMillis, amend.getEndMillis());
            }
            case 3, 4 -> {
                NavigableMap<Long, Long> rows =
                        drawRows(nowMillis + (random.nextBoolean() ? 0 : drawDuration()), random.nextInt(1, 4));
                amend.addAllSteps(toSteps(rows)).setEndMillis(rows.lastKey() + drawDuration());
                amended = model.withRows(rows, amend.getEndMillis(), nowMillis);
            }
            case 5 -> amend.setRestoreWindowMillis(random.nextInt(3) * 8L * MINUTE_MILLIS);
            default -> amend.setPriority(random.nextInt(100));
        }
        if (random.nextInt(3) == 0) {
            amend.setScopeQuote(createQuote(drawNamedRegions()));
        }
        EventRecord before = getEvent();
        if (submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend)).hasRefusal()) {
            assertThat(getEvent()).isEqualTo(before);
            return;
        }
        model = amended;
        before.getSharesMap().forEach((region, share) -> {
            if (EventTable.isClosed(share)) {
                lostFractions.putIfAbsent(region, (double) share.getWatts() / before.getTargetWatts());
                assertThat(getEvent().getSharesOrThrow(region)).isEqualTo(share);
            }
        });
        if (amend.hasScopeQuote()) {
            changeRegions(amend.getScopeQuote());
        }
        checkShares(before);
    }

    private void changeRegions(CreateEvent quote) {
        Set<String> scope = new TreeSet<>(quote.getCapacityWattsMap().keySet());
        scope.addAll(quote.getUnreachableRegionsList());
        leftOutRegions.retainAll(scope);
        activeRegions.retainAll(scope);
        scope.removeAll(activeRegions);
        scope.forEach(region -> (cutOffRegions.contains(region) || leftOutRegions.contains(region)
                        ? leftOutRegions
                        : activeRegions)
                .add(region));
    }

    private void checkShares(EventRecord before) {
        EventRecord event = getEvent();
        double openFraction = 0;
        for (Map.Entry<String, Share> entry : event.getSharesMap().entrySet()) {
            if (!EventTable.isClosed(entry.getValue())) {
                openFraction += getFraction(event, entry.getKey());
                assertThat(!entry.getValue().getIsOutOfScope()).isEqualTo(activeRegions.contains(entry.getKey()));
            }
        }
        assertThat(event.getSharesMap().keySet()).containsAll(activeRegions);
        double lostFraction =
                lostFractions.values().stream().mapToDouble(Double::doubleValue).sum();
        // A region that an amend has added at 0 W takes an increase that no other region can.
        if (event.getTargetWatts() > before.getTargetWatts()
                && before.getSharesMap().values().stream()
                        .anyMatch(share -> share.getIsAdded() && share.getWatts() == 0)) {
            assertThat(openFraction).isBetween(1 - lostFraction - 1e-4, 1 + 1e-4);
            lostFractions.merge("", 1 - openFraction - lostFraction, Double::sum);
        } else {
            assertThat(openFraction).isCloseTo(1 - lostFraction, within(1e-4));
        }
    }

    private void deliverAndCheck() {
        regions.values().forEach(ModelledCell::runAndCheck);
        for (String name : REGIONS) {
            ModelledCell region = requireNonNull(regions.get(name));
            if (cutOffRegions.contains(name)) {
                continue;
            }
            EventRecord event = getEvent();
            if (event.containsShares(name) && EventTable.isUndelivered(event.getSharesOrThrow(name))) {
                region.recordDelivery(model, event.getSharesOrThrow(name), event, feederFractions.row(name));
                center.deliverEvents(name);
                region.runAndCheck();
            }
            center.mergeLocalActions(name);
        }
        // What the status counts as shed must be shed, unless a cut-off region has yet to report its cancel.
        EventRecord event = getEvent();
        event.getSharesMap().forEach((name, share) -> {
            ModelledCell region = requireNonNull(regions.get(name));
            if (!EventTable.isClosed(share) && !region.isCancelled() && center.nowMillis < event.getEndMillis()) {
                assertThat(Math.min(
                                getFraction(event, name) * model.getWatts(center.nowMillis),
                                FollowedShares.computeWatts(event, name, center.nowMillis)))
                        .isLessThanOrEqualTo(region.getCommandedWatts() + 2.0);
            }
        });
    }

    private static double getFraction(EventRecord event, String region) {
        return (double) event.getSharesOrThrow(region).getWatts() / event.getTargetWatts();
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

    private Decision submitRequest(OperatorRequest.Builder request) {
        Decision decision = center.submitRequest(request);
        decisions.put(request.build(), decision);
        return decision;
    }

    private EventRecord getEvent() {
        return center.state.getEvents().findEvent(ModelledCell.EVENT_ID).orElseThrow();
    }

    private List<String> drawNamedRegions() {
        return REGIONS.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private NavigableMap<Long, Long> drawRows(long startMillis, int rowCount) {
        var rows = new TreeMap<Long, Long>();
        for (long timeMillis = startMillis; rows.size() < rowCount; timeMillis += drawDuration()) {
            rows.put(timeMillis, random.nextInt(5) < 2 ? 0 : drawWatts());
        }
        return rows;
    }

    private static List<EventStep> toSteps(NavigableMap<Long, Long> rows) {
        List<EventStep> steps = new ArrayList<>();
        rows.forEach((startMillis, watts) -> {
            Long endMillis = rows.higherKey(startMillis);
            steps.add(EventSteps.createStep(startMillis, endMillis == null ? startMillis : endMillis, watts));
        });
        return steps;
    }

    private long drawDuration() {
        return DURATIONS_MILLIS[random.nextInt(DURATIONS_MILLIS.length)];
    }

    private long drawWatts() {
        return ModelledCell.DEVICE_WATTS * random.nextInt(1, 7);
    }
}
