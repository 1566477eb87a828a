package io.gridshed.center.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.center.events.TelemetrySampler;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.auth.Authenticator;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Serves telemetry samples, one at a time or as server-sent events. */
public final class TelemetryRoutes {
    private static final int MAX_STREAM_COUNT = 256;

    private final TelemetrySampler sampler;
    private final Authenticator authenticator;
    private final Predicate<String> isTokenRevoked;
    private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);

    public TelemetryRoutes(NodeContext context, TelemetrySampler sampler, Predicate<String> isTokenRevoked) {
        this.sampler = sampler;
        this.isTokenRevoked = isTokenRevoked;
        authenticator = new Authenticator(
                new TokenAuthority(context.secrets().readTokenSecrets()), context.timeSource(), isTokenRevoked);
    }

    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "GET",
                                "/v1/telemetry",
                                Permission.READ_TELEMETRY,
                                "Read the load, shed and available MW")
                        .respondWithJson(TelemetrySample.class, _ -> sampler.takeSample()),
                Route.defineRoute(
                                "GET",
                                TelemetrySample.STREAM_PATH,
                                Permission.READ_TELEMETRY,
                                "Receive a telemetry sample every 2 s, as server-sent events")
                        .respondWithStream(TelemetrySample.MEDIA_TYPE, this::streamSamples));
    }

    /** An open stream needs no quorum. It ends when this node applies its token's revocation. */
    private void streamSamples(Request request, OutputStream output) throws IOException {
        if (request.isHeadRequest()) {
            return;
        }
        if (!streamPermits.tryAcquire()) {
            throw ProblemType.OVERLOADED.createException(
                    "This node serves its limit of " + MAX_STREAM_COUNT + " telemetry streams");
        }
        Principal principal = request.getPrincipal();
        long intervalMillis = TelemetrySample.INTERVAL.toMillis();
        try {
            output.write("retry: 500\n\n".getBytes(UTF_8));
            Instant lastTime = Instant.MIN;
            while (!authenticator.hasExpired(principal) && !isTokenRevoked.test(principal.tokenId())) {
                TelemetrySample sample = sampler.takeSample();
                if (!sample.time().equals(lastTime)) {
                    lastTime = sample.time();
                    output.write(("data: " + Mappers.JSON.writeValueAsString(sample) + "\n\n").getBytes(UTF_8));
                    output.flush();
                }
                Thread.sleep(Math.clamp(
                        lastTime.toEpochMilli()
                                + intervalMillis
                                - sampler.clock().getEpochMillis(),
                        1,
                        intervalMillis));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            streamPermits.release();
        }
    }
}
