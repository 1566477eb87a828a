package io.gridshed.center;

import io.gridshed.center.devices.CenterRegistryReader;
import io.gridshed.center.devices.DeviceImporter;
import io.gridshed.center.devices.DeviceService;
import io.gridshed.center.devices.EquipmentCheck;
import io.gridshed.center.devices.VendorGroupService;
import io.gridshed.center.events.EventService;
import io.gridshed.center.events.FeederService;
import io.gridshed.center.events.ForecastService;
import io.gridshed.center.exemptions.ExemptionImporter;
import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.imports.MappingService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.programs.ProgramService;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.AuditService;
import io.gridshed.center.requests.TokenService;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.center.topology.RegionService;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.registry.RegistryReader;

/**
 * All operations of the center, for the HTTP routes and any other front end. Every method is thread-safe and may block.
 * A refusal or an unknown outcome is a {@link ProblemException}; invalid input is an {@link InvalidInputException}.
 * Callers check permissions.
 */
public record CenterServices(
        EventService events,
        DeviceService devices,
        DeviceImporter importer,
        ExemptionService exemptions,
        ExemptionImporter exemptionImporter,
        RegistryReader registry,
        ProgramService programs,
        ForecastService forecasts,
        FeederService feeders,
        VendorGroupService vendorGroups,
        MappingService mappings,
        TokenService tokens,
        AuditService audit,
        RegionService regions) {

    public static CenterServices createServices(
            NodeContext context, CenterSettings settings, CenterReplica replica, CellLinks links) {
        return new CenterServices(
                new EventService(context::config, settings, replica, links),
                new DeviceService(context::config, context.secrets().readDeviceSecrets(), settings, replica),
                new DeviceImporter(context, settings, replica, links),
                new ExemptionService(settings, replica, new ConnectorService(context, replica, links)),
                new ExemptionImporter(context, settings, replica, links),
                new CenterRegistryReader(
                        replica, links, new EquipmentCheck(new ConnectorService(context, replica, links))),
                new ProgramService(settings, replica),
                new ForecastService(context::config, settings, replica, links),
                new FeederService(settings, replica),
                new VendorGroupService(context, settings, replica),
                new MappingService(replica),
                new TokenService(
                        settings, replica, new TokenAuthority(context.secrets().readTokenSecrets())),
                new AuditService(replica),
                new RegionService(context, settings, replica, links));
    }
}
