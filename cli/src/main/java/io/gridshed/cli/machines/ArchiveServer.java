package io.gridshed.cli.machines;

import com.google.common.net.HostAndPort;
import io.gridshed.archive.ObjectStore;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.simulator.runner.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The S3 server of a run's archive: SeaweedFS, as {@code GRIDSHED_WEED} or as {@code weed} on the path. */
record ArchiveServer(Process process) implements Closeable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    /** The content of the cluster's file of archive credentials. */
    record Credentials(String accessKeyId, String secretAccessKey) {
        static Credentials generateCredentials() {
            return new Credentials(
                    UUID.randomUUID().toString(), UUID.randomUUID().toString());
        }
    }

    static String formatUrl(String host, int port) {
        return "s3://archive/run?region=us-east-1&endpoint=http://" + HostAndPort.fromParts(host, port);
    }

    /** Serves S3 at {@code port}, and uses the next 7 ports too. */
    static ArchiveServer startServer(Path directory, int port, Credentials credentials) throws IOException {
        Path identities = Files.writeString(Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "run", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(
                        credentials.accessKeyId(), credentials.secretAccessKey()));
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("GRIDSHED_WEED", "weed"),
                "-logtostderr",
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=.",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=200",
                "-s3",
                "-s3.ip.bind=0.0.0.0",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities,
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
        int nextPort = port;
        for (String service : List.of("s3", "master", "volume", "filer")) {
            command.add("-%s.port=%d".formatted(service, nextPort++));
            command.add("-%s.port.grpc=%d".formatted(service, nextPort++));
        }
        return new ArchiveServer(new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start());
    }

    /** Waits until the archive takes a write, which also creates its bucket. */
    static void waitUntilReady(ClusterDirectory cluster) throws IOException {
        try (ObjectStore store = ArchiveLocations.openStore(cluster.readConfig(), cluster.getSecrets())) {
            if (!Polling.waitUntil(START_TIMEOUT, () -> canWrite(store))) {
                throw new IOException(
                        "The archive takes no write. See archive/weed.log in the --data-dir of its machine.");
            }
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static boolean canWrite(ObjectStore store) {
        try {
            var _ = store.createObject("probe", new byte[1]);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
