package io.gridshed.client.operator;

import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import java.time.Duration;
import java.util.List;

/** Calls the routes of a rolling upgrade, which the center's nodes of release 0.3.0 lack. */
public record UpgradeClient(OperatorClient client) {
    /** Outlasts the center's calls to members and sites that do not answer. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

    public UpgradeStatus getStatus() {
        return sendToUpgradedNode(ApiRequest.createRequest("GET", UpgradeStatus.PATH));
    }

    /** May be repeated. */
    public UpgradeStatus finalizeUpgrade() {
        return sendToUpgradedNode(ApiRequest.createRequest("POST", UpgradeStatus.FINALIZE_PATH));
    }

    private UpgradeStatus sendToUpgradedNode(ApiRequest request) {
        ApiRequest timed = request.withAttemptTimeout(ATTEMPT_TIMEOUT);
        try {
            return client.sendRequest(timed, UpgradeStatus.class);
        } catch (ProblemException e) {
            if (!e.getProblem().hasType(ProblemType.NOT_FOUND)) {
                throw e;
            }
        }
        List<OperatorClient> nodes = client.createNodeClients();
        try {
            for (OperatorClient node : nodes) {
                try {
                    return node.sendRequest(timed, UpgradeStatus.class);
                } catch (ProblemException e) {
                    if (!e.getProblem().hasType(ProblemType.NOT_FOUND)
                            && !e.getProblem().hasType(ProblemType.UNAVAILABLE)) {
                        throw e;
                    }
                }
            }
        } finally {
            nodes.forEach(OperatorClient::close);
        }
        throw ProblemType.REFUSED.createException(
                "No node that answers has this route. Send the request to the center, once one of its nodes runs release 0.4.0 or later.");
    }
}
