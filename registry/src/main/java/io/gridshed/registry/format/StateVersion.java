package io.gridshed.registry.format;

/**
 * The highest format version among a state's entries. It selects the rules by which entries are applied, because an entry must replay to the
 * state and the commands that it produced in its release. The apply thread writes; any thread reads.
 */
public final class StateVersion {
    private static final int NO_ENTRY = 0;
    private static final int VERSION_5 = 5;
    private static final int VERSION_6 = 6;
    private static final int VERSION_7 = 7;

    private final StoredFormat format;
    private volatile int version = NO_ENTRY;

    public StateVersion(StoredFormat format) {
        this.format = format;
    }

    /** Returns the version of the state's snapshots. A state without entries has version 6, since it may belong to a log of that version. */
    public int getVersion() {
        int present = version;
        return present == NO_ENTRY ? VERSION_6 : present;
    }

    /** Returns the version of a proposed entry. An entry that is proposed at version 5 waits for the checkpoint. */
    public int getClusterVersion() {
        return Math.max(version, ClusterVersion.PREVIOUS);
    }

    /** Returns whether the state precedes the checkpoint, which is the first entry of version 6. No node serves such a state. */
    public boolean isVersion5() {
        return version == VERSION_5;
    }

    /** If true, every node and connector supports version 7. If false, the state must stay what release 0.3.0 derives from the log. */
    public boolean isAtLeastVersion7() {
        return version >= VERSION_7;
    }

    /** Takes the version of a snapshot. */
    public void restoreVersion(int snapshotVersion) {
        format.checkVersion(snapshotVersion);
        version = snapshotVersion;
    }

    /** Raises the version to that of the next entry, and runs the conversion of each version that the state leaves. */
    public void advanceVersion(int entryVersion, Runnable convertVersion5, Runnable convertVersion6) {
        format.checkVersion(entryVersion);
        // In a stored log, the migration skips every entry of version 5 that follows the checkpoint.
        if (version == NO_ENTRY || entryVersion == VERSION_5) {
            version = Math.min(entryVersion, VERSION_6);
        }
        if (version == VERSION_5 && entryVersion > VERSION_5) {
            version = VERSION_6;
            convertVersion5.run();
        }
        if (version == VERSION_6 && entryVersion > VERSION_6) {
            version = VERSION_7;
            convertVersion6.run();
        }
    }
}
