package io.gridshed.simulator.runner;

import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Requests status at a fixed rate while devices with a backlog reconnect. No request waits for an earlier one, so a
 * stall counts for as many samples as its length deserves.
 */
final class StormProbe implements AutoCloseable {
    private static final long EVENT_INTERVAL_MILLIS = 100;
    private static final long DEVICE_INTERVAL_MILLIS = 40;
    private static final double SECONDS_AFTER_SPREAD = 10;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("storm-probe").daemon().factory());
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong stormEndMicros = new AtomicLong();
    private volatile boolean hasBacklog;

    void startProbing(StatusClient client, Supplier<List<String>> eventIdSource) {
        scheduleRequests(DEVICE_INTERVAL_MILLIS, () -> client.probeDevice("device_in_storm"));
        scheduleRequests(EVENT_INTERVAL_MILLIS, () -> {
            List<String> eventIds = eventIdSource.get();
            if (!eventIds.isEmpty()) {
                var _ = client.findEventStatus("event_in_storm", eventIds.getLast(), Duration.ZERO);
            }
        });
    }

    void observeStep(DeviceStep step) {
        if (step instanceof DeviceStep.Disconnect disconnect && disconnect.backlogHours() > 0) {
            hasBacklog = true;
            if (disconnect.downtimeSeconds() > 0) {
                var _ = timer.schedule(
                        () -> startStorm(disconnect.spreadSeconds()),
                        Timeline.toMicros(disconnect.downtimeSeconds()),
                        TimeUnit.MICROSECONDS);
            }
        } else if (step instanceof DeviceStep.Reconnect reconnect && (hasBacklog || reconnect.backlogHours() > 0)) {
            startStorm(reconnect.spreadSeconds());
        }
    }

    /** Waits for the outstanding requests, since they are the slowest. */
    @Override
    public void close() {
        timer.shutdownNow();
        timer.close();
        requests.close();
    }

    private void startStorm(double spreadSeconds) {
        stormEndMicros.accumulateAndGet(
                ReferenceClock.getMicros() + Timeline.toMicros(spreadSeconds + SECONDS_AFTER_SPREAD), Math::max);
    }

    private void scheduleRequests(long intervalMillis, Runnable request) {
        Runnable tick = () -> {
            if (ReferenceClock.getMicros() < stormEndMicros.get()) {
                requests.execute(request);
            }
        };
        var _ = timer.scheduleAtFixedRate(tick, 0, intervalMillis, TimeUnit.MILLISECONDS);
    }
}
