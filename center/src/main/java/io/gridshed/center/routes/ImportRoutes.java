package io.gridshed.center.routes;

import io.gridshed.center.CenterServices;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.MappingService;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ExemptionImportReport;
import io.gridshed.client.operator.FeederLimit;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.SavedMapping;
import io.gridshed.client.operator.VendorGroupStatus;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.server.http.Route;
import java.util.List;

/** The routes that import devices and medical lists, and those of saved column mappings. */
final class ImportRoutes {
    private static final long MAX_DEVICE_FILE_BYTES = 16L << 30;
    private static final long MAX_EXEMPTION_FILE_BYTES = 128 << 20;
    private static final long MAX_FEEDER_FILE_BYTES = 32 << 20;
    private static final long MAX_VENDOR_GROUP_FILE_BYTES = 32 << 20;

    private ImportRoutes() {}

    static List<Route> createRoutes(CenterServices services) {
        MappingService mappings = services.mappings();
        return List.of(
                FileUpload.defineRoute(
                                "/v1/devices",
                                Permission.ADMINISTER,
                                "Enroll and update devices from a CSV file",
                                MAX_DEVICE_FILE_BYTES)
                        .respondWith(
                                new Route.Content(MediaTypes.JSON_LINES, ImportReport.class),
                                (request, output) -> services.importer()
                                        .importDevices(FileUpload.fromRequest(request, mappings), output)),
                FileUpload.defineRoute(
                                "/v1/exemption-imports",
                                Permission.IMPORT_EXEMPTIONS,
                                "Add one exemption per row of a CSV file",
                                MAX_EXEMPTION_FILE_BYTES)
                        .respondWith(
                                new Route.Content(MediaTypes.JSON_LINES, ExemptionImportReport.class),
                                (request, output) -> services.exemptionImporter()
                                        .importExemptions(FileUpload.fromRequest(request, mappings), output)),
                FileUpload.defineRoute(
                                "/v1/feeders",
                                Permission.ADMINISTER,
                                "Set the rebound limits of feeders from a CSV file",
                                MAX_FEEDER_FILE_BYTES)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> services.feeders().importLimits(FileUpload.fromRequest(request, mappings))),
                Route.defineRoute("GET", "/v1/feeders", Permission.READ_EVENTS, "List the rebound limits of feeders")
                        .respondWithPage(
                                FeederLimit.class, request -> services.feeders().listLimits(request.getPageRequest())),
                FileUpload.defineRoute(
                                VendorGroupStatus.PATH,
                                Permission.ADMINISTER,
                                "Import the vendors' lists of fixed groups from a CSV file",
                                MAX_VENDOR_GROUP_FILE_BYTES)
                        .respondWithJson(
                                OperationResponse.class,
                                request ->
                                        services.vendorGroups().importLists(FileUpload.fromRequest(request, mappings))),
                Route.defineRoute(
                                "GET",
                                VendorGroupStatus.PATH,
                                Permission.READ_DEVICES,
                                "List the fixed groups that have or need their vendor's list")
                        .respondWithPage(
                                VendorGroupStatus.class,
                                request -> services.vendorGroups().listGroups(request.getPageRequest())),
                Route.defineRoute("PUT", "/v1/mappings/{name}", Permission.ADMINISTER, "Save a column mapping")
                        .acceptJson(ColumnMapping.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> mappings.putMapping(
                                        Caller.fromRequest(request),
                                        request.getPathParameter("name"),
                                        request.readJson(ColumnMapping.class))),
                Route.defineRoute("DELETE", "/v1/mappings/{name}", Permission.ADMINISTER, "Remove a column mapping")
                        .respondWithJson(
                                OperationResponse.class,
                                request -> mappings.putMapping(
                                        Caller.fromRequest(request), request.getPathParameter("name"), null)),
                Route.defineRoute("GET", "/v1/mappings", Permission.READ_DEVICES, "List column mappings")
                        .respondWithPage(
                                SavedMapping.class, request -> mappings.listMappings(request.getPageRequest())));
    }
}
