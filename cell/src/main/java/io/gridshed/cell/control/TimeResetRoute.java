package io.gridshed.cell.control;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.TimeReset;
import io.gridshed.server.http.Route;
import java.time.Instant;

/** Lets an administrator take back a logged time that is ahead of the other sites. */
final class TimeResetRoute {
    private TimeResetRoute() {}

    static Route createRoute(ControlLog control) {
        return Route.defineRoute("POST", TimeReset.PATH, Permission.ADMINISTER, "Take back a wrong logged time")
                .respondWithJson(TimeReset.class, request -> {
                    control.startReadBarrier().join();
                    control.resetTime(request.getPrincipal().name())
                            .orElseThrow(
                                    () -> ProblemType.REFUSED.createException(
                                            "The other sites do not agree on a time before this cell's logged time. Repair the hosts' clocks, and restart the whole cell."))
                            .join();
                    return new TimeReset(Instant.ofEpochMilli(control.getState().getLoggedTimeMillis()));
                });
    }
}
