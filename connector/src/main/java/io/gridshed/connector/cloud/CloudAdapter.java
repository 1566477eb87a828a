package io.gridshed.connector.cloud;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.connector.api.Adapter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AdapterProvider;
import io.gridshed.connector.api.AdapterSettings;
import io.gridshed.connector.cloud.VendorApi.QuotaException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the commands and the usage queries of one vendor account on a thread each, within the account's quota. */
public final class CloudAdapter implements Adapter {
    private static final Logger LOG = LoggerFactory.getLogger(CloudAdapter.class);

    /** Commands keep the rest of the quota, however much usage is due. */
    private static final double USAGE_QUOTA_FRACTION = 0.4;

    private static final Duration IDLE_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(4);

    /** Provides the kind {@code vendor_cloud}. */
    public static final class Provider implements AdapterProvider {
        @Override
        public String getKind() {
            return ConnectorConfig.VENDOR_CLOUD_KIND;
        }

        @Override
        public void checkSettings(String connectorName, JsonNode settings) {
            var _ = AdapterSettings.parseSettings(connectorName, settings, CloudSettings.class);
        }

        @Override
        public Adapter startAdapter(AdapterContext context) throws IOException {
            return new CloudAdapter(
                    context,
                    AdapterSettings.parseSettings(context.connectorName(), context.settings(), CloudSettings.class));
        }
    }

    @FunctionalInterface
    private interface Step {
        /** Returns whether a request was sent. */
        boolean runStep() throws IOException, InterruptedException;
    }

    private final HttpVendorApi vendor;
    private final List<Thread> threads;

    private CloudAdapter(AdapterContext context, CloudSettings settings) throws IOException {
        vendor = new HttpVendorApi(
                settings.url(), Files.readString(context.files().secretFile()).strip(), context.metrics());
        var usage = new UsageCollector(context.link(), vendor, settings.batchSize(), context.readingIntervalSeconds());
        var commands = new CommandReconciler(
                context.link(), vendor, settings.batchSize(), () -> System.nanoTime() / 1_000_000, usage);
        context.link().subscribeToEnrollments(commands::attachDevice);
        double requestsPerSecond = settings.requestsPerSecond() / context.regionCellCount();
        RateLimiter quota = RateLimiter.create(requestsPerSecond);
        RateLimiter usageQuota = RateLimiter.create(USAGE_QUOTA_FRACTION * requestsPerSecond);
        threads = List.of(
                Thread.ofPlatform()
                        .name("vendor-commands")
                        .daemon()
                        .start(() -> repeatStep(commands::runStep, List.of(quota))),
                Thread.ofPlatform()
                        .name("vendor-usage")
                        .daemon()
                        .start(() -> repeatStep(usage::runStep, List.of(usageQuota, quota))));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        vendor.close();
    }

    /** The permits precede the step, so that nothing waits between the read of a directive and its request. */
    private static void repeatStep(Step step, List<RateLimiter> quotas) {
        Duration retryDelay = IDLE_DELAY;
        try {
            while (!Thread.interrupted()) {
                quotas.forEach(RateLimiter::acquire);
                try {
                    while (!step.runStep()) {
                        Thread.sleep(IDLE_DELAY);
                    }
                    retryDelay = IDLE_DELAY;
                } catch (QuotaException e) {
                    Thread.sleep(e.getRetryDelay());
                } catch (IOException | RuntimeException e) {
                    LOG.warn("Retrying in {} ms: {}", retryDelay.toMillis(), e.toString());
                    Thread.sleep(retryDelay);
                    retryDelay = Comparators.min(MAX_RETRY_DELAY, retryDelay.multipliedBy(2));
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
