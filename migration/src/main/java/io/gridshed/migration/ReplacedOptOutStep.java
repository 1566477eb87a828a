package io.gridshed.migration;

import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.migration.v4.region.ReplacedEventIdsV4;
import io.gridshed.proto.cell.SnapshotPart;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An opt-out applied to the events that replaced its own. It now names the newest of them, which alone can still select a device. */
final class ReplacedOptOutStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        Map<String, String> newestIds = new HashMap<>();
        released.getEvents().stream()
                .map(event -> event.getSpec())
                .sorted(Comparator.comparingInt(
                        spec -> spec.getReplacedEventIdsCount() + spec.getOmittedReplacedCount()))
                .forEachOrdered(spec -> ReplacedEventIdsV4.listAllIds(
                                spec.getReplacedEventIdsList(), spec.getOmittedReplacedCount())
                        .forEach(replacedId -> newestIds.put(replacedId, spec.getEventId())));
        parts.replaceAll(part -> {
            String newestId =
                    newestIds.get(part.getRestriction().getRestriction().getEventId());
            if (newestId == null) {
                return part;
            }
            SnapshotPart.Builder converted = part.toBuilder();
            converted.getRestrictionBuilder().getRestrictionBuilder().setEventId(newestId);
            return converted.build();
        });
    }
}
