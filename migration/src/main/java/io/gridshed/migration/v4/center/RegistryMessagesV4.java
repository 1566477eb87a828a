package io.gridshed.migration.v4.center;

/** Turns outbox items into messages for a cell, and the cell's transfer records into what the center's log keeps. */
public final class RegistryMessagesV4 {
    private final DeviceDirectoryV4 directory;
    private final RestrictionCoverageV4 coverage;

    RegistryMessagesV4(DeviceDirectoryV4 directory, RestrictionCoverageV4 coverage) {
        this.directory = directory;
        this.coverage = coverage;
    }
}
