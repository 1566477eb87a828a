import io.gridshed.core.store.RecordKey;
import io.gridshed.core.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.store.RecordStorage;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;

/**
 * Usage: StoreComparison rocksdb|mvstore|sqlite DIRECTORY REQUEST_COUNT, with H2 and sqlite-jdbc on the class path.
 * A request looks up its random key, and writes a decision under it and an audit record under the next sequence.
 */
public class StoreComparison {
    interface Store {
        byte[] findValue(String key) throws Exception;

        void putValue(String key, byte[] value) throws Exception;

        void writeSnapshot(Path directory) throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[1]));
        int requestCount = Integer.parseInt(arguments[2]);
        Store store = switch (arguments[0]) {
            case "rocksdb" -> openRocksDb(directory);
            case "mvstore" -> openMvStore(directory.resolve("store"));
            default -> openSqlite(directory.resolve("store"));
        };
        long startCpuNanos = readCpuNanos();
        applyRequests(store, 0, requestCount);
        double cpuMicros = (readCpuNanos() - startCpuNanos) / 1e3 / requestCount;
        Set<ByteBuffer> chunkHashes = new HashSet<>();
        store.writeSnapshot(Files.createDirectory(directory.resolve("first")));
        long totalBytes = countNewBytes(directory.resolve("first"), chunkHashes);
        DurableFiles.deleteTree(directory.resolve("first"));
        applyRequests(store, requestCount, requestCount + requestCount / 100);
        long startNanos = System.nanoTime();
        store.writeSnapshot(Files.createDirectory(directory.resolve("second")));
        DurableFiles.syncTree(directory.resolve("second"));
        System.out.printf(
                "%s cpu_us=%.1f size_mb=%d snapshot_ms=%d archived_mb=%.1f%n",
                arguments[0],
                cpuMicros,
                totalBytes / 1_000_000,
                (System.nanoTime() - startNanos) / 1_000_000,
                countNewBytes(directory.resolve("second"), chunkHashes) / 1e6);
        Runtime.getRuntime().halt(0);
    }

    static void applyRequests(Store store, int startIndex, int endIndex) throws Exception {
        var random = new SplittableRandom(startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            String key = "d" + Long.toHexString(random.nextLong());
            var value = new byte[64];
            random.nextBytes(value);
            if (store.findValue(key) != null) {
                throw new IllegalStateException("key=" + key + " exists");
            }
            store.putValue(key, value);
            store.putValue("a" + (1_000_000_000 + index), value);
        }
    }

    /** Counts the bytes that the archive would upload, in its chunks of 4 MiB. */
    static long countNewBytes(Path directory, Set<ByteBuffer> chunkHashes) throws Exception {
        long byteCount = 0;
        for (Path file : DurableFiles.listTree(directory).stream().filter(Files::isRegularFile).toList()) {
            try (InputStream input = Files.newInputStream(file)) {
                for (byte[] chunk; (chunk = input.readNBytes(4 << 20)).length > 0; ) {
                    byte[] hash = MessageDigest.getInstance("SHA-256").digest(chunk);
                    byteCount += chunkHashes.add(ByteBuffer.wrap(hash)) ? chunk.length : 0;
                }
            }
        }
        return byteCount;
    }

    static long readCpuNanos() {
        return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class).getProcessCpuTime();
    }

    static Store openRocksDb(Path directory) {
        RecordStorage storage = RecordStorage.createOnDisk(directory.resolve("store"), Throwable::printStackTrace);
        RecordStore records = storage.createStore();
        return new Store() {
            public byte[] findValue(String key) {
                return records.findValue(RecordKey.fromText(key).bytes());
            }

            public void putValue(String key, byte[] value) {
                records.writeValue(RecordKey.fromText(key).bytes(), value);
            }

            public void writeSnapshot(Path target) throws Exception {
                storage.captureSnapshot().writeTo(target);
            }
        };
    }

    static Store openMvStore(Path file) {
        MVStore store = new MVStore.Builder().fileName(file.toString()).cacheSize(64).autoCommitBufferSize(64 << 10).open();
        store.setRetentionTime(0);
        MVMap<String, byte[]> map = store.openMap("records");
        return new Store() {
            public byte[] findValue(String key) {
                return map.get(key);
            }

            public void putValue(String key, byte[] value) {
                map.put(key, value);
            }

            public void writeSnapshot(Path target) throws Exception {
                store.commit();
                store.setReuseSpace(false);
                Files.copy(file, target.resolve("store"));
                store.setReuseSpace(true);
            }
        };
    }

    static Store openSqlite(Path file) throws Exception {
        Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file + "?journal_mode=OFF&synchronous=OFF&cache_size=-65536");
        connection.createStatement().execute("CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID");
        connection.setAutoCommit(false);
        PreparedStatement select = connection.prepareStatement("SELECT value FROM records WHERE key = ?");
        PreparedStatement insert = connection.prepareStatement("INSERT OR REPLACE INTO records VALUES (?, ?)");
        return new Store() {
            public byte[] findValue(String key) throws Exception {
                select.setString(1, key);
                try (ResultSet rows = select.executeQuery()) {
                    return rows.next() ? rows.getBytes(1) : null;
                }
            }

            public void putValue(String key, byte[] value) throws Exception {
                insert.setString(1, key);
                insert.setBytes(2, value);
                insert.execute();
            }

            public void writeSnapshot(Path target) throws Exception {
                connection.commit();
                Files.copy(file, target.resolve("store"));
            }
        };
    }
}
