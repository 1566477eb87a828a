package io.gridshed.center.payments;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.proto.payments.RunStep;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's background work on the ledger. A new leader continues a run after its last complete item. */
public record PaymentWorker(CenterReplica replica, ResultSource results, RunResources resources) {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(PaymentWorker.class);
    private static final int MAX_PURGE_OPERATION_COUNT = 200;

    /** Completes the newest run, and deletes the pages of superseded ones. */
    public void processRuns() {
        while (replica.isLeader()) {
            PaymentLedger ledger = replica.readState(CenterState::getLedger);
            Optional<RunRecord> running =
                    ledger.findNewestRun().filter(run -> run.getState() == RunState.RUN_STATE_RUNNING);
            Optional<RunRecord> superseded = ledger.findUnpurgedRun();
            if (running.isPresent()) {
                completeRun(running.get());
            } else if (superseded.isPresent()) {
                replica.appendEntry(CenterEntry.newBuilder()
                        .setRunStep(RunStep.newBuilder()
                                .setRunNumber(superseded.get().getRunNumber())
                                .setPurgeEndBucket(
                                        ledger.findPurgeEndBucket(superseded.get(), MAX_PURGE_OPERATION_COUNT))));
            } else {
                return;
            }
        }
    }

    private void completeRun(RunRecord run) {
        try {
            new RunAttempt(replica, results, resources, run).completeRun();
        } catch (RunWriter.FencedException e) {
            LOG.info("A payment attempt has stopped: {}", e.getMessage());
        }
    }
}
