package io.gridshed.benchmarks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A private PostgreSQL server on loopback, loaded through one binary {@code COPY} per thread. */
final class PostgresStore extends SqlStore {
    private static final String USER = "benchmark";

    /** The signature of the binary format, no flags and no header extension. */
    private static final byte[] COPY_HEADER = "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(ISO_8859_1);

    private static final short COLUMN_COUNT = 4;
    private static final short COPY_TRAILER = -1;
    private static final int COPY_BUFFER_BYTES = 256 << 10;
    private static final int MAX_UPLOAD_BYTES = 64 << 10;

    private final Workload workload;
    private final Path programDirectory;
    private final Path dataDirectory;
    private final String password = UUID.randomUUID().toString();
    private final int port;

    /** @param programDirectory holds {@code initdb} and {@code pg_ctl} */
    PostgresStore(Workload workload, Path directory, Path programDirectory) throws IOException, SQLException {
        this.workload = workload;
        this.programDirectory = programDirectory;
        dataDirectory = directory.resolve("data");
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        Path passwordFile = Files.writeString(directory.resolve("password"), password);
        runProgram("initdb", "--username=" + USER, "--auth=scram-sha-256", "--pwfile=" + passwordFile, "--no-locale");
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        // From the manual's "Populating a Database". Commits stay synchronous.
        Files.writeString(
                dataDirectory.resolve("postgresql.conf"),
                """
            listen_addresses = '127.0.0.1'
            unix_socket_directories = ''
            port = %d
            max_connections = %d
            shared_buffers = %dMB
            max_wal_size = 6GB
            wal_level = minimal
            max_wal_senders = 0
            autovacuum = off
            """.formatted(port, 100 + system.getAvailableProcessors(), (system.getTotalMemorySize() / 4) >> 20),
                StandardOpenOption.APPEND);
        runProgram("pg_ctl", "start", "--log=" + directory.resolve("server.log"));
        createTable();
    }

    @Override
    Connection openConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres", USER, password);
    }

    @Override
    public void commitTransaction(int transactionIndex) throws SQLException {
        try (Connection connection = openConnection()) {
            CopyIn copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY readings FROM STDIN (FORMAT binary)");
            ByteBuffer rows =
                    ByteBuffer.allocate(COPY_BUFFER_BYTES + MAX_UPLOAD_BYTES).put(COPY_HEADER);
            workload.generateTransaction(transactionIndex, (deviceIndex, firstIntervalIndex, wattHours) -> {
                for (int offset = 0; offset < wattHours.length; offset++) {
                    rows.putShort(COLUMN_COUNT);
                    rows.putInt(Integer.BYTES).putInt(deviceIndex);
                    rows.putInt(Integer.BYTES).putInt(firstIntervalIndex + offset);
                    rows.putInt(Integer.BYTES).putInt(wattHours[offset]);
                    rows.putInt(Short.BYTES).putShort((short) 0);
                }
                if (rows.position() >= COPY_BUFFER_BYTES) {
                    copy.writeToCopy(rows.array(), 0, rows.position());
                    rows.clear();
                }
            });
            copy.writeToCopy(rows.putShort(COPY_TRAILER).array(), 0, rows.position());
            copy.endCopy();
        }
    }

    @Override
    public void close() throws IOException {
        runProgram("pg_ctl", "stop", "--mode=immediate");
    }

    private void runProgram(String name, String... arguments) throws IOException {
        List<String> command = Stream.concat(
                        Stream.of(programDirectory.resolve(name).toString(), "--pgdata=" + dataDirectory),
                        Stream.of(arguments))
                .toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(name + " failed with exit_status=" + process.exitValue() + ": " + output);
        }
    }
}
