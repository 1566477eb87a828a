package io.gridshed.simulator.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.PaymentRunRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import io.gridshed.simulator.history.StartupRecord;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}. A figure with no sample is null. An infinite time is the string "Infinity".
 *
 * @param outageReturns the devices whose random outage ended, of which their agents are not told
 * @param idle null if the run has no idle period
 * @param nodes by node identifier
 * @param simulators one element per simulator process
 */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Report(
        String name,
        long seed,
        int deviceCount,
        long violationCount,
        List<Step> steps,
        List<Event> events,
        List<PaymentRunRecord> paymentRuns,
        Backlog backlog,
        OutageReturns outageReturns,
        @Nullable StartupRecord startup,
        Map<String, StatusLatency> statusLatency,
        Cost.@Nullable Idle idle,
        Map<String, Cost.Node> nodes,
        List<SimulatorRecord> simulators) {

    /**
     * One submit, amend or cancel request, with all its attempts.
     *
     * @param outcome of the last attempt
     * @param selectedCount the devices of the request's first round; for a cancel, those that were still assigned
     * @param onlineCount the selected devices whose link stayed up for 60 s
     * @param notReleasedCount for a cancel, the online devices that had not applied a release at the end of the run
     * @param cells only those of the regions that have several
     * @param fromPowerReturn null unless a node started while the request was waiting to take effect
     */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Step(
            @JsonProperty("at_s") Number atSeconds,
            String action,
            String eventId,
            OperatorRecord.Outcome outcome,
            @JsonProperty("response_s") double responseSeconds,
            int selectedCount,
            int onlineCount,

            @JsonProperty("worst_region_first_applied_s") @Nullable
            Double worstRegionFirstAppliedSeconds,

            @JsonProperty("worst_region_applied_p95_s") @Nullable
            Double worstRegionAppliedP95Seconds,

            @JsonProperty("worst_region_applied_p99_s") @Nullable
            Double worstRegionAppliedP99Seconds,

            @JsonProperty("slowest_applied_s") @Nullable Double slowestAppliedSeconds,

            @JsonProperty("reach_p50_s") @Nullable Double reachP50Seconds,
            @JsonProperty("reach_p95_s") @Nullable Double reachP95Seconds,
            @JsonProperty("reach_p99_s") @Nullable Double reachP99Seconds,
            @Nullable String worstRegion,

            @JsonProperty("worst_region_reach_p95_s") @Nullable
            Double worstRegionReachP95Seconds,

            @JsonProperty("worst_region_reach_p99_s") @Nullable
            Double worstRegionReachP99Seconds,

            @Nullable String worstCell,

            @JsonProperty("worst_cell_first_applied_s") @Nullable
            Double worstCellFirstAppliedSeconds,

            @JsonProperty("worst_cell_reach_p95_s") @Nullable
            Double worstCellReachP95Seconds,

            @JsonProperty("worst_cell_reach_p99_s") @Nullable
            Double worstCellReachP99Seconds,

            @JsonProperty("confirmed_fraction_at_60_s") @Nullable
            Double confirmedFractionAt60Seconds,

            @Nullable Integer notReleasedCount,
            Map<String, Reach> regions,
            Map<String, Reach> cells,
            Map<String, Reach> linkClasses,
            Map<String, Reach> transports,
            @JsonProperty("reach_p95_s_by_transport") Map<String, Double> reachP95SecondsByTransport,
            @Nullable PowerReturn fromPowerReturn,
            Cost.Step cost) {}

    /** The reach of a step among the devices of one region, cell, link class or transport. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Reach(
            int selectedCount,
            int onlineCount,
            @JsonProperty("reach_p50_s") @Nullable Double p50Seconds,
            @JsonProperty("reach_p95_s") @Nullable Double p95Seconds,
            @JsonProperty("reach_p99_s") @Nullable Double p99Seconds,

            @JsonProperty("confirmed_fraction_at_60_s") @Nullable
            Double confirmedFractionAt60Seconds) {}

    /** The reach of a step, counted from {@code atSeconds}, when the first node started. */
    public record PowerReturn(
            @JsonProperty("at_s") double atSeconds,
            @JsonProperty("worst_region_reach_p95_s") double worstRegionReachP95Seconds,
            @JsonProperty("worst_region_reach_p99_s") double worstRegionReachP99Seconds) {}

    /**
     * One accepted event.
     *
     * @param verifiedCoveragePercent the share of the result's intervals that had a reading; null if all had
     * @param commandedCount the devices that a round added or that applied a curtailment
     * @param commandedWithoutResultRowCount null if no result was read
     * @param deviceCountByStartCount how many appliances started curtailment once, twice, and so on
     * @param largestRestoreStepMegawatts the largest rise in load between two appliance minutes after the end
     */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Event(
            String eventId,
            @JsonProperty("true_shed_kwh") double trueShedKilowattHours,
            @JsonProperty("verified_shed_kwh") @Nullable Double verifiedShedKilowattHours,
            @Nullable Double verifiedCoveragePercent,

            @JsonProperty("premises_true_shed_kwh") @Nullable
            Double premisesTrueShedKilowattHours,

            @JsonProperty("premises_verified_shed_kwh") @Nullable
            Double premisesVerifiedShedKilowattHours,

            @JsonProperty("results_latency_s") @Nullable Double resultsLatencySeconds,
            int commandedCount,
            @Nullable Integer commandedWithoutResultRowCount,
            Map<Integer, Integer> deviceCountByStartCount,

            @JsonProperty("largest_restore_step_mw") @Nullable
            Double largestRestoreStepMegawatts,

            @JsonProperty("max_rebound_mw") double maxReboundMegawatts,
            @JsonProperty("max_ramp_mw_per_minute") double maxRampMegawattsPerMinute,

            List<Minute> minutes) {
        /** Returns a clause for a result that lacks readings, and so cannot equal the truth. */
        public String describeCoverage() {
            return verifiedCoveragePercent == null
                    ? ""
                    : String.format(
                            Locale.ROOT, ", with readings for only %.1f%% of the intervals", verifiedCoveragePercent);
        }
    }

    /** Means over one minute of the timeline that lies wholly between the event's start and its end or cancel. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Minute(
            @JsonProperty("start_s") long startSeconds,
            @JsonProperty("target_mw") double targetMegawatts,
            @JsonProperty("true_shed_mw") double trueShedMegawatts,
            @JsonProperty("reported_shed_mw") @Nullable Double reportedShedMegawatts) {}

    /**
     * The devices that the timeline reconnected. The first two times leave out devices that lost their link again.
     *
     * @param readingCount the buffered readings of the devices whose whole buffer was acknowledged
     * @param drainSeconds from a step's first reconnect to its last acknowledgement, for the slowest step
     * @param interruptedDeviceCount devices that lost their link again before they had finished
     */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Backlog(
            long readingCount,
            @JsonProperty("drain_s") double drainSeconds,
            @JsonProperty("link_up_to_current_state_p95_s") double linkUpToCurrentStateP95Seconds,
            int deviceCount,
            int interruptedDeviceCount,
            Recovery connect,
            Recovery durable) {}

    /**
     * @param reachable until a sync, answered or not, left the link
     * @param cutShortCount devices whose link returned so late that the run ended before they had finished and before the
     *     limit of {@link OutageReporter}. A measure that they had not finished leaves them out
     */
    public record OutageReturns(Recovery reachable, Recovery connect, Recovery durable, int cutShortCount) {}

    /**
     * The time from the return of a device's link until its first completed sync, or until its buffer was acknowledged.
     *
     * @param finishedCount devices that finished while their link stayed up
     * @param p95Seconds of the finished and the unfinished devices, which count as infinite
     * @param unfinishedCount devices that had not finished at the end of the run, although their link stayed up
     * @param interruptedCount devices whose link went down first
     * @param longestUnfinishedSeconds the longest time for which an unfinished or interrupted device had its link
     */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Recovery(
            int finishedCount,
            @JsonProperty("p95_s") @Nullable Double p95Seconds,
            @JsonProperty("slowest_finished_s") double slowestFinishedSeconds,
            int unfinishedCount,
            int interruptedCount,
            @JsonProperty("longest_unfinished_s") double longestUnfinishedSeconds) {}

    /** The latency of the status requests for one subject, failed ones included. */
    public record StatusLatency(
            int requestCount,
            int failedCount,
            @JsonProperty("p50_s") double p50Seconds,
            @JsonProperty("p99_s") double p99Seconds) {}
}
