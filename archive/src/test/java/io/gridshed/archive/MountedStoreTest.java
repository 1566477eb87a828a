package io.gridshed.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountedStoreTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    @TempDir
    private Path directory;

    private Path mountPoint;
    private Path unmounted;
    private TestReplica replica;

    @BeforeEach
    void unmountArchive() throws IOException {
        mountPoint = directory.resolve("archive");
        replica = new TestReplica(openStore(mountPoint), directory, null);
        replica.archiveEntries("mounted", 2, SECOND);
        unmounted = Files.move(mountPoint, directory.resolve("unmounted"));
        Files.createDirectory(mountPoint);
        replica.appendEntries("unmounted", 1);
    }

    @Test
    void writesNothingToAnEmptyMountPointEvenAfterARestart() throws IOException {
        var restarted = new TestReplica(openStore(mountPoint), directory, replica);

        assertThatThrownBy(() -> replica.runArchiver(Duration.ZERO)).hasMessageContaining("Mount the archive");
        assertThatThrownBy(() -> restarted.runArchiver(SECOND)).hasMessageContaining("Mount the archive");
        assertThat(mountPoint).isEmptyDirectory();

        Files.delete(mountPoint);
        Files.move(unmounted, mountPoint);
        assertThat(restarted.runArchiver(SECOND)).isEqualTo(ArchiverState.CURRENT);
        assertThat(TestReplica.replayArchive(openStore(mountPoint), directory)).hasSize(3);
    }

    @Test
    void fillsALostArchiveOnceTheSiteDirectoryExists() throws IOException {
        Files.createDirectory(mountPoint.resolve("north"));

        assertThat(replica.runArchiver(Duration.ofMinutes(1))).isEqualTo(ArchiverState.CURRENT);
        assertThat(TestReplica.replayArchive(openStore(mountPoint), directory)).hasSize(3);
    }

    @Test
    void fillsANewLocation() throws IOException {
        ObjectStore store = openStore(directory.resolve("new-location"));

        assertThat(new TestReplica(store, directory, replica).runArchiver(SECOND))
                .isEqualTo(ArchiverState.CURRENT);
        assertThat(TestReplica.replayArchive(store, directory)).hasSize(3);
    }

    private ObjectStore openStore(Path root) {
        return new MountedStore(new DirectoryStore(root), "north", directory.resolve("archive-location"));
    }
}
