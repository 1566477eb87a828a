package io.gridshed.simulator.history;

/**
 * A JSON Lines file of the history directory, and the type of its lines.
 *
 * @param isCompressed whether the name ends in {@code .jsonl.gz} instead of {@code .jsonl}
 */
public record HistoryFile<T>(String baseName, Class<T> recordType, boolean isCompressed) {
    public static final HistoryFile<RunRecord> RUN = new HistoryFile<>("run", RunRecord.class, false);
    public static final HistoryFile<OperatorRecord> OPERATOR =
            new HistoryFile<>("operator", OperatorRecord.class, false);
    public static final HistoryFile<RoundRecord> ROUNDS = new HistoryFile<>("rounds", RoundRecord.class, true);

    /** The rounds of a binary history, without their devices. */
    public static final HistoryFile<RoundRecord> ROUND_SUMMARIES =
            new HistoryFile<>("round-summaries", RoundRecord.class, true);

    public static final HistoryFile<EventStatusRecord> EVENT_STATUS =
            new HistoryFile<>("event-status", EventStatusRecord.class, false);
    public static final HistoryFile<StatusLatencyRecord> STATUS_LATENCY =
            new HistoryFile<>("status-latency", StatusLatencyRecord.class, false);
    public static final HistoryFile<ResultRecord> RESULTS = new HistoryFile<>("manifests", ResultRecord.class, false);
    public static final HistoryFile<PremisesResultRecord> PREMISES_RESULTS =
            new HistoryFile<>("premises-results", PremisesResultRecord.class, false);
    public static final HistoryFile<ResultRowRecord> RESULT_ROWS =
            new HistoryFile<>("result-rows", ResultRowRecord.class, true);
    public static final HistoryFile<PaymentRunRecord> PAYMENT_RUNS =
            new HistoryFile<>("payment-runs", PaymentRunRecord.class, false);
    public static final HistoryFile<ServerFaultRecord> SERVER_FAULTS =
            new HistoryFile<>("server-faults", ServerFaultRecord.class, false);
    public static final HistoryFile<TruthRecord> TRUTH = new HistoryFile<>("truth", TruthRecord.class, false);
    public static final HistoryFile<SimulatorRecord> SIMULATOR =
            new HistoryFile<>("simulator", SimulatorRecord.class, false);
    public static final HistoryFile<StartupRecord> STARTUP = new HistoryFile<>("startup", StartupRecord.class, false);
    public static final HistoryFile<NodeUsageRecord> NODE_USAGE =
            new HistoryFile<>("node-usage", NodeUsageRecord.class, false);
    public static final HistoryFile<FleetUsageRecord> FLEET_USAGE =
            new HistoryFile<>("fleet-usage", FleetUsageRecord.class, false);

    String getExtension() {
        return isCompressed ? ".jsonl.gz" : ".jsonl";
    }
}
