package io.gridshed.cli.bench;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.fleet.population.Population;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;

/** Records when the simulated devices apply the commands of one event. Thread-safe. */
final class CommandArrivals {
    private final Population population;
    private volatile Recording recording = new Recording("");

    /** The commands that one entry of a region's control log caused. */
    private record Source(String region, long logIndex, boolean isCurtailment) {}

    private record Arrivals(long firstNanos, LongAdder count) {}

    /** The arrivals of one event. Times are from {@link System#nanoTime}. */
    static final class Recording {
        private final String eventId;
        private final Map<Source, Arrivals> arrivalsBySource = new ConcurrentHashMap<>();
        private final Map<String, CompletableFuture<Long>> releasesByDeviceId = new ConcurrentHashMap<>();
        private final CompletableFuture<String> curtailedDeviceId = new CompletableFuture<>();

        private Recording(String eventId) {
            this.eventId = eventId;
        }

        /** Returns when each of {@code regions} had its first curtailment, or nothing if one has none. */
        Optional<Long> findFirstCurtailmentNanos(List<String> regions) {
            return findLatestNanos(
                    regions,
                    /* isCurtailment= */ true,
                    Comparator.comparingLong(Arrivals::firstNanos).reversed());
        }

        /** The same for a cancel. Opt-outs and rounds release devices too, but the cancel's entry releases the most. */
        Optional<Long> findFirstCancelNanos(List<String> regions) {
            return findLatestNanos(
                    regions,
                    /* isCurtailment= */ false,
                    Comparator.comparingLong(arrivals -> arrivals.count().sum()));
        }

        /** Returns once the event's commands have grown by at most 2% in two seconds. */
        void awaitEndOfBurst() throws InterruptedException {
            long previousCount;
            do {
                previousCount = countArrivals();
                Thread.sleep(Duration.ofSeconds(2));
            } while (countArrivals() - previousCount > previousCount / 50);
        }

        /** Completes with a device that the event curtails, and that the load never opts out. */
        CompletableFuture<String> getCurtailedDeviceId() {
            return curtailedDeviceId;
        }

        /** Completes with the time of the device's next release. */
        CompletableFuture<Long> watchRelease(String deviceId) {
            return releasesByDeviceId.computeIfAbsent(deviceId, _ -> new CompletableFuture<>());
        }

        private long countArrivals() {
            return arrivalsBySource.values().stream()
                    .mapToLong(arrivals -> arrivals.count().sum())
                    .sum();
        }

        private Optional<Long> findLatestNanos(
                List<String> regions, boolean isCurtailment, Comparator<Arrivals> preference) {
            Map<String, Arrivals> arrivalsByRegion = new HashMap<>();
            arrivalsBySource.forEach((source, arrivals) -> {
                if (source.isCurtailment() == isCurtailment) {
                    arrivalsByRegion.merge(source.region(), arrivals, BinaryOperator.maxBy(preference));
                }
            });
            return arrivalsByRegion.keySet().containsAll(regions)
                    ? arrivalsByRegion.values().stream()
                            .map(Arrivals::firstNanos)
                            .max(Long::compare)
                    : Optional.empty();
        }
    }

    CommandArrivals(Population population) {
        this.population = population;
    }

    /** Ends the previous recording. */
    Recording startRecording(String eventId) {
        var started = new Recording(eventId);
        recording = started;
        return started;
    }

    void recordState(String deviceId, DesiredState state) {
        Recording current = recording;
        if (!state.eventId().equals(current.eventId)) {
            return;
        }
        int device = population.findDevice(deviceId);
        var source =
                new Source(population.getRegion(device), state.sequenceNumber().index(), state.isCurtailment());
        current.arrivalsBySource
                .computeIfAbsent(source, _ -> new Arrivals(System.nanoTime(), new LongAdder()))
                .count()
                .increment();
        CompletableFuture<Long> release = current.releasesByDeviceId.get(deviceId);
        if (!state.isCurtailment() && release != null) {
            release.complete(System.nanoTime());
        } else if (state.isCurtailment() && !current.curtailedDeviceId.isDone() && !HotFeeders.canOptOut(device)) {
            current.curtailedDeviceId.complete(deviceId);
        }
    }
}
