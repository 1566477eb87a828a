package io.gridshed.centerstate;

import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.ImportAttempt;
import java.util.Optional;

/**
 * Keeps a node that was paused during an import from committing it after another node has, which would undo the changes
 * in between. Complete attempts are stored as decisions, under keys with spaces, which no idempotency key has.
 */
record ImportAttempts(DecisionTable decisions, Enrollment enrollment, long nowMillis) {
    /** Returns a decision with a request_id if a complete attempt supersedes that of {@code batch}. */
    Decision applyBatch(DeviceBatch batch) {
        if (batch.hasCompletion()
                && decisions.findRecord(batch.getCompletion().getRequestId()).isEmpty()) {
            decisions.putRecord(batch.getCompletion());
        }
        if (!batch.hasAttempt()) {
            return batch.hasCompletion() ? Decision.getDefaultInstance() : enrollment.importDevices(batch, nowMillis);
        }
        ImportAttempt attempt = batch.getAttempt();
        String fileKey = "import " + attempt.getFileHash();
        String callerKey = fileKey + " " + attempt.getCaller();
        Optional<Decision> newerAttempt = decisions
                .findRecord(fileKey)
                .filter(complete -> complete.getImportStartSequence() >= attempt.getStartSequence());
        Optional<Decision> superseding = decisions.findRecord(callerKey).or(() -> newerAttempt);
        if (superseding.isPresent()) {
            return superseding.get();
        }
        if (!batch.getCompletesAttempt()) {
            return enrollment.importDevices(batch, nowMillis);
        }
        Decision.Builder complete = Decision.newBuilder().setImportStartSequence(attempt.getStartSequence());
        decisions.putRecord(complete.setRequestId(fileKey).build());
        decisions.putRecord(complete.setRequestId(callerKey).build());
        return Decision.getDefaultInstance();
    }
}
