package io.gridshed.archive;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A SeaweedFS server on the loopback address. The program is {@code GRIDSHED_WEED}, or {@code weed} on the path. */
record SeaweedServer(Process process, URI endpoint) implements AutoCloseable {
    static final String BUCKET = "archive";
    static final String ACCESS_KEY_ID = "test-access-key";
    static final String SECRET_ACCESS_KEY = "test-secret-key";

    static SeaweedServer startServer(Path directory) throws IOException {
        Path identities =
                Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                                 "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("GRIDSHED_WEED", "weed"),
                "-logtostderr",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=30",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities,
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3.localSocket=" + directory.resolve("s3.sock")));
        int port = 0;
        try (Closer sockets = Closer.create()) {
            for (String service : List.of("master", "volume", "filer", "s3")) {
                for (String option : List.of("port.grpc", "port")) {
                    port = sockets.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()))
                            .getLocalPort();
                    command.add("-%s.%s=%d".formatted(service, option, port));
                }
            }
        }
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        return new SeaweedServer(process, URI.create("http://127.0.0.1:" + port));
    }

    /** SeaweedFS creates the bucket at an administrator's first write. */
    S3Store openStore(String secretAccessKey) {
        return new S3Store(
                new S3Store.Location(endpoint, "us-east-1", BUCKET, UUID.randomUUID() + "/"),
                ACCESS_KEY_ID,
                secretAccessKey);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
