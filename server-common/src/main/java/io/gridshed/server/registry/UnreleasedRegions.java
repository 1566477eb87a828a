package io.gridshed.server.registry;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.gridshed.proto.cell.Restriction;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Finds the regions that owe releases for a page of restrictions, with one query per event and not per restriction. */
public final class UnreleasedRegions {
    private UnreleasedRegions() {}

    /**
     * Returns the regions by restriction identifier.
     *
     * @param findDevices returns the devices of restrictions, by identifier
     * @param findUnreleased takes devices and an event identifier, and returns the unreleased ones by region
     */
    public static SetMultimap<String, String> findByRestriction(
            List<Restriction> restrictions,
            Function<List<Restriction>, Map<String, RoaringBitmap>> findDevices,
            BiFunction<RoaringBitmap, String, Map<String, RoaringBitmap>> findUnreleased) {
        SetMultimap<String, String> regionsById =
                MultimapBuilder.hashKeys().treeSetValues().build();
        restrictions.stream()
                .collect(Collectors.groupingBy(Restriction::getEventId))
                .forEach((eventId, group) -> {
                    Map<String, RoaringBitmap> devicesById = findDevices.apply(group);
                    findUnreleased
                            .apply(RoaringBitmap.or(devicesById.values().iterator()), eventId)
                            .forEach((region, unreleased) -> devicesById.forEach((restrictionId, devices) -> {
                                if (RoaringBitmap.intersects(devices, unreleased)) {
                                    regionsById.put(restrictionId, region);
                                }
                            }));
                });
        return regionsById;
    }
}
