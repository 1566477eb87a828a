package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A node's view of a {@link DirectoryStore}. Once the node has seen its site's directory at a location, every call fails while that
 * directory is absent: a failed mount leaves an empty, writable directory, which is lost with the node's host.
 */
public final class MountedStore implements ObjectStore {
    /** A node has several stores with one location file. */
    private static final Object FILE_LOCK = new Object();

    private final DirectoryStore store;
    private final Path siteDirectory;
    private final Path locationFile;
    private volatile boolean isLocationRecorded;

    /** @param locationFile on the node's own disk, for the path of the last site directory that it has seen */
    public MountedStore(DirectoryStore store, String site, Path locationFile) {
        this.store = store;
        this.locationFile = locationFile;
        siteDirectory = store.root().resolve(site);
    }

    @Override
    public boolean createObject(String key, byte[] content) throws IOException {
        checkMount();
        boolean isCreated = store.createObject(key, content);
        checkMount();
        return isCreated;
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        checkMount();
        return store.readObject(key);
    }

    @Override
    public Instant readCreationTime(String key) throws IOException {
        return store.readCreationTime(key);
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
        checkMount();
        return store.listNames(directory, afterName);
    }

    @Override
    public void deleteObject(String key) throws IOException {
        store.deleteObject(key);
    }

    private void checkMount() throws IOException {
        if (Files.isDirectory(siteDirectory)) {
            if (!isLocationRecorded) {
                recordLocation();
            }
        } else if (isLocationInFile()) {
            throw new IOException(
                    "The archive lacks directory=%s, which this node has used. Mount the archive. If it is lost, create that directory, and the site fills it again."
                            .formatted(siteDirectory));
        }
    }

    private void recordLocation() throws IOException {
        synchronized (FILE_LOCK) {
            if (!isLocationInFile()) {
                DurableFiles.replaceFile(locationFile, encodeLocation());
            }
            isLocationRecorded = true;
        }
    }

    private boolean isLocationInFile() throws IOException {
        return Files.exists(locationFile) && Arrays.equals(Files.readAllBytes(locationFile), encodeLocation());
    }

    private byte[] encodeLocation() {
        return siteDirectory.toString().getBytes(UTF_8);
    }
}
