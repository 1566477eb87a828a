package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.Precooling;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Share;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.format.Bitmaps;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** Runs the rounds of one cell with ideal thermostats, and checks it against the last schedule that it has accepted. */
final class ModelledCell {
    static final String EVENT_ID = "E1";
    static final long DEVICE_WATTS = 1_000_000;

    private static final int DEVICE_COUNT = 24;
    private static final long DURATION_LIMIT_MILLIS = 600_000;
    private static final long MAX_RESTORE_WINDOW_MILLIS = 960_000;

    final ModelledReturnLimits limits = new ModelledReturnLimits();

    private final CenterFixture center;
    private final String name;
    private final Random random;

    /** By device: when it was first curtailed in the present occurrence, or 0. */
    private final long[] firstCurtailedMillis = new long[DEVICE_COUNT];

    private final RoaringBitmap everCurtailed = new RoaringBitmap();
    private ScheduleModel schedule = new ScheduleModel(new TreeMap<>(), 0, 0, Long.MAX_VALUE);
    private EventRecord event = EventRecord.getDefaultInstance();
    private Share share = Share.newBuilder().setIsOutOfScope(true).build();
    private boolean isCancelled;
    private boolean hasSeenGap;
    private long lastShedMillis;

    ModelledCell(CenterFixture center, String name, Random random) {
        this.center = center;
        this.name = name;
        this.random = random;
        center.submitRequest(OperatorRequest.newBuilder()
                .setPutProgram(
                        Program.newBuilder().setName("limited").setMaxEventDurationMillis(DURATION_LIMIT_MILLIS)));
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion(name);
        for (int index = 0; index < DEVICE_COUNT; index++) {
            batch.addDevicesBuilder()
                    .setDeviceId(name + index)
                    .setRatedWatts(1000)
                    .setFeeder(ModelledReturnLimits.FEEDERS.get(index % ModelledReturnLimits.FEEDERS.size()))
                    .setProgram("limited");
        }
        center.applyEntry(CenterEntry.newBuilder().setImportDevices(batch));
        center.deliverAllItems();
    }

    void recordDelivery(
            ScheduleModel newSchedule, Share newShare, EventRecord newEvent, Map<String, Double> feederFractions) {
        if (center.nowMillis < schedule.endMillis()) {
            schedule = newSchedule;
            share = newShare;
            event = newEvent;
            limits.recordFractions(feederFractions);
        }
    }

    void recordCancel() {
        isCancelled = true;
    }

    boolean isCancelled() {
        return isCancelled;
    }

    long findNextTransition() {
        return LongStream.of(schedule.beginMillis(), schedule.startMillis(), schedule.getRowEnd(center.nowMillis))
                .filter(timeMillis -> timeMillis > center.nowMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    long getCommandedWatts() {
        return findEvent()
                .filter(CellEvent::isRunning)
                .map(CellEvent::getSpec)
                .filter(spec -> spec.getStartMillis() <= center.nowMillis)
                .map(EventSpec::getTargetWatts)
                .orElse(0L);
    }

    void runAndCheck() {
        while (getCell().isWorkDue(center.nowMillis)) {
            applyEntry(ControlEntry.Builder::getAdvanceTimeBuilder);
        }
        confirmStates();
        checkTarget();
        checkDevices();
        findEvent().ifPresent(present -> {
            if (present.isRunning()) {
                runRound(present);
            } else if (present.getPhase() == EventPhase.EVENT_PHASE_RESTORING
                    && event.getReturnLimits().hasMinWindowMillis()
                    && random.nextBoolean()) {
                applyEntry(entry -> entry.setRound(createRound(present)
                        .setIsReboundMeasurement(true)
                        .setReleasedDevices(Bitmaps.encodeBitmap(present.assignedDevices()))));
            }
        });
        confirmStates();
        checkDevices();
    }

    void checkReturnLimits() {
        long reboundLimitWatts = event.getReturnLimits().getMaxReboundWatts();
        findEvent()
                .filter(CellEvent::isRunning)
                .ifPresent(running -> limits.checkExcesses(
                        getCell(),
                        running.getSpec(),
                        reboundLimitWatts == 0
                                ? Double.POSITIVE_INFINITY
                                : (double) reboundLimitWatts * share.getWatts() / event.getTargetWatts(),
                        center.nowMillis));
    }

    private void checkTarget() {
        boolean canAct = !isCancelled && !share.getIsOutOfScope();
        double expectedWatts =
                canAct ? (double) schedule.getWatts(center.nowMillis) * share.getWatts() / event.getTargetWatts() : 0;
        assertThat((double) getCommandedWatts())
                .as("target of region=%s at time_millis=%d under %s", name, center.nowMillis, schedule)
                .isCloseTo(expectedWatts, within(1.0));
        if (canAct && center.nowMillis < schedule.startMillis() && schedule.getWatts(schedule.startMillis()) > 0) {
            CellEvent scheduled = findEvent().orElseThrow();
            assertThat(scheduled.isRunning()).isTrue();
            assertThat(scheduled.getSpec().getStartMillis()).isEqualTo(schedule.startMillis());
            assertThat(scheduled.getSpec().getRampInMillis())
                    .isEqualTo(schedule.startMillis() - schedule.beginMillis());
            assertThat(Precooling.getDurationMillis(scheduled.getSpec())).isEqualTo(event.getPrecoolMillis());
        }
    }

    private void runRound(CellEvent present) {
        EventSpec spec = present.getSpec();
        long targetCount = center.nowMillis < RoundSchedule.getSelectionMillis(spec)
                ? 0
                : Math.ceilDiv(spec.getTargetWatts(), DEVICE_WATTS);
        RoaringBitmap assigned = present.assignedDevices();
        var added = new RoaringBitmap();
        while (assigned.getCardinality() + added.getCardinality() < targetCount) {
            added.add(random.nextInt(DEVICE_COUNT));
            added.andNot(assigned);
        }
        RoaringBitmap released = RoaringBitmap.andNot(assigned, assigned.limit((int) targetCount));
        if (added.isEmpty() && released.isEmpty()) {
            return;
        }
        long beginMillis = spec.getStartMillis() - spec.getRampInMillis();
        RoundEntry.Builder round = createRound(present)
                .setNotBeforeMillis(beginMillis > center.nowMillis ? beginMillis : 0)
                .setAddedDevices(Bitmaps.encodeBitmap(added))
                .setReleasedDevices(Bitmaps.encodeBitmap(released));
        if (present.getRoundNumber() == 0) {
            round.getDesignBuilder().setOrderKey(1);
        }
        applyEntry(entry -> entry.setRound(round));
        assertThat(RoaringBitmap.andNot(
                                RoaringBitmap.andNot(added, everCurtailed),
                                findEvent().orElseThrow().assignedDevices())
                        .toArray())
                .as("devices of region=%s that are exhausted without a curtailment", name)
                .isEmpty();
    }

    private void checkDevices() {
        long nowMillis = center.nowMillis;
        boolean isInShed = schedule.getWatts(nowMillis) > 0
                || (schedule.beginMillis() <= nowMillis && nowMillis < schedule.startMillis());
        boolean isNewOccurrence = hasSeenGap && isInShed;
        hasSeenGap = !isInShed && (hasSeenGap || nowMillis >= schedule.startMillis());
        for (int index = 0; index < DEVICE_COUNT; index++) {
            if (isNewOccurrence || firstCurtailedMillis[index] < schedule.findLastGapEnd(nowMillis)) {
                firstCurtailedMillis[index] = 0;
            }
            DesiredState state = getCell().getShadows().getDesiredState(index);
            if (!state.isCurtailment()
                    || state.action() instanceof Action.Precondition
                    || nowMillis < state.notBeforeMillis()) {
                continue;
            }
            everCurtailed.add(index);
            if (nowMillis < state.expiresAtMillis()) {
                if (firstCurtailedMillis[index] == 0) {
                    firstCurtailedMillis[index] = nowMillis;
                }
                assertThat(state.expiresAtMillis())
                        .as("duration limit of device=%s%d", name, index)
                        .isLessThanOrEqualTo(firstCurtailedMillis[index] + DURATION_LIMIT_MILLIS);
                assertThat(!isCancelled && !share.getIsOutOfScope()).isTrue();
                assertThat(isInShed || nowMillis < lastShedMillis + MAX_RESTORE_WINDOW_MILLIS)
                        .as("device=%s%d returns after its occurrence", name, index)
                        .isTrue();
            }
        }
        if (isInShed) {
            lastShedMillis = Math.min(findNextTransition(), nowMillis + DURATION_LIMIT_MILLIS);
        }
    }

    private RoundEntry.Builder createRound(CellEvent present) {
        return RoundEntry.newBuilder()
                .setEventId(EVENT_ID)
                .setEventRevision(present.getSpec().getRevision())
                .setStepLogIndex(present.getSpec().getPosition().getStepLogIndex())
                .setPreviousRoundNumber(present.getRoundNumber());
    }

    private void confirmStates() {
        findEvent()
                .map(present -> present.periods().findUnconfirmedDevices())
                .filter(devices -> !devices.isEmpty())
                .ifPresent(devices -> applyEntry(entry -> entry.getConfirmationsBuilder()
                        .setDevices(Bitmaps.encodeBitmap(devices))
                        .setObservedLogIndex(getCell().getAppliedIndex())));
    }

    private void applyEntry(Consumer<ControlEntry.Builder> setContent) {
        ControlEntry.Builder entry = CellStateMachine.createEntry(center.nowMillis);
        setContent.accept(entry);
        center.applyAtCell(name, entry);
    }

    private Optional<CellEvent> findEvent() {
        return getCell().findEvent(EVENT_ID);
    }

    private CellStateMachine getCell() {
        return center.getCell(name);
    }
}
