package io.gridshed.server.log;

import com.google.common.io.MoreFiles;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.task.TaskRunner;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Actions that an operator takes on a stopped node's directory. Each waits there as a file until the node has started
 * and committed it to the audit log. A crash between the commit and the file's deletion records it twice.
 */
public final class OfflineActions {
    private static final Logger LOG = LoggerFactory.getLogger(OfflineActions.class);
    private static final int FORMAT_VERSION = 1;
    private static final String DIRECTORY_NAME = "offline-actions";
    private static final String FILE_EXTENSION = "json";
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    record StoredAction(int formatVersion, String principal, String action, Map<String, String> arguments) {}

    private OfflineActions() {}

    /** Durably stores an action. Its principal is the operating system's user, since no token is involved. */
    public static void storeAction(Path nodeDirectory, String action, Map<String, String> arguments)
            throws IOException {
        Path directory = Files.createDirectories(nodeDirectory.resolve(DIRECTORY_NAME));
        // The node must be able to delete the file, also if root runs this command.
        UserPrincipal owner = Files.getOwner(nodeDirectory);
        if (!Files.getOwner(directory).equals(owner)) {
            try {
                Files.setOwner(directory, owner);
            } catch (FileSystemException e) {
                LOG.warn("Cannot give directory={} to owner={}", directory, owner, e);
            }
        }
        var stored = new StoredAction(FORMAT_VERSION, "os:" + System.getProperty("user.name"), action, arguments);
        Path temporary = Files.write(directory.resolve("action.tmp"), Mappers.JSON.writeValueAsBytes(stored));
        DurableFiles.syncPath(temporary);
        Files.move(
                temporary, directory.resolve(UUID.randomUUID() + "." + FILE_EXTENSION), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(directory);
        DurableFiles.syncPath(nodeDirectory);
    }

    /** Starts a task that records the stored actions, and retries until the log is available. */
    public static void startRecorder(TaskRunner tasks, Path nodeDirectory, AuditRecorder audit) {
        Path directory = nodeDirectory.resolve(DIRECTORY_NAME);
        tasks.startTask("offline-actions", () -> {
            while (Files.exists(directory) && !tryRecordActions(directory, audit)) {
                Thread.sleep(RETRY_INTERVAL);
            }
        });
    }

    private static boolean tryRecordActions(Path directory, AuditRecorder audit) throws IOException {
        for (Path file : MoreFiles.listFiles(directory)) {
            if (!MoreFiles.getFileExtension(file).equals(FILE_EXTENSION)) {
                continue;
            }
            StoredAction stored = Mappers.JSON.readValue(file.toFile(), StoredAction.class);
            if (stored.formatVersion() != FORMAT_VERSION) {
                throw new IOException(
                        file + " has format_version=" + stored.formatVersion() + ", expected " + FORMAT_VERSION);
            }
            try {
                audit.recordAction(stored.principal(), stored.action(), stored.arguments());
            } catch (RuntimeException e) {
                LOG.debug("The audit log is not available yet for file={}", file, e);
                return false;
            }
            Files.delete(file);
        }
        return true;
    }
}
