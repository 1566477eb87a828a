package io.gridshed.center.events;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.Scope;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceField;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Turns the scope that an operator names into the cells that an event concerns. */
record ScopeResolver(CenterReplica replica) {
    /** The cells that hold devices in an event's scope or, if there are none, the reason. */
    record Resolution(Set<String> cells, Optional<String> error) {}

    /** Stores each named region as its cells. */
    EventRecord.Builder setScope(EventRecord.Builder event, Scope scope) {
        return event.clearNamedRegions()
                .addAllNamedRegions(listCells(requireNonNullElse(scope.regions(), List.of())))
                .setScope(EventScope.newBuilder()
                        .addAllSubstations(requireNonNullElse(scope.substations(), List.of()))
                        .addAllFeeders(requireNonNullElse(scope.feeders(), List.of()))
                        .addAllPrograms(requireNonNullElse(scope.programs(), List.of()))
                        .addAllDeviceTypes(requireNonNullElse(scope.deviceTypes(), List.<DeviceType>of()).stream()
                                .map(DeviceType::ordinal)
                                .distinct()
                                .toList()));
    }

    static boolean hasLabels(EventScope scope) {
        return scope.getSubstationsCount() + scope.getFeedersCount() > 0;
    }

    /** Leaves out the cells without the named feeders and substations, so that their state cannot delay the event. */
    Resolution resolveScope(EventRecord draft) {
        // The configuration follows the log, and must have every cell that was added.
        replica.awaitBarrier();
        Set<String> regions = new TreeSet<>(
                draft.getNamedRegionsCount() > 0
                        ? draft.getNamedRegionsList()
                        : replica.getCellMap().listCells());
        EventScope scope = draft.getScope();
        for (String program : scope.getProgramsList()) {
            if (!replica.readCurrentState(CenterState::getDirectory).hasProgram(program)) {
                return new Resolution(regions, Optional.of("No enrolled device has scope.programs=" + program));
            }
        }
        if (!hasLabels(scope)) {
            return new Resolution(regions, Optional.empty());
        }
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        List<String> errors = new ArrayList<>();
        for (var field : List.of(
                Map.entry(
                        "scope.substations", directory.matchLabels(DeviceField.SUBSTATION, scope.getSubstationsList())),
                Map.entry("scope.feeders", directory.matchLabels(DeviceField.FEEDER, scope.getFeedersList())))) {
            DeviceDirectory.LabelMatch match = field.getValue();
            if (!match.unknownLabels().isEmpty()) {
                errors.add("No enrolled device has %s=%s"
                        .formatted(field.getKey(), Iterables.limit(match.unknownLabels(), 5)));
            } else if (!match.regions().isEmpty()) {
                regions.retainAll(match.regions());
            }
        }
        if (regions.isEmpty()) {
            errors.add("No region has devices that match every part of the scope");
        }
        return new Resolution(regions, errors.stream().findFirst());
    }

    /** Returns whether an unreachable cell refuses {@code draft}, instead of being left out. */
    static boolean requiresEveryCell(EventRecord draft) {
        return draft.getNamedRegionsCount() > 0 || hasLabels(draft.getScope());
    }

    /** Returns {@code quotes} without the unreachable cells that would refuse {@code draft} although it concerns only other cells of their region. */
    CellLinks.Answers<CapacityQuote> omitUnconcernedCells(EventRecord draft, CellLinks.Answers<CapacityQuote> quotes) {
        if (quotes.unreachableRegions().isEmpty() || !requiresEveryCell(draft)) {
            return quotes;
        }
        CellMap cellMap = replica.getCellMap();
        List<String> quotedRegions = cellMap.listRegions(quotes.byRegion().keySet());
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        List<String> concernedCells = quotes.unreachableRegions().stream()
                .filter(cell -> !quotedRegions.contains(cellMap.getRegion(cell))
                        || directory.hasScopeDevices(cell, draft.getScope()))
                .toList();
        return new CellLinks.Answers<>(
                quotes.byRegion(),
                concernedCells,
                quotes.overloadedRegions().stream()
                        .filter(concernedCells::contains)
                        .toList());
    }

    private List<String> listCells(List<String> regions) {
        if (!replica.getCellMap().listRegions().containsAll(regions)) {
            // The configuration follows the log, and must have every region that was added.
            replica.awaitBarrier();
        }
        return replica.getCellMap().listCells(regions);
    }
}
