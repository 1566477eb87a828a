package io.gridshed.server.registry;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.HomeDetails;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.http.ScanThrottle;
import io.gridshed.server.http.SearchText;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The routes that read devices, homes and exemptions. The reader names cells, and they name the regions.
 * They remove what the caller's role may not read. */
public final class RegistryRoutes {
    /** Each device takes a call to its region. A larger group is a placeholder in the {@code home_id} column. */
    private static final int MAX_HOME_DEVICE_COUNT = 1000;

    private static final int MAX_CONCURRENT_LOOKUP_COUNT = 32;

    private final RegistryReader registry;

    private final Supplier<CellMap> getCellMap;

    private RegistryRoutes(RegistryReader registry, Supplier<CellMap> getCellMap) {
        this.getCellMap = getCellMap;
        this.registry = registry;
    }

    public static List<Route> createRoutes(RegistryReader registry, Supplier<CellMap> getCellMap) {
        var routes = new RegistryRoutes(registry, getCellMap);
        return List.of(
                defineDeviceList("/v1/devices", "List the enrolled devices, without their live state")
                        .respondWithPage(DeviceDetails.class, routes::listDevices),
                defineDeviceList("/v1/device-exports", "Export the enrolled devices as a device file")
                        .respondWithStream(MediaTypes.CSV, (request, output) -> routes.exportDevices(request, output)),
                Route.defineRoute(
                                "GET",
                                "/v1/devices/{device_id}",
                                Permission.READ_DEVICES,
                                "Read a device with its live state and commands")
                        .respondWithJson(
                                DeviceDetails.class,
                                request -> routes.getDevice(request.getPathParameter("device_id"))
                                        .redactFor(request.getPrincipal().role())),
                Route.defineRoute(
                                "GET",
                                "/v1/homes/{home_id}",
                                Permission.READ_DEVICES,
                                "Read a home with its devices and exemptions")
                        .respondWithJson(HomeDetails.class, routes::getHome),
                Route.defineRoute(
                                "GET",
                                "/v1/exemptions",
                                Permission.READ_EXEMPTIONS,
                                "List the exemptions and opt-outs in force")
                        .addQueryParameter(
                                SearchText.PARAMETER,
                                "Part of an exemption's, home's, device's or event's identifier, or of a reason.")
                        .respondWithPage(Exemption.class, routes::listExemptions));
    }

    /** Returns the request's search, in which a home's identifier also matches its devices, and a device's its home. */
    public static SearchText createExemptionSearch(Request request, RegistryReader registry) {
        String text = Checks.normalizeName(
                request.findQueryParameter(SearchText.PARAMETER).orElse("").strip());
        Set<String> relatedIds = new HashSet<>();
        if (!text.isEmpty()) {
            relatedIds.addAll(registry.listHomeDeviceIds(text));
            registry.findHomeId(text).ifPresent(relatedIds::add);
        }
        return new SearchText(text, relatedIds);
    }

    private static Route.Builder defineDeviceList(String path, String summary) {
        return Route.defineRoute("GET", path, Permission.READ_DEVICES, summary)
                .addQueryParameter("region", "Only the devices of this region.")
                .addQueryParameter("substation", "Only the devices of this substation.")
                .addQueryParameter("feeder", "Only the devices of this feeder.")
                .addQueryParameter(SearchText.PARAMETER, "Part of a device_id or home_id, in any letter case.");
    }

    private DeviceDetails getDevice(String deviceId) {
        return registry.getDevice(deviceId).nameRegions(getCellMap.get());
    }

    private void exportDevices(Request request, OutputStream output) throws IOException {
        CellMap cellMap = getCellMap.get();
        DeviceFileWriter.writeDevices(
                streamDevices(request, 0)
                        .map(device -> new EnrolledDevice(
                                device.index(), cellMap.getRegion(device.region()), device.record())),
                output);
    }

    private Page<DeviceDetails> listDevices(Request request) {
        CellMap cellMap = getCellMap.get();
        PageRequest page = request.getPageRequest();
        return Page.collectPage(
                streamDevices(request, Ints.saturatedCast(page.getNumericCursor(0))),
                page.limit(),
                device -> Integer.toString(device.index() + 1),
                device -> RegionViews.describeDevice(
                                device.record(), device.region(), DeviceDetails.Enrollment.ENROLLED, "", null)
                        .nameRegions(cellMap));
    }

    private Stream<EnrolledDevice> streamDevices(Request request, int startIndex) {
        Predicate<String> isInRegion = createRegionFilter(request);
        Predicate<String> isInSubstation = createFilter(request, "substation");
        Predicate<String> isOnFeeder = createFilter(request, "feeder");
        SearchText search = SearchText.fromRequest(request);
        return ScanThrottle.filterStream(
                registry.streamDevices(startIndex),
                device -> isInRegion.test(device.region())
                        && isInSubstation.test(device.record().getSubstation())
                        && isOnFeeder.test(device.record().getFeeder())
                        && search.matchesAny(Stream.of(
                                device.record().getDeviceId(), device.record().getHomeId())));
    }

    /** An unknown region would otherwise yield an empty export that looks complete. */
    private Predicate<String> createRegionFilter(Request request) {
        List<String> regions = request.getQueryParameters("region").stream()
                .map(Ascii::toLowerCase)
                .toList();
        CellMap cellMap = getCellMap.get();
        List<String> knownRegions = registry.listRegions().stream()
                .map(cellMap::getRegion)
                .distinct()
                .toList();
        for (String region : regions) {
            Checks.checkInput(
                    knownRegions.contains(region),
                    "region='%s' is not one of %s"
                            .formatted(InvalidInputException.truncateValue(region), knownRegions));
        }
        return cell -> regions.isEmpty() || regions.contains(cellMap.getRegion(cell));
    }

    private static Predicate<String> createFilter(Request request, String parameter) {
        List<String> names = request.getQueryParameters(parameter).stream()
                .map(Checks::normalizeName)
                .toList();
        return name -> names.isEmpty() || names.contains(name);
    }

    private HomeDetails getHome(Request request) {
        String homeId = Checks.normalizeName(request.getPathParameter("home_id"));
        Role role = request.getPrincipal().role();
        List<String> deviceIds = registry.listHomeDeviceIds(homeId);
        Checks.checkInput(
                deviceIds.size() <= MAX_HOME_DEVICE_COUNT,
                "home_id=%s has more than %d devices; list them with 'device list --search'"
                        .formatted(homeId, MAX_HOME_DEVICE_COUNT));
        List<DeviceDetails> devices = deviceIds.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_LOOKUP_COUNT, this::getDevice))
                .map(device -> device.redactFor(role))
                .toList();
        List<Exemption> exemptions =
                role.hasPermission(Permission.READ_EXEMPTIONS) ? listHomeExemptions(homeId, devices, role) : null;
        if (devices.isEmpty() && (exemptions == null || exemptions.isEmpty())) {
            throw ProblemType.NOT_FOUND.createException("Unknown home_id: " + homeId);
        }
        return new HomeDetails(homeId, devices, exemptions);
    }

    /** Includes the exemptions that a region has yet to receive, and those that a device has from a former home. */
    private List<Exemption> listHomeExemptions(String homeId, List<DeviceDetails> devices, Role role) {
        Set<String> deviceIds = new HashSet<>();
        Set<String> exemptionIds = new HashSet<>();
        for (DeviceDetails device : devices) {
            deviceIds.add(device.deviceId());
            Optional.ofNullable(device.live())
                    .map(DeviceDetails.Live::exemptions)
                    .orElse(List.of())
                    .forEach(exemption -> exemptionIds.add(exemption.exemptionId()));
        }
        Page<Exemption> page = registry.listExemptions(
                new PageRequest(null, Integer.MAX_VALUE),
                restriction -> exemptionIds.contains(restriction.getRestrictionId())
                        || restriction.getHomeIdsList().contains(homeId)
                        || restriction.getDeviceIdsList().stream().anyMatch(deviceIds::contains));
        return describeExemptions(page, role);
    }

    private Page<Exemption> listExemptions(Request request) {
        Role role = request.getPrincipal().role();
        SearchText search = createExemptionSearch(request, registry);
        Page<Exemption> page = registry.listExemptions(
                request.getPageRequest(),
                restriction -> search.matchesAny(Streams.concat(
                        Stream.of(
                                restriction.getRestrictionId(),
                                restriction.getEventId(),
                                role.hasPermission(Permission.READ_EXEMPTION_REASONS) ? restriction.getReason() : ""),
                        restriction.getHomeIdsList().stream(),
                        restriction.getDeviceIdsList().stream())));
        return new Page<>(describeExemptions(page, role), page.nextCursor());
    }

    private List<Exemption> describeExemptions(Page<Exemption> page, Role role) {
        CellMap cellMap = getCellMap.get();
        return Exemption.redactAll(page.items(), role).stream()
                .map(exemption -> exemption.withPendingRegions(
                        cellMap.listRegions(requireNonNullElse(exemption.pendingRegions(), List.of()))))
                .toList();
    }
}
