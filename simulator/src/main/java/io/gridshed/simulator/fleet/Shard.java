package io.gridshed.simulator.fleet;

import com.google.common.base.Preconditions;

/** One of {@code count} disjoint parts of a fleet, numbered from 0. A home's devices are in one shard. */
public record Shard(int index, int count) {
    public static final Shard WHOLE_FLEET = new Shard(0, 1);

    public Shard {
        Preconditions.checkArgument(
                index >= 0 && index < count, "shard=%s/%s is not I/N with 0 <= I < N", index, count);
    }

    /** Parses {@code I/N}. */
    public static Shard parseShard(String text) {
        Preconditions.checkArgument(text.matches("[0-9]{1,6}/[0-9]{1,6}"), "shard=%s is not I/N, such as 0/4", text);
        int separatorIndex = text.indexOf('/');
        return new Shard(
                Integer.parseInt(text.substring(0, separatorIndex)),
                Integer.parseInt(text.substring(separatorIndex + 1)));
    }

    public boolean containsHome(int home) {
        return home % count == index;
    }
}
