package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Immutable files of one site that only the archive holds, in chunks for random access. Each has its own key, which the site's
 * log stores, so it outlives a rotation of the backup secret. Thread-safe.
 */
public final class FileArchive {
    static final int CHUNK_BYTES = 256 << 10;

    /** Beside the files, so that a copy of their directory has it too. */
    private static final String MARKER_KEY = "/partitions/marker";

    private static final String LOSS_SUFFIX = ".lost";

    /** Holds two chunks of each file that a result with a look-back of 45 days reads. */
    private static final long CACHE_BYTES = 64L << 20;

    private final ObjectStore store;
    private final byte[] secret;
    private final String site;
    private final Cache<String, byte[]> chunksByKey = CacheBuilder.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .<String, byte[]>weigher((_, chunk) -> chunk.length)
            .softValues()
            .build();

    /** @param key decrypts the file, and determines its name in {@code directory} */
    public record StoredFile(String directory, ByteString key, long sizeBytes) {}

    /** @param lossKey names the object that records its acceptance. It is in the file's directory, and expires with it. */
    public record Damage(String lossKey, String detail, boolean isAccepted) {}

    @FunctionalInterface
    private interface ChunkTask {
        void processChunk(String key) throws IOException;
    }

    /** @param secrets the deployment's backup secrets, oldest first */
    public FileArchive(ObjectStore store, List<byte[]> secrets, String site) {
        this.store = store;
        secret = secrets.getLast();
        this.site = site;
    }

    /** Returns once every chunk has been read back. A repeated upload of the same content adds no object. */
    public StoredFile uploadFile(String directory, Path path) throws IOException {
        var file = new StoredFile(
                directory,
                ByteString.copyFrom(MoreFiles.asByteSource(path)
                        .hash(Hashing.hmacSha256(secret))
                        .asBytes()),
                Files.size(path));
        try (InputStream input = Files.newInputStream(path)) {
            for (long offset = 0; offset < file.sizeBytes; offset += CHUNK_BYTES) {
                createChunk(file, formatKey(file, offset), input.readNBytes(CHUNK_BYTES));
            }
        }
        return file;
    }

    public byte[] readBytes(StoredFile file, long offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, file.sizeBytes);
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            long position = offset + bytes.position();
            byte[] chunk = readCachedChunk(file, formatKey(file, position));
            int start = (int) (position % CHUNK_BYTES);
            bytes.put(chunk, start, Math.min(bytes.remaining(), chunk.length - start));
        }
        return bytes.array();
    }

    /** Reads and authenticates every chunk. */
    public void verifyFile(StoredFile file) throws IOException {
        for (String key : listKeys(file)) {
            readChunk(file, key);
        }
    }

    /** Returns whether every chunk exists. It reads none. */
    public boolean containsFile(StoredFile file) throws IOException {
        return listDirectoryKeys(file).containsAll(listKeys(file));
    }

    /** Passes the object of each authentic chunk to {@code consumer}, and returns the other chunks. */
    public List<Damage> exportFile(StoredFile file, BiConsumer<String, byte[]> consumer) throws IOException {
        return processChunks(file, key -> {
            Optional<byte[]> object = store.readObject(key);
            createCipher(file).readObject(_ -> object, key);
            consumer.accept(key, object.orElseThrow());
        });
    }

    /** Replaces each missing or corrupt chunk with that of {@code source}, and returns those that it lacks too. */
    public List<Damage> repairFile(StoredFile file, ObjectReader source) throws IOException {
        return processChunks(file, key -> {
            try {
                readChunk(file, key);
            } catch (DamagedArchiveException e) {
                Optional<byte[]> object = source.readObject(key);
                if (object.isEmpty()) {
                    throw e;
                }
                byte[] content = createCipher(file).readObject(_ -> object, key);
                store.deleteObject(key);
                createChunk(file, key, content);
            }
        });
    }

    /** Describes a file whose chunks are authentic, and whose content was already corrupt at its upload. */
    public Damage describeCorruptContent(StoredFile file, String detail) throws IOException {
        String lossKey = formatKey(file, 0) + ".content" + LOSS_SUFFIX;
        return new Damage(lossKey, detail, store.readObject(lossKey).isPresent());
    }

    /** Records at this location that the operator has accepted {@code damage}, until an export or a repair reads its chunk. */
    public void acceptLoss(Damage damage) throws IOException {
        store.createObject(damage.lossKey, "This loss was accepted.\n".getBytes(UTF_8));
    }

    /** Returns whether this location is the one for the site's files. An empty directory, as of a missing mount, is not. */
    public boolean hasMarker() throws IOException {
        return store.readObject(site + MARKER_KEY).isPresent();
    }

    public void createMarker() throws IOException {
        store.createObject(site + MARKER_KEY, "This location has the only copy of old readings.\n".getBytes(UTF_8));
    }

    public void deleteMarker() throws IOException {
        store.deleteObject(site + MARKER_KEY);
    }

    /** Also deletes what interrupted uploads have left there. */
    public void deleteDirectory(String directory) throws IOException {
        for (String name : store.listNames(site + "/" + directory, "")) {
            store.deleteObject(site + "/" + directory + "/" + name);
        }
    }

    /** Runs {@code task} for every chunk, also after a damaged one. A readable chunk's loss is no longer accepted. */
    private List<Damage> processChunks(StoredFile file, ChunkTask task) throws IOException {
        Set<String> storedKeys = listDirectoryKeys(file);
        List<Damage> damages = new ArrayList<>();
        for (String key : listKeys(file)) {
            String lossKey = key + LOSS_SUFFIX;
            try {
                task.processChunk(key);
                if (storedKeys.contains(lossKey)) {
                    store.deleteObject(lossKey);
                }
            } catch (DamagedArchiveException e) {
                damages.add(new Damage(lossKey, String.valueOf(e.getMessage()), storedKeys.contains(lossKey)));
            }
        }
        return damages;
    }

    private Set<String> listDirectoryKeys(StoredFile file) throws IOException {
        String directory = site + "/" + file.directory;
        return new HashSet<>(Lists.transform(store.listNames(directory, ""), name -> directory + "/" + name));
    }

    private void createChunk(StoredFile file, String key, byte[] content) throws IOException {
        store.createObject(key, createCipher(file).encryptObject(key, content));
        try {
            readChunk(file, key);
        } catch (DamagedArchiveException e) {
            // The next attempt could not replace it.
            store.deleteObject(key);
            throw e;
        }
    }

    private List<String> listKeys(StoredFile file) {
        return LongStream.iterate(0, offset -> offset < file.sizeBytes, offset -> offset + CHUNK_BYTES)
                .mapToObj(offset -> formatKey(file, offset))
                .toList();
    }

    private byte[] readCachedChunk(StoredFile file, String key) throws IOException {
        try {
            return chunksByKey.get(key, () -> readChunk(file, key));
        } catch (ExecutionException e) {
            throw (IOException) requireNonNull(e.getCause());
        }
    }

    private byte[] readChunk(StoredFile file, String key) throws IOException {
        return createCipher(file).readObject(store, key);
    }

    private ArchiveCipher createCipher(StoredFile file) {
        return new ArchiveCipher(List.of(file.key.toByteArray()), site);
    }

    private String formatKey(StoredFile file, long offset) {
        return site + "/" + file.directory + "/" + Hashing.sha256().hashBytes(file.key.toByteArray()) + "-"
                + offset / CHUNK_BYTES;
    }
}
