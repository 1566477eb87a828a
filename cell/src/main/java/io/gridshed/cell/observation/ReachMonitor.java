package io.gridshed.cell.observation;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Measures reach time: how long after an event or a cancel has arrived in this cell 95% of its online devices have confirmed
 * it. Every voter measures, so a failover loses no case. It asks about a sample, so its cost does not grow with the event.
 * One thread calls {@link #runOnce}.
 */
public final class ReachMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The measurement ends here, so that an alert does not wait for devices that never confirm. */
    private static final Duration TARGET = Duration.ofSeconds(60);

    /** A device is online if it was heard this long before the command, or later. */
    private static final Duration ONLINE_WINDOW = Duration.ofSeconds(60);

    private static final double REACHED_FRACTION = 0.95;

    /** With fewer, a few devices that have just gone offline would miss the target. */
    private static final int MIN_DEVICE_COUNT = 100;

    /** The standard error of the confirmed fraction is then 0.5%. */
    private static final int SAMPLE_SIZE = 2000;

    /** A cancel of thousands of feeder events must not cause thousands of queries, so only the largest are measured. */
    private static final int MAX_MEASUREMENT_COUNT = 8;

    private record Measurement(Timer timer, long startMillis, int deviceCount, Supplier<RoaringBitmap> getSample) {}

    private final CellObservations observations;
    private final Timer eventTimer;
    private final Timer cancelTimer;
    private final List<Measurement> measurements = new ArrayList<>();

    /** Entries up to this index were replayed, or have been examined. */
    private long examinedIndex = Long.MAX_VALUE;

    public ReachMonitor(CellObservations observations, MeterRegistry metrics, Tags tags) {
        this.observations = observations;
        eventTimer = createTimer(metrics, tags.and("command", "event"));
        cancelTimer = createTimer(metrics, tags.and("command", "cancel"));
    }

    /** Returns the monitor's task, which the caller closes. */
    public static TaskRunner startMonitor(NodeContext context, CellControl control, CellObservations observations) {
        var monitor = new ReachMonitor(
                observations,
                context.metrics(),
                Tags.of("region", context.node().site()));
        TaskRunner tasks = context.createTaskRunner();
        tasks.repeatTask("reach-time", POLL_INTERVAL, () -> {
            if (control.getLog().getStatus().isReady() && control.isClockValid()) {
                monitor.runOnce(control.getRegionTimeMillis());
            }
        });
        return tasks;
    }

    /** Call it only once the node has caught up. It blocks until the nodes answer. */
    public void runOnce(long nowMillis) {
        long appliedIndex = observations.state().getAppliedIndex();
        if (appliedIndex > examinedIndex) {
            for (CellEvent event : observations.state().getEvents()) {
                startFirstRound(event, appliedIndex);
                startCancel(event, appliedIndex);
            }
        }
        examinedIndex = appliedIndex;
        measurements.sort(Comparator.comparingInt(Measurement::deviceCount).reversed());
        measurements
                .subList(Math.min(measurements.size(), MAX_MEASUREMENT_COUNT), measurements.size())
                .clear();
        measurements.removeIf(measurement -> finishIfDue(measurement, nowMillis));
    }

    private void startFirstRound(CellEvent event, long appliedIndex) {
        if (event.rounds().isEmpty()) {
            return;
        }
        AssignmentChange change = event.rounds().getFirst().change();
        if (isNewEntry(change.logIndex(), appliedIndex)) {
            EventRevision revision = Iterables.getLast(
                    Iterables.filter(event.revisions(), earlier -> earlier.logIndex() <= change.logIndex()));
            long dueMillis = Math.max(revision.timeMillis(), RoundSchedule.getSelectionMillis(revision.spec()));
            startMeasurement(eventTimer, Math.min(dueMillis, change.timeMillis()), change.addedDevices());
        }
    }

    /** Under a ramp, the devices stay assigned until they have returned. */
    private void startCancel(CellEvent event, long appliedIndex) {
        if (event.revisions().getLast().cancelMillis() == 0) {
            return;
        }
        Optional<EventRevision> cancel = event.revisions().stream()
                .filter(revision -> revision.cancelMillis() != 0)
                .findFirst()
                .filter(revision -> isNewEntry(revision.logIndex(), appliedIndex));
        if (cancel.isPresent()) {
            RoaringBitmap devices = event.assignedDevices().clone();
            event.changes().stream()
                    .filter(change -> change.logIndex() >= cancel.get().logIndex())
                    .forEach(change -> devices.or(change.releasedDevices()));
            startMeasurement(cancelTimer, cancel.get().timeMillis(), devices);
        }
    }

    private boolean isNewEntry(long logIndex, long appliedIndex) {
        return logIndex > examinedIndex && logIndex <= appliedIndex;
    }

    private void startMeasurement(Timer timer, long startMillis, RoaringBitmap devices) {
        int deviceCount = devices.getCardinality();
        if (deviceCount >= MIN_DEVICE_COUNT) {
            measurements.add(
                    new Measurement(timer, startMillis, deviceCount, Suppliers.memoize(() -> drawSample(devices))));
        }
    }

    private static RoaringBitmap drawSample(RoaringBitmap devices) {
        int deviceCount = devices.getCardinality();
        int sampleSize = Math.min(deviceCount, SAMPLE_SIZE);
        return RoaringBitmap.bitmapOf(IntStream.range(0, sampleSize)
                .map(index -> devices.select((int) ((long) index * deviceCount / sampleSize)))
                .toArray());
    }

    private boolean finishIfDue(Measurement measurement, long nowMillis) {
        Duration elapsed = Duration.ofMillis(Math.max(0, nowMillis - measurement.startMillis()));
        boolean isDue = elapsed.compareTo(TARGET) > 0 || isReached(measurement);
        if (isDue) {
            measurement.timer().record(elapsed);
        }
        return isDue;
    }

    private boolean isReached(Measurement measurement) {
        RoaringBitmap confirmed =
                observations.filterConfirmedDevices(measurement.getSample().get());
        if (confirmed.isEmpty()) {
            return false;
        }
        int awaitedCount = observations.countHeardDevices(
                RoaringBitmap.andNot(measurement.getSample().get(), confirmed),
                measurement.startMillis() - ONLINE_WINDOW.toMillis());
        return confirmed.getCardinality() >= REACHED_FRACTION * (confirmed.getCardinality() + awaitedCount);
    }

    private static Timer createTimer(MeterRegistry metrics, Tags tags) {
        return Timer.builder("gridshed.reach")
                .description("From the arrival of an event or a cancel until 95% of its online devices have confirmed")
                .tags(tags)
                .serviceLevelObjectives(LongStream.of(1, 2, 3, 5, 10, 20, 30, TARGET.toSeconds())
                        .mapToObj(Duration::ofSeconds)
                        .toArray(Duration[]::new))
                .register(metrics);
    }
}
