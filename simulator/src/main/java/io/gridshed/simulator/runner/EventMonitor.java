package io.gridshed.simulator.runner;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.RoundStatus;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.history.EventStatusRecord;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.Step;
import io.gridshed.simulator.scenario.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Watches running events through the operator API: it records the reported shed, prints rounds and fires triggers. */
final class EventMonitor implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TRIGGER_POLL_INTERVAL = Duration.ofMillis(5);

    /** Only the newest events are polled, so that a pass takes about one interval. */
    private static final int MAX_POLLED_EVENT_COUNT = 16;

    private final StatusClient client;
    private final Supplier<List<String>> eventIdSource;
    private final Fleet fleet;
    /** Shards are equal samples of the fleet, so this factor extrapolates from one to all. */
    private final int shardCount;

    private final HistoryWriter history;
    private final RunLog log;
    private final Map<String, Integer> printedRoundByEventId = new HashMap<>();
    private final Set<String> endedEventIds = new HashSet<>();
    private final Thread thread =
            Thread.ofPlatform().name("event-monitor").daemon().unstarted(this::pollEvents);

    EventMonitor(
            StatusClient client,
            Supplier<List<String>> eventIdSource,
            Fleet fleet,
            Shard shard,
            HistoryWriter history,
            RunLog log) {
        this.client = client;
        this.eventIdSource = eventIdSource;
        this.fleet = fleet;
        shardCount = shard.count();
        this.history = history;
        this.log = log;
    }

    void startPolling() {
        thread.start();
    }

    /** Compares the devices that rounds have added since this call with those that have received their command. */
    void waitForTrigger(Step.Trigger trigger, long dueMicros) throws InterruptedException {
        long deadlineMicros = dueMicros + Timeline.toMicros(trigger.timeoutSeconds());
        long initialAddedCount = countAddedDevices();
        long initialReceivedCount = countReceivedCommands();
        Timeline.sleepUntil(dueMicros);
        long addedCount = 0;
        // A status request takes about as long as the commands do, so it must not delay the comparison.
        CompletableFuture<Long> statusRequest = CompletableFuture.completedFuture(initialAddedCount);
        while (ReferenceClock.getMicros() < deadlineMicros) {
            if (statusRequest.isDone()) {
                addedCount = statusRequest.join() - initialAddedCount;
                statusRequest = CompletableFuture.supplyAsync(this::countAddedDevices, Thread::startVirtualThread);
            }
            long receivedCount = countReceivedCommands() - initialReceivedCount;
            // A routine round of a few devices is not the addition that the step is meant to race.
            if (addedCount > initialAddedCount / 20 && receivedCount >= trigger.addedDeviceFraction() * addedCount) {
                log.printProgress(
                        "trigger: %d of %d added devices have their command".formatted(receivedCount, addedCount));
                return;
            }
            Thread.sleep(TRIGGER_POLL_INTERVAL);
        }
        log.printProgress("trigger: timeout_s=" + trigger.timeoutSeconds() + " has passed");
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private long countAddedDevices() {
        return eventIdSource.get().stream()
                .flatMap(eventId -> findStatus(eventId, Duration.ZERO).stream())
                .flatMap(status -> status.listCellStatuses().stream())
                .flatMap(region -> region.rounds().stream())
                .mapToLong(RoundStatus::addedCount)
                .sum();
    }

    private long countReceivedCommands() {
        return eventIdSource.get().stream()
                .mapToLong(eventId -> fleet.getEventTruth(eventId).addedCount() * (long) shardCount)
                .sum();
    }

    private void pollEvents() {
        try {
            while (true) {
                Thread.sleep(POLL_INTERVAL);
                List<String> openEventIds = eventIdSource.get().stream()
                        .filter(eventId -> !endedEventIds.contains(eventId))
                        .toList();
                for (String eventId : openEventIds.subList(
                        Math.max(0, openEventIds.size() - MAX_POLLED_EVENT_COUNT), openEventIds.size())) {
                    findStatus(eventId, POLL_INTERVAL.multipliedBy(2)).ifPresent(this::recordStatus);
                    client.probeDevice("device");
                }
            }
        } catch (InterruptedException _) {
            // The run has ended.
        }
    }

    private void recordStatus(EventStatus status) {
        String eventId = status.event().eventId();
        EventState state = status.event().state();
        if (state == EventState.ENDED || state == EventState.CANCELLED) {
            endedEventIds.add(eventId);
            return;
        }
        Double measuredMw = status.measuredMw();
        if (measuredMw != null && status.unmeasuredRegions().isEmpty()) {
            history.appendRecord(
                    HistoryFile.EVENT_STATUS,
                    new EventStatusRecord(
                            ReferenceClock.getMicros() - status.ageMs() * 1000,
                            eventId,
                            measuredMw,
                            computeMarginMw(status.listCellStatuses())));
        }
        int roundCount = status.listCellStatuses().stream()
                .map(RegionEventStatus::rounds)
                .mapToInt(rounds -> rounds.isEmpty() ? 0 : rounds.getLast().round())
                .max()
                .orElse(0);
        if (roundCount > printedRoundByEventId.getOrDefault(eventId, 0)) {
            printedRoundByEventId.put(eventId, roundCount);
            log.printProgress(String.format(
                    Locale.ROOT,
                    "%s round %2d: target %.2f MW, measured %s, true %.2f MW, %,d of %,d devices confirmed%s",
                    eventId,
                    roundCount,
                    status.event().targetMw(),
                    measuredMw == null ? "not yet" : String.format(Locale.ROOT, "%.2f MW", measuredMw),
                    fleet.getEventTruth(eventId).shedWatts() / 1e6 * shardCount,
                    status.confirmedCount(),
                    status.assignedCount(),
                    status.unreachableRegions().isEmpty() ? "" : ", without " + status.unreachableRegions()));
        }
    }

    private Optional<EventStatus> findStatus(String eventId, Duration maxAge) {
        return client.findEventStatus("event", eventId, maxAge);
    }

    /** The regions' sampling errors are independent, whereas their unobserved shed adds up. */
    private static double computeMarginMw(List<RegionEventStatus> regions) {
        double samplingMw = 0;
        double unobservedMw = 0;
        for (RegionEventStatus region : regions) {
            double regionUnobservedMw = Objects.requireNonNullElse(region.unobservedMw(), 0.0);
            samplingMw =
                    Math.hypot(samplingMw, Objects.requireNonNullElse(region.marginMw(), 0.0) - regionUnobservedMw);
            unobservedMw += regionUnobservedMw;
        }
        return samplingMw + unobservedMw;
    }
}
