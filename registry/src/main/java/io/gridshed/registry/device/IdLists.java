package io.gridshed.registry.device;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;

/** Set operations on lists of identifiers that keep their order, so that every replica stores the same bytes. */
public final class IdLists {
    private IdLists() {}

    public static Set<String> uniteIds(List<String> first, List<String> second) {
        return ImmutableSet.<String>builder().addAll(first).addAll(second).build();
    }

    public static Set<String> subtractIds(List<String> ids, List<String> excludedIds) {
        return Sets.difference(ImmutableSet.copyOf(ids), ImmutableSet.copyOf(excludedIds));
    }
}
