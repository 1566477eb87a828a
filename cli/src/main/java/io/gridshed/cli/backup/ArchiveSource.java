package io.gridshed.cli.backup;

import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.LogRestorer;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Restores each log from its archive's newest intact snapshot and the entries after it. */
final class ArchiveSource implements RestoreSource {
    private final Map<String, Long> controlIndexes = new HashMap<>();

    @Override
    public void checkLog(String site, LogKind log, LogRestorer archive) throws IOException {
        if (log == LogKind.CONTROL) {
            controlIndexes.put(site, archive.getHead().getPosition().getIndex());
        } else if (archive.getHead().getPrerequisiteIndex() > controlIndexes.getOrDefault(site, 0L)) {
            throw new DamagedArchiveException(
                    "The archive of site=%s lacks the control entries up to index=%d, to which its readings refer"
                            .formatted(site, archive.getHead().getPrerequisiteIndex()));
        }
    }

    @Override
    public long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory)
            throws IOException {
        archive.replayArchive(stateMachine, directory);
        return archive.getRestoredIndex();
    }
}
