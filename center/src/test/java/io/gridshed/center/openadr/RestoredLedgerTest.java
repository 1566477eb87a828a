package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.center.payments.PaymentService;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.payments.PaymentRunRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestoredLedgerTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void needsAReconciliationOnlyIfTheArchiveLacksARun(boolean isOldCopy, @TempDir Path directory) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            Path oldCopy = center.captureSnapshot();
            long firstNumber = startRun(center, "first");
            waitUntil().until(() -> !center.region.decisionCopies.isEmpty());
            Path completeCopy = center.captureSnapshot();
            center.stopAfterDeliveries();

            center.restoreBackup(isOldCopy ? oldCopy : completeCopy);

            long nextNumber = startRun(center, "next");
            assertThat(nextNumber).isGreaterThan(firstNumber);
            assertThat(center.replica
                            .readState(CenterState::getLedger)
                            .getRun(nextNumber)
                            .getFollowsLostRuns())
                    .isEqualTo(isOldCopy);
        }
    }

    /** The surviving region has no copy of the run's decision, as if it had been cut off. */
    @Test
    @ExpectedToFail(value = "No surviving copy shows the run", withExceptions = AssertionError.class)
    void needsAReconciliationIfNoSurvivingRegionKnowsALostRun(@TempDir Path directory) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            Path oldCopy = center.captureSnapshot();
            long firstNumber = startRun(center, "first");
            waitUntil().until(() -> !center.region.decisionCopies.isEmpty());
            center.stopAfterDeliveries();
            center.region.decisionCopies.clear();

            center.restoreBackup(oldCopy);

            assertThat(startRun(center, "next")).isGreaterThan(firstNumber);
        }
    }

    private static long startRun(TestCenter center, String key) {
        return new PaymentService(center.replica)
                .startRun(new Caller("admin", key), new PaymentRunRequest(null, null))
                .run();
    }
}
