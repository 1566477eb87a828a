package io.gridshed.server.log;

import com.google.common.io.MoreFiles;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the snapshot of one log as a ZIP file, and unpacks such a file. */
public final class SnapshotArchives {
    public static final String PATH = "/v1/logs/{log}/snapshot";
    public static final String FILE_PARAMETER = "file";

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotArchives.class);
    private static final String INDEX_ENTRY = "last-index";
    private static final String DATA_PREFIX = "data/";

    private final Map<String, ReplicatedLog> logs;
    private final Path exportDirectory;
    private final ReentrantLock exportLock = new ReentrantLock();

    SnapshotArchives(NodeContext context, Map<String, ReplicatedLog> logs) {
        this.logs = logs;
        exportDirectory = context.dataDirectory().resolve("export");
    }

    /** Writes the files of the snapshot in {@code archive} into the new {@code directory}, and returns its last index. */
    public static long extractArchive(Path archive, Path directory) throws IOException {
        // This file system refuses entries with ".." in their names.
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            Files.createDirectories(directory);
            Path data = zip.getPath(DATA_PREFIX);
            for (Path entry : DurableFiles.listTree(data)) {
                if (Files.isRegularFile(entry)) {
                    Path file = directory.resolve(data.relativize(entry).toString());
                    MoreFiles.createParentDirectories(file);
                    Files.copy(entry, file);
                }
            }
            return Long.parseLong(Files.readString(zip.getPath(INDEX_ENTRY)));
        }
    }

    /** Returns the content of the file at {@code path} of the snapshot in {@code archive}, if it has one. */
    public static Optional<byte[]> readFile(InputStream archive, String path) throws IOException {
        var zip = new ZipInputStream(new BufferedInputStream(archive, 1 << 16));
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
            if (entry.getName().equals(DATA_PREFIX + path)) {
                return Optional.of(zip.readAllBytes());
            }
        }
        return Optional.empty();
    }

    Route createRoute() {
        return Route.defineRoute("GET", PATH, Permission.ADMINISTER, "Read a current snapshot of one log, for a backup")
                .addQueryParameter(FILE_PARAMETER, "Send only the file with this path in the snapshot.")
                .respondWithStream("application/zip", this::sendArchive);
    }

    private void sendArchive(Request request, OutputStream output) throws IOException {
        String logName = request.getPathParameter("log");
        ReplicatedLog log = logs.get(logName);
        if (log == null) {
            throw ProblemType.NOT_FOUND.createException(
                    "log=" + logName + " must be one of " + new TreeSet<>(logs.keySet()));
        }
        if (!exportLock.tryLock()) {
            throw ProblemType.UNAVAILABLE.createException("This node is already sending a snapshot");
        }
        try {
            LOG.info(
                    "principal={} reads a snapshot of log={}",
                    request.getPrincipal().name(),
                    logName);
            DurableFiles.deleteTree(exportDirectory);
            writeArchive(
                    log.exportSnapshot(exportDirectory).join(), request.findQueryParameter(FILE_PARAMETER), output);
        } finally {
            try {
                DurableFiles.deleteTree(exportDirectory);
            } finally {
                exportLock.unlock();
            }
        }
    }

    private void writeArchive(long lastIndex, Optional<String> selectedPath, OutputStream output) throws IOException {
        // Not closed after a failure, which would append a valid directory to a partial archive.
        var zip = new ZipOutputStream(new BufferedOutputStream(output, 1 << 16));
        // Readings and results, which are most of the bytes, are already compressed.
        zip.setLevel(Deflater.NO_COMPRESSION);
        zip.putNextEntry(new ZipEntry(INDEX_ENTRY));
        zip.write(Long.toString(lastIndex).getBytes(StandardCharsets.US_ASCII));
        for (Path file : DurableFiles.listTree(exportDirectory)) {
            String path = exportDirectory.relativize(file).toString();
            if (Files.isRegularFile(file) && selectedPath.orElse(path).equals(path)) {
                zip.putNextEntry(new ZipEntry(DATA_PREFIX + path));
                Files.copy(file, zip);
            }
        }
        zip.finish();
        zip.flush();
    }
}
