package io.gridshed.cell.control;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.ProblemType;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.http.Route;
import java.util.Map;

/** A connector process checks no token, so a node of its cell takes the request to restart it. */
public final class ConnectorRestartRoute {
    public static final String PATH = "/v1/connector-processes/{process_id}/restart";

    /** The process that was told to exit. */
    public record ConnectorRestart(String processId) {}

    private ConnectorRestartRoute() {}

    public static Route createRoute(ConnectorHub hub, AuditRecorder audit) {
        return Route.defineRoute(
                        "POST",
                        PATH,
                        Permission.ADMINISTER,
                        "Make a connector process exit, so that its supervisor restarts it")
                .respondWithJson(ConnectorRestart.class, request -> {
                    String processId = request.getPathParameter("process_id");
                    if (!hub.countAttachedDevices().containsKey(processId)) {
                        throw ProblemType.UNAVAILABLE.createException(
                                "process_id=" + processId + " is not connected to this node; try another");
                    }
                    audit.recordAction(
                            request.getPrincipal().name(), "restart_connector", Map.of("process_id", processId));
                    hub.requestRestart(processId);
                    return new ConnectorRestart(processId);
                });
    }
}
