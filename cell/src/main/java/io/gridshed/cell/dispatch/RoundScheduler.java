package io.gridshed.cell.dispatch;

import io.gridshed.cell.control.CapacityQuoter;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellListener;
import io.gridshed.cellstate.selection.RoundCompactor;
import io.gridshed.dispatch.CellShed;
import io.gridshed.dispatch.ConfirmationPlanner;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.DispatchWarmUp;
import io.gridshed.dispatch.ObservedPresence;
import io.gridshed.dispatch.ReboundMeter;
import io.gridshed.dispatch.RoundPlanner;
import io.gridshed.dispatch.RoundQueue;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.proto.observation.TelemetryValue;
import io.gridshed.server.node.CommandBursts;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans and commits each running event's rounds while this node leads, and answers quotes whether it leads or not.
 *
 * <p>Safety does not depend on this class: the state machine rejects a round that was planned from an old state. Every
 * voter keeps a recent survey and a compiled planner, so that a new leader's first round is as fast as any other.
 */
public final class RoundScheduler implements CapacityQuoter, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoundScheduler.class);
    private static final String ROUNDS_TASK = "dispatch-rounds";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SURVEY_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(1);

    /** This many synthetic devices make the JIT compiler optimize the loops over devices. */
    static final int MAX_WARM_UP_DEVICE_COUNT = 40_000;

    private final ControlPlane control;
    private final CellObservations observations;
    private final DispatchSettings settings;
    private final RoundPlanner planner;
    private final Timer planningTimer;
    private final DispatchLog log;
    private final PresenceCommitter presence;
    private final NodeRuntime runtime;
    private final TaskRunner tasks;
    private final Signal eventChanges;
    private final RoundQueue queue = new RoundQueue();

    /** The events whose last round threw an exception less than {@link #FAILURE_BACKOFF} ago. */
    private final Set<String> failedEventIds = ConcurrentHashMap.newKeySet();

    private volatile TelemetryValue availablePower = TelemetryValue.getDefaultInstance();
    private int warmedDeviceCount;
    private int dryRunCandidateCount;

    private RoundScheduler(
            NodeRuntime runtime,
            ControlPlane control,
            DispatchLog.Confirmer confirmer,
            CellObservations observations,
            DispatchSettings settings,
            MeterRegistry metrics) {
        this.runtime = runtime;
        tasks = new TaskRunner(runtime, metrics);
        eventChanges = new Signal(runtime.getWaiter());
        this.control = control;
        this.observations = observations;
        this.settings = settings;
        planner = new RoundPlanner(observations, settings);
        planningTimer = Timer.builder("gridshed.dispatch.planning")
                .description("Time to plan one round")
                .register(metrics);
        log = new DispatchLog(control, confirmer, RoundCompactor::compactRound, runtime.getWaiter(), metrics);
        presence =
                new PresenceCommitter(control, new ObservedPresence(observations, settings), log, runtime.getWaiter());
    }

    public static DispatchSettings readSettings(NodeContext context) {
        return context.config().getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT);
    }

    public static RoundScheduler startScheduler(
            NodeContext context, CellControl control, CellObservations observations) {
        DispatchSettings settings = readSettings(context);
        new DispatchMetrics(control, context.node().site(), settings).bindTo(context.metrics());
        return startScheduler(
                context.runtime(), control, control::confirmRound, observations, settings, context.metrics());
    }

    static RoundScheduler startScheduler(
            NodeRuntime runtime,
            ControlPlane control,
            DispatchLog.Confirmer confirmer,
            CellObservations observations,
            DispatchSettings settings,
            MeterRegistry metrics) {
        var scheduler = new RoundScheduler(runtime, control, confirmer, observations, settings, metrics);
        control.getState().addListener(new CellListener() {
            @Override
            public void handleEventChange(CellEvent event) {
                if (RoundQueue.isChanged(event)) {
                    scheduler.eventChanges.notifyWaiter();
                }
                LOG.debug(
                        "stage=applied event_id={} revision={} round={}",
                        event.getEventId(),
                        event.getSpec().getRevision(),
                        event.getRoundNumber());
            }
        });
        scheduler.tasks.repeatTask(ROUNDS_TASK, Duration.ZERO, scheduler::requestDueRounds);
        scheduler.tasks.repeatTask("dispatch-presence", scheduler.presence::getPollInterval, scheduler::commitPresence);
        scheduler.tasks.repeatTask("dispatch-survey", SURVEY_CHECK_INTERVAL, scheduler::refreshSurvey);
        scheduler.tasks.repeatTask("dispatch-rebound", IDLE_POLL_INTERVAL, scheduler::measureRebounds);
        scheduler.tasks.repeatTask("dispatch-confirmations", CONFIRMATION_INTERVAL, scheduler::commitConfirmations);
        return scheduler;
    }

    @Override
    public CapacityQuote quoteCapacity(EventSpec spec) {
        return planner.quoteCapacity(spec, control.getRegionTimeMillis());
    }

    @Override
    public CapacityForecast forecastCapacity(EventSpec template) {
        return planner.forecastCapacity(template, control.getRegionTimeMillis());
    }

    @Override
    public CapacityQuote getStandingQuote() {
        CapacityQuote quote = planner.getStandingQuote();
        return CapacityQuote.newBuilder()
                .setCapacityWatts(quote.getCapacityWatts())
                .setUnreportedRatedWatts(quote.getUnreportedRatedWatts())
                .build();
    }

    @Override
    public TelemetryValue getAvailablePower() {
        return availablePower;
    }

    @Override
    public TelemetryValue getShedPower() {
        return CellShed.sumEvents(control.getState().getEvents(), control.getRegionTimeMillis(), settings);
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void requestDueRounds() throws InterruptedException {
        boolean hasRunningEvent = control.getState().getEvents().stream().anyMatch(CellEvent::isRunning);
        eventChanges.awaitNotification(hasRunningEvent ? POLL_INTERVAL : IDLE_POLL_INTERVAL);
        if (canDispatch()) {
            long nowMillis = control.getRegionTimeMillis();
            control.getState().getEvents().stream()
                    .filter(event -> RoundSchedule.isRoundDue(event, nowMillis, settings)
                            && !failedEventIds.contains(event.getEventId()))
                    .forEach(event -> queue.requestRound(event, nowMillis));
            startRounds();
        }
    }

    private void startRounds() {
        for (Optional<String> next = queue.startNextRound(); next.isPresent(); next = queue.startNextRound()) {
            String eventId = next.get();
            tasks.startTask(ROUNDS_TASK, () -> runQueuedRound(eventId));
        }
    }

    /** A failure leaves the assignment as it is, and must not delay the rounds of other events. */
    private void runQueuedRound(String eventId) throws InterruptedException {
        boolean hasFailed = !tasks.runGuarded(ROUNDS_TASK, () -> runRoundIfDue(eventId)) && failedEventIds.add(eventId);
        queue.finishRound(eventId);
        startRounds();
        if (hasFailed) {
            runtime.getWaiter().sleepFor(FAILURE_BACKOFF);
            failedEventIds.remove(eventId);
        }
    }

    private boolean canDispatch() {
        return control.isLeader()
                && control.isClockValid()
                && control.getState().isDispatchEnabled()
                && !control.conflictsWithArchive();
    }

    private void runRoundIfDue(String eventId) throws InterruptedException {
        long nowMillis = control.getRegionTimeMillis();
        CellEvent event = control.getState().findEvent(eventId).orElseThrow();
        if (canDispatch() && RoundSchedule.isRoundDue(event, nowMillis, settings)) {
            log.commitRound(
                    event,
                    planningTimer.record(() -> planner.planRound(
                            event, nowMillis, runtime.getRandom().nextLong())));
        }
    }

    private void measureRebounds() throws InterruptedException {
        for (CellEvent listed : control.getState().getEvents()) {
            long nowMillis = control.getRegionTimeMillis();
            if (ReboundMeter.isMeasurementDue(listed, nowMillis, settings) && canDispatch()) {
                CellEvent event =
                        control.getState().findEvent(listed.getEventId()).orElse(listed);
                log.commitRebound(planner.measureRebound(event, nowMillis));
            }
        }
    }

    private void commitPresence() throws InterruptedException {
        if (canDispatch()) {
            presence.commitDueChanges();
        }
    }

    private void commitConfirmations() throws InterruptedException {
        if (!canDispatch()) {
            return;
        }
        Optional<ConfirmationsEntry> entry = ConfirmationPlanner.planEntry(observations, control.getRegionTimeMillis());
        if (entry.isPresent()) {
            log.commitConfirmations(entry.get());
        }
    }

    @SuppressWarnings("ReferenceEquality") // Identity shows a new quote, even with equal figures.
    private void refreshSurvey() throws InterruptedException {
        while (!control.isClockValid()) {
            runtime.getWaiter().sleepFor(POLL_INTERVAL);
        }
        CommandBursts.PROCESS.awaitTurn();
        CapacityQuote previousQuote = planner.getStandingQuote();
        int deviceCount = Math.min(MAX_WARM_UP_DEVICE_COUNT, planner.refreshSurvey(control.getRegionTimeMillis()));
        CapacityQuote quote = planner.getStandingQuote();
        if (quote != previousQuote) {
            availablePower = TelemetryValue.newBuilder()
                    .setWatts(planner.getAvailableWatts())
                    .setTimeMillis(control.getRegionTimeMillis())
                    .setIsUncertain(quote.getUnreportedRatedWatts() > 0)
                    .build();
        }
        if (deviceCount > 2 * warmedDeviceCount && runtime.shouldWarmUp()) {
            warmedDeviceCount = deviceCount;
            DispatchWarmUp.runEvents(settings, deviceCount, control.getRegionTimeMillis());
        }
        int candidateCount = planner.getStandingQuote().getCandidateCount();
        if (candidateCount > Math.max(MAX_WARM_UP_DEVICE_COUNT, 2 * dryRunCandidateCount)) {
            dryRunCandidateCount = candidateCount;
            planner.runDryRound(control.getRegionTimeMillis());
        }
    }
}
