package io.gridshed.center.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.proto.center.Decision;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.SystemTimeSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestRunnerTest {
    private final CenterStateMachine stateMachine = new CenterStateMachine(new ResultVersionChains());
    private final InMemoryLog log = new InMemoryLog(stateMachine);
    private final CenterReplica replica =
            CenterReplica.createReplica(stateMachine, log, SystemTimeSource.INSTANCE, List.of("north"));
    private final RequestRunner runner = new RequestRunner(replica);

    @Test
    void replaysADecisionOnlyToItsPrincipal() {
        Decision first = commitReason(runner, new Caller("nurse", "key", "t-1"), "ventilator");

        Caller other = new Caller("dispatcher", "key", "t-2");
        assertThat(captureProblem(() -> commitReason(runner, other, "ventilator")))
                .returns(422, Problem::status)
                .isEqualTo(captureProblem(() -> commitReason(runner, other, "dialysis")));
        assertThat(commitReason(runner, new Caller("nurse", "key", "t-3"), "ventilator"))
                .isEqualTo(first);
    }

    @Test
    void refusesATokenThatIsRevokedWhenItsRequestCommits() {
        runner.commitRequest(new Caller("admin", "revoke"), "revoke", "", request -> request.setRevokeTokenId("t-1"));
        var caller = new Caller("nurse", "key", "t-1");
        var batchingRunner = new RequestRunner(replica, new RequestBatcher(replica)::commitRequest);

        assertThat(captureProblem(() -> commitReason(runner, caller, "")).status())
                .isEqualTo(401);
        assertThat(captureProblem(() -> commitReason(batchingRunner, caller, ""))
                        .status())
                .isEqualTo(401);
    }

    private static Decision commitReason(RequestRunner runner, Caller caller, String reason) {
        return runner.commitRequest(caller, "add_exemption", reason, request -> request.setIsRepeatable(true));
    }

    private static Problem captureProblem(Runnable request) {
        return catchThrowableOfType(ProblemException.class, request::run).getProblem();
    }
}
