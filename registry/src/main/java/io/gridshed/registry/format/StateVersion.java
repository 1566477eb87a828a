package io.gridshed.registry.format;

/**
 * The format version that the proposer of a state's last entry logged. It selects the rules by which entries are applied, because an entry of
 * version 5 must replay to the state and the commands that it produced in its release. The apply thread writes; any thread reads.
 */
public final class StateVersion {
    private static final int VERSION_5 = 5;

    private final StoredFormat format;
    private volatile int version;

    public StateVersion(StoredFormat format) {
        this.format = format;
        version = format.currentVersion();
    }

    public int getVersion() {
        return version;
    }

    /** Returns whether the state precedes the checkpoint, which is the first entry of the current version. No node serves such a state. */
    public boolean isVersion5() {
        return version == VERSION_5;
    }

    /** Takes the version of a snapshot. */
    public void restoreVersion(int snapshotVersion) {
        format.checkVersion(snapshotVersion);
        version = snapshotVersion;
    }

    /** Takes the version of the next entry, and runs {@code convertState} if that entry is the checkpoint. */
    public void advanceVersion(int entryVersion, Runnable convertState) {
        boolean wasVersion5 = isVersion5();
        restoreVersion(entryVersion);
        if (wasVersion5 && !isVersion5()) {
            convertState.run();
        }
    }
}
