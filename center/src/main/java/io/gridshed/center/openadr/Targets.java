package io.gridshed.center.openadr;

import static io.gridshed.files.format.Checks.checkInput;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.client.operator.Scope;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.EnumNames;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the {@code targets} of an event into a scope. */
final class Targets {
    private static final List<String> PREFIXES = List.of("region:", "substation:", "feeder:", "device_type:");

    private Targets() {}

    /**
     * Narrows {@code programScope} by the targets of the form {@code KIND:VALUE}. Other targets address other clients,
     * so an event that has only those is an error, never an event for the whole fleet.
     *
     * @param ownTargets the targets that address this deployment as a whole
     */
    static Scope resolveScope(List<String> targets, Scope programScope, List<String> ownTargets) {
        checkInput(
                targets.isEmpty()
                        || targets.stream()
                                .anyMatch(target -> ownTargets.contains(target)
                                        || PREFIXES.stream().anyMatch(target::startsWith)),
                "None of targets=%s is in %s or starts with one of %s"
                        .formatted(Iterables.limit(targets, 5), ownTargets, PREFIXES));
        return new Scope(
                narrowValues(targets, "region:", value -> value, programScope.regions()),
                narrowValues(targets, "substation:", value -> value, programScope.substations()),
                narrowValues(targets, "feeder:", value -> value, programScope.feeders()),
                narrowValues(targets, "device_type:", Targets::parseDeviceType, programScope.deviceTypes()),
                programScope.programs());
    }

    /** Returns whether {@code target} narrows a scope by a kind that none of {@code otherTargets} has. */
    static boolean isWiderWithout(String target, List<String> otherTargets) {
        return PREFIXES.stream()
                .anyMatch(prefix -> target.startsWith(prefix)
                        && otherTargets.stream().noneMatch(other -> other.startsWith(prefix)));
    }

    private static <T> @Nullable List<T> narrowValues(
            List<String> targets, String prefix, Function<String, T> parseValue, @Nullable List<T> allowedValues) {
        List<T> values = targets.stream()
                .filter(target -> target.startsWith(prefix))
                .sorted()
                .distinct()
                .map(target -> parseValue.apply(target.substring(prefix.length())))
                .toList();
        checkInput(
                allowedValues == null || allowedValues.containsAll(values),
                "The targets with prefix '%s' must be within the program's scope, %s".formatted(prefix, allowedValues));
        return values.isEmpty() ? allowedValues : values;
    }

    private static DeviceType parseDeviceType(String name) {
        Map<String, DeviceType> typesByName = Maps.uniqueIndex(List.of(DeviceType.values()), EnumNames::formatConstant);
        checkInput(
                typesByName.containsKey(name),
                "device_type='%s' must be one of %s".formatted(name, typesByName.keySet()));
        return requireNonNull(typesByName.get(name));
    }
}
