package io.gridshed.connector;

import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.http.HttpClients;
import io.gridshed.connector.link.ProcessProbe.Readiness;
import java.io.IOException;
import java.net.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import okhttp3.Dns;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import org.jspecify.annotations.Nullable;

/** Asks the connector processes of a cluster whether they are ready. */
public final class ConnectorMonitor {
    /** @param startedAt identifies the process. One of 0.3.0 does not report it. */
    public record Status(boolean isReady, @Nullable Instant startedAt) {}

    private final OkHttpClient client;

    public ConnectorMonitor(Path authorityFile) {
        client = HttpClients.createBuilder(authorityFile, Dns.SYSTEM)
                .proxy(Proxy.NO_PROXY)
                .callTimeout(Duration.ofSeconds(2))
                .build();
    }

    /** Asks all {@code processes} concurrently. */
    CompletableFuture<Readiness> probeProcesses(List<ConnectorProcessConfig> processes) {
        return processes.stream()
                .map(process -> CompletableFuture.supplyAsync(() -> probeProcess(process), Thread::startVirtualThread))
                .reduce(
                        CompletableFuture.completedFuture(Readiness.NOT_READY),
                        (first, second) -> first.thenCombine(second, Comparators::max));
    }

    public boolean isReady(ConnectorProcessConfig process) {
        return probeProcess(process) == Readiness.READY;
    }

    private Readiness probeProcess(ConnectorProcessConfig process) {
        return findStatus(process)
                .map(status -> status.isReady() ? Readiness.READY : Readiness.NOT_READY)
                .orElse(Readiness.UNREACHABLE);
    }

    /** Returns nothing if the process does not answer. */
    public Optional<Status> findStatus(ConnectorProcessConfig process) {
        var request = new Request.Builder()
                .url("https://" + HostAndPort.fromParts(process.publicHost(), process.getStatusPort())
                        + "/health/ready")
                .header("Connection", "close")
                .build();
        try (var response = client.newCall(request).execute()) {
            String startedAt = response.header(StatusServer.START_TIME_HEADER);
            return Optional.of(
                    new Status(response.isSuccessful(), startedAt == null ? null : Instant.parse(startedAt)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
