package io.gridshed.simulator.runner;

import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.StatusLatencyRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/** Sends status requests to the center, and records the latency of each under a subject. Thread-safe. */
final class StatusClient {
    private final OperatorClient center;
    private final int deviceCount;
    private final HistoryWriter history;
    private final Random random = new Random(0);

    StatusClient(OperatorClient center, int deviceCount, HistoryWriter history) {
        this.center = center;
        this.deviceCount = deviceCount;
        this.history = history;
    }

    Optional<EventStatus> findEventStatus(String subject, String eventId, Duration maxAge) {
        return fetchStatus(subject, () -> center.getEventStatus(eventId, maxAge));
    }

    /** Reads a random device's status only to measure the latency. */
    void probeDevice(String subject) {
        String deviceId = Population.formatDeviceId(random.nextInt(deviceCount));
        var _ = fetchStatus(subject, () -> center.getDevice(deviceId));
    }

    private <T> Optional<T> fetchStatus(String subject, Supplier<T> request) {
        long sentMicros = ReferenceClock.getMicros();
        Optional<T> status = Optional.empty();
        try {
            status = Optional.of(request.get());
        } catch (ProblemException _) {
            // Faults make the center unavailable at times. The record counts the failure.
        }
        if (!Thread.currentThread().isInterrupted()) {
            history.appendRecord(
                    HistoryFile.STATUS_LATENCY,
                    new StatusLatencyRecord(subject, sentMicros, ReferenceClock.getMicros(), status.isEmpty()));
        }
        return status;
    }
}
