package io.gridshed.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss covers exactly the chunks that were unreadable then, and have not been read since. */
class FileArchiveTest {
    private static final int CHUNK_COUNT = 4;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void exportsAndRepairsEveryChunkThatExists(long seed) throws IOException {
        var store = new DirectoryStore(directory.resolve("archive"));
        var files = new FileArchive(store, List.of(new byte[32]), "north");
        FileArchive.StoredFile file = files.uploadFile(
                "partitions/1",
                Files.write(directory.resolve("segment"), new byte[CHUNK_COUNT * FileArchive.CHUNK_BYTES]));
        Map<String, byte[]> objects = new TreeMap<>();
        assertThat(files.exportFile(file, objects::put)).isEmpty();
        List<String> keys = List.copyOf(objects.keySet());
        Set<String> damagedKeys = new TreeSet<>();
        Set<String> acceptedKeys = new TreeSet<>();
        var random = new Random(seed);

        for (int step = 0; step < 60; step++) {
            String key = keys.get(random.nextInt(CHUNK_COUNT));
            switch (random.nextInt(5)) {
                case 0 -> {
                    store.deleteObject(key);
                    damagedKeys.add(key);
                }
                case 1 -> {
                    Files.write(store.root().resolve(key), new byte[100]);
                    damagedKeys.add(key);
                }
                case 2 -> {
                    Files.write(store.root().resolve(key), objects.get(key));
                    damagedKeys.remove(key);
                }
                case 3 -> {
                    files.repairFile(file, name -> Optional.ofNullable(name.equals(key) ? objects.get(key) : null));
                    damagedKeys.remove(key);
                }
                default -> {
                    for (FileArchive.Damage damage : files.repairFile(file, _ -> Optional.empty())) {
                        files.acceptLoss(damage);
                    }
                    acceptedKeys.addAll(damagedKeys);
                }
            }
            acceptedKeys.retainAll(damagedKeys);

            Map<String, byte[]> exported = new HashMap<>();
            assertThat(files.exportFile(file, exported::put))
                    .extracting(FileArchive.Damage::isAccepted)
                    .containsExactlyElementsOf(
                            damagedKeys.stream().map(acceptedKeys::contains).toList());
            assertThat(exported.keySet())
                    .hasSize(CHUNK_COUNT - damagedKeys.size())
                    .noneMatch(damagedKeys::contains);
        }
    }
}
