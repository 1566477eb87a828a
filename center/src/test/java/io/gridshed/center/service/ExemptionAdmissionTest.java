package io.gridshed.center.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ExemptionKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExemptionAdmissionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(18);

    /** Of 10 connections, 1 per kind may wait, and 5 may have opt-outs. */
    private final ExemptionAdmission admission = new ExemptionAdmission(() -> 40);

    @Test
    void stopsWaitingForDeliveryAndThenShedsOptOuts() {
        assertThat(getTimeoutBesideOptOuts(ExemptionKind.OPT_OUT, 1)).isZero();
        assertThatThrownBy(() -> getTimeoutBesideOptOuts(ExemptionKind.OPT_OUT, 5))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().status()).isEqualTo(429));
        assertThat(getTimeoutBesideOptOuts(ExemptionKind.OPT_OUT, 0)).isEqualTo(TIMEOUT);
    }

    @Test
    void letsAnExemptionWaitWhileOptOutsAreAtTheirLimit() {
        assertThat(getTimeoutBesideOptOuts(ExemptionKind.EXEMPTION, 5)).isEqualTo(TIMEOUT);
    }

    private Duration getTimeoutBesideOptOuts(ExemptionKind kind, int optOutCount) {
        return optOutCount == 0
                ? admission.runRequest(kind, TIMEOUT, timeout -> timeout)
                : admission.runRequest(
                        ExemptionKind.OPT_OUT, TIMEOUT, _ -> getTimeoutBesideOptOuts(kind, optOutCount - 1));
    }
}
