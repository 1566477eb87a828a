package io.gridshed.simulator.runner;

import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** One node's metrics in the Prometheus text format. */
public record MetricsPage(String text) {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

    public static MetricsPage fetchPage(OperatorClient node) throws IOException {
        try (InputStream body =
                node.openResponse(ApiRequest.createRequest("GET", "/metrics").withAttemptTimeout(ATTEMPT_TIMEOUT))) {
            return new MetricsPage(new String(body.readAllBytes(), StandardCharsets.UTF_8));
        }
    }

    /** Returns the sum of the series whose lines start with {@code prefix}, if there are any. */
    public Optional<Double> findSum(String prefix) {
        return streamValues(prefix).reduce(Double::sum);
    }

    public Optional<Double> findMaximum(String prefix) {
        return streamValues(prefix).reduce(Double::max);
    }

    private Stream<Double> streamValues(String prefix) {
        return text.lines()
                .filter(line -> line.startsWith(prefix))
                .map(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }

    public double getSum(String prefix) {
        return findSum(prefix).orElseThrow(() -> new IllegalStateException("No metric starts with prefix=" + prefix));
    }
}
