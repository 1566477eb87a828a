package io.gridshed.cell.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import io.gridshed.cell.control.FakeControlPlane;
import io.gridshed.cell.observation.ReachMonitor;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.ObservedPresence;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.PresencePlanner;
import io.gridshed.dispatch.RoundPlanner;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.server.node.NodeRuntime;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class RoundSchedulerTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int DEVICE_COUNT = 1000;
    private static final EventSpec SPEC = EventSpec.newBuilder()
            .setEventId("E1")
            .setRevision(1)
            .setTargetWatts(200_000)
            .setStartMillis(START_MILLIS)
            .setEndMillis(START_MILLIS + 3_600_000)
            .build();

    private final FailingControlPlane control = new FailingControlPlane();
    private final DeviceObservations observations = new DeviceObservations();
    private volatile boolean isConfirmed = true;
    private RoundScheduler scheduler;

    @BeforeEach
    void enrollDevices() {
        control.applyEntry(control.createEntry().setInitializeCellId("cell"));
        control.applyEntry(control.createEntry()
                .setRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(1)
                        .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1))));
        var devices = EnrollDevices.newBuilder();
        for (int i = 0; i < DEVICE_COUNT; i++) {
            devices.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId("d" + i)
                    .setRatedWatts(1000)
                    .setProgram("standard"));
        }
        control.applyEntry(control.createEntry()
                .setRegistryChange(
                        RegistryChange.newBuilder().setCenterSequence(2).setEnrollDevices(devices)));
    }

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void commitsRoundAtOnceThenPerIntervalAndPerRevision() {
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);

        control.nowMillis = START_MILLIS + 10_000;
        awaitRound(2);
        control.applyEntry(control.createEntry()
                .setEventSpec(SPEC.toBuilder().setRevision(2).setTargetWatts(300_000)));
        assertThat(awaitRound(3).assignedDevices().getCardinality()).isEqualTo(300);
    }

    @Test
    void measuresTheReachOfOnlineDevicesAndEndsAfterTheTarget() {
        var metrics = new SimpleMeterRegistry();
        var monitor = new ReachMonitor(
                PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT),
                metrics,
                Tags.empty());
        Timer eventTimer = metrics.timer("gridshed.reach", "command", "event");
        Timer cancelTimer = metrics.timer("gridshed.reach", "command", "cancel");
        monitor.runOnce(START_MILLIS);
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        int[] devices = awaitRound(1).assignedDevices().toArray();
        scheduler.close();
        IntConsumer confirmCommand = position -> observations.recordConfirmation(
                devices[position], control.getState().getShadows().getCommandIndex(devices[position]));

        IntStream.of(devices).forEach(deviceIndex -> observations.recordContact(deviceIndex, START_MILLIS));
        IntStream.range(0, 189).forEach(confirmCommand);
        monitor.runOnce(START_MILLIS + 1000);
        confirmCommand.accept(189);
        monitor.runOnce(START_MILLIS + 2000);
        monitor.runOnce(START_MILLIS + 3000);
        assertThat(eventTimer.count()).isOne();
        assertThat(eventTimer.totalTime(TimeUnit.SECONDS)).isEqualTo(2);

        // Half of the devices have gone offline, and a tenth of the others never confirm the cancel.
        control.nowMillis = START_MILLIS + 100_000;
        IntStream.range(0, 100).forEach(position -> observations.recordContact(devices[position], control.nowMillis));
        control.applyEntry(control.createEntry()
                .setEventSpec(SPEC.toBuilder().setRevision(2).setIsCancelled(true)));
        IntStream.range(0, 90).forEach(confirmCommand);
        monitor.runOnce(control.nowMillis + 60_000);
        assertThat(cancelTimer.count()).isZero();
        monitor.runOnce(control.nowMillis + 61_000);
        assertThat(cancelTimer.totalTime(TimeUnit.SECONDS)).isEqualTo(61);
    }

    @Test
    void exportsTargetShortfallAndAlarms() {
        var metrics = new SimpleMeterRegistry();
        new DispatchMetrics(control, "north", DispatchSettings.DEFAULT).bindTo(metrics);
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC.toBuilder().setTargetWatts(1_000_000)));
        awaitRound(1);
        assertThat(metrics.get("gridshed.dispatch.target.watts").gauge().value())
                .isEqualTo(1_000_000);
        assertThat(metrics.get("gridshed.dispatch.shortfall.watts").gauge().value())
                .isEqualTo(150_000);
        assertThat(metrics.get("gridshed.dispatch.alarms").gauges())
                .filteredOn(gauge -> gauge.value() != 0)
                .extracting(gauge -> gauge.getId().getTag("alarm"))
                .containsExactly("unsustainable");
        assertThat(metrics.get("gridshed.dispatch.sustainable.seconds").gauge().value())
                .isZero();
        // The first round measured before its commands.
        assertThat(metrics.get("gridshed.dispatch.measured.watts").gauge().value())
                .isNaN();

        control.nowMillis = START_MILLIS + 70_000;
        awaitRound(2);
        assertThat(metrics.get("gridshed.dispatch.measured.watts").gauge().value())
                .isNaN();
        assertThat(metrics.get("gridshed.dispatch.alarms")
                        .tag("alarm", "shed_unknown")
                        .gauge()
                        .value())
                .isOne();
    }

    @Test
    void cellOnOldDisksSelectsNoDevice() {
        control.conflictsWithArchive = true;
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        awaitSchedulerPasses();

        assertThat(getEvent().rounds()).isEmpty();
        control.conflictsWithArchive = false;
        awaitRound(1);
    }

    @Test
    void followerQuotesButAppendsOnlyOnceItLeads() {
        control.isLeader = false;
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        awaitSchedulerPasses();

        assertThat(scheduler.quoteCapacity(SPEC).getCapacityWatts()).isEqualTo(850_000);
        assertThat(getEvent().rounds()).isEmpty();
        control.isLeader = true;
        awaitRound(1);
    }

    @Test
    void plansRoundAgainAfterFailedAppend() {
        control.remainingFailureCount.set(2);
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));

        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void restartedLeaderSelectsAtOnceAndAddsTheDevicesThatReportLater() {
        recordReports(100);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(50);

        recordReports(DEVICE_COUNT);
        control.nowMillis = START_MILLIS + 10_000;
        assertThat(awaitRound(2).assignedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void cancelBeforeTheStartReturnsTheCapacity() {
        control.applyEntry(control.createEntry()
                .setRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(3)
                        .setPutProgram(Program.newBuilder()
                                .setName("standard")
                                .setMinRestMillis(Duration.ofHours(12).toMillis()))));
        recordReports(DEVICE_COUNT);
        startScheduler();
        EventSpec.Builder scheduled = SPEC.toBuilder().setStartMillis(START_MILLIS + 240_000);
        control.applyEntry(control.createEntry().setEventSpec(scheduled));
        RoaringBitmap assigned = awaitRound(1).assignedDevices();
        control.applyEntry(
                control.createEntry().setEventSpec(scheduled.setRevision(2).setIsCancelled(true)));
        EventSpec next = SPEC.toBuilder().setEventId("E2").build();
        assertThat(scheduler.quoteCapacity(next).getCandidateCount()).isEqualTo(DEVICE_COUNT - 200);

        assigned.forEach((int deviceIndex) ->
                observations.recordConfirmation(deviceIndex, control.getState().getAppliedIndex()));

        await().atMost(Duration.ofSeconds(30))
                .until(() -> scheduler.quoteCapacity(next).getCandidateCount() == DEVICE_COUNT);
    }

    @Test
    void commitsAnEmergencysFirstRoundWhileAnotherRoundIsInProgress() {
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.routineAppendLock.lock();
        try {
            control.applyEntry(
                    control.createEntry().setEventSpec(SPEC.toBuilder().setEventId("routine")));
            await().atMost(Duration.ofSeconds(30)).until(control.routineAppendLock::hasQueuedThreads);

            control.applyEntry(
                    control.createEntry().setEventSpec(SPEC.toBuilder().setPriority(100)));

            assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
        } finally {
            control.routineAppendLock.unlock();
        }
        await().atMost(Duration.ofSeconds(30))
                .until(() ->
                        control.getState().findEvent("routine").orElseThrow().getRoundNumber() == 1);
        awaitSchedulerPasses();
        assertThat(getEvent().getRoundNumber()).isOne();
        assertThat(getEvent().assignedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void commitsThePresenceOfDevicesThatHaveJustConnected() {
        startScheduler();
        observePower(DEVICE_COUNT);

        await().atMost(Duration.ofSeconds(30))
                .until(() -> scheduler.getStandingQuote().getCapacityWatts() == 970_000);
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void newLeaderSelectsFromCommittedPresenceBeforeAnyNodeHasAnswered() {
        recordReports(DEVICE_COUNT);
        var answer = new CompletableFuture<List<ObservationAnswer>>();
        scheduler = RoundScheduler.startScheduler(
                NodeRuntime.SYSTEM,
                control,
                _ -> isConfirmed,
                new CellObservations(control.getState(), new DeviceObservations(), _ -> answer.join()),
                DispatchSettings.DEFAULT,
                new SimpleMeterRegistry());
        control.applyEntry(control.createEntry().setEventSpec(SPEC));

        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
        scheduler.close();
        answer.cancel(false);
    }

    @Test
    void listsTheDevicesOfARoundWhoseTableDelayedEntriesHaveReplaced() {
        control.isReplacingTables = true;
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));

        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
    }

    @Test
    void listsTheDevicesOfARoundWhoseCompactFormDerivesOtherDevices() {
        control.isLeader = false;
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));
        RoundEntry planned = new RoundPlanner(
                        PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT),
                        DispatchSettings.DEFAULT)
                .planRound(getEvent(), START_MILLIS, 1);
        var log = new DispatchLog(
                control,
                _ -> isConfirmed,
                (basis, round) -> {
                    RoundEntry.Builder compact = RoundCompactor.compactRound(basis, round).toBuilder();
                    compact.getDerivationBuilder().getRangesBuilder(0).setBoundaries(0, Long.MAX_VALUE);
                    return compact.build();
                },
                NodeRuntime.SYSTEM.getWaiter(),
                new SimpleMeterRegistry());

        assertThatIllegalStateException()
                .isThrownBy(() -> log.commitRound(getEvent(), planned))
                .withMessageContaining("proposed its listed form");

        assertThat(getEvent().assignedDevices().getCardinality()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void proposesTheCompactFormOnlyIfItIsConfirmed(boolean isRoundConfirmed) {
        isConfirmed = isRoundConfirmed;
        recordReports(DEVICE_COUNT);
        startScheduler();
        control.applyEntry(control.createEntry().setEventSpec(SPEC));

        assertThat(awaitRound(1).assignedDevices().getCardinality()).isEqualTo(200);
        assertThat(control.lastRound.hasDerivation()).isEqualTo(isRoundConfirmed);
    }

    private void startScheduler() {
        scheduler = RoundScheduler.startScheduler(
                NodeRuntime.SYSTEM,
                control,
                _ -> isConfirmed,
                PartitionReader.readWholeRegion(control.getState(), observations, DispatchSettings.DEFAULT),
                DispatchSettings.DEFAULT,
                new SimpleMeterRegistry());
    }

    private void observePower(int deviceCount) {
        for (int i = 0; i < deviceCount; i++) {
            observations.recordMeasurement(i, PowerMeasurement.packMeasurement(control.nowMillis, 1000, false), 1);
        }
    }

    private void recordReports(int deviceCount) {
        observePower(deviceCount);
        new PresencePlanner(
                        control.getState(),
                        new ObservedPresence(
                                PartitionReader.readWholeRegion(
                                        control.getState(), observations, DispatchSettings.DEFAULT),
                                DispatchSettings.DEFAULT))
                .commitAllChanges(
                        control.nowMillis,
                        entry -> control.applyEntry(control.createEntry().setPresence(entry)));
    }

    private CellEvent getEvent() {
        return control.getState().findEvent("E1").orElseThrow();
    }

    private CellEvent awaitRound(int roundNumber) {
        return await().atMost(Duration.ofSeconds(30))
                .until(this::getEvent, event -> event.getRoundNumber() == roundNumber);
    }

    /** Waits until the scheduler has run at least one whole pass. */
    private void awaitSchedulerPasses() {
        int expectedCount = control.leaderCheckCount.get() + 2;
        await().atMost(Duration.ofSeconds(30)).until(() -> control.leaderCheckCount.get() >= expectedCount);
    }

    private static final class FailingControlPlane extends FakeControlPlane {
        final AtomicInteger remainingFailureCount = new AtomicInteger();
        final ReentrantLock routineAppendLock = new ReentrantLock();
        final AtomicInteger leaderCheckCount = new AtomicInteger();
        volatile long nowMillis = START_MILLIS;
        volatile boolean isReplacingTables;
        volatile RoundEntry lastRound;
        volatile boolean conflictsWithArchive;

        @Override
        public boolean conflictsWithArchive() {
            return conflictsWithArchive;
        }

        @Override
        public long getRegionTimeMillis() {
            return nowMillis;
        }

        @Override
        public boolean isLeader() {
            leaderCheckCount.incrementAndGet();
            return isLeader;
        }

        @Override
        @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is the wait.
        public CompletableFuture<ControlResult> appendRound(RoundEntry round) {
            lastRound = round;
            if (round.getEventId().equals("routine")) {
                routineAppendLock.lock();
                routineAppendLock.unlock();
            }
            for (int i = 0; isReplacingTables && i < 2; i++) {
                applyEntry(createEntry().setPresence(PresenceEntry.getDefaultInstance()));
            }
            return remainingFailureCount.getAndDecrement() > 0
                    ? CompletableFuture.failedFuture(new IOException("No quorum"))
                    : super.appendRound(round);
        }
    }
}
