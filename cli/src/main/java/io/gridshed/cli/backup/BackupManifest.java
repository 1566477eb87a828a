package io.gridshed.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code backup.json}.
 *
 * @param secretSha256 of the backup secret that encrypts the archives
 * @param startedAt the backup holds everything that was acknowledged before this time
 */
record BackupManifest(int formatVersion, String secretSha256, Instant startedAt, List<Archive> archives) {
    static final int FORMAT_VERSION = 1;
    static final String FILE_NAME = "backup.json";

    /**
     * The snapshot of one log. Earlier releases also wrote {@code unreached_since}.
     *
     * @param outboxSha256 of the log's {@link EarlierOutbox}, if it has one
     * @param oldReadings the copy of the log's {@link io.gridshed.cell.readings.OldReadings}, if it has any
     */
    @JsonIgnoreProperties("unreached_since")
    record Archive(
            String site,
            LogKind log,
            String sha256,
            @Nullable String outboxSha256,
            @Nullable OldReadingsCopy oldReadings) {
        Archive {
            checkArgument(site != null && log != null && sha256 != null, "an archive needs site, log and sha256");
        }
    }

    /** @param missingFileCount the files that the archive could not supply */
    record OldReadingsCopy(String sha256, int missingFileCount) {}

    BackupManifest {
        checkArgument(
                formatVersion == FORMAT_VERSION,
                "format_version=%s is not supported; expected %s",
                formatVersion,
                FORMAT_VERSION);
        checkArgument(
                secretSha256 != null && startedAt != null && archives != null && !archives.isEmpty(),
                "secret_sha256, started_at and archives are required");
        archives = List.copyOf(archives);
    }

    static BackupManifest readManifest(Path backupDirectory) {
        Path file = backupDirectory.resolve(FILE_NAME);
        Checks.checkInput(
                Files.isRegularFile(file), file + " does not exist, so this is no backup or an interrupted one");
        return Mappers.readYamlFile(file, BackupManifest.class);
    }

    static Path getArchiveFile(Path backupDirectory, String site, LogKind log) {
        return backupDirectory.resolve(site + "." + log.getLogName() + ".zip.enc");
    }

    static Path getOutboxFile(Path backupDirectory, String region) {
        return backupDirectory.resolve(region + ".outbox.zip.enc");
    }

    static Path getOldReadingsFile(Path backupDirectory, String region) {
        return backupDirectory.resolve(region + ".old-readings.zip");
    }

    static String computeFileHash(Path file) throws IOException {
        return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
    }

    List<String> listSites() {
        return archives.stream().map(Archive::site).distinct().toList();
    }

    Optional<Archive> findArchive(String site, LogKind log) {
        return archives.stream()
                .filter(candidate -> candidate.site().equals(site) && candidate.log() == log)
                .findFirst();
    }

    /** Throws unless the backup has an intact archive of each of the site's logs. */
    void verifySite(Path backupDirectory, String site) throws IOException {
        for (LogKind log : site.equals(ClusterConfig.CENTER)
                ? List.of(LogKind.CENTER)
                : List.of(LogKind.CONTROL, LogKind.READINGS)) {
            verifyArchive(backupDirectory, site, log);
        }
        OldReadingsCopy copy =
                findArchive(site, LogKind.READINGS).map(Archive::oldReadings).orElse(null);
        if (copy != null) {
            verifyFile(getOldReadingsFile(backupDirectory, site), copy.sha256());
        }
    }

    /** Throws if the archive could not supply all old readings. */
    void checkOldReadings(Path backupDirectory) throws IOException {
        for (Archive archive : archives) {
            OldReadingsCopy copy = archive.oldReadings();
            if (copy != null && copy.missingFileCount() > 0) {
                throw new IOException(
                        "%s restores the logs, but lacks file_count=%d of the old readings of site=%s. Keep the earlier backups, and repair the archive."
                                .formatted(backupDirectory, copy.missingFileCount(), archive.site()));
            }
        }
    }

    void verifyArchive(Path backupDirectory, String site, LogKind log) throws IOException {
        Archive archive = findArchive(site, log)
                .orElseThrow(() -> new InvalidInputException("%s has no %s log of site=%s; its sites are %s"
                        .formatted(backupDirectory, log.getLogName(), site, listSites())));
        verifyFile(getArchiveFile(backupDirectory, site, log), archive.sha256());
        if (archive.outboxSha256() != null) {
            verifyFile(getOutboxFile(backupDirectory, site), archive.outboxSha256());
        }
    }

    private static void verifyFile(Path file, String sha256) throws IOException {
        if (!Files.isRegularFile(file) || !computeFileHash(file).equals(sha256)) {
            throw new IOException(file + " is missing, or does not match its checksum in " + FILE_NAME);
        }
    }
}
