package io.gridshed.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

class ProblemsTest {
    @Test
    void reportsAPeerThatDoesNotListThisNodeAsUnavailable() {
        String description = "The cluster.yaml of node=north-1 does not list node=center-3";

        Problem problem = Problems.fromException(
                Status.UNAUTHENTICATED.withDescription(description).asRuntimeException());

        assertThat(problem).isEqualTo(ProblemType.UNAVAILABLE.createProblem(description));
    }
}
