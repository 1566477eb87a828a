package io.gridshed.archive;

/** How an {@link AppendPacer} treats an entry while the archive is behind. */
public enum Pacing {
    /** The entry never waits. For commands, cancels, exemptions, and all that is small or rare. */
    NONE,
    /** The entry waits only if the archiver's buffer is half full, and not for an archive that has stalled. For devices' uploads. */
    UPLOAD,
    /** The entry waits while the archive is a few seconds behind, and fails if it has stalled. For results, imports and payment runs. */
    BULK
}
