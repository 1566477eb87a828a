package io.gridshed.registry.format;

import com.google.protobuf.UInt32Value;

/**
 * The versions that a log can have. A release supports its own and the one before, and writes what its log has, so that nodes of two
 * releases can share a site. {@code docs/internals/versions.md} has the rules for a change.
 */
public final class ClusterVersion {
    /** That of release 0.3.0. */
    public static final int PREVIOUS = 6;

    public static final int NEWEST = 7;

    private ClusterVersion() {}

    /** Returns the entry that raises a log of any kind to {@code version}. It has only the field {@code format_version}. */
    public static byte[] createEntry(int version) {
        return UInt32Value.of(version).toByteArray();
    }
}
