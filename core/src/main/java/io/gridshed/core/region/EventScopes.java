package io.gridshed.core.region;

import io.gridshed.core.region.proto.EventScope;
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

    /** An empty list admits every value. */
    public static <T> boolean excludeEachOther(List<T> first, List<T> second) {
        return !first.isEmpty() && !second.isEmpty() && Collections.disjoint(Set.copyOf(first), second);
    }
}
