package io.gridshed.simulator.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}. A figure with no sample is null. An infinite time is the string "Infinity".
 *
 * @param simulators one element per simulator process
 */
public record Report(
        String name,
        long seed,
        int deviceCount,
        long violationCount,
        List<Step> steps,
        List<Event> events,
        Backlog backlog,
        Map<String, StatusLatency> statusLatency,
        List<SimulatorRecord> simulators) {

    /**
     * One submit, amend or cancel request, with all its attempts.
     *
     * @param outcome of the last attempt
     * @param selectedCount the devices of the request's first round; for a cancel, those that were still assigned
     * @param onlineCount the selected devices whose link stayed up for 60 s
     * @param notReleasedCount for a cancel, the online devices that had not applied a release at the end of the run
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

            @JsonProperty("reach_p50_s") @Nullable Double reachP50Seconds,
            @JsonProperty("reach_p95_s") @Nullable Double reachP95Seconds,
            @JsonProperty("reach_p99_s") @Nullable Double reachP99Seconds,
            @Nullable String worstRegion,

            @JsonProperty("worst_region_reach_p95_s") @Nullable
            Double worstRegionReachP95Seconds,

            @JsonProperty("worst_region_reach_p99_s") @Nullable
            Double worstRegionReachP99Seconds,

            @JsonProperty("confirmed_fraction_at_60_s") @Nullable
            Double confirmedFractionAt60Seconds,

            @Nullable Integer notReleasedCount) {}

    /**
     * One accepted event.
     *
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
            @JsonProperty("results_latency_s") @Nullable Double resultsLatencySeconds,
            int commandedCount,
            @Nullable Integer commandedWithoutResultRowCount,
            Map<Integer, Integer> deviceCountByStartCount,

            @JsonProperty("largest_restore_step_mw") @Nullable
            Double largestRestoreStepMegawatts,

            List<Minute> minutes) {}

    /** Means over one minute of the timeline that lies wholly between the event's start and its end or cancel. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Minute(
            @JsonProperty("start_s") long startSeconds,
            @JsonProperty("target_mw") double targetMegawatts,
            @JsonProperty("true_shed_mw") double trueShedMegawatts,
            @JsonProperty("reported_shed_mw") @Nullable Double reportedShedMegawatts) {}

    /**
     * The devices that the timeline reconnected. The times leave out devices that lost their link again.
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
            int interruptedDeviceCount) {}

    /** The latency of the status requests for one subject, {@code event} or {@code device}, while an event ran. */
    public record StatusLatency(
            int requestCount,
            @JsonProperty("p50_s") double p50Seconds,
            @JsonProperty("p99_s") double p99Seconds) {}
}
