package io.gridshed.center.events;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.proto.center.ApprovalRule;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The section {@code settings.approval} of {@code cluster.yaml}.
 *
 * @param thresholdMw the highest sum of concurrent targets that one person may request. It has no default, because a size
 *     that suits one utility would stop another's automated dispatch (journal/second-approver.md). Set it in production.
 * @param timeout how long a request awaits its approval
 */
public record ApprovalSettings(@Nullable Double thresholdMw, Duration timeout) {
    public ApprovalSettings {
        checkArgument(thresholdMw == null || thresholdMw >= 0, "threshold_mw=%s must not be negative", thresholdMw);
        checkArgument(
                timeout != null && timeout.isPositive() && timeout.toDays() < 7,
                "timeout=%s must be positive and under 7 days",
                timeout);
    }

    public static ApprovalSettings readSettings(ClusterConfig config) {
        return config.getSettings("approval", ApprovalSettings.class, new ApprovalSettings(null, Duration.ofHours(1)));
    }

    public Optional<Long> findThresholdWatts() {
        return Optional.ofNullable(thresholdMw).map(RegionViews::toWatts);
    }

    Optional<ApprovalRule.Builder> createRule() {
        return findThresholdWatts().map(watts -> ApprovalRule.newBuilder().setThresholdWatts(watts));
    }
}
