package io.gridshed.cli.backup;

import io.gridshed.archive.ArchiveOrder;
import io.gridshed.archive.LogRestorer;
import io.gridshed.archive.RecordingStateMachine;
import io.gridshed.archive.proto.ArchiveHead;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.LogMigrations;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Restores each log from its snapshot in a backup. A region that the backup lacks starts empty. */
record BackupSource(Path backupDirectory, BackupManifest manifest, BackupCipher cipher, int readingIntervalS)
        implements RestoreSource {
    static BackupSource openBackup(ClusterDirectory cluster, Path backupDirectory) {
        ClusterSecrets secrets = cluster.getSecrets();
        BackupManifest manifest = BackupManifest.readManifest(backupDirectory);
        Instant now = SystemTimeSource.INSTANCE.getInstant();
        // New epochs come from this clock.
        Checks.checkInput(
                now.isAfter(manifest.startedAt()),
                "This machine's clock, %s, is behind the backup's started_at=%s".formatted(now, manifest.startedAt()));
        BackupCipher cipher = BackupCipher.readCiphers(secrets).stream()
                .filter(candidate -> candidate.computeSecretHash().equals(manifest.secretSha256()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "%s lacks the secret of %s. The backup is of another cluster, or the file predates a rotation."
                                .formatted(secrets.getBackupSecretFile(), backupDirectory)));
        return new BackupSource(
                backupDirectory, manifest, cipher, cluster.readConfig().readingIntervalS());
    }

    @Override
    public void checkLog(String site, LogKind log, LogRestorer archive) throws IOException {
        if (!lacksRegion(site)) {
            manifest.verifyArchive(backupDirectory, site, log);
        }
        archive.markBackupSource(manifest.startedAt().toEpochMilli());
    }

    @Override
    public long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory)
            throws IOException {
        if (lacksRegion(site)) {
            return archive.getRestoredIndex();
        }
        long lastIndex = extractFile(BackupManifest.getArchiveFile(backupDirectory, site, log), directory);
        archive.continueSnapshot(directory, lastIndex);
        if (manifest.findArchive(site, log).orElseThrow().outboxSha256() != null) {
            Path outboxDirectory = directory.resolveSibling("outbox-" + site);
            extractFile(BackupManifest.getOutboxFile(backupDirectory, site), outboxDirectory);
            EarlierOutbox.mergeOutbox(outboxDirectory, directory);
        }
        LogMigrations.restoreSnapshot(log, stateMachine, directory, directory.resolveSibling("."), readingIntervalS);
        return lastIndex + 1;
    }

    @Override
    public void detachCell(String region, CellStateMachine state, long logIndex) {
        if (lacksRegion(region)) {
            return;
        }
        state.detachFromCell(logIndex, manifest.startedAt().toEpochMilli());
        state.skipResultVersions(SystemTimeSource.INSTANCE.getEpochMillis());
    }

    @Override
    public boolean isBackup() {
        return true;
    }

    boolean lacksRegion(String site) {
        return !site.equals(ClusterConfig.CENTER) && !manifest.listSites().contains(site);
    }

    ArchiveOrder compareArchive(String site, LogKind log, LogRestorer archive) throws IOException {
        // The repetition of an interrupted return to this backup must decide as its first attempt did.
        ArchiveHead head = archive.findHeadBeforeBackup(manifest.startedAt().toEpochMilli());
        if (manifest.findArchive(site, log).isEmpty()) {
            return head.getSequence() == 0 ? ArchiveOrder.EMPTY : ArchiveOrder.NEWER;
        }
        manifest.verifyArchive(backupDirectory, site, log);
        return ArchiveOrder.compareArchive(
                head,
                cipher.readSnapshotFile(
                                BackupManifest.getArchiveFile(backupDirectory, site, log),
                                RecordingStateMachine.POSITION_FILE_NAME)
                        .orElse(null),
                manifest.startedAt().toEpochMilli());
    }

    /** Returns the snapshot's last index. */
    private long extractFile(Path file, Path directory) throws IOException {
        Path plaintext = directory.resolveSibling("backup.zip");
        cipher.decryptFile(file, plaintext);
        long lastIndex = SnapshotArchives.extractArchive(plaintext, directory);
        Files.delete(plaintext);
        return lastIndex;
    }
}
