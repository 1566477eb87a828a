package io.gridshed.settlement.results;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.VerificationParameters;

/**
 * The {@code results} section of the cluster configuration.
 *
 * @param method the method of an event's first version; later versions keep their predecessor's
 * @param minimumControlCount see {@link VerificationParameters#minimumControlCount}
 * @param provisionalDelayS the time from the end of the event window to the automatic first version
 * @param restatementIntervalS the minimum time between a version and an automatic successor for late data
 * @param finalDelayS the time from the end of the event window to the final version
 * @param evidenceRetentionDays for how long after its start an event's readings are kept and it can be restated; 0 is unlimited
 */
public record ResultSettings(
        BaselineMethod method,
        int minimumControlCount,
        int provisionalDelayS,
        int restatementIntervalS,
        int finalDelayS,
        int evidenceRetentionDays) {
    /** Exceeds the longest event window plus the devices' buffers. */
    private static final int MIN_EVIDENCE_RETENTION_DAYS = 60;

    private static final int SEVEN_YEARS_DAYS = 2557;

    public static final ResultSettings DEFAULT = new ResultSettings(
            BaselineMethod.CONTROL_GROUP,
            VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT,
            600,
            3600,
            48 * 3600,
            SEVEN_YEARS_DAYS);

    public ResultSettings {
        checkArgument(minimumControlCount >= 1, "minimum_control_count=%s must be positive", minimumControlCount);
        checkArgument(provisionalDelayS >= 0, "provisional_delay_s=%s must not be negative", provisionalDelayS);
        checkArgument(restatementIntervalS >= 1, "restatement_interval_s=%s must be positive", restatementIntervalS);
        checkArgument(
                finalDelayS >= provisionalDelayS,
                "final_delay_s=%s must be at least provisional_delay_s=%s",
                finalDelayS,
                provisionalDelayS);
        checkArgument(
                evidenceRetentionDays == 0 || evidenceRetentionDays >= MIN_EVIDENCE_RETENTION_DAYS,
                "evidence_retention_days=%s must be 0 or at least %s",
                evidenceRetentionDays,
                MIN_EVIDENCE_RETENTION_DAYS);
    }
}
