package io.gridshed.cellstate;

import io.gridshed.proto.cell.EventScope;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Compares the scopes of events. */
public final class EventScopes {
    private EventScopes() {}

    /** Returns true only if no device is in both scopes. */
    public static boolean areDisjoint(EventScope first, EventScope second) {
        return excludeEachOther(first.getFeedersList(), second.getFeedersList())
                || excludeEachOther(first.getSubstationsList(), second.getSubstationsList())
                || excludeEachOther(first.getProgramsList(), second.getProgramsList())
                || excludeEachOther(first.getDeviceTypesList(), second.getDeviceTypesList());
    }

    /** Returns true only if every device in {@code inner} is in {@code outer}. */
    public static boolean isWithin(EventScope inner, EventScope outer) {
        return hasNoFurtherLabels(inner, outer)
                && isSubset(inner.getProgramsList(), outer.getProgramsList())
                && isSubset(inner.getDeviceTypesList(), outer.getDeviceTypesList());
    }

    /** Returns whether {@code outer} admits every feeder and substation that {@code inner} does. */
    public static boolean hasNoFurtherLabels(EventScope inner, EventScope outer) {
        return isSubset(inner.getFeedersList(), outer.getFeedersList())
                && isSubset(inner.getSubstationsList(), outer.getSubstationsList());
    }

    /** An empty list admits every value. */
    public static <T> boolean isSubset(List<T> inner, List<T> outer) {
        return outer.isEmpty() || (!inner.isEmpty() && Set.copyOf(outer).containsAll(inner));
    }

    /** An empty list admits every value. */
    public static <T> boolean excludeEachOther(List<T> first, List<T> second) {
        return !first.isEmpty() && !second.isEmpty() && Collections.disjoint(Set.copyOf(first), second);
    }
}
