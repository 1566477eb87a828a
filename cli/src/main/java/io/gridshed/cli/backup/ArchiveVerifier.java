package io.gridshed.cli.backup;

import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.LogRestorer;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.util.List;

/** Reads and authenticates every object that a restore or a proof needs. */
record ArchiveVerifier(OldReadingsArchive location) {
    ArchiveStatus verifyLogs(ArchiveStatus status) {
        return new ArchiveStatus(status.logs().stream().map(this::verifyLog).toList());
    }

    private ArchiveStatus.Log verifyLog(ArchiveStatus.Log log) {
        if (log.writtenAt() == null) {
            return log;
        }
        try {
            if (log.log().equals(LogKind.READINGS.getLogName())) {
                verifyReadings(log.site());
            } else {
                openLog(log.site(), location.archive().listLogs(log.site()).getFirst())
                        .verifyArchive();
            }
            return log;
        } catch (DamagedArchiveException e) {
            return addFailure(log, ArchiveStatus.State.DAMAGED, e);
        } catch (IOException e) {
            return addFailure(log, ArchiveStatus.State.UNREACHABLE, e);
        }
    }

    private void verifyReadings(String region) throws IOException {
        // A running site has archived the control entries before the readings that refer to them.
        LogRestorer readings = openLog(region, LogKind.READINGS);
        readings.checkPrerequisite(openLog(region, LogKind.CONTROL).getHead());
        OldReadings oldReadings = location.listOldReadings(region);
        List<String> defects = location.repairFiles(region, oldReadings, OldReadingsArchive.NO_SOURCE);
        if (!defects.isEmpty()) {
            throw new DamagedArchiveException(OldReadingsArchive.describeDefects(region, defects));
        }
        if (oldReadings.isArchiveMarked()
                && !location.archive().openFiles(region).hasMarker()) {
            throw new DamagedArchiveException(
                    "The location lacks the marker of site=%s, so old readings stay on the nodes. Run 'gridshed archive adopt'."
                            .formatted(region));
        }
    }

    private LogRestorer openLog(String site, LogKind log) throws IOException {
        return location.archive().openRestorer(site, log);
    }

    private static ArchiveStatus.Log addFailure(ArchiveStatus.Log log, ArchiveStatus.State state, IOException cause) {
        return new ArchiveStatus.Log(
                log.site(),
                log.log(),
                state,
                log.writtenAt(),
                log.lastIndex(),
                log.snapshotAt(),
                log.generation(),
                cause.getMessage());
    }
}
