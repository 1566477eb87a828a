package io.gridshed.client.operator;

import io.gridshed.files.format.Checks;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The devices that an event may command. An absent list does not restrict; a device must match every other list. */
public record Scope(
        @Nullable List<String> regions,
        @Nullable List<String> substations,
        @Nullable List<String> feeders,
        @Nullable List<DeviceType> deviceTypes,
        @Nullable List<String> programs) {
    public static final Scope ALL = new Scope(null, null, null, null);

    private static final int MAX_LIST_SIZE = 5000;

    public Scope {
        regions = normalizeList("scope.regions", regions);
        substations = normalizeList("scope.substations", substations);
        feeders = normalizeList("scope.feeders", feeders);
        programs = normalizeList("scope.programs", programs);
        Checks.checkInput(
                deviceTypes == null
                        || (!deviceTypes.isEmpty() && deviceTypes.stream().allMatch(Objects::nonNull)),
                "scope.device_types must list at least one device type, or be left out");
    }

    /** Creates a scope with devices of any program. */
    public Scope(
            @Nullable List<String> regions,
            @Nullable List<String> substations,
            @Nullable List<String> feeders,
            @Nullable List<DeviceType> deviceTypes) {
        this(regions, substations, feeders, deviceTypes, null);
    }

    public static Scope ofRegion(String region) {
        return new Scope(List.of(region), null, null, null);
    }

    public static Scope ofFeeder(String feeder) {
        return new Scope(null, null, List.of(feeder), null);
    }

    /** An empty list is an error, so that a script whose filter matched nothing cannot curtail the whole fleet. */
    private static @Nullable List<String> normalizeList(String field, @Nullable List<String> values) {
        if (values == null) {
            return null;
        }
        Checks.checkInput(
                !values.isEmpty() && values.size() <= MAX_LIST_SIZE,
                field + " must have 1 to " + MAX_LIST_SIZE + " elements, or be left out");
        return Checks.normalizeNames(field, values);
    }
}
