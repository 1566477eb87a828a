package io.gridshed.region.dispatch;

import io.gridshed.core.dispatch.DispatchSettings;
import io.gridshed.core.dispatch.DispatchWarmUp;
import io.gridshed.core.dispatch.RoundPass;
import io.gridshed.core.dispatch.RoundPlanner;
import io.gridshed.core.dispatch.RoundSchedule;
import io.gridshed.core.dispatch.UsageWaivers;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionListener;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.core.region.proto.UsageWaiverEntry;
import io.gridshed.region.control.CapacityQuoter;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans and commits each running event's rounds while this node leads, and answers quotes whether it leads or not.
 *
 * <p>Safety does not depend on this class: the state machine rejects a round that was planned from an old state. Every
 * node keeps a recent survey and a compiled planner, so that a new leader's first round is as fast as any other.
 */
public final class RoundScheduler implements CapacityQuoter, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoundScheduler.class);
    private static final String ROUNDS_TASK = "dispatch-rounds";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(10);
    private static final Duration WAIVER_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(1);

    /** This many synthetic devices make the JIT compiler optimize the loops over devices. */
    private static final int MAX_WARM_UP_DEVICE_COUNT = 40_000;

    private final ControlPlane control;
    private final DeviceObservations observations;
    private final DispatchSettings settings;
    private final RoundPlanner planner;
    private final Timer planningTimer;
    private final Counter failedRoundCounter;
    private final NodeRuntime runtime;
    private final TaskRunner tasks;
    private final Signal eventChanges;
    private final Signal emergencyChanges;
    private final Map<String, Lock> locksByEventId = new ConcurrentHashMap<>();

    private int warmedDeviceCount;

    private RoundScheduler(
            NodeRuntime runtime,
            ControlPlane control,
            DeviceObservations observations,
            DispatchSettings settings,
            MeterRegistry metrics) {
        this.runtime = runtime;
        tasks = new TaskRunner(runtime, metrics);
        eventChanges = new Signal(runtime.getWaiter());
        emergencyChanges = new Signal(runtime.getWaiter());
        this.control = control;
        this.observations = observations;
        this.settings = settings;
        planner = new RoundPlanner(control.getState(), observations, settings);
        planningTimer = Timer.builder("gridshed.dispatch.planning")
                .description("Time to plan one round")
                .register(metrics);
        failedRoundCounter = Counter.builder("gridshed.dispatch.failed.rounds")
                .description("Rounds that were rejected or not committed in time")
                .register(metrics);
    }

    public static RoundScheduler startScheduler(
            NodeContext context, ControlPlane control, DeviceObservations observations) {
        DispatchSettings settings =
                context.config().getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT);
        new DispatchMetrics(control, context.node().site()).bindTo(context.metrics());
        return startScheduler(context.runtime(), control, observations, settings, context.metrics());
    }

    static RoundScheduler startScheduler(
            NodeRuntime runtime,
            ControlPlane control,
            DeviceObservations observations,
            DispatchSettings settings,
            MeterRegistry metrics) {
        var scheduler = new RoundScheduler(runtime, control, observations, settings, metrics);
        control.getState().addListener(new RegionListener() {
            @Override
            public void handleEventChange(RegionEvent event) {
                if (RoundPass.isChangedEmergency(event)) {
                    scheduler.emergencyChanges.notifyWaiter();
                }
                scheduler.eventChanges.notifyWaiter();
                LOG.debug(
                        "stage=applied event_id={} revision={} round={}",
                        event.getEventId(),
                        event.getSpec().getRevision(),
                        event.getRoundNumber());
            }
        });
        scheduler.tasks.repeatTask(ROUNDS_TASK, Duration.ZERO, scheduler::runDueRounds);
        scheduler.tasks.repeatTask("dispatch-emergencies", Duration.ZERO, scheduler::runEmergencyRounds);
        scheduler.tasks.repeatTask("dispatch-survey", SURVEY_INTERVAL, scheduler::refreshSurvey);
        scheduler.tasks.repeatTask("dispatch-waivers", WAIVER_INTERVAL, scheduler::commitWaivers);
        return scheduler;
    }

    @Override
    public CapacityQuote quoteCapacity(EventSpec spec) {
        return planner.quoteCapacity(spec, control.getRegionTimeMillis());
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void runDueRounds() throws InterruptedException {
        boolean hasRunningEvent = control.getState().getEvents().stream().anyMatch(RegionEvent::isRunning);
        eventChanges.awaitNotification(hasRunningEvent ? POLL_INTERVAL : IDLE_POLL_INTERVAL);
        if (!runPass(new RoundPass(control.getState(), settings))) {
            eventChanges.awaitNotification(FAILURE_BACKOFF);
        }
    }

    /**
     * Gives a new or changed emergency its round beside the one in progress. The other pass then takes that emergency
     * too, and so pauses at its lock. It also repeats a round that fails here.
     */
    private void runEmergencyRounds() throws InterruptedException {
        if (emergencyChanges.awaitNotification(SURVEY_INTERVAL)) {
            var _ = runPass(new RoundPass(control.getState(), settings, RoundPass::isChangedEmergency));
        }
    }

    /** Returns false if a round has thrown an exception. */
    private boolean runPass(RoundPass pass) {
        boolean hasFailed = false;
        while (canDispatch()) {
            Optional<RegionEvent> event = pass.takeNextEvent(control.getRegionTimeMillis());
            if (event.isEmpty()) {
                break;
            }
            // A failure leaves the assignment as it is, and must not delay the rounds of other events.
            hasFailed |= !tasks.runGuarded(
                    ROUNDS_TASK, () -> runRoundIfDue(event.get().getEventId()));
        }
        return !hasFailed;
    }

    private boolean canDispatch() {
        return control.isLeader()
                && control.isClockValid()
                && control.getState().isDispatchEnabled();
    }

    private void runRoundIfDue(String eventId) throws InterruptedException {
        Lock lock = locksByEventId.computeIfAbsent(eventId, _ -> new ReentrantLock());
        lock.lockInterruptibly();
        try {
            long nowMillis = control.getRegionTimeMillis();
            RegionEvent event = control.getState().findEvent(eventId).orElseThrow();
            if (RoundSchedule.isRoundDue(event, nowMillis, settings)) {
                commitRound(planningTimer.record(() ->
                        planner.planRound(event, nowMillis, runtime.getRandom().nextLong())));
            }
        } finally {
            lock.unlock();
        }
    }

    private void commitRound(RoundEntry round) throws InterruptedException {
        int roundNumber = round.getPreviousRoundNumber() + 1;
        LOG.debug(
                "stage=planned event_id={} round={} byte_count={}",
                round.getEventId(),
                roundNumber,
                round.getSerializedSize());
        try {
            ControlResult result = awaitAppend(control.appendRound(round));
            if (result.getRejection() == Rejection.REJECTION_NONE) {
                return;
            }
            LOG.info("{}", result.getDetail());
        } catch (ExecutionException | TimeoutException exception) {
            LOG.warn(
                    "event_id={} round={} has an unknown outcome: {}",
                    round.getEventId(),
                    roundNumber,
                    exception.toString());
        }
        failedRoundCounter.increment();
    }

    private void commitWaivers() throws InterruptedException {
        if (!canDispatch()) {
            return;
        }
        for (UsageWaiverEntry waiver :
                UsageWaivers.planWaivers(control.getState(), observations, control::getRegionTimeMillis)) {
            try {
                int waivedCount = awaitAppend(control.appendUsageWaiver(waiver)).getUpdatedCount();
                LOG.debug("event_id={} waived_count={}", waiver.getEventId(), waivedCount);
            } catch (ExecutionException | TimeoutException exception) {
                LOG.warn(
                        "A usage waiver of event_id={} has an unknown outcome: {}",
                        waiver.getEventId(),
                        exception.toString());
            }
        }
    }

    private ControlResult awaitAppend(CompletableFuture<ControlResult> append)
            throws InterruptedException, ExecutionException, TimeoutException {
        var completion = new Signal(runtime.getWaiter());
        var _ = append.whenComplete((_, _) -> completion.notifyWaiter());
        completion.awaitNotification(APPEND_TIMEOUT);
        return append.get(0, TimeUnit.NANOSECONDS);
    }

    private void refreshSurvey() throws InterruptedException {
        while (!control.isClockValid()) {
            runtime.getWaiter().sleepFor(POLL_INTERVAL);
        }
        int deviceCount = Math.min(MAX_WARM_UP_DEVICE_COUNT, planner.refreshSurvey(control.getRegionTimeMillis()));
        if (deviceCount > 2 * warmedDeviceCount && runtime.shouldWarmUp()) {
            warmedDeviceCount = deviceCount;
            DispatchWarmUp.runEvents(settings, deviceCount, control.getRegionTimeMillis());
        }
    }
}
