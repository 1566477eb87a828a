package io.gridshed.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RoundBudgetTest {
    private final RoundBudget budget = new RoundBudget(2L << 30, Duration.ZERO);

    @Test
    void servesOneStatusOfASevenDayEventAtATimeBesideShortOnes() {
        long roundCount = 4 * 60_480;

        assertThat(budget.reserveRounds(roundCount)).isPositive();

        assertThatThrownBy(() -> budget.reserveRounds(roundCount)).hasMessageContaining("after_round");
        assertThat(budget.reserveRounds(4 * 60)).isZero();
    }
}
