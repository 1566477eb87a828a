package io.gridshed.connector.cloud;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.connector.vendor.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the adapter needs of a vendor. It assumes no idempotency key and no fencing token: the command that the vendor
 * processes last wins. After an {@link IOException}, the outcome of a request is unknown.
 */
public interface VendorApi {
    /** Returns once the vendor has queued {@code command}. Its devices then appear in the changes. */
    void sendCommand(BatchCommand command) throws IOException, InterruptedException;

    /** @param cursor that of the previous page; the empty string lists every device */
    ChangePage listChanges(String cursor) throws IOException, InterruptedException;

    UsagePage queryUsage(UsageQuery query) throws IOException, InterruptedException;

    /**
     * Replaces the schedule of {@code targets}, or ends it.
     *
     * @param schedule null for a release, which never starts or extends a curtailment
     * @param releaseAtMillis when a release takes effect; 0 for immediately
     */
    record BatchCommand(
            List<Target> targets,
            @Nullable Schedule schedule,
            @JsonProperty("release_at_ms") long releaseAtMillis) {}

    /**
     * A device or a fixed group.
     *
     * @param reference the directive's sequence number, as {@code EPOCH.INDEX}, for the vendor's log only
     */
    record Target(String id, boolean isGroup, String reference) {}

    /** @param usageUntilMillis the end of the newest interval that the vendor has published */
    record ChangePage(
            List<DeviceState> devices,
            String cursor,
            boolean hasMore,
            @JsonProperty("usage_until_ms") long usageUntilMillis) {}

    /**
     * @param groupId set if the vendor commands the device only with its whole group
     * @param isOptedOut null if the vendor does not know, which ends no opt-out
     * @param schedule the result of the commands that the vendor has accepted
     * @param isApplied whether the device has confirmed that result
     */
    record DeviceState(
            String deviceId,
            @Nullable String groupId,
            boolean isOnline,
            @Nullable Boolean isOptedOut,
            @Nullable Schedule schedule,
            boolean isApplied) {}

    record UsageQuery(@JsonProperty("interval_s") int intervalSeconds, List<UsageRange> devices) {}

    record UsageRange(
            String deviceId, @JsonProperty("from_ms") long fromMillis) {}

    /** @param series ascending for each device, which has one per run of consecutive intervals */
    record UsagePage(List<UsageSeries> series) {}

    /** An interval with a null in either list has no reading. */
    record UsageSeries(
            String deviceId,
            @JsonProperty("start_ms") long startMillis,
            @JsonProperty("energy_wh") List<@Nullable Integer> energyWattHours,
            @JsonProperty("curtailed_s") List<@Nullable Integer> curtailedSeconds) {}

    /** The vendor has refused a request because of its quota, without any effect. */
    final class QuotaException extends IOException {
        private final Duration retryDelay;

        public QuotaException(Duration retryDelay) {
            super("The vendor's quota is exhausted for retryDelay=" + retryDelay);
            this.retryDelay = retryDelay;
        }

        public Duration getRetryDelay() {
            return retryDelay;
        }
    }
}
