package io.gridshed.core.center;

/**
 * Deterministic state that shares the center's log without the center knowing its format. The center calls these
 * methods one at a time.
 */
public interface CenterExtension {
    /** Applies one committed entry, and returns the result for the node that appended it. */
    byte[] applyEntry(byte[] entry);

    byte[] captureSnapshot();

    /** Replaces the whole state. */
    void restoreSnapshot(byte[] snapshot);
}
