package io.gridshed.center.exemptions;

import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.server.cell.proto.RegionStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the exemptions that rows of a medical list repeat. The center's record proves nothing by itself: a region may have
 * removed the exemption at its own API, and that removal would erase it when it is merged.
 */
final class ExistingExemptions {
    /** A region's status is fetched every second, and its actions are then merged. */
    private static final Duration MERGE_TIMEOUT = Duration.ofSeconds(5);

    private final CenterReplica replica;
    private final CellLinks links;

    /** The regions whose local actions up to the creation of this object are all merged. */
    private final Set<String> mergedRegions;

    private final Map<Restriction, RestrictionRecord> newestRecordByContent = new HashMap<>();

    /** @param regions those that hold a device of the exemption */
    record Match(String restrictionId, Set<String> regions) {}

    /** @param contents of the rows, as {@link #getContent} returns them */
    ExistingExemptions(CenterReplica replica, CellLinks links, Set<Restriction> contents) {
        this.replica = replica;
        this.links = links;
        mergedRegions = awaitLocalActions();
        ExemptionService.streamRecordsInForce(replica)
                .filter(record -> contents.contains(getContent(record.getRestriction())))
                .forEach(record -> newestRecordByContent.put(getContent(record.getRestriction()), record));
    }

    static Restriction getContent(Restriction restriction) {
        return restriction.toBuilder()
                .clearRestrictionId()
                .clearAcceptsUnenrolled()
                .build();
    }

    /** Returns an exemption with {@code content} that no region can have removed without the center's knowledge. */
    Optional<Match> findMatch(Restriction content) {
        RestrictionRecord record = newestRecordByContent.get(content);
        if (record == null) {
            return Optional.empty();
        }
        String restrictionId = record.getRestriction().getRestrictionId();
        // A removal may have been merged since the record was read.
        return replica.readState(state -> state.getRestrictions()
                        .findRestriction(restrictionId)
                        .filter(current -> !current.getIsRemoved()
                                && getContent(current.getRestriction()).equals(content))
                        .map(_ -> state.getRestrictions().findCoveredRegions(restrictionId)))
                .filter(mergedRegions::containsAll)
                .map(regions -> new Match(restrictionId, regions));
    }

    private Set<String> awaitLocalActions() {
        Map<String, RegionStatus> statuses = links.callRegions(
                        links.listLinks().stream().map(CellLink::getRegion).toList(), CellLink::queryStatus)
                .byRegion();
        statuses.entrySet()
                .removeIf(entry -> !entry.getValue()
                        .getCellId()
                        .equals(getCell(entry.getKey()).getCellId()));
        Function<CenterState, Set<String>> findMergedRegions = state -> Set.copyOf(Maps.filterEntries(
                        statuses,
                        entry -> state.getCells().getCell(entry.getKey()).getLocalActionSequence()
                                >= entry.getValue().getLastLocalActionSequence())
                .keySet());
        replica.awaitCondition(
                MERGE_TIMEOUT, state -> findMergedRegions.apply(state).size() == statuses.size());
        return replica.readState(findMergedRegions);
    }

    private CellRecord getCell(String region) {
        return replica.readState(state -> state.getCells().getCell(region));
    }
}
