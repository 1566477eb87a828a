package io.gridshed.center.exemptions;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import java.time.Duration;

/** Keeps the directory's spellings indexed, so that the first exemption after a start or an import does not wait for that. */
public final class SpellingIndexer {
    /** It also keeps the work out of the first seconds after a start, in which a cancel may be waiting. */
    public static final Duration INTERVAL = Duration.ofSeconds(3);

    private final CenterReplica replica;
    private int previousDeviceCount;

    public SpellingIndexer(CenterReplica replica) {
        this.replica = replica;
    }

    /** Does nothing while the directory grows, since each doubling of the index repeats all work. */
    public void updateIndex() {
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        int deviceCount = directory.getDeviceCount();
        if (deviceCount == previousDeviceCount) {
            directory.indexSpellings();
        }
        previousDeviceCount = deviceCount;
    }
}
