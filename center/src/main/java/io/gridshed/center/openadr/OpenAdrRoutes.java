package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.RollbackGuard;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemException;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.http.ScanThrottle;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.OpenAdrJson;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The server's routes for programs, events and reports. */
record OpenAdrRoutes(CenterReplica replica, ObjectStore store, ServedEvents events, ServedReports reports) {

    private static final Route.Content JSON_CONTENT = new Route.Content(MediaTypes.JSON, JsonNode.class);
    private static final int CREATED = 201;

    List<Route> createRoutes() {
        return Stream.of(createProgramRoutes(), createEventRoutes(), createReportRoutes())
                .flatMap(List::stream)
                .toList();
    }

    private List<Route> createProgramRoutes() {
        String path = "/programs/{programID}";
        return List.of(
                defineList(
                        "/programs",
                        "List programs",
                        List.of("targets"),
                        request -> store.listObjects(OpenAdrObject.Type.TYPE_PROGRAM).stream()
                                .filter(program -> matchesTargets(request, program))),
                defineRoute("POST", "/programs", "Create a program (status 201)", request -> {
                    Caller caller = Caller.fromRequest(request);
                    OpenAdrObject base = store.createBase(OpenAdrObject.Type.TYPE_PROGRAM, caller);
                    store.commitObject(caller, "create_program", reviseProgram(base, request));
                    return store.getServedObject(OpenAdrObject.Type.TYPE_PROGRAM, base.getId());
                }),
                defineRoute("GET", path, "Read a program", this::getProgram),
                defineRoute(
                        "PUT",
                        path,
                        "Replace a program",
                        request -> store.commitObject(
                                Caller.fromRequest(request),
                                "replace_program",
                                reviseProgram(getProgram(request), request))),
                defineRoute(
                        "DELETE",
                        path,
                        "Delete a program that has no events",
                        request -> store.commitObject(
                                Caller.fromRequest(request),
                                "delete_program",
                                store.reviseObject(getProgram(request)).setIsDeleted(true))));
    }

    private List<Route> createEventRoutes() {
        String path = "/events/{eventID}";
        return List.of(
                defineList(
                        "/events",
                        "List events",
                        List.of("programID", "targets", "active"),
                        request -> events.streamEvents(request.getBooleanQueryParameter("active"))
                                .filter(event -> matchesParameter(request, "programID", event.getParentId())
                                        && matchesTargets(request, event))),
                defineEventRoute(
                        "POST",
                        "/events",
                        "Create an event (status 201)",
                        request -> events.createEvent(Caller.fromRequest(request), readDocument(request))),
                defineEventRoute(
                        "GET", path, "Read an event", request -> events.getEvent(request.getPathParameter("eventID"))),
                defineEventRoute(
                        "PUT",
                        path,
                        "Amend or cancel an event",
                        request -> events.replaceEvent(
                                request.getPrincipal().name(),
                                request.getPathParameter("eventID"),
                                readDocument(request))),
                defineEventRoute(
                        "DELETE",
                        path,
                        "Cancel and delete an event",
                        request -> events.cancelEvent(
                                request.getPrincipal().name(),
                                request.getPathParameter("eventID"),
                                /* isDeleted= */ true)));
    }

    private List<Route> createReportRoutes() {
        String path = "/reports/{reportID}";
        return List.of(
                defineList(
                        "/reports",
                        "List reports",
                        List.of("programID", "eventID", "clientName"),
                        request -> reports.streamReports(
                                        event -> matchesParameter(request, "programID", event.getParentId())
                                                && matchesParameter(request, "eventID", event.getId()))
                                .filter(report -> matchesParameter(request, "clientName", report.getName()))),
                defineRoute(
                        "POST",
                        "/reports",
                        "Store a report (status 201)",
                        request -> reports.createReport(Caller.fromRequest(request), readDocument(request))),
                defineRoute(
                        "GET",
                        path,
                        "Read a report",
                        request -> reports.getReport(request.getPathParameter("reportID"))),
                defineRoute(
                        "PUT",
                        path,
                        "Replace a report that the caller posted",
                        request -> reports.replaceReport(
                                Caller.fromRequest(request),
                                request.getPathParameter("reportID"),
                                readDocument(request))),
                defineRoute(
                        "DELETE",
                        path,
                        "Delete a report that the caller posted",
                        request -> reports.deleteReport(
                                Caller.fromRequest(request), request.getPathParameter("reportID"))));
    }

    private OpenAdrObject getProgram(Request request) {
        return store.getServedObject(OpenAdrObject.Type.TYPE_PROGRAM, request.getPathParameter("programID"));
    }

    private OpenAdrObject.Builder reviseProgram(OpenAdrObject base, Request request) throws IOException {
        Program program = OpenAdrJson.parseDocument(readDocument(request), Program.class);
        return store.reviseObject(base).setName(program.programName()).setDocument(Documents.formatDocument(program));
    }

    /** OpenADR's objects have no field for the state of delivery, so headers carry it. */
    private Route defineEventRoute(
            String method, String path, String summary, Route.JsonHandler<OpenAdrObject> handler) {
        return defineRoute(method, path, summary, request -> {
            OpenAdrObject event;
            try {
                event = handler.handleRequest(request);
            } catch (ProblemException e) {
                // Clients take 404 for a cancel in effect.
                RollbackGuard.checkNotRolledBack(replica);
                throw e;
            }
            // A request that changes nothing in the center's state commits no entry.
            RollbackGuard.checkNotRolledBack(replica);
            request.setResponseHeader(
                    "Gridshed-Revision", Integer.toString(event.getLink().getRevision()));
            request.setResponseHeader(
                    "Gridshed-Outcome", events.findPendingRegions(event).isEmpty() ? "acknowledged" : "pending");
            request.setResponseHeader("Gridshed-Regions", String.join(",", events.findRegions(event)));
            return event;
        });
    }

    private static Route defineRoute(
            String method, String path, String summary, Route.JsonHandler<OpenAdrObject> handler) {
        Route.Builder route = Route.defineRoute(
                method,
                OpenAdrJson.BASE_PATH + path,
                method.equals("GET") ? Permission.READ_OPENADR : Permission.WRITE_OPENADR,
                "OpenADR: " + summary);
        if (method.equals("POST") || method.equals("PUT")) {
            route.acceptJson(JsonNode.class);
        }
        return route.respondWith(JSON_CONTENT, (request, output) -> {
            byte[] response = encodeObject(handler.handleRequest(request));
            if (method.equals("POST")) {
                request.setResponseStatus(CREATED);
            }
            output.write(response);
        });
    }

    private static Route defineList(
            String path, String summary, List<String> filters, Function<Request, Stream<OpenAdrObject>> streamObjects) {
        Route.Builder route = Route.defineRoute(
                        "GET", OpenAdrJson.BASE_PATH + path, Permission.READ_OPENADR, "OpenADR: " + summary)
                .addQueryParameter("skip", "The number of objects to leave out.")
                .addQueryParameter("limit", "The most objects in the page: 0 to 50, by default 50.");
        filters.forEach(name -> route.addQueryParameter(name, "A filter, as OpenADR 3.1 defines it."));
        return route.respondWith(JSON_CONTENT, (request, output) -> {
            List<OpenAdrObject> objects = streamObjects
                    .apply(request)
                    .skip(request.findIntegerQueryParameter("skip", 0, Integer.MAX_VALUE)
                            .orElse(0L))
                    .limit(request.findIntegerQueryParameter("limit", 0, OpenAdrJson.PAGE_SIZE)
                            .orElse((long) OpenAdrJson.PAGE_SIZE))
                    .toList();
            // One document at a time, since the trees of a whole page can take hundreds of megabytes.
            output.write('[');
            for (int index = 0; index < objects.size(); index++) {
                OpenAdrObject object = objects.get(index);
                if (index > 0) {
                    output.write(',');
                }
                output.write(ScanThrottle.runSlice(() -> encodeObject(object)));
            }
            output.write(']');
        });
    }

    /** Without indentation, whose size is quadratic in a document's depth. */
    private static byte[] encodeObject(OpenAdrObject object) {
        return (Documents.renderObject(object) + "\n").getBytes(UTF_8);
    }

    private static boolean matchesParameter(Request request, String name, String value) {
        return request.findQueryParameter(name).map(value::equals).orElse(true);
    }

    private static boolean matchesTargets(Request request, OpenAdrObject object) {
        List<String> targets = request.getQueryParameters("targets");
        return targets.isEmpty()
                || Streams.stream(Documents.readStoredDocument(object).path("targets"))
                        .anyMatch(target -> targets.contains(target.asText()));
    }

    private static JsonNode readDocument(Request request) throws IOException {
        return request.readJson(JsonNode.class);
    }
}
