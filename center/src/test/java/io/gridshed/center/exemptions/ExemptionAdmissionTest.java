package io.gridshed.center.exemptions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ExemptionKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExemptionAdmissionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(18);

    /** Of 10 connections, 1 per kind may wait, and 5 may have opt-outs. */
    private final ExemptionAdmission admission = new ExemptionAdmission(() -> 40, 8 << 20);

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

    @Test
    void letsLargeRequestsWaitWithOnlyHalfOfTheBodyBudget() {
        assertThat(getTimeoutBesideLargeOptOut(2 << 20)).isZero();
        assertThat(getTimeoutBesideLargeOptOut(1 << 20)).isEqualTo(TIMEOUT);
        assertThat(getTimeoutBesideLargeOptOut(100)).isEqualTo(TIMEOUT);
    }

    private Duration getTimeoutBesideLargeOptOut(int bodyBytes) {
        return admission.runRequest(
                ExemptionKind.OPT_OUT,
                3 << 20,
                TIMEOUT,
                _ -> admission.runRequest(ExemptionKind.EXEMPTION, bodyBytes, TIMEOUT, timeout -> timeout));
    }

    private Duration getTimeoutBesideOptOuts(ExemptionKind kind, int optOutCount) {
        return optOutCount == 0
                ? admission.runRequest(kind, 100, TIMEOUT, timeout -> timeout)
                : admission.runRequest(
                        ExemptionKind.OPT_OUT, 100, TIMEOUT, _ -> getTimeoutBesideOptOuts(kind, optOutCount - 1));
    }
}
